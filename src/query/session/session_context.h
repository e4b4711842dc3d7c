#pragma once

#include <atomic>
#include <random>

#include "common/base/memory_budget.h"
#include "common/fiber/await.h"
#include "common/protocol/engine.h"
#include "query/program/statement_cache.h"
#include "query/session/delivered_signals.h"
#include "query/session/page_fetch_budget.h"
#include "query/session/sequence_allocator.h"
#include "query/session/session_activity.h"
#include "query/session/session_memory.h"
#include "query/session/session_sequences.h"
#include "query/session/session_settings.h"
#include "query/session/session_variables.h"
#include "query/sql/executor/executor.h"

namespace redoguard {

[[nodiscard]] inline WallTime get_wall_time() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

struct CommitCounters {
  std::atomic<uint64_t> commit_count = 0;
  std::atomic<uint64_t> serialization_failure_count = 0;
  std::atomic<uint64_t> refused_commit_count = 0;
  std::atomic<uint64_t> unknown_commit_count = 0;
  std::atomic<uint64_t> slow_transaction_count = 0;
  CommitLatencies latencies;
};

// What the sessions of one thread share.
struct SessionEnvironment {
  Engine& engine;
  const SessionSettings& settings;
  MemoryBudget& transaction_budget;
  MemoryBudget& portal_stack_budget;  // In bytes of address space.
  CommitCounters counters;
  sql::QueryParser parser;
  sql::PlanCache plans;
  // The plan that each statement last had. It may be outdated, so only a program can confirm it.
  sql::BoundedCache<sql::Plan> recent_plans;
  StatementCache statement_cache;
  std::vector<std::unique_ptr<sql::Executor>> idle_executors;
  std::mt19937_64 random{uint64_t{std::random_device()()} << 32 | std::random_device()()};
  PageFetchBudget page_fetch_budget;
  // All threads of an instance share one.
  std::shared_ptr<SequenceAllocator> sequence_allocator = std::make_shared<SequenceAllocator>();
  Bytes scratch;  // Never held across a wait.
};

// The connection as a session sees it. Methods may wait, and throw ConnectionClosed or SessionTerminated.
class SessionClient {
 public:
  virtual ~SessionClient() = default;
  virtual void send_bytes(ByteSpan bytes) = 0;
  // The next CopyData, valid until the next call; nullopt for CopyDone. Throws SqlError for CopyFail.
  virtual std::optional<ByteSpan> read_copy_data() = 0;
  [[nodiscard]] virtual bool is_disconnected() const = 0;
  // Whether a CancelRequest has arrived since clear_cancel_request.
  [[nodiscard]] virtual bool has_cancel_request() const = 0;
  virtual void clear_cancel_request() = 0;
  // Whether the round trip ends with the current commit, the round can be repeated from a later message, and
  // the whole next round trip has arrived. With `is_expected`, it may wait briefly for that.
  virtual bool has_pipelined_request(bool is_expected) = 0;
  // Whether later messages of this round trip commit the block under the same statement_timeout. Waits for
  // them.
  virtual bool has_pipelined_commit() = 0;
  // Prefetches the memory that the response to the result of a program uses.
  virtual void prefetch_response_state() const {}
};

struct SessionIdentity {
  std::string user_name;
  std::string database_name;
  bool is_read_only_user = true;
  bool is_administrator = false;  // A read-write user of the users file, or a superuser at the login.
  Engine::Access access;          // When the session was admitted.
  // Whether the user has been removed or demoted since then.
  std::function<bool()> is_revoked = [] { return false; };
  sql::RoleId role_id = sql::kAdministratorRoleId;  // That of a user of the users file.
};

// The state that all parts of one session use: variables, unsent output, and the reasons to stop waiting.
class SessionContext {
 public:
  // Output is sent in pieces of about this size while a large result streams.
  static constexpr size_t kFlushThreshold = 64 * kKibibyte;
  static constexpr const char* kTimeoutReason = "canceling statement due to statement timeout";
  // What a connection keeps of each reused buffer between round trips.
  static constexpr size_t kMaxRetainedBufferSize = 8 * kKibibyte;

  SessionContext(SessionEnvironment& session_environment, SessionClient& session_client,
                 SessionIdentity session_identity);

  // Updates `is_on_standby`, and returns false if the session belongs to an earlier generation.
  bool refresh_access();
  // Throws SessionTerminated if the user has been removed or demoted, or if `is_terminated` is set.
  void check_user() const;
  // Like check_user, and also throws if refresh_access fails.
  void check_access();
  void start_statement_timer() { start_timer(variables.get_values().statement_timeout); }
  // The deadline is after `timeout` (0 is no limit) plus `extension`, and at most `max_deadline`.
  void start_timer(Duration timeout, Duration extension = {}, TimePoint max_deadline = kNoDeadline);
  // Until reset_retry_deadline, no timer ends after the current one.
  void set_retry_deadline() { retry_deadline_ = statement_deadline_; }
  void reset_retry_deadline() { retry_deadline_ = kNoDeadline; }
  // nullptr unless a CancelRequest, statement_timeout, a revoked user or a closed connection ends the
  // statement.
  [[nodiscard]] const char* find_cancellation_reason();
  // When find_cancellation_reason must be called again, unless the fiber is woken earlier.
  [[nodiscard]] TimePoint get_deadline() const {
    return std::min(statement_deadline_, disconnection_deadline_);
  }
  // Throws 57014 if there is such a reason. Includes check_user and `renew_locks`. Returns when to call it
  // again.
  TimePoint check_for_cancellation();
  // Like check_for_cancellation, and lets the other sessions of the thread run now and then.
  void yield_to_other_sessions();
  // Keeps results unsent, until stop_holding_output or flush_output.
  void hold_output(bool is_whole_transaction);
  // Whether `output` is at `flush_threshold`, or is held and exceeds what the budget of all sessions has
  // left.
  [[nodiscard]] bool is_output_full() {
    return output.size() >= flush_threshold || (flush_threshold > kFlushThreshold && !try_charge_output());
  }
  // Charges `output` to the budget of all sessions, until flush_output.
  [[nodiscard]] bool try_charge_output() { return held_output_charge_.set_size(output.capacity()); }
  // Throws SessionTerminated if `has_discarded_rows`.
  void stop_holding_output();
  // All of `output` must be confirmed.
  void flush_output();
  [[nodiscard]] bool are_notices_enabled() const { return variables.get_values().are_notices_enabled; }
  void append_warning(std::string_view code, std::string_view message);

  // Waits for a callback of the engine until the statement is cancelled.
  template <typename T, typename StartOperation>
  [[nodiscard]] T await_cancellable(StartOperation&& start_operation) {
    return await_callback<T>(start_operation, [this] { return check_for_cancellation(); });
  }

  SessionEnvironment& environment;
  SessionClient& client;
  const SessionIdentity identity;
  SessionVariables variables;
  bool is_on_standby;                       // Unchanged while the instance is unavailable.
  HistoryBranch branch;                     // The last one that check_access has seen.
  std::atomic<bool> is_terminated = false;  // Set by pg_terminate_backend, on any thread.
  uint32_t process_id = 0;
  SessionActivity activity;
  SessionMemory memory;
  DeliveredSignals delivered_signals;
  SessionSequences sequences{*this};
  std::function<TimePoint()> renew_locks;  // LockOwner::renew_locks, while that has an effect.
  std::optional<Scn> last_commit_scn;
  Bytes output;
  // The output of the completed steps. An error discards the rest, which may be unconfirmed.
  size_t completed_output_size = 0;
  uint64_t flush_count = 0;
  size_t flush_threshold = kFlushThreshold;
  // At the threshold, rows are discarded instead of sent. The commit or a rewind must then replace the
  // output.
  bool may_discard_rows = false;
  bool has_discarded_rows = false;

 private:
  TimePoint statement_deadline_ = kNoDeadline;
  TimePoint retry_deadline_ = kNoDeadline;
  TimePoint disconnection_deadline_ = kNoDeadline;
  MemoryCharge held_output_charge_{SessionMemory::get_budget()};
};

// For the work of a step outside the execution of a statement. Such work must follow start_statement_timer.
class SessionMeter final : public sql::WorkMeter {
 public:
  explicit SessionMeter(SessionContext& context) : context_(context) {}

  void wait_for_poll_interval() override {
    Fiber::get_current().wait_for_wake(TimePoint::clock::now() + 1ms);
    context_.check_for_cancellation();
  }

 private:
  void report_work(size_t /*unit_count*/) override { context_.yield_to_other_sessions(); }

  SessionContext& context_;
};

}  // namespace redoguard
