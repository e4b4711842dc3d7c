#include "query/session/transaction_group.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace redoguard {

bool TransactionGroup::can_grow() const {
  const size_t size = get_postponed_count() + 1;
  if (next_size_ != 0) return size < next_size_;
  // A failure wastes the work on its whole group, so groups shrink while failures are frequent.
  return single_count_ == 0 &&
         size < std::min(2 * std::max(commit_count_, previous_commit_count_), kMaxTransactionCount);
}

void TransactionGroup::postpone_commit(WallTime start_time, TimePoint monotonic_start_time,
                                       size_t result_count) {
  start_time_ = get_start_time(start_time);
  monotonic_start_time_ = get_start_time(monotonic_start_time);
  result_ends_.push_back(result_count);
}

void TransactionGroup::finish_group(bool is_committed) {
  if (std::exchange(next_size_, 0) == 0 && single_count_ > 0) --single_count_;
  if (is_committed) {
    commit_count_ += get_postponed_count() + 1;
  } else {
    previous_commit_count_ = std::exchange(commit_count_, 0);
  }
  was_shared_ = !is_empty();
  result_ends_.clear();
}

void TransactionGroup::exclude_current_transaction() { plan_repetition(get_postponed_count(), 0); }

void TransactionGroup::isolate_failure(size_t result_index) {
  plan_repetition(std::ranges::upper_bound(result_ends_, result_index) - result_ends_.begin(), 1);
}

void TransactionGroup::separate_transactions() { plan_repetition(0, get_postponed_count() + 1); }

void TransactionGroup::plan_repetition(size_t next_size, size_t single_count) {
  REDOGUARD_CHECK(!is_empty());
  next_size_ = next_size;
  single_count_ = single_count;
  result_ends_.clear();
}

}  // namespace redoguard
