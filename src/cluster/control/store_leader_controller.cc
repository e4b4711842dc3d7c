#include "cluster/control/store_leader_controller.h"

#include "cluster/control/standby_selection.h"

namespace redoguard {
namespace {

constexpr Duration kCheckInterval = 200ms;

// The store's leader should survive the primary and be near it. The synchronous standby is preferred unless
// another site is clearly nearer. Returns the other reachable sites, the best first.
std::vector<std::string> list_leader_candidates(const ClusterObserver& observer,
                                                const ClusterConfiguration& configuration) {
  std::vector<std::string> sites;
  for (const auto& [site, peer] : observer.get_peers()) {
    if (peer.is_reachable) sites.push_back(site);
  }
  std::ranges::stable_sort(sites, {}, [&](const std::string& site) {
    const Duration round_trip = observer.get_peers().at(site).round_trip;
    return site == configuration.synchronous_site ? round_trip : add_distance_margin(round_trip);
  });
  return sites;
}

}  // namespace

StoreLeaderController::StoreLeaderController(EventLoop& loop, const InstanceIdentity& identity,
                                             const SiteMember& member, const ClusterObserver& observer,
                                             ConfigurationStore& store, StoreMemberHealth& health)
    : identity_(identity),
      member_(member),
      observer_(observer),
      store_(store),
      health_(health),
      timer_(loop) {
  tasks_.start_task(run_controller_loop());
}

bool StoreLeaderController::is_primary_coordinator() const {
  const std::optional<ClusterRecord>& record = observer_.get_newest_record();
  const SiteView& view = member_.get_last_view();
  return member_.is_coordinator() && record && record->configuration.primary_site == identity_.site &&
         view.record.role == SiteRole::kPrimary && view.verification.protection_term != 0 &&
         observer_.get_storage_epoch_id() == record->get_epoch_id();
}

void StoreLeaderController::update_leader_site() {
  const ClusterRecord& record = *observer_.get_newest_record();
  health_.observe_downtime(observer_.get_store_downtime());
  const std::string site =
      health_.select_leader_site(list_leader_candidates(observer_, record.configuration), identity_.site);
  // A leader transfer delays writes to the store, so it waits until a role change has settled.
  if (!record.promotion && record.configuration.switchover_target.empty() &&
      (record.history.back().opened_time || health_.is_store_unavailable())) {
    store_.prefer_leader_site(site, [] {});
  }
}

Task<> StoreLeaderController::run_controller_loop() {
  while (true) {
    // One check is at the instant when the downtime exceeds the timeout.
    const Duration remaining_time = failure_timing::kStoreRequestTimeout - observer_.get_store_downtime();
    const bool expects_timeout = is_primary_coordinator() && remaining_time >= Duration::zero();
    co_await timer_.wait_for(expects_timeout ? std::min(remaining_time + 1ms, kCheckInterval)
                                             : kCheckInterval);
    if (is_primary_coordinator()) update_leader_site();
  }
}

}  // namespace redoguard
