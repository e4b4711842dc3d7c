#pragma once

#include <map>

#include "commands/bench/connection_pool.h"
#include "commands/bench/traffic.h"

namespace redoguard::bench {

struct ErrorSummary {
  uint64_t count = 0;
  std::string first_message;
};

struct LoadResult {
  PaymentRecords payments;
  std::vector<uint32_t> lookup_latencies_us;
  uint64_t wrong_lookup_count = 0;
  uint64_t dropped_count = 0;  // Scheduled, but not started within max_queue_delay.
  uint64_t retry_count = 0;
  uint32_t max_attempt_count = 0;
  // After the warm-up, whatever the answer: from sending any attempt, and from the scheduled time to the
  // answer to the first attempt.
  uint32_t longest_attempt_us = 0;
  uint32_t longest_first_answer_us = 0;
  uint64_t unexpected_error_count = 0;
  std::map<std::string, ErrorSummary>
      errors;  // By SQLSTATE; the empty key is a lost connection or a timeout.

  void merge_result(LoadResult other);
};

// Written by one worker and read by any thread.
struct alignas(64) LoadProgress {
  std::atomic<uint64_t> committed_count = 0;
  std::atomic<uint64_t> failed_count = 0;  // Refused or dropped.
  std::atomic<uint64_t> latency_sum_us = 0;
  std::atomic<uint32_t> max_latency_us = 0;  // The reader resets it.
  // No transaction of this worker uses, or will use, the table of an earlier generation.
  std::atomic<uint32_t> oldest_generation = 0;
  std::atomic<bool> is_finished = false;
};

// One thread's share of the load.
class LoadWorker {
 public:
  LoadWorker(RunState& state, uint32_t worker_index);

  [[nodiscard]] ConnectionPool& get_pool() { return pool_; }
  [[nodiscard]] LoadProgress& get_progress() { return progress_; }
  // Returns when every scheduled transaction has an outcome, or recovery_timeout after the end of the run.
  LoadResult run_load();

 private:
  struct DelayedRetry {
    TimePoint time;
    Transaction transaction;
  };

  // Returns when the next transaction can start, or TimePoint::max() if that needs a reply or never happens.
  TimePoint start_due_transactions(TimePoint now);
  void start_retries(TimePoint now);
  [[nodiscard]] TimePoint get_next_scheduled_time(TimePoint now) const;
  [[nodiscard]] Transaction create_transaction(SessionSlot& slot, TimePoint scheduled_time);
  void start_attempt(SessionSlot& slot, Transaction transaction);
  void handle_reply(SessionSlot& slot, const PaymentSession::Reply& reply);
  void handle_payment_error(Transaction& transaction, ErrorClass error_class, TimePoint now);
  void finish_payment(Transaction& transaction, Outcome outcome);
  void expire_requests(TimePoint now);
  void abandon_transactions();

  RunState& state_;
  const BenchSettings& settings_;
  uint32_t worker_index_;
  uint32_t max_unfinished_count_;
  ConnectionPool pool_;
  Random random_;
  AccountSelector account_selector_;
  ArrivalSchedule schedule_;
  uint32_t unfinished_count_ = 0;  // In flight or waiting for a retry.
  std::deque<Transaction> immediate_retries_;
  std::deque<DelayedRetry> delayed_retries_;
  std::deque<PaymentRecord> recent_payments_;  // The targets of lookups.
  LoadResult result_;
  size_t finished_payment_count_ = 0;  // The further elements of result_.payments are preallocated.
  LoadProgress progress_;
};

}  // namespace redoguard::bench
