// Sends the programs that need contended pages to the forwarding target, and accepts them there.

#include "cluster/writer/commit_scheduler.h"

namespace redoguard {

void CommitScheduler::process_message(ForwardProgram message) {
  WriterTransaction& transaction =
      add_transaction(std::move(message.program), message.placement, {}, message.origin);
  transaction.forward_id = message.forward_id;
  transaction.may_forward = false;
  if (message.executor_incarnation != peers_.get_incarnation(peers_.get_instance())) {
    abandon_transaction(transaction, std::nullopt);
  }
}

void CommitScheduler::process_message(ForwardedResult message) {
  auto node = forwarded_.extract(message.forward_id);
  if (node.empty()) return;
  ForwardedProgram& forwarded = node.mapped();
  if (message.result) {
    const CommitOutcome outcome = message.result->outcome;
    if (outcome != CommitOutcome::kCommitted && outcome != CommitOutcome::kRolledBack) {
      return forwarded.callback(std::move(*message.result));
    }
    // The executor has waited for protection; only the leases of this instance remain to be checked.
    checked_revealable_.reset();
    return replies_.add_reply({}, forwarded.deadline,
                              {{std::move(forwarded.callback)}, std::move(*message.result)});
  }
  add_transaction(std::move(forwarded.program), forwarded.placement, std::move(forwarded.callback),
                  peers_.get_instance())
      .may_forward = false;
}

void CommitScheduler::process_message(const AnnounceContention& message) {
  contention_.mark_contended(message.page_id, loop_.get_time() + message.lifetime);
}

bool CommitScheduler::may_forward(const WriterTransaction& transaction) const {
  return transaction.may_forward && peers_.get_forwarding_target() != peers_.get_instance();
}

bool CommitScheduler::needs_contended_page() const {
  const auto is_contended = [this](PageId page_id) { return contention_.is_contended(page_id); };
  return std::ranges::any_of(execution_.get_missing_pages(), is_contended) ||
         std::ranges::any_of(execution_.get_used_pages(), is_contended, &WriterPage::page_id);
}

// Transactions that began to wait before their page was found contended would keep it moving.
void CommitScheduler::forward_waiting_programs(PageOwnership& ownership) {
  if (peers_.get_forwarding_target() == peers_.get_instance()) return;
  const auto is_contended = [this](PageId page_id) { return contention_.is_contended(page_id); };
  for (WriterTransaction& transaction : transactions_) {
    const bool is_waiting = transaction.pinned_count < transaction.needed_pages.size();
    if (is_waiting && transaction.may_forward && !transaction.is_finished && !transaction.is_large &&
        std::ranges::any_of(transaction.needed_pages, is_contended)) {
      forward_program(transaction);
      has_finished_transactions_ = true;
    }
  }
  drop_finished_transactions(ownership);
}

void CommitScheduler::forward_program(WriterTransaction& transaction) {
  const InstanceId target = peers_.get_forwarding_target();
  const Assignment executor{target, peers_.get_incarnation(target)};
  peers_.find_client(target)->send_notification(ForwardProgram{
      transaction.origin, executor.token, ++last_forward_id_, transaction.program, transaction.placement});
  // The executor answers after at most one timeout for pages and one for protection.
  forwarded_.emplace(
      last_forward_id_,
      ForwardedProgram{executor, std::move(transaction.program), transaction.placement,
                       std::move(transaction.callback), transaction.deadline + 2 * settings_.commit_timeout});
  ++statistics_.forwarded_count;
  transaction.is_finished = true;
}

void CommitScheduler::return_forwarded_programs() {
  expire_suspended_programs(TimePoint::max());
  for (WriterTransaction& transaction : transactions_) {
    if (transaction.forward_id != 0) abandon_transaction(transaction, std::nullopt);
  }
}

}  // namespace redoguard
