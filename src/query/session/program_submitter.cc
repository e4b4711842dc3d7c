#include "query/session/program_submitter.h"

#include <algorithm>

#include "common/base/busy_poller.h"
#include "query/program/previewed_rows.h"
#include "query/program/program_submission.h"
#include "query/program/recording_page_access.h"
#include "query/program/service_program.h"
#include "query/session/errors.h"
#include "query/session/transaction_snapshot.h"

namespace redoguard {
namespace {

// A reservation lasts this many times as long as the previous attempt. A commit or rollback ends it earlier.
constexpr int kDurationFactor = 4;
constexpr Duration kMinReservationDuration = 100ms;
// A client that keeps failing in spite of its reservations starts again as the youngest transaction.
constexpr uint32_t kMaxConflictCount = 32;
// After this wait a commit ignores reservations.
constexpr Duration kMaxCommitDelay = 5s;
// Limits the load of the waiters while the writer answers them early, as it does when it shuts down.
constexpr Duration kMinResubmissionInterval = 10ms;

void wait_before_resubmission(TimePoint submission_time) {
  const TimePoint deadline = submission_time + kMinResubmissionInterval;
  if (TimePoint::clock::now() < deadline) Fiber::get_current().wait_for_wake(deadline);
}

// Runs a lookup on the row that the writer has returned in `program_output`. No snapshot keeps its values, so
// they may have been deleted since. After any failure it returns nullopt, and the lookup must use a snapshot.
std::optional<Bytes> finish_lookup(SessionContext& context, const ProgramBuilder& builder,
                                   WallTime transaction_time, ByteSpan program_output) {
  SnapshotSource& source = context.environment.engine.get_snapshot_source();
  const std::optional<CommitPoint> commit_point = source.get_commit_point();
  if (!commit_point) return std::nullopt;
  SnapshotPageAccess values({}, 0, 0, [&](std::span<const ValueReference> references) {
    return fetch_stored_values(context, references, *commit_point);
  });
  const auto check_for_interrupt = [&] { context.yield_to_other_sessions(); };
  const LookupAccess access{values, check_for_interrupt};
  auto row = decode_service_output<LookupRow>(program_output);
  std::optional<Bytes> output;
  // A statement that waited would keep its workspace, and each lookup would need another one.
  if (!capture_statement_error([&] { values.prefetch_values(row.references); })) {
    output = preview_on_rows(std::move(row.rows), builder, builder.get_statement_count() - 1,
                             transaction_time, context.environment.statement_cache, &access);
  }
  context.check_for_cancellation();
  return output;
}

}  // namespace

bool ProgramSubmitter::should_reserve_rows(const sql::Statement& statement) const {
  return statement.locks_rows || std::ranges::any_of(conflicting_statements_, [&](const auto& conflicting) {
           return conflicting->text == statement.text;
         });
}

ReservationRequest ProgramSubmitter::make_request(ProgramKind kind, WallTime transaction_time) {
  if (owner_id_ == 0) owner_id_ = context_.environment.random() | 1;
  return {.kind = kind,
          .has_reservations = has_reservations_,
          .is_retry = conflict_count_ > 0,
          .owner_id = owner_id_,
          .priority = conflict_count_ > 0 ? first_attempt_time_ : transaction_time,
          .duration = std::clamp(kDurationFactor * attempt_duration_, kMinReservationDuration,
                                 kMaxReservationDuration)};
}

CommitResult ProgramSubmitter::submit_request(CommitRequest request,
                                              const std::function<TimePoint()>& on_wait) {
  request.cancellation = stop_source_.get_token();
  const char* reason = nullptr;
  context_.activity.is_waiting_for_writer = true;
  auto result = await_callback<CommitResult>(
      [&](auto callback) {
        context_.environment.engine.submit_commit(std::move(request), std::move(callback));
      },
      [&] {
        if (reason != nullptr) return kNoDeadline;
        reason = context_.find_cancellation_reason();
        if (reason == nullptr) return std::min(context_.get_deadline(), on_wait ? on_wait() : kNoDeadline);
        std::exchange(stop_source_, {}).request_stop();
        return kNoDeadline;
      });
  context_.activity.end_request(result);
  if (result.outcome == CommitOutcome::kCancelled && reason != nullptr) result.output = reason;
  return result;
}

CommitResult ProgramSubmitter::submit_commit(ProgramBuilder& builder, WallTime transaction_time,
                                             ResultMode result_mode) {
  ReservationRequest request = make_request(ProgramKind::kCommit, transaction_time);
  request.result_mode = result_mode;
  const TimePoint start_time = TimePoint::clock::now();
  ProgramSubmission submission(context_.environment.statement_cache, builder, transaction_time,
                               context_.environment.settings.origin);
  BusyPoller::record_commit_activity();
  for (TimePoint submission_time = start_time;; submission_time = TimePoint::clock::now()) {
    request.ignores_reservations = submission_time - start_time > kMaxCommitDelay;
    CommitRequest commit_request;
    if (const std::optional<sql::SqlError> cancellation = capture_statement_error([&] {
          commit_request = submission.build_request(request, [this] { context_.yield_to_other_sessions(); });
          context_.check_for_cancellation();
        })) {
      return {CommitOutcome::kCancelled, {}, cancellation->what()};
    }
    CommitResult result = submit_request(std::move(commit_request));
    if (submission.handle_result(result)) continue;
    if (!has_status(result, ProgramStatus::kQueued)) {
      if (has_output(result)) has_reservations_ = false;
      if (result.outcome == CommitOutcome::kCommitted) has_new_conflict_ = false;
      return result;
    }
    wait_before_resubmission(submission_time);
  }
}

std::optional<Bytes> ProgramSubmitter::submit_preview(ProgramBuilder& builder, WallTime transaction_time,
                                                      const std::vector<PageId>& leaves) {
  has_reservations_ = true;
  ReservationRequest request = make_request(ProgramKind::kPreview, transaction_time);
  request.leaves = leaves;
  ProgramSubmission submission(context_.environment.statement_cache, builder, transaction_time,
                               context_.environment.settings.origin);
  while (true) {
    const TimePoint submission_time = TimePoint::clock::now();
    CommitRequest preview_request =
        submission.build_request(request, [this] { context_.yield_to_other_sessions(); });
    builder.restore_parameters();
    context_.check_for_cancellation();
    CommitResult result = submit_request(std::move(preview_request));
    context_.check_user();
    if (result.outcome == CommitOutcome::kCancelled)
      throw sql::SqlError(sqlstate::kQueryCanceled, result.output);
    if (submission.handle_result(result)) continue;
    if (!has_status(result, ProgramStatus::kQueued)) {
      if (reservation_time_ == WallTime{}) reservation_time_ = get_wall_time();
      if (!has_status(result, ProgramStatus::kCompleted)) return std::nullopt;
      return std::move(result.output);
    }
    wait_before_resubmission(submission_time);
  }
}

std::optional<Bytes> ProgramSubmitter::submit_short_read(ProgramBuilder& builder, WallTime transaction_time) {
  ProgramSubmission submission(context_.environment.statement_cache, builder, transaction_time,
                               context_.environment.settings.origin);
  CommitResult result;
  do {
    CommitRequest request =
        submission.build_request({.kind = ProgramKind::kLookup, .ignores_reservations = true},
                                 [this] { context_.yield_to_other_sessions(); });
    request.placement.is_short_read = true;
    builder.restore_parameters();
    result = submit_request(std::move(request));
    if (result.outcome == CommitOutcome::kCancelled)
      throw sql::SqlError(sqlstate::kQueryCanceled, result.output);
  } while (submission.handle_result(result));
  context_.check_user();
  if (has_status(result, ProgramStatus::kNeedsValues))
    return finish_lookup(context_, builder, transaction_time, result.output);
  if (!has_status(result, ProgramStatus::kCompleted)) return std::nullopt;
  return std::move(result.output);
}

bool ProgramSubmitter::reserve_leaves(WallTime transaction_time) {
  if (conflict_count_ < kConflictCountForLeafReservation || conflicting_leaves_.empty() ||
      has_reservations_) {
    return false;
  }
  ProgramBuilder empty_program(0);
  return submit_preview(empty_program, transaction_time, conflicting_leaves_).has_value();
}

void ProgramSubmitter::record_conflict(WallTime transaction_time,
                                       std::shared_ptr<const sql::Statement> statement,
                                       std::span<const PageId> leaves) {
  if (conflict_count_ % kMaxConflictCount == 0) {
    conflict_count_ = 0;
    first_attempt_time_ = transaction_time;
    conflicting_statements_.clear();
    conflicting_leaves_.clear();
  }
  ++conflict_count_;
  attempt_duration_ = get_wall_time() - transaction_time;
  if (statement && !should_reserve_rows(*statement)) conflicting_statements_.push_back(std::move(statement));
  for (const PageId leaf : leaves) {
    if (conflicting_leaves_.size() < RecordingPageAccess::kMaxKeyCount &&
        std::ranges::count(conflicting_leaves_, leaf) == 0) {
      conflicting_leaves_.push_back(leaf);
    }
  }
  has_new_conflict_ = true;
}

void ProgramSubmitter::release_reservations() {
  if (!has_reservations_) return;
  // A commit without statements.
  context_.environment.engine.submit_commit(
      {ProgramBuilder(0).build_program({}, 0, make_request(ProgramKind::kCommit, {})),
       {},
       {.has_reservations = true}},
      [](const CommitResult&) {});
  has_reservations_ = false;
}

void ProgramSubmitter::end_transaction(bool is_explicit) {
  release_reservations();
  owner_id_ = 0;
  if (reservation_time_ != WallTime{})
    attempt_duration_ = get_wall_time() - std::exchange(reservation_time_, {});
  // A driver's own statements between two attempts do not end the series.
  if (!std::exchange(has_new_conflict_, false) && is_explicit) forget_conflicts();
}

void ProgramSubmitter::forget_conflicts() {
  conflict_count_ = 0;
  conflicting_statements_.clear();
}

}  // namespace redoguard
