#include "cluster/apply/commit_point_publisher.h"

#include "common/base/checksum.h"
#include "common/protocol/published_change.h"

namespace redoguard {
namespace {

// A subscriber that has this much unread misses commit points; it notices the gap in the lists.
constexpr size_t kMaxQueuedSize = 32 * kMebibyte;
// Readers fetch the pages of larger changes, and those of all changes after a list has reached its limit.
constexpr size_t kMaxPublishedChangeSize = kPageSize / 2;
constexpr size_t kMaxContentSize = 8 * kMebibyte;

SharedBytes list_changes(const std::vector<std::shared_ptr<ApplyBatch>>& batches, StreamIndex stream_count) {
  Bytes list;
  for (const auto& batch : batches) {
    for (const std::vector<ChangeReference>& changes : batch->changes) {
      for (const ChangeReference& reference : changes) {
        const PageChange change = reference.get_change();
        append_published_change(
            list, reference.scn, change, reference.get_dependencies(), stream_count,
            change.ranges.size() > kMaxPublishedChangeSize || list.size() > kMaxContentSize);
      }
    }
  }
  return list.empty() ? SharedBytes() : SharedBytes(std::move(list));
}

}  // namespace

void CommitPointPublisher::add_subscriber(PeerId peer, const SubscribeCommitPoints& request) {
  Subscriber& subscriber = subscribers_[peer];
  subscriber.lists_pages = request.lists_pages;
  subscriber.has_waiters = request.has_waiters;
  if (point_ && subscriber.is_outdated) send_commit_point(peer, subscriber, *point_);
}

void CommitPointPublisher::close_subscriptions() {
  for (const auto& [peer, subscriber] : subscribers_) server_.close_peer(peer);
  subscribers_.clear();
  point_.reset();
}

void CommitPointPublisher::publish_commit_point(CommitPointPublished point,
                                                const std::vector<std::shared_ptr<ApplyBatch>>& batches) {
  point.listed_after_scn = point.scn;
  const std::optional<CommitPointPublished> previous = std::exchange(point_, point);
  if (previous && is_listing_pages()) {
    point.listed_after_scn = previous->scn;
    point.changes = list_changes(batches, point.stream_count);
    point.checksum = compute_crc32c(point.changes.get_span());
  }
  for (auto& [peer, subscriber] : subscribers_) {
    subscriber.is_outdated = true;
    if (subscriber.lists_pages || !previous) send_commit_point(peer, subscriber, point);
  }
}

bool CommitPointPublisher::is_listing_pages() const {
  return std::ranges::any_of(subscribers_, [](const auto& entry) { return entry.second.lists_pages; });
}

bool CommitPointPublisher::has_waiters() const {
  return std::ranges::any_of(subscribers_, [](const auto& entry) { return entry.second.has_waiters; });
}

void CommitPointPublisher::update_subscribers() {
  for (auto& [peer, subscriber] : subscribers_) {
    if (point_ && subscriber.is_outdated) send_commit_point(peer, subscriber, *point_);
  }
}

void CommitPointPublisher::send_commit_point(PeerId peer, Subscriber& subscriber,
                                             const CommitPointPublished& point) {
  if (server_.get_queued_size(peer) > kMaxQueuedSize) return;
  subscriber.is_outdated = false;
  server_.send_notification(peer, point);
}

}  // namespace redoguard
