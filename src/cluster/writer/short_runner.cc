#include "cluster/writer/short_runner.h"

#include "common/base/prefetch.h"
#include "common/base/reused_buffer.h"

namespace redoguard {
namespace {

constexpr size_t kMaxBatchSize = 64 * kKibibyte;  // A batch ends with the program that exceeds it.
// A row can get another value while the transaction waits for the old one. A sliced run locks the row.
constexpr uint32_t kMaxValueWaitCount = 3;
// Another transaction can allocate the page of the next stream that this one waits for, any number of times.
constexpr uint32_t kMaxNextStreamRunCount = 32;

}  // namespace

size_t ShortRunner::run_batch(size_t max_work_count) {
  Batch batch = take_ready_transactions();
  if (batch.size() > 1) prepare_batch(batch);
  size_t work_count = 0;
  size_t run_count = 0;
  for (; run_count < batch.size() && work_count < max_work_count; ++run_count) {
    run_transaction(*batch[run_count].transaction, batch[run_count].prepared_index);
    work_count += run_.get_work_count();
  }
  for (; batch.size() > run_count; batch.pop_back())
    context_.transactions.set_state_with_priority(*batch.back().transaction, ExecutionState::kReady);
  REDOGUARD_CHECK(!context_.transactions.has_transactions(ExecutionState::kInBatch));
  return work_count;
}

ShortRunner::Batch ShortRunner::take_ready_transactions() {
  Batch batch;
  for (size_t size = 0; batch.size() < ProgramExecutor::kMaxBatchProgramCount && size < kMaxBatchSize;) {
    WriterTransaction* transaction = context_.transactions.find_first(ExecutionState::kReady);
    if (transaction == nullptr) break;
    if (!context_.acquirer.pin_pages(*transaction)) continue;
    if (transaction->is_sliced) {
      // Ahead of the first runs, because its pins can hold up other instances.
      context_.transactions.set_state_with_priority(*transaction, ExecutionState::kAwaitingSlicedRun);
    } else if (transaction->task.program.size() > context_.settings.max_unsliced_size) {
      queue_for_slices(*transaction);
    } else {
      context_.transactions.set_state(*transaction, ExecutionState::kInBatch);
      batch.push_back({transaction});
      size += transaction->task.program.size();
    }
  }
  return batch;
}

void ShortRunner::prepare_batch(Batch& batch) {
  absl::InlinedVector<ByteSpan, ProgramExecutor::kMaxBatchProgramCount> programs;
  for (BatchEntry& entry : batch) {
    const ByteSpan program = entry.transaction->task.program.get_span();
    // For a later run it would make the pages that were loaded for it count as used twice.
    if (entry.transaction->run_count > 0 || program.size() > kPageSize) continue;
    // Another thread wrote the program, so it is not in this core's cache.
    prefetch_bytes(program);
    entry.prepared_index = programs.size();
    programs.push_back(program);
  }
  run_.start_run(context_.settings.max_unsliced_work_count, nullptr);
  context_.executor.prepare_batch(programs, run_.get_context());
}

void ShortRunner::run_transaction(WriterTransaction& transaction, std::optional<size_t> prepared_index) {
  if (transaction.run_count == 0) context_.ownership.count_program();
  if (++transaction.run_count > kMaxNextStreamRunCount) transaction.uses_next_stream = false;
  transaction.was_unblocked = false;
  clear_buffer(output_, kMebibyte);
  run_.start_run(context_.settings.max_unsliced_work_count, &transaction);
  const ProgramOutcome outcome = run_.execute_program(context_.executor, prepared_index, output_);
  if (!run_.is_incomplete()) return lock_waits_.finish_run(transaction, run_, outcome, output_);

  run_.roll_back_changes();
  if (run_.exceeds_work_limit() && needs_planning_run(transaction)) {
    --transaction.remaining_planning_run_count;
    context_.acquirer.release_pages(transaction);
    context_.transactions.set_state(transaction, ExecutionState::kAwaitingPlans);
  } else if (run_.exceeds_work_limit()) {
    queue_for_slices(transaction);
  } else if (run_.needs_locked_page()) {
    handle_locked_page(transaction);
  } else if (run_.get_missing_pages().empty()) {
    wait_for_values(transaction);
  } else if (context_.has_outdated_placement(transaction)) {
    context_.committer.return_transaction(transaction, Disposition::kReturned);
  } else if (needs_escalation(transaction)) {
    transaction.escalate_to_slices();
    context_.transactions.set_state_with_priority(transaction, ExecutionState::kAwaitingSlicedRun);
  } else {
    context_.acquirer.request_pages(transaction, run_);
  }
}

// The transaction may be short once its plans are cached, and then need not wait for the sliced runs.
bool ShortRunner::needs_planning_run(const WriterTransaction& transaction) const {
  return run_.get_work_count() >= context_.settings.min_planning_work_count &&
         transaction.remaining_planning_run_count > 0 &&
         transaction.task.header.kind != TaskKind::kPointLookup &&
         (context_.transactions.has_transactions(ExecutionState::kInSlicedRun) ||
          context_.transactions.has_transactions(ExecutionState::kAwaitingSlicedRun));
}

// While the transaction waited for its missing pages, the next sliced run would lock the others again.
bool ShortRunner::needs_escalation(const WriterTransaction& transaction) const {
  return transaction.has_waited_for_sliced_run && transaction.task.header.kind != TaskKind::kPointLookup &&
         context_.transactions.has_transactions(ExecutionState::kAwaitingSlicedRun);
}

// A locked page that is no leaf may belong to the own stream's allocation state, which the transaction can
// avoid by allocating from another stream. If that run needs a locked page too, the transaction waits.
void ShortRunner::handle_locked_page(WriterTransaction& transaction) {
  context_.acquirer.release_pages(transaction);
  const Page* content = run_.get_locked_page().content.get();
  const bool may_be_allocation_page = content != nullptr && !context_.executor.locate_leaf(*content);
  transaction.uses_next_stream = may_be_allocation_page && !transaction.uses_next_stream &&
                                 context_.stream_count > 1 && transaction.run_count < kMaxNextStreamRunCount;
  context_.transactions.set_state(
      transaction, transaction.uses_next_stream ? ExecutionState::kReady : ExecutionState::kAwaitingUnlock);
}

void ShortRunner::wait_for_values(WriterTransaction& transaction) {
  // Only a sliced run knows that the row still references a value which cannot be read.
  if (transaction.values->take_failure() || transaction.value_wait_count == kMaxValueWaitCount)
    return queue_for_slices(transaction);
  ++transaction.value_wait_count;
  context_.acquirer.release_pages(transaction);
  context_.transactions.set_state(transaction, ExecutionState::kAwaitingValues);
  transaction.values->send_requests(context_.value_storage, [this, &transaction] {
    context_.transactions.set_state_with_priority(transaction, ExecutionState::kReady);
    context_.schedule_batch();
  });
  REDOGUARD_CHECK(transaction.values->is_waiting());
}

void ShortRunner::queue_for_slices(WriterTransaction& transaction) {
  // A sliced run would lock its pages against writes. The session reads from a snapshot instead.
  if (transaction.task.header.kind == TaskKind::kPointLookup) {
    return context_.committer.answer_transaction(transaction, CommitOutcome::kUnavailable,
                                                 kPointLookupLimitReason);
  }
  transaction.is_sliced = true;
  transaction.run_count = 0;
  context_.acquirer.release_pages(transaction);
  context_.transactions.set_state(transaction, ExecutionState::kAwaitingSlicedRun);
}

}  // namespace redoguard
