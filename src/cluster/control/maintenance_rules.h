#pragma once

// The sites that an operator may stop. No automatic choice gives such a site a role; see
// check_standby_candidate.

#include "cluster/control/messages.h"

namespace redoguard {

// nullptr unless `site` is under maintenance.
[[nodiscard]] const MaintenanceEntry* find_maintenance_entry(const ClusterRecord& record,
                                                             const std::string& site);
[[nodiscard]] Result<> check_not_in_maintenance(const ClusterRecord& record, const std::string& site);
// Whether commits wait for `site`, or would after a degradation has ended.
[[nodiscard]] bool is_awaited_standby(const ClusterRecord& record, const std::string& site);
// Keeps the list of standbys, so that the primary returns to a listed site after its maintenance.
[[nodiscard]] Result<ClusterRecord> plan_maintenance_change(const ClusterRecord& record,
                                                            const std::vector<SiteTopology>& sites,
                                                            const ChangeMaintenance& request);

}  // namespace redoguard
