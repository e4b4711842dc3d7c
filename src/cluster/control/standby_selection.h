#pragma once

// The choice of the synchronous standby. It affects only availability. After a failover, `record` has the new
// epoch.

#include "cluster/control/agent_settings.h"
#include "cluster/control/site_status.h"

namespace redoguard {

// ClusterRecord::standby_sites, or what its empty value stands for.
[[nodiscard]] std::vector<std::string> get_standby_sites(const ClusterRecord& record);
// The same without the primary.
[[nodiscard]] std::vector<std::string> list_listed_standbys(const ClusterRecord& record);
[[nodiscard]] bool has_listed_standby(const ClusterRecord& record);

// Whether `site` is reachable and can store the redo of the primary of `record` without the operator.
[[nodiscard]] Result<> check_standby_candidate(const ClusterRecord& record, const std::string& site,
                                               const SiteStatuses& statuses);

// Prefers a candidate that is current, then one that has not just failed as the primary, then the first in
// the list, then the nearest. Returns an empty name if there is no other site. `statuses` includes the
// primary.
[[nodiscard]] std::string select_synchronous_site(const ClusterRecord& record,
                                                  const std::vector<SiteTopology>& sites,
                                                  const SiteStatuses& statuses);
// A candidate that is better than the synchronous standby in more than its position in the list and its
// distance.
[[nodiscard]] std::optional<std::string> find_better_standby(const ClusterRecord& record,
                                                             const std::vector<SiteTopology>& sites,
                                                             const SiteStatuses& statuses);
// Returns `record` once the barrier of its current term is passed: the earlier terms are retired.
[[nodiscard]] ClusterRecord confirm_synchronous_standby(ClusterRecord record);

// Where the store's leader belongs. It should survive the primary and, if another listed site can replace it,
// the first standby, because that replacement needs a write.
[[nodiscard]] std::string select_store_leader_site(const ClusterRecord& record);
// Whether the primary's instances give up their leases in the store while they have grants. Such a lease
// delays a failover until it expires. Without it, they need the store as soon as they lose the standby.
[[nodiscard]] bool has_idle_leases(const ClusterRecord& record, const AgentSettings& settings);
// A site with a round trip above the result is farther away by more than the noise of the measurement.
[[nodiscard]] Duration add_distance_margin(Duration round_trip);
// Whether a site that precedes the synchronous standby in the list is to replace it once it is stable.
[[nodiscard]] bool is_standby_return_pending(const ClusterRecord& record);
// Such sites that are candidates, in the order of the list.
[[nodiscard]] std::vector<std::string> list_preferred_standbys(const ClusterRecord& record,
                                                               const SiteStatuses& statuses);
// Makes the listed standby `site` the synchronous one. An unlisted predecessor may replace it again.
[[nodiscard]] ClusterRecord plan_standby_return(ClusterRecord record, const std::string& site);

}  // namespace redoguard
