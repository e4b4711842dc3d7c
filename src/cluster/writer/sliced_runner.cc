#include "cluster/writer/sliced_runner.h"

#include "common/redo/record_parts.h"

namespace redoguard {
namespace {

// Only a run of this length extends the deadlines of the transactions behind it. Otherwise an overloaded
// queue would never refuse any.
Duration get_long_run_duration(const LogSettings& settings) { return settings.commit_timeout / 10; }

}  // namespace

bool SlicedRunner::run_slice() {
  if (!run_) {
    write_rollback_parts();
    WriterTransaction* transaction = context_.transactions.find_first(ExecutionState::kAwaitingSlicedRun);
    if (transaction == nullptr) return false;
    if (std::ranges::any_of(context_.transactions.get_queue(ExecutionState::kReady),
                            &WriterTransaction::was_unblocked))
      return true;
    start_run(*transaction);
  }
  const SlicedRun::Progress progress = run_->run_slice();
  // The slice may have committed separate transactions. The record of the run itself must start a frame.
  context_.committer.publish_results();
  if (progress == SlicedRun::Progress::kEnded) {
    finish_run();
  } else if (run_->has_advanced()) {
    extend_deadlines();
  }
  return progress != SlicedRun::Progress::kWaiting;
}

void SlicedRunner::start_run(WriterTransaction& transaction) {
  context_.transactions.set_state(transaction, ExecutionState::kInSlicedRun);
  ++transaction.run_count;
  if (!transaction.priority)
    transaction.priority = {context_.channel.get_clock().get_scn(), context_.identity.instance};
  next_extension_time_ = context_.batch_time + get_long_run_duration(context_.log_settings);
  run_ = std::make_unique<SlicedRun>(context_, short_run_, transaction);
}

void SlicedRunner::extend_deadlines() {
  context_.extend_deadline(get_transaction());
  if (context_.batch_time < next_extension_time_) return;
  next_extension_time_ = context_.batch_time + get_long_run_duration(context_.log_settings);
  extend_queued_deadlines();
  context_.links.broadcast_message(ReportLongRun{});
}

void SlicedRunner::extend_queued_deadlines() {
  for (const ExecutionState state : {ExecutionState::kAwaitingSlicedRun, ExecutionState::kAwaitingPlans,
                                     ExecutionState::kAwaitingUnlock}) {
    for (WriterTransaction& transaction : context_.transactions.get_queue(state))
      context_.extend_deadline(transaction);
  }
}

void SlicedRunner::extend_remote_waits() {
  context_.transactions.visit_transactions([this](WriterTransaction& transaction) {
    if (!context_.acquirer.is_awaiting_transfer(transaction)) return;
    context_.extend_deadline(transaction);
    transaction.has_waited_for_sliced_run = true;
  });
  if (!run_ || !run_->get_requested_page()) return;
  context_.extend_deadline(get_transaction());
  extend_queued_deadlines();
}

void SlicedRunner::finish_run() {
  WriterTransaction& transaction = get_transaction();
  if (const std::optional<CommitResult> failure = run_->get_failure()) {
    abort_run();
    return context_.committer.answer_transaction(transaction, failure->outcome, failure->output);
  }
  if (run_->prepare_record() != 0 && run_->have_parts_expired()) {
    // An export could lack the rows of those parts, so the next run writes them again.
    ++transaction.expired_run_count;
    context_.extend_deadline(transaction);
    return abort_run();
  }
  unblock_transactions(transaction);
  if (run_->is_incomplete()) {
    run_->roll_back_changes();
    context_.acquirer.request_pages(transaction, *run_);
  } else {
    run_->confirm_row_locks();
    lock_waits_.finish_run(transaction, *run_, run_->get_outcome(), run_->get_output());
  }
  context_.committer.publish_results();
  destroy_run();
}

void SlicedRunner::abort_run() {
  if (!run_) return;
  run_->roll_back_changes();
  destroy_run();
  WriterTransaction& transaction = get_transaction();
  context_.acquirer.release_pages(transaction);
  context_.transactions.set_state(transaction, ExecutionState::kReady);
  unblock_transactions(transaction);
}

void SlicedRunner::destroy_run() {
  rolled_back_part_scn_ = run_->get_first_part_scn();
  run_.reset();
}

// The appliers retain the stream from the first part until they see the end of its transaction. A run can be
// aborted while the writer must issue no SCN, so this waits for the next slice.
void SlicedRunner::write_rollback_parts() {
  if (const auto first_scn = std::exchange(rolled_back_part_scn_, std::nullopt))
    write_rollback_part(*first_scn);
  for (StreamIndex stream = 0; stream < context_.stream_count; ++stream) {
    const Scn first_scn = context_.control->abandoned_part_scns[stream];
    if (std::exchange(ended_part_scns_[stream], first_scn) != first_scn) write_rollback_part(first_scn);
  }
}

// Requires that no run exists, because the marker also ends the own stream's parts below `first_scn`.
void SlicedRunner::write_rollback_part(Scn first_scn) {
  context_.committer.commit_part([&](Scn scn, Bytes& frame) {
    append_rollback_part(get_own_stream(context_.identity.instance), scn, first_scn, frame);
  });
  context_.committer.publish_results();
}

void SlicedRunner::unblock_transactions(const WriterTransaction& lock_holder) {
  for (auto& queue = context_.transactions.get_queue(ExecutionState::kAwaitingUnlock); !queue.empty();) {
    queue.back().was_unblocked = true;
    // Otherwise each escalation could cause further ones.
    queue.back().has_waited_for_sliced_run |= !lock_holder.is_escalated;
    context_.transactions.set_state_with_priority(queue.back(), ExecutionState::kReady);
  }
}

void SlicedRunner::change_membership() {
  abort_run();
  own_demand_ = {};
  demands_ = {};
}

void SlicedRunner::process_demands() {
  for (const DemandPage& demand : demands_) {
    if (demand.page_id) yield_page(*demand.page_id, demand.priority);
  }
  const std::optional<PageId> page_id = run_ ? run_->get_requested_page() : std::nullopt;
  const RunPriority priority = page_id ? *get_transaction().priority : RunPriority{};
  if (page_id == own_demand_.page_id && priority == own_demand_.priority) return;
  own_demand_ = {.page_id = page_id, .priority = priority};
  context_.links.broadcast_message(own_demand_);
}

void SlicedRunner::yield_page(PageId page_id, RunPriority priority) {
  const WriterPage* page = context_.ownership.find_page(page_id);
  if (page == nullptr || page->successor == InstanceId{} || page->pin_count == 0) return;
  const auto pin_count = page->pin_count;
  if (page->lock == PageLock::kNone) context_.acquirer.revoke_pins(*page);
  if (page->pin_count != pin_count) context_.schedule_batch();
  if (page->pin_count == 0) return;
  REDOGUARD_CHECK(run_, "page_id={} pin_count={}", page_id, page->pin_count);
  WriterTransaction& transaction = get_transaction();
  if (!run_->get_requested_page() || *transaction.priority < priority) return;
  abort_run();
  // The next run starts only after the older one has released the page.
  transaction.needed_pages = {page_id};
  context_.schedule_batch();
}

}  // namespace redoguard
