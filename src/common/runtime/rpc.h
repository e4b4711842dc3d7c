#pragma once

// Typed messages over connections. A message is an aggregate with `static constexpr uint16_t kType`; a
// request also has `using Response`. All classes here are used on one loop. A notification that cannot be
// decoded closes its connection, because senders assume that only a close loses messages.

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "common/base/serialization.h"
#include "common/runtime/runtime.h"

namespace redoguard {

struct EmptyResponse {};

inline constexpr uint16_t kResponseMessageType = 1;
inline constexpr uint16_t kErrorMessageType = 2;

// Every RpcServer answers it. Releases up to 0.7.0 refuse it.
struct Ping {
  static constexpr uint16_t kType = 3;
  using Response = EmptyResponse;
};

template <typename T>
void send_encoded(Connection& connection, uint16_t type, uint64_t request_id, const T& value) {
  thread_local Bytes header;
  header.clear();
  const ClusterVersion version = get_active_version();
  Encoder encoder(header, version);
  encoder.write_value(value);
  connection.send_message({type, request_id, header, encoder.take_payload(), version});
}

template <typename T>
[[nodiscard]] Result<T> decode_message(const Message& message) {
  return decode_value<T>(message.header, message.payload, message.version);
}

// A request that can carry or return so many bytes that the rate of the link decides its duration.
template <typename Request>
concept BulkRequest = Request::kIsBulk;

// A connection to one address that is opened on first use and again on the first use after it closes.
// Destroying the client drops its pending callbacks; that is allowed inside a callback.
class RpcClient {
 public:
  RpcClient(EventLoop& loop, Address address, uint64_t first_request_id = 1);

  // `callback` runs exactly once, never inside this call. A timeout closes the connection, which fails all
  // other pending requests, so that a retry never queues behind a dead connection. While the bytes of any
  // BulkRequest move, `timeout` restarts, unless a request that was sent after it had expired is answered.
  template <typename Request>
  void send_request(const Request& request, Duration timeout,
                    std::function<void(Result<typename Request::Response>)> callback) {
    const uint64_t request_id =
        register_request(timeout, BulkRequest<Request>,
                         [callback = std::move(callback)](const Result<const Message*>& response) {
                           if (!response) return callback(tl::unexpected(response.error()));
                           callback(decode_message<typename Request::Response>(**response));
                         });
    send_encoded(get_connection(), Request::kType, request_id, request);
    if constexpr (BulkRequest<Request>) bulk_progress_.queued_size = get_queued_size();
  }

  template <typename T>
  void send_notification(const T& notification) {
    send_encoded(get_connection(), T::kType, 0, notification);
  }

  template <typename T>
  void handle_notification(std::function<void(T)> handler) {
    state_->notification_handlers[T::kType] = [this, handler = std::move(handler)](const Message& message) {
      auto notification = decode_message<T>(message);
      if (!notification) return reject_notification(message.type, notification.error());
      handler(std::move(*notification));
    };
  }

  // `handler` runs when the connection is lost or times out, before the pending requests fail.
  void handle_close(std::function<void()> handler) { state_->close_handler = std::move(handler); }
  [[nodiscard]] bool has_connection() const { return connection_ != nullptr; }
  [[nodiscard]] size_t get_queued_size() const { return connection_ ? connection_->get_queued_size() : 0; }
  [[nodiscard]] uint64_t get_read_count() const { return connection_ ? connection_->get_read_count() : 0; }
  // The caller must replace the handlers of the connection, and destroy this client.
  [[nodiscard]] std::unique_ptr<Connection> release_connection() && { return std::move(connection_); }

  ~RpcClient() { state_->is_destroyed = true; }
  RpcClient(const RpcClient&) = delete;
  RpcClient& operator=(const RpcClient&) = delete;

 private:
  using ResponseHandler = std::function<void(const Result<const Message*>&)>;
  struct PendingRequest {
    TimePoint send_time;
    Duration timeout{};
    bool is_bulk = false;
    ResponseHandler handler;
  };
  struct BulkProgress {
    size_t request_count = 0;           // Of the pending bulk requests.
    TimePoint time = TimePoint::min();  // When their bytes were last seen to move.
    uint64_t read_count = 0;            // These two are samples of the connection.
    size_t queued_size = 0;
    TimePoint answered_send_time = TimePoint::min();  // The latest of all answered requests.
  };
  // Outlives the client while one of its callbacks runs.
  struct CallbackState {
    bool is_destroyed = false;
    absl::flat_hash_map<uint16_t, std::function<void(const Message&)>> notification_handlers;
    std::function<void()> close_handler;
  };

  Connection& get_connection();
  uint64_t register_request(Duration timeout, bool is_bulk, ResponseHandler handler);
  void dispatch_message(const Message& message);
  void reject_notification(uint16_t type, const Error& error);
  void sample_bulk_progress();
  [[nodiscard]] TimePoint get_deadline(const PendingRequest& request) const;
  void check_deadlines();
  void fail_connection(ErrorCode code, std::string_view reason);

  EventLoop& loop_;
  Address address_;
  std::shared_ptr<CallbackState> state_ = std::make_shared<CallbackState>();
  std::unique_ptr<Connection> connection_;
  absl::btree_map<uint64_t, PendingRequest> pending_requests_;
  uint64_t last_request_id_;
  std::unique_ptr<Timer> deadline_timer_;
  TimePoint timer_deadline_;
  BulkProgress bulk_progress_;
};

using PeerId = uint64_t;  // Identifies one accepted connection of an RpcServer.

// Identifies a request until it is answered. Answering after the peer has disconnected does nothing.
template <typename Request>
struct Responder {
  PeerId peer = 0;
  uint64_t request_id = 0;
};

// Accepts connections for one service and dispatches their messages. It must not be destroyed inside a
// handler.
class RpcServer {
 public:
  RpcServer(EventLoop& loop, Service service);

  template <typename Request>
  void handle_request(std::function<void(Request, Responder<Request>)> handler) {
    handlers_[Request::kType] = [this, handler = std::move(handler)](PeerId peer, const Message& message) {
      auto request = decode_message<Request>(message);
      if (!request) return reject_message(peer, message, request.error());
      handler(std::move(*request), {peer, message.request_id});
    };
  }

  template <typename T>
  void handle_notification(std::function<void(T, PeerId)> handler) {
    handlers_[T::kType] = [this, handler = std::move(handler)](PeerId peer, const Message& message) {
      auto notification = decode_message<T>(message);
      if (!notification) return reject_message(peer, message, notification.error());
      handler(std::move(*notification), peer);
    };
  }

  void handle_close(std::function<void(PeerId)> handler) { close_handler_ = std::move(handler); }

  template <typename Request>
  void send_response(const Responder<Request>& responder,
                     const Result<typename Request::Response>& response) {
    if (!response) return send_error(responder.peer, responder.request_id, response.error());
    if (Connection* connection = find_connection(responder.peer)) {
      send_encoded(*connection, kResponseMessageType, responder.request_id, *response);
    }
  }

  template <typename T>
  void send_notification(PeerId peer, const T& notification) {
    if (Connection* connection = find_connection(peer)) send_encoded(*connection, T::kType, 0, notification);
  }

  // Does not call the close handler.
  void close_peer(PeerId peer) { connections_.erase(peer); }
  [[nodiscard]] size_t get_queued_size(PeerId peer);
  // Increases whenever a message or a part of one arrives from `peer`, which must be connected.
  [[nodiscard]] uint64_t get_input_count(PeerId peer) const;

 private:
  struct Peer {
    std::unique_ptr<Connection> connection;
    uint64_t message_count = 0;
  };

  Connection* find_connection(PeerId peer);
  void send_error(PeerId peer, uint64_t request_id, const Error& error);
  void reject_message(PeerId peer, const Message& message, const Error& error);
  void end_connection(PeerId peer);
  void accept_connection(std::unique_ptr<Connection> connection);

  absl::flat_hash_map<uint16_t, std::function<void(PeerId, const Message&)>> handlers_;
  std::function<void(PeerId)> close_handler_;
  absl::btree_map<PeerId, Peer> connections_;
  PeerId last_peer_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace redoguard
