// The part of CommitScheduler that runs large programs in slices, one program at a time.

#include "cluster/writer/commit_scheduler.h"

namespace redoguard {
namespace {

// While a full batch of other transactions is ready, only one batch in this many includes a slice.
constexpr uint32_t kBusyBatchesPerSlice = 4;
// A run is long once it has taken this fraction of commit_timeout.
constexpr int kLongRunTimeoutDivisor = 10;

}  // namespace

// Pins must not wait behind the whole queue: each run before them could time out on a page that another
// instance has pinned in the same way. So a first run queues without pins, and a repeated one precedes those.
void CommitScheduler::enqueue_sliced_transaction(WriterTransaction& transaction, PageOwnership& ownership) {
  transaction.may_forward = false;
  if (!transaction.has_sliced_run) {
    clear_needed_pages(transaction, ownership);
    return sliced_queue_.push_back(&transaction);
  }
  // The running transaction has the flag too, so it stays the first.
  sliced_queue_.insert(std::ranges::find(sliced_queue_, false, &WriterTransaction::has_sliced_run),
                       &transaction);
}

bool CommitScheduler::advance_sliced_run(PageOwnership& ownership, StreamWriter& stream) {
  if (sliced_queue_.empty()) return false;
  WriterTransaction& transaction = *sliced_queue_.front();
  if (transaction.is_finished) {
    drop_finished_transactions(ownership);
    return true;
  }
  if (!sliced_execution_) {
    if (unblocked_count_ > 0 && !ready_queue_.empty()) return true;
    ++transaction.run_count;
    transaction.has_sliced_run = true;
    sliced_start_time_ = batch_time_;
    sliced_execution_ = std::make_unique<SlicedExecution>(
        SlicedExecution::Dependencies{loop_, settings_, ownership, executor_, execution_,
                                      [this, &ownership, &stream] {
                                        end_run(execution_, execution_.prepare_record(), ownership, stream);
                                      }},
        transaction.program);
  }
  if (ready_queue_.size() >= kBatchTransactionCount && ++busy_batch_count_ % kBusyBatchesPerSlice != 0) {
    return true;
  }
  const SlicedExecution::Progress progress = sliced_execution_->run_slice();
  if (progress == SlicedExecution::Progress::kWaitingForPage) return false;
  if (progress == SlicedExecution::Progress::kRunnable) {
    if (transaction.run_count < kMaxExtendedRunCount) record_sliced_progress(transaction);
    return true;
  }
  // The record is too large to be copied behind others, so it starts a frame.
  if (sliced_execution_->prepare_record() != 0 &&
      (stream.has_records() || !sliced_execution_->are_pages_owned())) {
    return false;
  }
  finish_sliced_run(ownership, stream);
  return true;
}

void CommitScheduler::finish_sliced_run(PageOwnership& ownership, StreamWriter& stream) {
  WriterTransaction& transaction = *sliced_queue_.front();
  const std::unique_ptr<SlicedExecution> execution = std::move(sliced_execution_);
  SlicedExecution::Outcome& outcome = execution->get_outcome();
  unblock_transactions();
  sliced_queue_.pop_front();
  if (execution->is_incomplete()) {
    execution->roll_back_changes();
  } else if (outcome.damage) {
    execution->roll_back_changes();
    abandon_transaction(transaction, CommitResult{CommitOutcome::kDamaged, {}, std::move(*outcome.damage)});
  } else {
    output_ = std::move(outcome.output);
    answer_program(transaction, *execution, outcome.should_commit, outcome.wait_id, ownership, stream);
  }
  release_transaction(transaction, *execution, ownership);
}

// Only a long run extends the deadlines of the waiting transactions. Otherwise an overloaded queue would
// never refuse any.
void CommitScheduler::record_sliced_progress(WriterTransaction& transaction) {
  const TimePoint deadline = batch_time_ + settings_.commit_timeout;
  transaction.deadline = std::max(transaction.deadline, deadline);
  if (batch_time_ - sliced_start_time_ >= settings_.commit_timeout / kLongRunTimeoutDivisor)
    sliced_deadline_ = deadline;
}

void CommitScheduler::extend_sliced_deadlines() {
  for (const auto* queue : {&sliced_queue_, &blocked_queue_}) {
    for (WriterTransaction* transaction : *queue) {
      transaction->deadline = std::max(transaction->deadline, sliced_deadline_);
    }
  }
}

void CommitScheduler::drop_finished_sliced_runs() {
  const auto is_finished = [](const WriterTransaction* transaction) { return transaction->is_finished; };
  std::erase_if(blocked_queue_, is_finished);
  if (sliced_execution_ && sliced_queue_.front()->is_finished) {
    std::exchange(sliced_execution_, nullptr)->roll_back_changes();
    unblock_transactions();
  }
  std::erase_if(sliced_queue_, is_finished);
}

void CommitScheduler::unblock_transactions() {
  extend_sliced_deadlines();
  ready_queue_.insert(ready_queue_.begin(), blocked_queue_.begin(), blocked_queue_.end());
  unblocked_count_ = blocked_queue_.size();
  blocked_queue_.clear();
}

}  // namespace redoguard
