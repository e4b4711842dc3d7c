#pragma once

#include "cluster/apply/shard_protocol.h"

namespace redoguard {

// Sends commit points, with the page changes, to the snapshot readers of the site.
class CommitPointPublisher {
 public:
  explicit CommitPointPublisher(RpcServer& server) : server_(server) {}

  void add_subscriber(PeerId peer, const SubscribeCommitPoints& request);
  void remove_subscriber(PeerId peer) { subscribers_.erase(peer); }
  // Closes the subscribers' connections and forgets the commit point.
  void close_subscriptions();
  // `batches` hold all changes since the previous commit point, if there is one.
  void publish_commit_point(CommitPointPublished point,
                            const std::vector<std::shared_ptr<ApplyBatch>>& batches);
  // Sends the newest commit point to the subscribers that lack it.
  void update_subscribers();
  [[nodiscard]] Scn get_published_scn() const { return point_ ? point_->scn : Scn{}; }
  // Whether any subscriber has active readers.
  [[nodiscard]] bool is_listing_pages() const;
  // Whether the sessions of any subscriber wait for commit points.
  [[nodiscard]] bool has_waiters() const;

 private:
  struct Subscriber {
    bool lists_pages = false;
    bool has_waiters = false;
    bool is_outdated = true;
  };

  void send_commit_point(PeerId peer, Subscriber& subscriber, const CommitPointPublished& point);

  RpcServer& server_;
  absl::btree_map<PeerId, Subscriber> subscribers_;
  std::optional<CommitPointPublished> point_;  // Without a list.
};

}  // namespace redoguard
