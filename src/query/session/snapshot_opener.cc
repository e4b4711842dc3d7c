#include "query/session/snapshot_opener.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/fiber/await.h"

namespace redoguard {
namespace {

constexpr size_t kMaxCountedPageCount = 512;

}  // namespace

void PrefetchedPages::set_pages(std::vector<SnapshotPagePointer> pages) {
  pages_ = std::move(pages);
  has_pages_.store(true, std::memory_order_release);
}

const SnapshotPage* PrefetchedPages::find_page(PageId page_id) const {
  const auto found = std::ranges::find(page_ids_, page_id);
  if (found == page_ids_.end() || !has_pages_.load(std::memory_order_acquire)) return nullptr;
  return pages_[found - page_ids_.begin()].get();
}

Result<OpenedSnapshot> SnapshotOpener::open_snapshot(absl::FunctionRef<TimePoint()> check_interrupt) {
  const bool needs_group = waiting_count_++ >= kMinWaitingCountForGroup || !members_.empty();
  const absl::Cleanup decrement_count = [this] { --waiting_count_; };
  if (needs_group) {
    return await_callback<Result<OpenedSnapshot>>([this](auto callback) { join_group(std::move(callback)); },
                                                  check_interrupt);
  }
  return await_callback<Result<CommitPoint>>(
             [this](auto callback) { engine_.open_snapshot(std::move(callback)); }, check_interrupt)
      .map([](const CommitPoint& commit_point) { return OpenedSnapshot{commit_point}; });
}

void SnapshotOpener::join_group(Callback callback) {
  members_.push_back(std::move(callback));
  if (members_.size() > 1) return;
  // The first member cannot be cancelled during this wait, because the others rely on its request.
  const TimePoint deadline = TimePoint::clock::now() + kGroupInterval;
  while (TimePoint::clock::now() < deadline) Fiber::get_current().wait_for_wake(deadline);
  engine_.open_snapshot([&source = engine_.get_snapshot_source(), members = std::exchange(members_, {}),
                         pages = std::make_shared<PrefetchedPages>(take_frequent_page_ids())](
                            const Result<CommitPoint>& commit_point) {
    if (commit_point && !pages->get_page_ids().empty()) {
      // After a failure each member fetches the pages that it needs, and gets only their errors.
      source.fetch_pages(pages->get_page_ids(), *commit_point,
                         [pages](Result<std::vector<SnapshotPagePointer>> fetched) {
                           if (fetched) pages->set_pages(std::move(*fetched));
                         });
    }
    const auto opened = commit_point.map([&](const CommitPoint& point) {
      return OpenedSnapshot{point, pages};
    });
    for (const Callback& member : members) member(opened);
  });
}

void SnapshotOpener::record_page_read(PageId page_id) {
  if (read_counts_.size() < kMaxCountedPageCount || read_counts_.contains(page_id)) ++read_counts_[page_id];
}

std::vector<PageId> SnapshotOpener::take_frequent_page_ids() {
  std::vector<PageId> page_ids;
  for (const auto& [page_id, read_count] : read_counts_) {
    if (read_count > 1) page_ids.push_back(page_id);
  }
  std::ranges::sort(page_ids, std::greater(), [this](PageId page_id) { return read_counts_.at(page_id); });
  page_ids.resize(std::min(page_ids.size(), kMaxPrefetchedPageCount));
  read_counts_.clear();
  return page_ids;
}

}  // namespace redoguard
