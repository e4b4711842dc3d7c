#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "commands/bench/payment_session.h"
#include "common/base/busy_poller.h"

namespace redoguard::bench {

// A payment or a lookup between its scheduled time and its final outcome.
struct Transaction {
  PaymentRecord payment;  // For a lookup, the payment to find and the lookup's own scheduled time.
  bool is_lookup = false;
  bool may_have_committed = false;  // An earlier attempt had an unknown outcome.
  uint32_t attempt_count = 0;
};

// One connection. The slot outlives it, so that payment_id values stay unique after reconnecting.
struct SessionSlot {
  uint32_t index = 0;
  uint64_t last_sequence = 0;
  size_t endpoint_index = 0;
  std::optional<PaymentSession> session;
  std::optional<Transaction> transaction;
  TimePoint deadline = TimePoint::max();  // Of the request in flight.
  bool awaits_writable = false;
};

// The connections of one load thread and their epoll instance. Only the functions marked so are thread-safe.
class ConnectionPool {
 public:
  explicit ConnectionPool(const RunState& state);
  ~ConnectionPool();
  ConnectionPool(const ConnectionPool&) = delete;
  ConnectionPool& operator=(const ConnectionPool&) = delete;

  // Thread-safe.
  void add_connection(size_t endpoint_index, Connection connection);
  // Thread-safe.
  [[nodiscard]] uint32_t get_connection_count(size_t endpoint_index) const {
    return endpoints_[endpoint_index].connection_count;
  }

  // Called on the load thread.
  void set_poller(const BusyPoller& poller) { poller_ = poller; }
  // Adopts added connections and prepares the statements on those whose endpoint is a primary.
  void activate_connections(TimePoint now);
  // While some primary endpoint answers its probes and has not just refused a transaction, only such
  // endpoints get transactions. Otherwise a paused or deposed primary would take its share from the new one.
  void select_endpoints(TimePoint now);
  void report_refusal(size_t endpoint_index, TimePoint now) { endpoints_[endpoint_index].refusal_time = now; }
  // An idle session on the next selected endpoint in rotation that has one, or nullptr.
  [[nodiscard]] SessionSlot* acquire_session();
  // Makes the session idle, or closes it if it is broken.
  void release_session(SessionSlot& slot);
  void close_session(SessionSlot& slot);
  // Must follow every call that may have sent on the session.
  void update_subscription(SessionSlot& slot);
  // Blocks until `deadline` at most. Valid until the next call.
  [[nodiscard]] const std::vector<SessionSlot*>& wait_for_sessions(TimePoint deadline);
  [[nodiscard]] std::deque<SessionSlot>& get_slots() { return slots_; }

 private:
  struct EndpointSessions {
    std::atomic<uint32_t> connection_count = 0;
    bool is_selected = false;
    TimePoint refusal_time;
    std::vector<SessionSlot*> unprepared;
    std::vector<SessionSlot*> idle;
  };

  void set_timer(TimePoint deadline);

  const RunState& state_;
  SessionContext context_;
  int epoll_descriptor_;
  int timer_descriptor_;
  BusyPoller poller_;
  TimePoint timer_deadline_;
  std::deque<SessionSlot> slots_;
  std::vector<SessionSlot*> free_slots_;
  std::vector<SessionSlot*> ready_slots_;
  std::vector<EndpointSessions> endpoints_;
  size_t next_endpoint_index_ = 0;
  std::mutex mutex_;
  std::vector<std::pair<size_t, Connection>> added_connections_;  // Guarded by mutex_.
};

}  // namespace redoguard::bench
