#include "query/collector/collector_site.h"

namespace redoguard {

CollectorSite::CollectorSite(EventLoop& loop, const InstanceIdentity& identity, Engine& engine,
                             Duration request_timeout, std::function<void()> run_collector)
    : loop_(loop),
      engine_(engine),
      request_timeout_(request_timeout),
      storage_(loop, {identity.site, {}, Service::kStorage}),
      page_storage_(loop, {identity.site, {}, Service::kPageStorage}),
      applier_(loop, {identity.site, identity.instance, Service::kApplier}),
      coroutine_(loop, std::move(run_collector)) {}

CommitPoint CollectorSite::get_commit_point(const SiteView& view) const {
  const std::optional<CommitPoint> commit_point = engine_.get_snapshot_source().get_commit_point();
  const Epoch epoch = view.record.configuration.epoch;
  if (commit_point && commit_point->epoch == epoch) return *commit_point;
  throw TreeError(ErrorCode::kUnavailable, fmt::format("no commit point is published: epoch={}", epoch));
}

Scn CollectorSite::fetch_oldest_snapshot_scn() {
  return get_value_or_throw(coroutine_.send_request(applier_, GetApplierStatus{}, request_timeout_))
      .oldest_snapshot_scn;
}

SnapshotPageAccess CollectorSite::open_snapshot(const SiteView& view, const CommitPoint& commit_point) {
  return open_applier_snapshot(view, commit_point.scn,
                               [this, registration = engine_.get_snapshot_source().register_snapshot(
                                          commit_point)](const GetPagesAsOf& request) {
                                 return coroutine_.send_request(applier_, request, request_timeout_);
                               });
}

std::vector<CommitResult> CollectorSite::commit_requests(std::vector<CommitRequest> requests) {
  auto results = coroutine_.wait_for_callbacks<CommitResult>(requests.size(), [&](const auto& callback) {
    for (CommitRequest& request : requests) engine_.submit_commit(std::move(request), callback);
  });
  for (const CommitResult& result : results) {
    if (result.outcome == CommitOutcome::kCommitted || result.outcome == CommitOutcome::kRolledBack) continue;
    throw TreeError(
        result.outcome == CommitOutcome::kDamaged ? ErrorCode::kCorruption : ErrorCode::kUnavailable,
        result.output);
  }
  return results;
}

}  // namespace redoguard
