#include "cluster/writer/reservation_waits.h"

namespace redoguard {
namespace {

// The executor forgets a request that its session does not repeat, because that session may have failed.
constexpr Duration kWaitTimeout = 1s;

}  // namespace

void ReservationWaits::finish_run(WriterTransaction& transaction, WriterRun& run,
                                  const ProgramOutcome& outcome, ByteSpan output) {
  if (const Duration lifetime = transaction.task.header.reservation_lifetime; lifetime > 0s) {
    ReservePages message{.lifetime = lifetime};
    for (const WriterPage* page : run.get_used_pages()) message.page_ids.push_back(page->page_id);
    context_.links.broadcast_message(message);
  }
  if (outcome.wait_id == 0)
    return context_.committer.finish_transaction(transaction, run, outcome.should_commit, output);
  run.roll_back_changes();
  context_.acquirer.release_pages(transaction);
  context_.transactions.set_state(transaction, ExecutionState::kAwaitingReservation);
  transaction.deadline = context_.batch_time + kWaitTimeout;
  if (transaction.wait_id == 0) transaction.resumption_deadline = transaction.deadline;
  transaction.wait_id = outcome.wait_id;
  waits_.emplace(outcome.wait_id, Wait{&transaction, Bytes(output)});
}

void ReservationWaits::resume_granted_programs() {
  for (const uint64_t wait_id : context_.executor.take_resumed_wait_ids(context_.batch_time)) {
    const auto wait = waits_.extract(wait_id);
    if (wait.empty()) continue;
    WriterTransaction& transaction = *wait.mapped().transaction;
    // Each run can meet new reservations, and only the session limits the total wait.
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

void ReservationWaits::end_wait(WriterTransaction& transaction) {
  auto wait = waits_.lower_bound(transaction.wait_id);
  while (wait->second.transaction != &transaction) ++wait;
  context_.executor.cancel_wait(transaction.wait_id);
  context_.committer.answer_transaction(transaction, CommitOutcome::kRolledBack, wait->second.output);
  waits_.erase(wait);
}

void ReservationWaits::record_reserved_pages(const ReservePages& message) {
  const TimePoint deadline = context_.loop.get_time() + message.lifetime;
  for (const PageId page_id : message.page_ids) {
    TimePoint& page_deadline = page_deadlines_[page_id];
    page_deadline = std::max(page_deadline, deadline);
  }
}

void ReservationWaits::expire_reserved_pages(TimePoint now) {
  absl::erase_if(page_deadlines_, [now](const auto& entry) { return entry.second < now; });
}

bool ReservationWaits::is_any_page_reserved(std::span<const PageId> page_ids) const {
  return std::ranges::any_of(page_ids, [this](PageId page_id) { return page_deadlines_.contains(page_id); });
}

}  // namespace redoguard
