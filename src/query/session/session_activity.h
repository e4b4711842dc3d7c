#pragma once

#include <ctime>

#include "common/protocol/commit.h"
#include "query/session/commit_latencies.h"
#include "query/sql/parser/statement.h"

namespace redoguard {

// The wall time at the kernel's last tick. Reading it does not involve the hardware clock.
[[nodiscard]] inline WallTime get_coarse_wall_time() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return WallTime(time.tv_sec * 1s + time.tv_nsec / 1000 * 1us);
}

inline constexpr Duration kMaxClockTick = 10ms;
// In characters, for pg_stat_activity and the log.
inline constexpr size_t kMaxReportedQueryLength = 1024;

// What a session is doing, and where the time of its transaction goes. Only the session's thread accesses it,
// so recording needs no lock.
struct SessionActivity {
  static constexpr size_t kMaxRetainedQuerySize = 16 * kKibibyte;

  void begin_round_trip(bool is_in_transaction) {
    round_trip_start_time = get_coarse_wall_time();
    if (is_in_transaction) client_time += round_trip_start_time - idle_start_time;
    is_active = true;
  }
  void end_round_trip() {
    idle_start_time = get_coarse_wall_time();
    is_active = false;
  }
  void record_statement(const std::shared_ptr<const sql::Statement>& statement) {
    last_statement = statement;
    if (statement->text.size() > kMaxRetainedQuerySize) truncate_last_statement();
  }
  void begin_commit() {
    commit_start_time = TimePoint::clock::now();
    times_before_commit = request_times;
  }
  void end_commit(const CommitResult& result, uint64_t transaction_count, CommitLatencies& latencies) const;
  void end_request(const CommitResult& result) {
    is_waiting_for_writer = false;
    request_times.execution += result.times.execution;
    request_times.protection += result.times.protection;
  }
  // Otherwise each idle session could retain kMaxQuerySize bytes.
  void truncate_last_statement();

  bool is_active = false;
  bool is_waiting_for_writer = false;
  uint64_t lock_owner_id = 0;  // Of its last transaction that has submitted a program.
  WallTime round_trip_start_time{};
  WallTime idle_start_time{};
  std::shared_ptr<const sql::Statement> last_statement;

  // Of the current transaction.
  Duration client_time{};  // Between its round trips.
  RequestTimes request_times;
  RequestTimes times_before_commit;
  TimePoint commit_start_time;
};

}  // namespace redoguard
