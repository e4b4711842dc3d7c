#include "cluster/writer/primary_writer.h"

#include <spdlog/spdlog.h>

namespace redoguard {
namespace {

// After this many batches of short runs, or the work limit of one such run, the loop runs one slice and
// serves its connections.
constexpr size_t kMaxConsecutiveBatchCount = 4;
constexpr size_t kMinSampledWaitPageCount = 16;
constexpr Duration kStalledPinInterval = 15ms;

WriterInput take_first_input(WriterChannel& channel) {
  WriterInput input;
  channel.take_input(input);
  return input;
}

}  // namespace

PrimaryWriter::PrimaryWriter(const Dependencies& dependencies)
    : signal_(dependencies.signal),
      channel_(dependencies.channel),
      input_(take_first_input(*channel_)),
      context_{.loop = dependencies.loop,
               .identity = dependencies.identity,
               .settings = dependencies.settings,
               .log_settings = dependencies.log_settings,
               .executor = dependencies.executor,
               .channel = *channel_,
               .stream_count = input_.control.view->record.configuration.stream_count,
               .schedule_batch = [this] { schedule_batch(); },
               .page_callbacks = {std::bind_front(&PrimaryWriter::process_page_arrival, this),
                                  std::bind_front(&PrimaryWriter::process_page_damage, this)}},
      short_run_(context_.loop, get_own_stream(context_.identity.instance), context_.stream_count,
                 context_.ownership),
      lock_waits_(context_),
      short_runner_(context_, short_run_, lock_waits_),
      sliced_runner_(context_, short_run_, lock_waits_),
      batch_timer_(context_.loop.create_timer([this] { process_batch(); })),
      tick_timer_(context_.loop.create_timer([this] { process_tick(); })) {
  apply_input();
  schedule_batch();
  tick_timer_->start_after(context_.log_settings.tick_interval);
}

PrimaryWriter::~PrimaryWriter() {
  context_.loop.announce_bulk_work(context_.ownership.get_page_count() * kPageSize);
}

void PrimaryWriter::process_batch() {
  signal_.enable_notifications();
  channel_->take_input(input_);
  apply_input();
  if (input_.control.block_reason == nullptr && run_transactions()) {
    signal_.disable_notifications();
    schedule_batch();
  }
  context_.committer.publish_results();
  sliced_runner_.process_demands();
  context_.ownership.send_pages(
      is_mutation_enabled(Mutation::kTransferBeforeAccepted) ? kMaxScn : input_.control.accepted_scn);
  context_.ownership.send_page_loads();
  context_.ownership.evict_pages();
  if (context_.ownership.announcements.is_awaited()) lock_announcer_.announce_locks();
}

void PrimaryWriter::apply_input() {
  const WriterControl& control = input_.control;
  context_.batch_time = context_.loop.get_time();
  context_.protected_scn = input_.protected_scn;
  context_.published_scn = input_.published_scn;
  context_.max_records_size = input_.max_records_size;
  context_.control = &control;
  for (ProgramTask& task : input_.tasks) {
    WriterTransaction& transaction = context_.transactions.add_transaction(ExecutionState::kReady);
    const Duration timeout = task.header.remaining_timeout_ms != 0
                                 ? task.header.remaining_timeout_ms * 1ms
                                 : context_.log_settings.get_commit_timeout(task.program.size());
    transaction.deadline = transaction.initial_deadline = context_.batch_time + timeout;
    transaction.task = std::move(task);
  }
  has_new_tasks_ = has_new_tasks_ || !input_.tasks.empty();
  if (has_new_tasks_ && std::exchange(is_ticking_slowly_, false)) tick_timer_->start_after(0s);
  if (control.view != view_) change_membership();
  if (std::exchange(placement_version_, control.placement_version) != control.placement_version)
    return_waiting_programs();
  context_.ownership.set_applier_scns(control.membership_scn, input_.published_scn);
  context_.value_storage.set_accepted_offset(input_.accepted_offset);
  if (control.block_reason != nullptr || control.disk_full_reason != nullptr ||
      control.returns_forwarded_programs || !input_.cancellations.empty()) {
    // The release of a lock would be refused too.
    if (control.find_refusal(TaskKind::kFreeSpace) != nullptr) context_.executor.release_all_locks();
    std::ranges::sort(input_.cancellations);
    context_.transactions.visit_transactions(std::bind_front(&PrimaryWriter::enforce_control, this));
  }
}

// ShortRunner returns those that miss a page later.
void PrimaryWriter::return_waiting_programs() {
  context_.transactions.visit_transactions([this](WriterTransaction& transaction) {
    const bool is_acquiring_pages =
        transaction.state == ExecutionState::kAwaitingPage ||
        (transaction.state == ExecutionState::kReady && !transaction.needed_pages.empty()) ||
        transaction.state == ExecutionState::kAwaitingSlicedRun;
    if (is_acquiring_pages && context_.has_outdated_placement(transaction))
      end_transaction(transaction, std::nullopt, {});
  });
}

// Compares view_ with the previous membership, which the links still have. A new incarnation forwards nothing
// before this writer has reported a membership that includes it.
bool PrimaryWriter::has_origin_left(const WriterTransaction& transaction) const {
  const InstanceId origin = transaction.task.header.id.origin;
  return origin != context_.identity.instance &&
         !context_.links.is_member({origin, view_->stream_writers[get_own_stream(origin)].token});
}

void PrimaryWriter::change_membership() {
  view_ = input_.control.view;
  sliced_runner_.change_membership();
  planning_runner_.abort_run();
  context_.transactions.visit_transactions([this](WriterTransaction& transaction) {
    if (has_origin_left(transaction))
      return end_transaction(transaction, CommitOutcome::kCancelled, kCancellationReason);
    // The coordinator may change.
    if (transaction.state == ExecutionState::kAwaitingRowLock) return lock_waits_.end_wait(transaction);
    if (transaction.needed_pages.empty()) return;
    context_.acquirer.release_pages(transaction);
    context_.transactions.set_state(transaction, ExecutionState::kReady);
  });
  context_.links.change_membership(*view_);
  lock_announcer_.change_membership();
  context_.committer.publish_results();
  publish_report();
  context_.ownership.change_membership(*view_);
}

bool PrimaryWriter::run_transactions() {
  const auto has_credit = [this] { return context_.committer.get_records_size() < input_.max_records_size; };
  const auto can_run_batch = [&] {
    lock_waits_.resume_granted_programs();
    return context_.transactions.has_transactions(ExecutionState::kReady) && has_credit();
  };
  size_t remaining_work_count = context_.settings.max_unsliced_work_count + 1;
  for (size_t batch_count = 0;
       batch_count < kMaxConsecutiveBatchCount && remaining_work_count > 0 && can_run_batch();
       ++batch_count) {
    if (batch_count == 0) context_.loop.record_commit_activity();
    remaining_work_count -= std::min(remaining_work_count, short_runner_.run_batch(remaining_work_count));
    context_.committer.publish_results();
  }
  const bool has_planned = planning_runner_.run_slice();
  return (has_credit() && sliced_runner_.run_slice()) || can_run_batch() || has_planned;
}

void PrimaryWriter::enforce_control(WriterTransaction& transaction) {
  const WriterControl& control = input_.control;
  const TaskHeader& task = transaction.task.header;
  const bool is_own = task.id.origin == context_.identity.instance;
  if (std::ranges::binary_search(input_.cancellations, task.id)) {
    end_transaction(transaction, CommitOutcome::kCancelled, kCancellationReason);
  } else if (const char* reason = control.find_refusal(task.kind)) {
    end_transaction(transaction, CommitOutcome::kUnavailable, reason);
  } else if (is_own ? control.returns_own_programs : control.returns_forwarded_programs) {
    end_transaction(transaction, std::nullopt, {});
  }
}

void PrimaryWriter::end_transaction(WriterTransaction& transaction, std::optional<CommitOutcome> outcome,
                                    ByteSpan reason) {
  if (transaction.state == ExecutionState::kAwaitingRowLock) return lock_waits_.end_wait(transaction);
  if (transaction.state == ExecutionState::kInSlicedRun) sliced_runner_.abort_run();
  if (&transaction == context_.transactions.find_first(ExecutionState::kAwaitingPlans))
    planning_runner_.abort_run();
  if (outcome) return context_.committer.answer_transaction(transaction, *outcome, reason);
  context_.committer.return_transaction(transaction, Disposition::kReturned);
}

void PrimaryWriter::process_page_arrival(WriterPage& page) {
  // An evicted instance that has not noticed yet can load a page that the remaining members have changed.
  channel_->get_clock().advance_to(page.content->header.scn);
  if (page.is_awaited_by_sliced_run) ++page.pin_count;
  page.is_awaited_by_sliced_run = false;
  // Large transactions that compete for pages rarely finish, so the planner must learn of them while they
  // wait.
  if (!page.waiters.empty() && page.waiters.front().needed_pages.size() >= kMinSampledWaitPageCount)
    context_.sampler.record_run(page.waiters.front().task.header, std::array{&page});
  for (WriterTransaction& waiter : page.waiters) {
    if (waiter.is_sliced) context_.extend_deadline(waiter);
  }
  context_.acquirer.process_arrival(page);
  schedule_batch();
}

void PrimaryWriter::process_page_damage(WriterPage& page, const Error& damage) {
  const auto end_wait = [&](WriterTransaction& transaction) {
    if (!transaction.optional_pages.record_damage(page.page_id))
      return end_transaction(transaction, CommitOutcome::kDamaged, damage.message);
    spdlog::warn("a drop skips a damaged page, so the extents that it lists stay allocated: page_id={}",
                 page.page_id);
    if (transaction.state == ExecutionState::kInSlicedRun) return sliced_runner_.abort_run();
    context_.acquirer.release_pages(transaction);
    context_.transactions.set_state_with_priority(transaction, ExecutionState::kReady);
  };
  if (page.is_awaited_by_sliced_run) end_wait(sliced_runner_.get_transaction());
  while (!page.waiters.empty()) end_wait(page.waiters.front());
  schedule_batch();
}

void PrimaryWriter::process_tick() {
  const LogSettings& settings = context_.log_settings;
  // Without programs, only the keepalives and the announcements of locks are periodic.
  is_ticking_slowly_ = !std::exchange(has_new_tasks_, false) && context_.transactions.is_empty();
  tick_timer_->start_after(is_ticking_slowly_ ? settings.gossip_interval : settings.tick_interval);
  const TimePoint now = context_.loop.get_time();
  context_.links.maintain_links(now);
  publish_report();
  if (now >= next_pin_check_time_) {
    next_pin_check_time_ = now + kStalledPinInterval;
    refuse_stalled_reads();
    context_.acquirer.release_stalled_pins();
  }
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + context_.log_settings.gossip_interval;
    lock_announcer_.refresh_announcement();
    const char* reason = input_.control.block_reason != nullptr
                             ? input_.control.block_reason
                             : "timed out waiting for pages or for other transactions";
    // The time of the last batch: after a stall of this loop, what has queued up is read before a deadline
    // counts.
    context_.transactions.visit_transactions([&](WriterTransaction& transaction) {
      if (transaction.deadline <= context_.batch_time)
        end_transaction(transaction, CommitOutcome::kUnavailable, reason);
    });
  }
  schedule_batch();
}

// A sliced run of another instance may hold the page. The session reads from a snapshot instead.
void PrimaryWriter::refuse_stalled_reads() {
  context_.transactions.visit_transactions([this](WriterTransaction& transaction) {
    if (transaction.task.header.kind == TaskKind::kPointLookup && transaction.is_wait_marked &&
        context_.acquirer.is_awaiting_transfer(transaction))
      end_transaction(transaction, CommitOutcome::kUnavailable, "another instance holds a page of the read");
  });
}

void PrimaryWriter::publish_report() {
  channel_->publish_report({.membership_id = view_->membership_id,
                            .has_lost_messages = context_.links.has_lost_messages(),
                            .page_transfer_count = context_.ownership.get_transfer_count(),
                            .transfer_wait_count = context_.ownership.get_transfer_wait_count(),
                            .cached_page_count = context_.ownership.get_page_count()},
                           context_.sampler.take_samples(context_.loop.get_time()));
}

}  // namespace redoguard
