#include "cluster/writer/commit_scheduler.h"

#include <ranges>

#include "common/base/mutation.h"
#include "common/base/prefetch.h"

namespace redoguard {
namespace {

// After this many runs a transaction keeps the pages of earlier runs too, so that its page set converges.
constexpr uint32_t kAccumulatingRunCount = 3;
// A transaction is large if it needs this many pages and this fraction of the cache.
constexpr size_t kLargePageCount = 64;
constexpr size_t kLargeCacheDivisor = 16;
// A result that a departed instance sent before it left can arrive after the membership change.
constexpr Duration kDepartedExecutorTimeout = 50ms;

Duration get_size_allowance(uint64_t size) { return std::chrono::milliseconds(size / (16 * kKibibyte)); }

}  // namespace

CommitScheduler::CommitScheduler(EventLoop& loop, const WriterSettings& settings, StreamIndex stream_count,
                                 ProgramExecutor& executor, PeerGroup& peers, ScnClock& clock,
                                 WriterStatus& statistics)
    : loop_(loop),
      settings_(settings),
      executor_(executor),
      peers_(peers),
      clock_(clock),
      statistics_(statistics),
      execution_(loop, get_own_stream(peers.get_instance()), stream_count),
      contention_(settings, peers),
      // Random, so that a result for an earlier incarnation matches no program of this one.
      last_forward_id_(loop.generate_random() / 2) {}

WriterTransaction& CommitScheduler::add_transaction(SharedBytes program, const ProgramPlacement& placement,
                                                    CommitCallback callback, InstanceId origin) {
  WriterTransaction& transaction = transactions_.emplace_back();
  transaction.position = std::prev(transactions_.end());
  transaction.deadline = loop_.get_time() + settings_.commit_timeout + get_size_allowance(program.size());
  transaction.may_forward = program.size() <= settings_.max_forwarded_size;
  transaction.program = std::move(program);
  transaction.callback = std::move(callback);
  transaction.origin = origin;
  transaction.placement = placement;
  ready_queue_.push_back(&transaction);
  return transaction;
}

void CommitScheduler::submit_program(SharedBytes program, const ProgramPlacement& placement,
                                     CommitCallback callback) {
  add_transaction(std::move(program), placement, std::move(callback), peers_.get_instance());
}

void CommitScheduler::change_membership() {
  expire_suspended_programs(TimePoint::max());
  ready_queue_.clear();
  sliced_execution_.reset();
  sliced_queue_.clear();
  blocked_queue_.clear();
  for (WriterTransaction& transaction : transactions_) {
    transaction.needed_pages.clear();
    transaction.pinned_count = 0;
    ready_queue_.push_back(&transaction);
  }
  for (auto& [forward_id, forwarded] : forwarded_) {
    if (peers_.get_incarnation(forwarded.executor.instance) != forwarded.executor.token) {
      forwarded.deadline = std::min(forwarded.deadline, loop_.get_time() + kDepartedExecutorTimeout);
    }
  }
}

void CommitScheduler::pin_for_waiters(WriterPage& page) {
  for (WriterTransaction* transaction : page.waiters) {
    ++page.pin_count;
    ++transaction->pinned_count;
    // Ahead of new transactions, because its pins can hold up other instances.
    ready_queue_.push_front(transaction);
  }
  page.waiters.clear();
}

void CommitScheduler::refuse_waiters(const WriterPage& page, const Error& damage) {
  for (WriterTransaction* transaction : page.waiters)
    abandon_transaction(*transaction, CommitResult{CommitOutcome::kDamaged, {}, damage.message});
}

bool CommitScheduler::pin_needed_pages(WriterTransaction& transaction, PageOwnership& ownership) {
  for (; transaction.pinned_count < transaction.needed_pages.size(); ++transaction.pinned_count) {
    WriterPage& page = ownership.request_page(transaction.needed_pages[transaction.pinned_count]);
    if (!page.is_readable() || page.successor != InstanceId{}) {
      page.waiters.push_back(&transaction);
      contention_.record_wait(page, batch_time_);
      return false;
    }
    ++page.pin_count;
  }
  return true;
}

void CommitScheduler::unpin_pages(WriterTransaction& transaction, PageOwnership& ownership) {
  for (; transaction.pinned_count > 0; --transaction.pinned_count) {
    ownership.unpin_page(*ownership.find_page(transaction.needed_pages[transaction.pinned_count - 1]));
  }
}

void CommitScheduler::clear_needed_pages(WriterTransaction& transaction, PageOwnership& ownership) {
  unpin_pages(transaction, ownership);
  transaction.needed_pages.clear();
}

bool CommitScheduler::run_transactions(PageOwnership& ownership, StreamWriter& stream) {
  batch_time_ = loop_.get_time();
  if (contention_.take_new_page_flag()) forward_waiting_programs(ownership);
  bool has_ready_slice = advance_sliced_run(ownership, stream);
  resume_programs();
  if (!ready_queue_.empty()) loop_.record_commit_activity();
  prefetch_batch(ownership);
  for (size_t count = 0; count < kBatchTransactionCount && !ready_queue_.empty(); ++count) {
    WriterTransaction& transaction = *ready_queue_.front();
    ready_queue_.pop_front();
    if (unblocked_count_ > 0) --unblocked_count_;
    if (!transaction.is_finished) {
      if (!pin_needed_pages(transaction, ownership)) continue;
      run_transaction(transaction, ownership, stream);
    }
    if (!transaction.is_finished && transaction.is_sliced) {
      enqueue_sliced_transaction(transaction, ownership);
      has_ready_slice = true;
    } else if (!transaction.is_finished && execution_.needs_locked_page()) {
      clear_needed_pages(transaction, ownership);
      blocked_queue_.push_back(&transaction);
    } else {
      release_transaction(transaction, execution_, ownership);
    }
  }
  return has_ready_slice || !ready_queue_.empty();
}

void CommitScheduler::prefetch_batch(PageOwnership& ownership) {
  if (ready_queue_.size() < 2 ||
      (contention_.are_all_pages_contended() && may_forward(*ready_queue_.front())))
    return;
  absl::InlinedVector<ByteSpan, kBatchTransactionCount> programs;
  for (const WriterTransaction* transaction : ready_queue_ | std::views::take(kBatchTransactionCount)) {
    const ByteSpan program = transaction->program.get_span();
    // For a later run it would make the pages that were loaded for it count as used twice.
    if (transaction->is_finished || transaction->run_count > 0 || program.size() > kPageSize) continue;
    // Another thread wrote the program, so it is not in this core's cache.
    prefetch_bytes(program);
    programs.push_back(program);
  }
  execution_.start_run(ownership, settings_.max_unsliced_work_count, false);
  executor_.prepare_batch(programs, execution_.get_context());
}

void CommitScheduler::release_transaction(WriterTransaction& transaction, const WriterPageAccess& execution,
                                          PageOwnership& ownership) {
  unpin_pages(transaction, ownership);
  if (!transaction.is_finished) return request_needed_pages(transaction, execution, ownership);
  large_transaction_count_ -= transaction.is_large ? 1 : 0;
  transactions_.erase(transaction.position);
  if (!suspended_.empty()) resume_programs();
}

void CommitScheduler::run_transaction(WriterTransaction& transaction, PageOwnership& ownership,
                                      StreamWriter& stream) {
  const ProgramPlacement placement = transaction.placement;
  if (placement.has_reservations && may_forward(transaction)) return forward_program(transaction);
  transaction.is_sliced |= transaction.program.size() > settings_.max_unsliced_size;
  if (transaction.is_sliced) return;
  if (contention_.are_all_pages_contended() && may_forward(transaction)) return forward_program(transaction);
  ++transaction.run_count;
  output_.clear();
  // A program that reserves rows must not read a version which the sliced run is about to replace.
  execution_.start_run(ownership, settings_.max_unsliced_work_count, placement.has_reservations);
  const ProgramOutcome outcome =
      executor_.execute_program(transaction.program.get_span(), {}, execution_.get_context(), output_);
  if (execution_.is_incomplete()) {
    execution_.roll_back_changes();
    transaction.is_sliced = execution_.exceeds_work_limit();
    // Its slices and its record would delay the writer that runs most other programs.
    if (transaction.is_sliced && transaction.forward_id != 0 && !placement.has_reservations) {
      return abandon_transaction(transaction, std::nullopt);
    }
    if (!transaction.is_sliced && !execution_.needs_locked_page() && may_forward(transaction) &&
        needs_contended_page()) {
      forward_program(transaction);
    }
    return;
  }
  answer_program(transaction, execution_, outcome.should_commit, outcome.wait_id, ownership, stream);
  contention_.record_use(execution_.get_used_pages(), transaction.origin, batch_time_);
  if (placement.reservation_lifetime == 0s) return;
  for (const WriterPage* page : execution_.get_used_pages())
    contention_.announce_page(page->page_id, batch_time_, placement.reservation_lifetime);
}

void CommitScheduler::answer_program(WriterTransaction& transaction, WriterPageAccess& execution,
                                     bool should_commit, uint64_t wait_id, PageOwnership& ownership,
                                     StreamWriter& stream) {
  transaction.is_finished = true;
  if (wait_id != 0) {
    execution.roll_back_changes();
    return suspend_program(transaction, wait_id);
  }
  CommitResult result{
      should_commit ? CommitOutcome::kCommitted : CommitOutcome::kRolledBack, {}, std::move(output_)};
  const uint64_t record_size = should_commit ? execution.prepare_record() : 0;
  if (record_size > kMaxRecordSize) {
    result = {
        CommitOutcome::kTooLarge,
        {},
        fmt::format("the transaction needs {} bytes of redo; the limit is {}", record_size, kMaxRecordSize)};
  }
  result.scn = end_run(execution, record_size > kMaxRecordSize ? 0 : record_size, ownership, stream);
  if (result.scn != Scn{}) {
    ++statistics_.commit_count;
  } else {
    checked_revealable_.reset();
  }

  ScnVector dependencies = execution.get_dependencies();
  if (result.scn == Scn{} ? is_mutation_enabled(Mutation::kRevealWithoutProtection)
                          : is_mutation_enabled(Mutation::kAcknowledgeOwnStreamOnly)) {
    dependencies = {};
    dependencies[execution.get_context().stream] = result.scn;
  }
  const TimePoint deadline = loop_.get_time() + settings_.commit_timeout + get_size_allowance(record_size);
  replies_.add_reply(
      dependencies, deadline,
      {{std::move(transaction.callback), transaction.origin, transaction.forward_id}, std::move(result)});
}

Scn CommitScheduler::end_run(WriterPageAccess& execution, uint64_t record_size, PageOwnership& ownership,
                             StreamWriter& stream) {
  if (record_size == 0) {
    execution.roll_back_changes();
    return {};
  }
  const Scn scn = clock_.issue_scn(execution.get_context().stream);
  execution.commit_changes(scn, stream);
  statistics_.redo_size += record_size;
  for (const auto& [page_id, sibling_id] : execution.get_splits()) {
    contention_.record_split(*ownership.find_page(page_id), *ownership.find_page(sibling_id), batch_time_);
  }
  for (const PageId page_id : execution.get_changed_hints()) ownership.publish_hint(page_id);
  return scn;
}

void CommitScheduler::request_needed_pages(WriterTransaction& transaction, const WriterPageAccess& execution,
                                           PageOwnership& ownership) {
  auto& needed = transaction.needed_pages;
  const size_t page_count = execution.get_used_pages().size() + execution.get_missing_pages().size();
  if (page_count >= std::max(kLargePageCount, settings_.cache_size / kPageSize / kLargeCacheDivisor)) {
    if (!std::exchange(transaction.is_large, true)) ++large_transaction_count_;
    if (transaction.run_count < kMaxExtendedRunCount) {
      transaction.deadline += loop_.get_time() - batch_time_ + get_size_allowance(page_count * kPageSize);
    }
  }
  if (transaction.run_count < kAccumulatingRunCount) needed.clear();
  for (const WriterPage* page : execution.get_used_pages()) {
    // A page without content was claimed for a format, and can be claimed again.
    if (page->content || page->state != WriterPage::State::kOwned) needed.push_back(page->page_id);
  }
  for (const PageId page_id : execution.get_missing_pages()) {
    needed.push_back(page_id);
    ownership.request_page(page_id);
  }
  std::ranges::sort(needed);
  needed.erase(std::unique(needed.begin(), needed.end()), needed.end());
  if (pin_needed_pages(transaction, ownership)) ready_queue_.push_front(&transaction);
}

void CommitScheduler::release_replies(const ScnVector& revealable) {
  if (checked_revealable_ == revealable) return;
  checked_revealable_ = revealable;
  replies_.release_covered(revealable,
                           [this](Reply& reply) { send_result(reply.recipient, std::move(reply.result)); });
}

void CommitScheduler::send_result(Recipient& recipient, std::optional<CommitResult> result) {
  if (recipient.forward_id == 0) return recipient.callback(std::move(*result));
  if (RpcClient* origin = peers_.find_client(recipient.origin)) {
    origin->send_notification(ForwardedResult{recipient.forward_id, std::move(result)});
  }
}

void CommitScheduler::abandon_transaction(WriterTransaction& transaction,
                                          std::optional<CommitResult> result) {
  if (std::exchange(transaction.is_finished, true)) return;
  has_finished_transactions_ = true;
  if (result) ++statistics_.refused_count;
  transaction.program = {};
  Recipient recipient{std::move(transaction.callback), transaction.origin, transaction.forward_id};
  send_result(recipient, std::move(result));
}

void CommitScheduler::expire_transactions(TimePoint time, bool includes_forwarded, CommitOutcome refusal,
                                          const std::string& reason) {
  const TimePoint now = loop_.get_time();
  contention_.expire_pages(now);
  expire_suspended_programs(time);
  extend_sliced_deadlines();
  if (earliest_deadline_ <= time) {
    earliest_deadline_ = now + settings_.commit_timeout;
    for (WriterTransaction& transaction : transactions_) {
      earliest_deadline_ = std::min(earliest_deadline_, transaction.deadline);
      if (transaction.deadline <= time) abandon_transaction(transaction, CommitResult{refusal, {}, reason});
    }
  }
  replies_.release_expired(time, [&](Reply& reply) {
    const bool has_record = reply.result.scn != Scn{};
    ++(has_record ? statistics_.unknown_outcome_count : statistics_.refused_count);
    send_result(reply.recipient, CommitResult{has_record ? CommitOutcome::kUnknown : refusal, {}, reason});
  });
  absl::erase_if(forwarded_, [&](auto& entry) {
    ForwardedProgram& forwarded = entry.second;
    if (forwarded.deadline > (includes_forwarded ? time : now)) return false;
    ++statistics_.unknown_outcome_count;
    forwarded.callback(
        {CommitOutcome::kUnknown,
         {},
         fmt::format("instance {} ran the transaction and did not answer", forwarded.executor.instance)});
    return true;
  });
}

void CommitScheduler::drop_finished_transactions(PageOwnership& ownership) {
  if (!std::exchange(has_finished_transactions_, false)) return;
  const auto is_finished = [](const WriterTransaction* transaction) { return transaction->is_finished; };
  drop_finished_sliced_runs();
  std::erase_if(ready_queue_, is_finished);
  std::list<WriterTransaction> abandoned;
  for (auto next = transactions_.begin(); next != transactions_.end();) {
    const auto transaction = next++;
    if (!transaction->is_finished) continue;
    large_transaction_count_ -= transaction->is_large ? 1 : 0;
    abandoned.splice(abandoned.end(), transactions_, transaction);
    if (transaction->pinned_count == transaction->needed_pages.size()) continue;
    if (WriterPage* page = ownership.find_page(transaction->needed_pages[transaction->pinned_count])) {
      page->waiters.erase(std::remove(page->waiters.begin(), page->waiters.end(), &*transaction),
                          page->waiters.end());
    }
  }
  for (WriterTransaction& transaction : abandoned) unpin_pages(transaction, ownership);
}

}  // namespace redoguard
