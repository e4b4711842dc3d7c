#pragma once

#include "query/collector/collector_settings.h"
#include "query/collector/loop_coroutine.h"
#include "query/collector/reference_scan.h"

namespace redoguard {

// The collector's blocking access to its instance, applier and storage. Methods throw std::runtime_error.
class CollectorSite {
 public:
  // `run_collector` runs on `loop`, and only it may call the other methods.
  CollectorSite(EventLoop& loop, const InstanceIdentity& identity, Engine& engine, Duration request_timeout,
                std::function<void()> run_collector);

  [[nodiscard]] TimePoint get_time() const { return loop_.get_time(); }
  void sleep_for(Duration duration) { coroutine_.sleep_for(duration); }

  // The newest commit point, which must belong to the epoch of `view`.
  [[nodiscard]] CommitPoint get_commit_point(const SiteView& view) const;
  [[nodiscard]] Scn fetch_oldest_snapshot_scn();
  [[nodiscard]] SnapshotPageAccess open_snapshot(const SiteView& view, const CommitPoint& commit_point);
  // These throw unless each program has committed or rolled back. The `requests` run concurrently.
  CommitResult commit_request(CommitRequest request) { return commit_requests({std::move(request)}).front(); }
  std::vector<CommitResult> commit_requests(std::vector<CommitRequest> requests);

  template <typename Request>
  Result<typename Request::Response> send_storage_request(const Request& request) {
    RpcClient& client = std::is_same_v<Request, GetStorageStatus> ? storage_ : page_storage_;
    return coroutine_.send_request(client, request, request_timeout_);
  }

 private:
  EventLoop& loop_;
  Engine& engine_;
  Duration request_timeout_;
  RpcClient storage_;
  RpcClient page_storage_;
  RpcClient applier_;
  LoopCoroutine coroutine_;
};

}  // namespace redoguard
