#include "query/pgwire/testing/memory_engine.h"

#include <thread>

#include "query/program/program.h"

namespace redoguard {

// The empty transaction takes SCN 1, so that pages have the SCNs of their commits.
MemoryEngine::MemoryEngine() {
  std::ignore = pages_.run_transaction(0, [] {});
}

void MemoryEngine::set_behavior(const Behavior& behavior) {
  const std::lock_guard lock(mutex_);
  behavior_ = behavior;
  if (behavior_.holds_commits) return;
  for (Submission& submission : std::exchange(held_commits_, {})) run_submission(std::move(submission));
}

void MemoryEngine::advance_time(Duration duration) {
  const std::lock_guard lock(mutex_);
  time_ += duration;
  resume_programs();
}

void MemoryEngine::answer_suspended_programs() {
  const std::lock_guard lock(mutex_);
  for (auto& [wait_id, suspended] : std::exchange(suspended_programs_, {})) {
    executor_->cancel_wait(wait_id);
    suspended.submission.callback(suspended.result);
  }
}

void MemoryEngine::release_all_locks() {
  const std::lock_guard lock(mutex_);
  executor_->release_all_locks();
}

void MemoryEngine::switch_coordinator() {
  const std::lock_guard lock(mutex_);
  executor_.swap(other_executor_);
}

void MemoryEngine::release_locks(uint64_t owner_id) {
  const std::lock_guard lock(mutex_);
  executor_->release_locks(owner_id);
  other_executor_->release_locks(owner_id);
  resume_programs();
}

void MemoryEngine::run_submission(Submission submission) {
  uint64_t wait_id = 0;
  CommitResult result = run_program(submission, wait_id);
  if (wait_id == 0) {
    submission.callback(std::move(result));
  } else {
    ++counters_.suspension_count;
    suspended_programs_[wait_id] = {std::move(submission), std::move(result)};
  }
  resume_programs();
}

void MemoryEngine::resume_programs() {
  for (const uint64_t wait_id : executor_->take_resumed_wait_ids(time_)) {
    if (auto node = suspended_programs_.extract(wait_id)) run_submission(std::move(node.mapped().submission));
  }
}

MemoryEngine::Counters MemoryEngine::get_counters() const {
  const std::lock_guard lock(mutex_);
  return counters_;
}

Engine::Access MemoryEngine::get_access() const {
  const std::lock_guard lock(mutex_);
  return behavior_.access;
}

bool MemoryEngine::is_commit_point_behind() const {
  const std::lock_guard lock(mutex_);
  return behavior_.is_commit_point_behind;
}

void MemoryEngine::open_snapshot(std::function<void(Result<CommitPoint>)> callback) {
  const std::lock_guard lock(mutex_);
  ++counters_.snapshot_count;
  CommitPoint snapshot = *get_commit_point();
  snapshot.scn = std::max(Scn{scn_.value - behavior_.snapshot_scn_lag}, locking_scn_);
  callback(snapshot);
}

void MemoryEngine::confirm_read(const CommitPoint& /*snapshot*/, const ScnVector& /*dependencies*/,
                                std::function<void(Result<>)> callback) {
  const std::lock_guard lock(mutex_);
  callback(behavior_.confirmation_error ? make_error(*behavior_.confirmation_error, "injected") : Result<>());
}

void MemoryEngine::submit_commit(CommitRequest request, CommitCallback callback) {
  const std::lock_guard lock(mutex_);
  ++counters_.submission_count;
  Submission submission{std::move(request.program), std::nullopt, std::move(callback), request.cancellation};
  if (!request.values.empty()) {
    submission.values = pages_.append_values(counters_.submission_count % behavior_.access.stream_count,
                                             std::move(request.values));
  }
  if (behavior_.holds_commits) {
    held_commits_.push_back(std::move(submission));
  } else {
    run_submission(std::move(submission));
  }
  if (!held_commits_.empty() || !suspended_programs_.empty()) watch_cancellation(request.cancellation);
}

void MemoryEngine::watch_cancellation(const std::stop_token& cancellation) {
  stop_callbacks_.emplace_back(cancellation, [this] {
    const std::lock_guard lock(mutex_);
    ++counters_.cancellation_count;
    const auto end_if_cancelled = [this](const Submission& submission) {
      if (behavior_.ignores_cancellation || !submission.cancellation.stop_requested()) return false;
      submission.callback({CommitOutcome::kCancelled});
      return true;
    };
    std::erase_if(held_commits_, end_if_cancelled);
    absl::erase_if(suspended_programs_, [&](const auto& entry) {
      if (!end_if_cancelled(entry.second.submission)) return false;
      executor_->cancel_wait(entry.first);
      return true;
    });
  });
}

CommitResult MemoryEngine::run_program(const Submission& submission, uint64_t& wait_id) {
  struct RolledBack {};
  if (behavior_.commit_outcome != CommitOutcome::kCommitted)
    return {behavior_.commit_outcome, {}, "injected"};
  const ProgramKind kind = decode_program(submission.program.get_span()).value().header.lock_request.kind;
  if (kind == ProgramKind::kLockRows) locking_scn_ = scn_;
  if (behavior_.refuses_change_steps && kind == ProgramKind::kChangeStep)
    return {CommitOutcome::kUnavailable, {}, "injected"};
  if (behavior_.conflict_delay) {
    std::this_thread::sleep_for(*behavior_.conflict_delay);
    return {CommitOutcome::kRolledBack,
            {},
            encode_value(OutputHeader{ProgramStatus::kConflict}) + encode_value(StatementConflict{})};
  }
  Bytes output;
  Bytes record;
  ProgramOutcome outcome;
  const auto execute_program = [&] {
    output.clear();
    outcome = executor_->execute_program(submission.program.get_span(), {}, pages_.get_context(), output);
    wait_id = outcome.wait_id;
    if (!outcome.should_commit && !pages_.is_incomplete()) throw RolledBack{};
  };
  try {
    record = pages_.run_transaction(scn_.value % behavior_.access.stream_count, execute_program,
                                    submission.values);
  } catch (const RolledBack&) {
    return {CommitOutcome::kRolledBack, {}, output};
  }
  executor_->release_locks(outcome.lock_owner_id);
  ++scn_.value;
  ByteSpan records = record;
  for (ByteSpan changes = take_record(records).changes; !changes.empty();) {
    const PageId page_id = take_page_change(changes).header.page_id;
    page_versions_[page_id][scn_] = pages_.get_committed_page(page_id);
  }
  if (behavior_.hides_commits) return {CommitOutcome::kUnknown, {}, "injected"};
  return {CommitOutcome::kCommitted, scn_, output};
}

std::optional<CommitPoint> MemoryEngine::get_commit_point() const {
  const std::lock_guard lock(mutex_);
  return CommitPoint{
      {scn_.value - behavior_.commit_point_lag},
      std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now() - behavior_.lag)};
}

void MemoryEngine::wait_for_commit_point(Scn minimum_scn, Duration /*timeout*/,
                                         std::function<void(Result<CommitPoint>)> callback) {
  const CommitPoint commit_point = *get_commit_point();
  if (commit_point.scn < minimum_scn)
    return callback(make_error(ErrorCode::kTimeout, "scn={}", commit_point.scn));
  callback(commit_point);
}

SnapshotPagePointer MemoryEngine::get_page_version(PageId page_id, Scn scn) {
  const auto& versions = page_versions_[page_id];
  const auto later = versions.upper_bound(scn);
  return later == versions.begin() ? std::make_shared<SnapshotPage>() : std::prev(later)->second;
}

SnapshotPagePointer MemoryEngine::find_cached_page(PageId page_id, const CommitPoint& snapshot) {
  const std::lock_guard lock(mutex_);
  return behavior_.has_cached_pages ? get_page_version(page_id, snapshot.scn) : nullptr;
}

void MemoryEngine::validate_pages(const CommitPoint& commit_point, std::span<const PageId> page_ids,
                                  std::function<void(bool)> callback) {
  const std::lock_guard lock(mutex_);
  if (behavior_.holds_validations) return;
  callback(std::ranges::all_of(page_ids, [&](PageId page_id) {
    return get_page_version(page_id, scn_)->page.header.scn <= commit_point.scn;
  }));
}

void MemoryEngine::fetch_pages(std::vector<PageId> page_ids, const CommitPoint& snapshot,
                               std::function<void(Result<std::vector<SnapshotPagePointer>>)> callback) {
  const std::lock_guard lock(mutex_);
  if (behavior_.fetch_error) return callback(make_error(*behavior_.fetch_error, "injected"));
  std::vector<SnapshotPagePointer> pages;
  pages.reserve(page_ids.size());
  for (const PageId page_id : page_ids) pages.push_back(get_page_version(page_id, snapshot.scn));
  callback(std::move(pages));
}

void MemoryEngine::fetch_values(std::vector<ValueReference> references, const CommitPoint& /*snapshot*/,
                                std::function<void(Result<std::vector<SharedBytes>>)> callback) {
  const std::lock_guard lock(mutex_);
  if (behavior_.fetch_error) return callback(make_error(*behavior_.fetch_error, "injected"));
  std::vector<SharedBytes> values;
  values.reserve(references.size());
  for (const ValueReference& reference : references) values.push_back(pages_.get_stored_value(reference));
  callback(std::move(values));
}

}  // namespace redoguard
