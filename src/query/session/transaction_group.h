#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace redoguard {

// The pipelined transactions of one session whose commits are postponed, so that they share the program of
// the current transaction. It also decides the size of each group; no outcome depends on that size.
class TransactionGroup {
 public:
  static constexpr size_t kMaxTransactionCount = 256;
  static constexpr size_t kMaxProgramSize = kMebibyte;
  // A group that has not executed by then is cancelled and separated, so that a slow or blocked transaction
  // does not delay the ones before it.
  static constexpr Duration kMaxExecutionDelay = 200ms;

  [[nodiscard]] bool is_empty() const { return result_ends_.empty(); }
  [[nodiscard]] size_t get_postponed_count() const { return result_ends_.size(); }
  // The start of the first transaction.
  [[nodiscard]] WallTime get_start_time(WallTime current_start_time) const {
    return is_empty() ? current_start_time : start_time_;
  }
  [[nodiscard]] TimePoint get_start_time(TimePoint current_start_time) const {
    return is_empty() ? current_start_time : monotonic_start_time_;
  }
  // Whether another transaction may follow the current one.
  [[nodiscard]] bool can_grow() const;
  // Whether the client has pipelined so recently that its next request is probably on the way.
  [[nodiscard]] bool expects_request() const { return was_shared_ || !is_empty(); }

  // `result_count` is that of the whole program so far.
  void postpone_commit(WallTime start_time, TimePoint monotonic_start_time, size_t result_count);
  // The program's outcome is final for all its transactions.
  void finish_group(bool is_committed);

  // After these the transactions are repeated, and the next group is smaller than this one.
  void exclude_current_transaction();
  void isolate_failure(size_t result_index);
  void separate_transactions();

 private:
  void plan_repetition(size_t next_size, size_t single_count);

  std::vector<size_t> result_ends_;
  WallTime start_time_{};
  TimePoint monotonic_start_time_;
  bool was_shared_ = false;
  // The size of the next group unless 0, and how many transactions then run alone.
  size_t next_size_ = 0;
  size_t single_count_ = 0;
  // The commits since the last failure, and between the last two failures.
  size_t commit_count_ = kMaxTransactionCount;
  size_t previous_commit_count_ = 0;
};

}  // namespace redoguard
