#pragma once

// The choice of the synchronous standby after a failover. In each function, `record` has the new epoch.

#include "cluster/control/site_status.h"

namespace redoguard {

// Whether `site` is reachable and can store the redo of the primary of `record` without the operator.
[[nodiscard]] Result<> check_standby_candidate(const ClusterRecord& record, const std::string& site,
                                               const SiteStatuses& statuses);

// Prefers a candidate that is current, then one that has not just failed as the primary, then the nearest.
// Returns an empty name if there is no other site. `statuses` includes the primary.
[[nodiscard]] std::string select_synchronous_site(const ClusterRecord& record,
                                                  const std::vector<SiteTopology>& sites,
                                                  const SiteStatuses& statuses);
// A candidate that is better than the synchronous standby in more than its distance.
[[nodiscard]] std::optional<std::string> find_better_standby(const ClusterRecord& record,
                                                             const std::vector<SiteTopology>& sites,
                                                             const SiteStatuses& statuses);
// Returns `record` for a provisional standby that has passed its barrier.
[[nodiscard]] ClusterRecord confirm_synchronous_standby(ClusterRecord record);

// A site with a round trip above the result is farther away by more than the noise of the measurement.
[[nodiscard]] Duration add_distance_margin(Duration round_trip);
// Whether the preferred standby is to replace the synchronous one once it is stable.
[[nodiscard]] bool is_standby_return_pending(const ClusterRecord& record);
// For a preferred standby that is stable: makes it the provisional synchronous standby, or ends the
// preference if that would make commits slower.
[[nodiscard]] std::optional<ClusterRecord> plan_standby_return(const ClusterRecord& record,
                                                               const SiteStatuses& statuses);

}  // namespace redoguard
