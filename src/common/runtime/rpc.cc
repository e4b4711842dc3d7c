#include "common/runtime/rpc.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/runtime/client_connection.h"
#include "common/runtime/prepared_connections.h"

namespace redoguard {
namespace {

void log_invalid_notification(uint16_t type, const Error& error) {
  spdlog::warn("closing a connection after an invalid notification: type={}: {}", type, error.message);
}

}  // namespace

RpcClient::RpcClient(EventLoop& loop, Address address, uint64_t first_request_id)
    : loop_(loop),
      address_(std::move(address)),
      last_request_id_(first_request_id - 1),
      deadline_timer_(loop.create_timer([this] { check_deadlines(); })) {}

Connection& RpcClient::get_connection() {
  if (!connection_) {
    if (PreparedConnections* prepared = loop_.get_prepared_connections())
      connection_ = prepared->take_connection(address_);
    if (!connection_) connection_ = open_client_connection(loop_, address_);
    connection_->set_handlers({[this](const Message& message) { dispatch_message(message); },
                               [this] { fail_connection(ErrorCode::kUnavailable, "connection closed"); }});
  }
  return *connection_;
}

uint64_t RpcClient::register_request(Duration timeout, bool is_bulk, ResponseHandler handler) {
  const TimePoint now = loop_.get_time();
  const TimePoint deadline = now + timeout;
  if (!deadline_timer_->is_scheduled() || deadline < timer_deadline_) {
    timer_deadline_ = deadline;
    deadline_timer_->start_after(timeout);
  }
  if (is_bulk && bulk_progress_.request_count++ == 0) bulk_progress_.read_count = get_read_count();
  pending_requests_.emplace(++last_request_id_, PendingRequest{now, timeout, is_bulk, std::move(handler)});
  return last_request_id_;
}

void RpcClient::dispatch_message(const Message& message) {
  if (message.request_id == 0) {
    const auto state = state_;
    const auto handler = state->notification_handlers.find(message.type);
    if (handler != state->notification_handlers.end()) handler->second(message);
    return;
  }
  const auto request = pending_requests_.find(message.request_id);
  if (request == pending_requests_.end()) return;
  const ResponseHandler handler = std::move(request->second.handler);
  if (bulk_progress_.request_count != 0) {
    bulk_progress_.read_count = get_read_count();
    bulk_progress_.answered_send_time =
        std::max(bulk_progress_.answered_send_time, request->second.send_time);
  }
  if (request->second.is_bulk) {
    --bulk_progress_.request_count;
    bulk_progress_.time = loop_.get_time();
  }
  pending_requests_.erase(request);
  if (message.type == kResponseMessageType) return handler(&message);
  const auto error = decode_message<Error>(message);
  handler(tl::unexpected(error ? *error : error.error()));
}

void RpcClient::reject_notification(uint16_t type, const Error& error) {
  log_invalid_notification(type, error);
  fail_connection(ErrorCode::kUnavailable, "invalid notification");
}

void RpcClient::sample_bulk_progress() {
  // A socket accepts a shorter queue even if the peer is dead.
  constexpr size_t kMinQueuedSize = 4 * kMebibyte;
  if (bulk_progress_.request_count == 0) return;
  const size_t previous_size = std::exchange(bulk_progress_.queued_size, get_queued_size());
  const uint64_t previous_count = std::exchange(bulk_progress_.read_count, get_read_count());
  if (previous_count != get_read_count() ||
      (previous_size >= kMinQueuedSize && get_queued_size() < previous_size))
    bulk_progress_.time = loop_.get_time();
}

// Messages arrive in order. So if a request that was sent after `deadline` is answered, the server has not
// answered `request` in time, whatever the link carries.
TimePoint RpcClient::get_deadline(const PendingRequest& request) const {
  const TimePoint deadline = request.send_time + request.timeout;
  if (bulk_progress_.answered_send_time >= deadline) return deadline;
  return std::max(request.send_time, bulk_progress_.time) + request.timeout;
}

void RpcClient::check_deadlines() {
  if (pending_requests_.empty()) return;
  sample_bulk_progress();
  timer_deadline_ = TimePoint::max();
  const TimePoint now = loop_.get_time();
  for (const auto& [request_id, request] : pending_requests_)
    timer_deadline_ = std::min(timer_deadline_, get_deadline(request));
  if (timer_deadline_ <= now) return fail_connection(ErrorCode::kTimeout, "request timed out");
  deadline_timer_->start_after(timer_deadline_ - now);
}

void RpcClient::fail_connection(ErrorCode code, std::string_view reason) {
  const auto error =
      make_error(code, "{}: site={} process={}", reason, address_.site,
                 address_.instance.value == 0 ? "storage" : std::to_string(address_.instance.value));
  const auto state = state_;
  const auto failed_requests = std::exchange(pending_requests_, {});
  connection_.reset();
  bulk_progress_ = {};
  if (state->close_handler) state->close_handler();
  for (const auto& [request_id, request] : failed_requests) {
    if (state->is_destroyed) return;
    request.handler(error);
  }
}

RpcServer::RpcServer(EventLoop& loop, Service service)
    : listener_(loop.listen_for_service(service, [this](std::unique_ptr<Connection> connection) {
        accept_connection(std::move(connection));
      })) {
  handle_request<Ping>([this](Ping, auto responder) { send_response(responder, EmptyResponse{}); });
}

size_t RpcServer::get_queued_size(PeerId peer) {
  const Connection* connection = find_connection(peer);
  return connection != nullptr ? connection->get_queued_size() : 0;
}

uint64_t RpcServer::get_input_count(PeerId peer) const {
  const Peer& entry = connections_.at(peer);
  return entry.message_count + entry.connection->get_read_count();
}

Connection* RpcServer::find_connection(PeerId peer) {
  const auto connection = connections_.find(peer);
  return connection == connections_.end() ? nullptr : connection->second.connection.get();
}

void RpcServer::send_error(PeerId peer, uint64_t request_id, const Error& error) {
  Connection* connection = find_connection(peer);
  if (connection != nullptr && request_id != 0)
    send_encoded(*connection, kErrorMessageType, request_id, error);
}

void RpcServer::reject_message(PeerId peer, const Message& message, const Error& error) {
  if (message.request_id != 0) return send_error(peer, message.request_id, error);
  log_invalid_notification(message.type, error);
  end_connection(peer);
}

void RpcServer::end_connection(PeerId peer) {
  if (close_handler_) close_handler_(peer);
  close_peer(peer);
}

void RpcServer::accept_connection(std::unique_ptr<Connection> connection) {
  const PeerId peer = ++last_peer_;
  auto on_message = [this, peer](const Message& message) {
    ++connections_.at(peer).message_count;
    const auto handler = handlers_.find(message.type);
    if (handler != handlers_.end()) return handler->second(peer, message);
    reject_message(peer, message,
                   {ErrorCode::kInvalidArgument, fmt::format("unknown message type={}", message.type)});
  };
  connection->set_handlers({on_message, [this, peer] { end_connection(peer); }});
  connections_.emplace(peer, Peer{std::move(connection)});
}

}  // namespace redoguard
