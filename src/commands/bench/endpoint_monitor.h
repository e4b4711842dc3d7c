#pragma once

#include <mutex>
#include <thread>

#include "commands/bench/connection_pool.h"

namespace redoguard::bench {

// Increments a counter in bench_runs on the primary and remembers when each value was acknowledged.
class HeartbeatWriter {
 public:
  explicit HeartbeatWriter(const RunState& state);

  // An upper bound on the lag of a standby that returned `visible_number` to a query which ran from
  // `start_time` to `finish_time`: 0 if it showed every heartbeat acknowledged before the query, otherwise
  // the time since `visible_number` was acknowledged. Thread-safe.
  [[nodiscard]] Duration compute_lag(uint64_t visible_number, TimePoint start_time,
                                     TimePoint finish_time) const;

 private:
  void write_heartbeats(const std::stop_token& stop_token);

  const RunState& state_;
  mutable std::mutex mutex_;
  std::vector<TimePoint> acknowledgement_times_;  // Indexed by heartbeat_number; guarded by mutex_.
  std::jthread thread_;
};

struct LagSample {
  TimePoint time;
  Duration lag;
};

// Tracks the role of one endpoint, samples its lag while it is a standby, and opens the load's connections to
// it. Connecting has its own threads because SCRAM takes milliseconds of CPU time per connection.
class EndpointMonitor {
 public:
  EndpointMonitor(RunState& state, size_t endpoint_index, const HeartbeatWriter& heartbeat_writer,
                  std::vector<ConnectionPool*> pools);

  // The role has been probed, and every connection that it calls for is open or has failed.
  [[nodiscard]] bool is_ready() const;
  // Why the last attempt to open a load connection failed; empty if it succeeded.
  [[nodiscard]] std::string get_connection_error() const;
  void request_stop();
  // Stops all threads.
  [[nodiscard]] std::vector<LagSample> take_lag_samples();

 private:
  void probe_endpoint(const std::stop_token& stop_token);
  QueryOutcome<> sample_lag(PGconn* connection);
  void open_connections(const std::stop_token& stop_token, bool stops_at_load_start);
  // The pool with the fewest connections to the endpoint, or nullptr if every pool has enough.
  [[nodiscard]] ConnectionPool* find_incomplete_pool() const;

  RunState& state_;
  size_t endpoint_index_;
  const HeartbeatWriter& heartbeat_writer_;
  std::vector<ConnectionPool*> pools_;
  std::atomic<bool> is_probed_ = false;
  std::vector<LagSample> lag_samples_;
  mutable std::mutex mutex_;
  std::string connection_error_;  // Guarded by mutex_.
  std::jthread probe_thread_;
  std::vector<std::jthread> connect_threads_;
};

}  // namespace redoguard::bench
