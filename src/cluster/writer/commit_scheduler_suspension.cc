// Holds the programs that wait for a row reservation.

#include "cluster/writer/commit_scheduler.h"

namespace redoguard {
namespace {

// A program that waits for another one is answered after this time, and its session submits it again.
constexpr Duration kSuspensionTimeout = 1s;

}  // namespace

void CommitScheduler::suspend_program(WriterTransaction& transaction, uint64_t wait_id) {
  Reply reply{{std::move(transaction.callback), transaction.origin, transaction.forward_id},
              {CommitOutcome::kRolledBack, {}, std::move(output_)}};
  suspended_.emplace(wait_id, SuspendedProgram{std::move(transaction.program), transaction.placement,
                                               std::move(reply), batch_time_ + kSuspensionTimeout});
}

void CommitScheduler::resume_programs() {
  for (const uint64_t wait_id : executor_.take_resumed_wait_ids(batch_time_)) {
    auto node = suspended_.extract(wait_id);
    if (node.empty()) continue;
    Recipient& recipient = node.mapped().reply.recipient;
    WriterTransaction& transaction =
        add_transaction(std::move(node.mapped().program), node.mapped().placement,
                        std::move(recipient.callback), recipient.origin);
    transaction.forward_id = recipient.forward_id;
    transaction.may_forward = false;
    // Ahead of new transactions, because further programs wait for this one.
    ready_queue_.pop_back();
    ready_queue_.push_front(&transaction);
  }
}

void CommitScheduler::expire_suspended_programs(TimePoint time) {
  for (auto entry = suspended_.begin(); entry != suspended_.end();) {
    if (entry->second.deadline > time) {
      ++entry;
      continue;
    }
    executor_.cancel_wait(entry->first);
    send_result(entry->second.reply.recipient, std::move(entry->second.reply.result));
    entry = suspended_.erase(entry);
  }
}

}  // namespace redoguard
