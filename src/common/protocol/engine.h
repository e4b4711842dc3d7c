#pragma once

#include <optional>
#include <vector>

#include "common/protocol/commit.h"
#include "common/protocol/history_branch.h"

namespace redoguard {

// One version of a page, immutable.
struct SnapshotPage {
  Page page;
  ScnVector dependencies;
};
using SnapshotPagePointer = std::shared_ptr<const SnapshotPage>;

struct CommitPoint {
  Scn scn;
  WallTime time{};  // The primary's clock when it had committed nothing later; the lag is the age of this.
  Epoch epoch;
  std::shared_ptr<const void> registration{};  // Set by Engine::open_snapshot; see register_snapshot.
};

enum class AccessMode : uint8_t { kUnavailable, kReadOnly, kReadWrite };

// Page reads at published SCNs; the same on a primary and a standby. Thread-safe. Callbacks run exactly once,
// possibly inside the call or on another thread, and must not block.
class SnapshotSource {
 public:
  virtual ~SnapshotSource() = default;
  // The newest commit point that this instance has received; its SCN never decreases within a history.
  [[nodiscard]] virtual std::optional<CommitPoint> get_commit_point() const = 0;
  // kTimeout if no commit point reaches `minimum_scn` within `timeout`.
  virtual void wait_for_commit_point(Scn minimum_scn, Duration timeout,
                                     std::function<void(Result<CommitPoint>)> callback) = 0;
  // nullptr if the version as of `snapshot` is not cached.
  [[nodiscard]] virtual SnapshotPagePointer find_cached_page(PageId page_id, const CommitPoint& snapshot) = 0;
  // Each page exactly as of `snapshot`, or kSnapshotTooOld, kCorruption or kUnavailable.
  virtual void fetch_pages(std::vector<PageId> page_ids, const CommitPoint& snapshot,
                           std::function<void(Result<std::vector<SnapshotPagePointer>>)> callback) = 0;
  // One verified value for each of `references`, which were read from pages as of `snapshot`; or
  // kSnapshotTooOld, kCorruption or kUnavailable.
  virtual void fetch_values(std::vector<ValueReference> references, const CommitPoint& snapshot,
                            std::function<void(Result<std::vector<SharedBytes>>)> callback) = 0;
  // While a copy of the result exists, the site keeps the page versions and values that `snapshot` needs,
  // within its limits. The result may outlive this object.
  [[nodiscard]] virtual std::shared_ptr<const void> register_snapshot(const CommitPoint& /*snapshot*/) {
    return nullptr;
  }
  // False if the thread that runs the callbacks and timeouts above is stalled. Only a repeated call shows
  // that.
  [[nodiscard]] virtual bool probe_loop() { return true; }
};

// An instance as its client sessions see it. Thread safety and callbacks as in SnapshotSource.
class Engine {
 public:
  struct Access {
    AccessMode mode = AccessMode::kUnavailable;
    // Changes when the site stops being primary or its history is rewound; sessions of an older generation
    // close.
    uint64_t generation = 0;
    StreamIndex stream_count = 0;
    // `mode` is kUnavailable only because a lease of this primary instance has just expired. Statements wait
    // for the renewal, and so should a login.
    bool expects_lease_renewal = false;
    // Absent during a change of the epoch. It changes before the first commit of another branch.
    std::optional<HistoryBranch> branch = HistoryBranch{};
  };

  // After it, a caller of validate_pages should stop waiting.
  static constexpr Duration kValidationTimeout = 50ms;

  virtual ~Engine() = default;
  [[nodiscard]] virtual Access get_access() const = 0;
  [[nodiscard]] virtual SnapshotSource& get_snapshot_source() = 0;
  // On a primary, a commit point that includes every commit that any client has seen; on a standby, the
  // newest. The applier has acknowledged its registration.
  virtual void open_snapshot(std::function<void(Result<CommitPoint>)> callback) = 0;
  // Whether open_snapshot would now wait for the primary's applier. Advisory.
  [[nodiscard]] virtual bool is_commit_point_behind() const { return false; }
  // True only if `page_ids` are the same at `commit_point` as in a snapshot that is opened now. That commit
  // point is from SnapshotSource::get_commit_point during the same statement.
  virtual void validate_pages(const CommitPoint& /*commit_point*/, std::span<const PageId> /*page_ids*/,
                              std::function<void(bool)> callback) {
    callback(false);
  }
  // Must succeed before anything derived from snapshot pages goes to a client, errors included.
  // `dependencies` is the merge of the vectors of those pages. Fails with kUnavailable if they are not
  // protected in time or a lease has expired.
  virtual void confirm_read(const CommitPoint& snapshot, const ScnVector& dependencies,
                            std::function<void(Result<>)> callback) = 0;
  // Runs `request` atomically on current pages through the instance's ProgramExecutor.
  virtual void submit_commit(CommitRequest request, CommitCallback callback) = 0;
  // Calls ProgramExecutor::release_locks on every member of the primary, soon. Unlike a program, it needs
  // neither admission nor a coordinator. `owner_id` must take no further locks.
  virtual void release_locks(uint64_t owner_id) = 0;
};

}  // namespace redoguard
