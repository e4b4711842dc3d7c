#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>

#include "common/protocol/engine.h"

namespace redoguard {

// The pages that most transactions of a group will read, as of the group's snapshot.
class PrefetchedPages {
 public:
  explicit PrefetchedPages(std::vector<PageId> page_ids) : page_ids_(std::move(page_ids)) {}

  [[nodiscard]] const std::vector<PageId>& get_page_ids() const { return page_ids_; }
  // Called at most once, on any thread, with one page for each identifier.
  void set_pages(std::vector<SnapshotPagePointer> pages);
  // nullptr if the page was not requested or has not arrived.
  [[nodiscard]] const SnapshotPage* find_page(PageId page_id) const;

 private:
  std::vector<PageId> page_ids_;
  std::vector<SnapshotPagePointer> pages_;
  std::atomic<bool> has_pages_ = false;
};

struct OpenedSnapshot {
  CommitPoint commit_point;
  std::shared_ptr<const PrefetchedPages> prefetched_pages;  // nullptr unless a group shares the snapshot.
};

// Opens the snapshots of one session thread.
//
// Each commit point has its own version of every page that changes constantly. So while many transactions
// wait for snapshots, new ones form a group that shares one commit point and one fetch of those pages. The
// engine is asked after the last member has joined, so the snapshot is as recent as each member's own would
// be.
class SnapshotOpener {
 public:
  // With fewer transactions waiting, a request goes to the engine at once.
  static constexpr size_t kMinWaitingCountForGroup = 8;
  // How long a group accepts members.
  static constexpr Duration kGroupInterval = 2ms;
  static constexpr size_t kMaxPrefetchedPageCount = 32;

  explicit SnapshotOpener(Engine& engine) : engine_(engine) {}

  // Blocks the current fiber. `check_interrupt` is as in await_callback.
  [[nodiscard]] Result<OpenedSnapshot> open_snapshot(absl::FunctionRef<TimePoint()> check_interrupt);
  // Called when a member of a group first reads the page.
  void record_page_read(PageId page_id);

 private:
  using Callback = std::function<void(Result<OpenedSnapshot>)>;

  void join_group(Callback callback);
  // The pages that were read most often, and at least twice, since the last call.
  [[nodiscard]] std::vector<PageId> take_frequent_page_ids();

  Engine& engine_;
  size_t waiting_count_ = 0;
  std::vector<Callback> members_;  // Of the group that has not asked the engine yet.
  absl::flat_hash_map<PageId, uint32_t> read_counts_;
};

}  // namespace redoguard
