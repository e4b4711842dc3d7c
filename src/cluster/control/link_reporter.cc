#include "cluster/control/link_reporter.h"

namespace redoguard {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kRoleCheckInterval = 100ms;

}  // namespace

LinkReporter::LinkReporter(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                           const SiteMember& member, const ClusterObserver& observer,
                           ConfigurationStore& store, RpcServer& server)
    : identity_(identity),
      settings_(settings),
      member_(member),
      observer_(observer),
      store_(store),
      timer_(loop) {
  server.handle_request<GetLinkReport>(
      [this, &server](GetLinkReport, auto responder) { server.send_response(responder, make_report()); });
  tasks_.start_task(probe_store_members());
}

LinkReport LinkReporter::make_report() const {
  LinkReport report{.is_coordinator = member_.is_coordinator(),
                    .is_automatic_failover_enabled = settings_.is_automatic_failover_enabled,
                    .store_downtime = observer_.get_store_downtime(),
                    .is_store_continuous = observer_.is_store_continuous()};
  for (const auto& [site, peer] : observer_.get_peers()) {
    if (!peer.is_reachable) report.unreachable_sites.push_back(site);
  }
  report.unusable_store_members = store_health_.list_unusable_members();
  report.slow_store_voters = store_health_.list_slow_voters();
  return report;
}

Task<> LinkReporter::probe_store_members() {
  Duration delay = kRoleCheckInterval;
  while (true) {
    co_await timer_.wait_for(std::exchange(delay, kRoleCheckInterval));
    const std::optional<ClusterRecord>& record = observer_.get_newest_record();
    if (!member_.is_coordinator() || !record ||
        (record->configuration.synchronous_site != identity_.site &&
         record->configuration.primary_site != identity_.site)) {
      store_health_ = {};
      continue;
    }
    const auto probe = start_member_probe(store_, settings_.peer_timeout);
    const std::vector<StoreMemberStatus> statuses = co_await probe;
    // Commits may be waiting for the probe that confirms a slow leader.
    delay = store_health_.add_probe(statuses) ? settings_.retry_interval : kProbeInterval;
  }
}

Future<std::vector<StoreMemberStatus>> start_member_probe(ConfigurationStore& store, Duration timeout) {
  Future<std::vector<StoreMemberStatus>> future;
  store.probe_members(timeout, [future](auto members) { future.set_value(std::move(members)); });
  return future;
}

}  // namespace redoguard
