#include "commands/backup/instance_status.h"

namespace redoguard::backup {

ApplierStatuses fetch_appliers(ClusterConnection& cluster, const ClusterState& state) {
  std::map<std::string, std::future<Result<ApplierStatus>>> responses;
  for (const auto& [site, status] : state.statuses) {
    const InstanceId instance = status.storage.view.applier.instance;
    if (!status.is_in_epoch_of(*state.record) || instance == InstanceId{}) continue;
    responses[site] = cluster.start_request({site, instance, Service::kApplier}, GetApplierStatus{},
                                            cluster.get_settings().status_timeout);
  }
  ApplierStatuses appliers;
  for (auto& [site, response] : responses) {
    if (Result<ApplierStatus> status = response.get()) appliers[site] = std::move(*status);
  }
  return appliers;
}

bool has_write_lease(ClusterConnection& cluster, const ClusterState& state) {
  const std::string& site = state.record->configuration.primary_site;
  const SiteStatus* status = find_site_status(state.statuses, site);
  // Storage gives the applier's role to a live member.
  const InstanceId instance = status == nullptr ? InstanceId{} : status->storage.view.applier.instance;
  if (instance == InstanceId{}) return false;
  const Result<AgentStatus> agent = cluster
                                        .start_request({site, instance, Service::kAgent}, GetAgentStatus{},
                                                       cluster.get_settings().status_timeout)
                                        .get();
  return agent && agent->holds_write_lease;
}

}  // namespace redoguard::backup
