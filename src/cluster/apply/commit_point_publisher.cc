#include "cluster/apply/commit_point_publisher.h"

namespace redoguard {
namespace {

// A subscriber that has this much unread misses commit points; it notices the gap in the lists.
constexpr size_t kMaxQueuedSize = 32 * kMebibyte;

SharedBytes list_changed_pages(const std::vector<std::shared_ptr<ApplyBatch>>& batches) {
  Bytes list;
  for (const auto& batch : batches) {
    for (const std::vector<ChangeReference>& changes : batch->changes) {
      for (const ChangeReference& change : changes)
        list += get_object_bytes(ChangedPage{change.page_id, change.scn});
    }
  }
  return list.empty() ? SharedBytes() : SharedBytes(std::move(list));
}

}  // namespace

void CommitPointPublisher::add_subscriber(PeerId peer, bool lists_pages) {
  Subscriber& subscriber = subscribers_[peer];
  subscriber.lists_pages = lists_pages;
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
    point.changes = list_changed_pages(batches);
  }
  for (auto& [peer, subscriber] : subscribers_) {
    subscriber.is_outdated = true;
    if (subscriber.lists_pages || !previous) send_commit_point(peer, subscriber, point);
  }
}

bool CommitPointPublisher::is_listing_pages() const {
  return std::ranges::any_of(subscribers_, [](const auto& entry) { return entry.second.lists_pages; });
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
