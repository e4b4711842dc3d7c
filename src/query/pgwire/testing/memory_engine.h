#pragma once

#include <list>
#include <mutex>

#include "common/protocol/engine.h"
#include "query/program/program_executor.h"
#include "query/tree/testing/memory_pages.h"

namespace redoguard {

// An Engine that keeps every page version and value in memory and runs programs with the production executor.
// Thread-safe.
class MemoryEngine final : public Engine, SnapshotSource {
 public:
  struct Behavior {
    Access access{.mode = AccessMode::kReadWrite, .stream_count = 4};
    // Any other outcome than kCommitted is reported without running the program.
    CommitOutcome commit_outcome = CommitOutcome::kCommitted;
    bool refuses_change_steps = false;  // Programs of ProgramKind::kChangeStep get kUnavailable.
    bool hides_commits = false;         // A program that has committed gets kUnknown.
    bool holds_commits = false;         // Programs wait until this is cleared.
    bool ignores_cancellation = false;  // As a writer does once the record exists.
    std::optional<ErrorCode> confirmation_error;
    std::optional<ErrorCode> fetch_error;
    Duration lag{};
    bool is_commit_point_behind = false;
    bool has_cached_pages = false;
    uint64_t commit_point_lag = 0;   // In commits. It does not affect snapshots.
    bool holds_validations = false;  // validate_pages never answers.
    // A snapshot lacks this many of the newest commits, as if they had followed its opening. That cannot
    // hold for those before the last ProgramKind::kLockRows, whose rows no longer change.
    uint64_t snapshot_scn_lag = 0;
    // If set, every program ends with ProgramStatus::kConflict after this delay.
    std::optional<Duration> conflict_delay;
  };
  struct Counters {
    uint64_t snapshot_count = 0;
    uint64_t submission_count = 0;
    uint64_t suspension_count = 0;
    uint64_t cancellation_count = 0;
  };

  MemoryEngine();

  void set_behavior(const Behavior& behavior);
  // Reservations and the locks of idle sessions expire only through this.
  void advance_time(Duration duration);
  // Ends all waits for locks, as the writer does after a timeout.
  void answer_suspended_programs();
  // As the writer does at a membership change.
  void release_all_locks();
  // Later programs run on the other one of two executors. Each keeps its locks.
  void switch_coordinator();
  [[nodiscard]] Counters get_counters() const;

  [[nodiscard]] Access get_access() const override;
  [[nodiscard]] SnapshotSource& get_snapshot_source() override { return *this; }
  void open_snapshot(std::function<void(Result<CommitPoint>)> callback) override;
  [[nodiscard]] bool is_commit_point_behind() const override;
  void validate_pages(const CommitPoint& commit_point, std::span<const PageId> page_ids,
                      std::function<void(bool)> callback) override;
  void confirm_read(const CommitPoint& snapshot, const ScnVector& dependencies,
                    std::function<void(Result<>)> callback) override;
  void submit_commit(CommitRequest request, CommitCallback callback) override;
  void release_locks(uint64_t owner_id) override;

 private:
  struct Submission {
    SharedBytes program;
    std::optional<ValuePosition> values;
    CommitCallback callback;
    std::stop_token cancellation;
  };
  struct SuspendedProgram {
    Submission submission;
    CommitResult result;
  };

  [[nodiscard]] std::optional<CommitPoint> get_commit_point() const override;
  // Does not wait: an SCN that is not reached gives kTimeout at once.
  void wait_for_commit_point(Scn minimum_scn, Duration timeout,
                             std::function<void(Result<CommitPoint>)> callback) override;
  [[nodiscard]] SnapshotPagePointer find_cached_page(PageId page_id, const CommitPoint& snapshot) override;
  void fetch_pages(std::vector<PageId> page_ids, const CommitPoint& snapshot,
                   std::function<void(Result<std::vector<SnapshotPagePointer>>)> callback) override;
  void fetch_values(std::vector<ValueReference> references, const CommitPoint& snapshot,
                    std::function<void(Result<std::vector<SharedBytes>>)> callback) override;

  [[nodiscard]] SnapshotPagePointer get_page_version(PageId page_id, Scn scn);
  void run_submission(Submission submission);
  void resume_programs();
  // Makes a stop request end the held and suspended programs that have `cancellation`.
  void watch_cancellation(const std::stop_token& cancellation);
  CommitResult run_program(const Submission& submission, uint64_t& wait_id);

  mutable std::recursive_mutex mutex_;
  Behavior behavior_;
  Counters counters_;
  std::unique_ptr<ProgramExecutor> executor_ = make_sql_program_executor();
  std::unique_ptr<ProgramExecutor> other_executor_ = make_sql_program_executor();
  MemoryPages pages_{{.has_outdated_hints = true, .missing_probability = 0.2}};
  Scn scn_{1};
  Scn locking_scn_;
  absl::flat_hash_map<PageId, absl::btree_map<Scn, SnapshotPagePointer>> page_versions_;
  std::vector<Submission> held_commits_;
  absl::flat_hash_map<uint64_t, SuspendedProgram> suspended_programs_;
  TimePoint time_;
  // Never removed: that would wait for a running callback, which waits for `mutex_`.
  std::list<std::stop_callback<std::function<void()>>> stop_callbacks_;
};

}  // namespace redoguard
