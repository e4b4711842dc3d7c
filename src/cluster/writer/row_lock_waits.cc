#include "cluster/writer/row_lock_waits.h"

namespace redoguard {

void RowLockWaits::finish_run(WriterTransaction& transaction, WriterRun& run, const ProgramOutcome& outcome,
                              ByteSpan output) {
  if (outcome.has_new_locks) context_.ownership.announcements.record_new_locks();
  if (outcome.has_remote_conflict) {
    run.roll_back_changes();
    if (!transaction.task.header.routing_key.needs_coordinator)
      return context_.committer.return_transaction(transaction, Disposition::kNeedsCoordinator);
    // The holder's commit would come here too, so nothing else would release that lock.
    context_.links.broadcast_message(RevokeRowLocks{});
    return context_.committer.answer_transaction(transaction, CommitOutcome::kRolledBack, output);
  }
  if (outcome.wait_id == 0) {
    if (context_.committer.finish_transaction(transaction, run, outcome.should_commit, output) &&
        outcome.lock_owner_id != 0)
      context_.executor.release_locks(outcome.lock_owner_id);
    return;
  }
  run.roll_back_changes();
  context_.acquirer.release_pages(transaction);
  context_.transactions.set_state(transaction, ExecutionState::kAwaitingRowLock);
  if (transaction.wait_id == 0) transaction.resumption_deadline = context_.batch_time + outcome.wait_timeout;
  transaction.deadline = transaction.resumption_deadline;
  transaction.wait_id = outcome.wait_id;
  waits_.emplace(outcome.wait_id, Wait{&transaction, Bytes(output)});
}

void RowLockWaits::resume_granted_programs() {
  for (const uint64_t wait_id : context_.executor.take_resumed_wait_ids(context_.batch_time)) {
    const auto wait = waits_.extract(wait_id);
    if (wait.empty()) continue;
    WriterTransaction& transaction = *wait.mapped().transaction;
    // Each run can meet new locks, and only the session limits the total wait.
    if (transaction.is_sliced || context_.batch_time >= transaction.resumption_deadline) {
      context_.committer.answer_transaction(transaction, CommitOutcome::kRolledBack, wait.mapped().output);
      continue;
    }
    transaction.run_count = 0;
    transaction.deadline =
        context_.batch_time + context_.log_settings.get_commit_timeout(transaction.task.program.size());
    // Ahead of new transactions, because further programs wait for this one.
    context_.transactions.set_state_with_priority(transaction, ExecutionState::kReady);
  }
}

void RowLockWaits::end_wait(WriterTransaction& transaction) {
  auto wait = waits_.lower_bound(transaction.wait_id);
  while (wait->second.transaction != &transaction) ++wait;
  context_.executor.cancel_wait(transaction.wait_id);
  context_.committer.answer_transaction(transaction, CommitOutcome::kRolledBack, wait->second.output);
  waits_.erase(wait);
}

}  // namespace redoguard
