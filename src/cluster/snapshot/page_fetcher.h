#pragma once

#include <absl/container/btree_map.h>

#include "cluster/snapshot/snapshot_reader.h"
#include "cluster/snapshot/version_cache.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {

// Fetches the page versions that the cache lacks. Requests for the same version share one fetch, and all
// fetches of one loop iteration share one message. Used on the reader's loop.
class PageFetcher {
 public:
  using Callback = std::function<void(Result<std::vector<SnapshotPagePointer>>)>;
  // The subscription whose connection carries the fetches.
  struct Route {
    RpcClient* client = nullptr;
    FencingToken applier_token;
    Epoch epoch;
  };

  PageFetcher(EventLoop& loop, const SnapshotSettings& settings, VersionCache& cache);

  void fetch_pages(const std::vector<PageId>& page_ids, Scn scn, Callback callback);
  // Without a route, fetches wait. The previous client must not deliver further responses.
  void set_route(std::optional<Route> route);
  // The SCN of the last commit point on the route.
  void set_route_scn(Scn scn) { route_scn_ = scn; }
  // As in VersionCache; these keep a version that is in flight from being cached for too long a range.
  void record_change(PageId page_id, Scn scn);
  void record_gap();
  void fail_expired_requests();
  void fail_all_requests(const Error& error);
  [[nodiscard]] bool has_requests() const { return !fetches_.empty(); }

 private:
  struct Request {
    std::vector<SnapshotPagePointer> pages;
    size_t missing_count = 0;
    Callback callback;  // Empty after it has run.
  };
  struct Waiter {
    std::shared_ptr<Request> request;
    size_t index;
    TimePoint deadline;
  };
  struct Fetch {
    absl::InlinedVector<Waiter, 1> waiters;
    bool is_sent = false;
    Scn last_scn;  // The limit that the lists put on the version's range since the fetch was sent.
  };

  void schedule_send(Duration delay);
  void send_fetches();
  void handle_response(const std::vector<PageAsOf>& keys, const Result<DescribedVersions>& response);
  void finish_fetch(const PageAsOf& key, const Result<SnapshotPagePointer>& version);
  static void finish_waiter(const Waiter& waiter, const Result<SnapshotPagePointer>& version);

  EventLoop& loop_;
  const SnapshotSettings& settings_;
  VersionCache& cache_;
  std::optional<Route> route_;
  Scn route_scn_;
  absl::btree_map<PageAsOf, Fetch> fetches_;
  std::vector<PageAsOf> unsent_keys_;  // May have keys that were sent or finished meanwhile.
  std::unique_ptr<Timer> send_timer_;
};

}  // namespace redoguard
