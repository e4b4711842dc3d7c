#include "session/program_submitter.h"

#include <algorithm>

#include "session/reserving_page_access.h"

namespace redoguard {
namespace {

// A reservation lasts this many times as long as the previous attempt. A commit or rollback ends it earlier.
constexpr int kDurationFactor = 4;
constexpr Duration kMinReservationDuration = 100ms;
// A client that keeps failing in spite of its reservations starts again as the youngest transaction.
constexpr uint32_t kMaxConflictCount = 32;
// After this wait a commit ignores reservations.
constexpr Duration kMaxCommitDelay = 5s;

bool has_status(const CommitResult& result, ProgramStatus status) {
  return (result.outcome == CommitOutcome::kCommitted || result.outcome == CommitOutcome::kRolledBack) &&
         result.output.starts_with(static_cast<char>(status));
}

// The delay grows with the wait so far, which bounds the load that many waiters put on the writer.
void wait_before_resubmission(TimePoint first_submission_time) {
  const TimePoint now = TimePoint::clock::now();
  Fiber::get_current().wait_for_wake(now +
                                     std::clamp<Duration>((now - first_submission_time) / 32, 500us, 50ms));
}

}  // namespace

CommitResult ProgramSubmitter::await_result(const SharedBytes& program) {
  return await_callback<CommitResult>(
      [&](auto callback) { context_.environment.engine.submit_commit(program, std::move(callback)); },
      [] { return kNoDeadline; });
}

ProgramSubmitter::Submission ProgramSubmitter::submit_program(ProgramBuilder& builder,
                                                              WallTime transaction_time) {
  const TimePoint start_time = TimePoint::clock::now();
  WallTime priority = is_reserved_ ? first_attempt_time_ : transaction_time;
  while (true) {
    SharedBytes program =
        builder.build_program(transaction_time, context_.environment.settings.origin,
                              {priority, get_wall_time(), is_reserved_ ? leaves_ : std::vector<PageId>()});
    CommitResult result = await_result(program);
    if (result.outcome == CommitOutcome::kCommitted) is_reserved_ = has_new_conflict_ = false;
    if (!has_status(result, ProgramStatus::kReserved)) return {std::move(result), std::move(program)};
    builder.restore_parameters(program.get_span());
    wait_before_resubmission(start_time);
    if (TimePoint::clock::now() - start_time > kMaxCommitDelay) priority = {};
  }
}

SharedBytes ProgramSubmitter::build_reservation_program(Duration duration) const {
  return ProgramBuilder(0).build_program({}, 0, {first_attempt_time_, get_wall_time(), leaves_, duration});
}

bool ProgramSubmitter::reserve_leaves() {
  if (conflict_count_ < kConflictCountForReservation || leaves_.empty() || is_reserved_) return false;
  const Duration duration = std::clamp(kDurationFactor * attempt_duration_, kMinReservationDuration,
                                       ReservingPageAccess::kMaxDuration);
  const TimePoint start_time = TimePoint::clock::now();
  while (true) {
    const CommitResult result = await_result(build_reservation_program(duration));
    if (has_status(result, ProgramStatus::kReserved)) {
      wait_before_resubmission(start_time);
    } else if (has_status(result, ProgramStatus::kQueued)) {
      wait_before_resubmission(TimePoint::clock::now());
    } else {
      reservation_time_ = get_wall_time();
      is_reserved_ = has_status(result, ProgramStatus::kCompleted);
      return is_reserved_;
    }
    context_.check_for_cancellation();
  }
}

void ProgramSubmitter::record_conflict(WallTime transaction_time, std::span<const PageId> leaves) {
  if (conflict_count_ % kMaxConflictCount == 0) {
    conflict_count_ = 0;
    first_attempt_time_ = transaction_time;
    leaves_.clear();
  }
  ++conflict_count_;
  attempt_duration_ = get_wall_time() - std::max(transaction_time, reservation_time_);
  for (const PageId leaf : leaves) {
    if (leaves_.size() < ReservingPageAccess::kMaxLeafCount && std::ranges::count(leaves_, leaf) == 0) {
      leaves_.push_back(leaf);
    }
  }
  has_new_conflict_ = true;
}

void ProgramSubmitter::end_transaction(bool is_explicit) {
  if (std::exchange(is_reserved_, false)) {
    context_.environment.engine.submit_commit(build_reservation_program(0s), [](const CommitResult&) {});
  }
  // A driver's own statements between two attempts do not end the series.
  if (!std::exchange(has_new_conflict_, false) && is_explicit) conflict_count_ = 0;
}

}  // namespace redoguard
