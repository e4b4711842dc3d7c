#include "cluster/control/maintenance_rules.h"

#include "cluster/control/standby_selection.h"

namespace redoguard {

const MaintenanceEntry* find_maintenance_entry(const ClusterRecord& record, const std::string& site) {
  const auto entry = std::ranges::find(record.maintenance_sites, site, &MaintenanceEntry::site);
  return entry == record.maintenance_sites.end() ? nullptr : &*entry;
}

Result<> check_not_in_maintenance(const ClusterRecord& record, const std::string& site) {
  if (find_maintenance_entry(record, site) == nullptr) return {};
  return make_error(ErrorCode::kConflict,
                    "site {0} is under maintenance; run `redoguard maintenance end {0}`", site);
}

bool is_awaited_standby(const ClusterRecord& record, const std::string& site) {
  return record.configuration.synchronous_site == site &&
         record.configuration.protection_mode != ProtectionMode::kMaximumPerformance;
}

Result<ClusterRecord> plan_maintenance_change(const ClusterRecord& record,
                                              const std::vector<SiteTopology>& sites,
                                              const ChangeMaintenance& request) {
  if (record.promotion || !record.configuration.switchover_target.empty())
    return make_error(ErrorCode::kUnavailable, "a role change is in progress");
  ClusterRecord next = record;
  const bool is_listed = find_maintenance_entry(record, request.entry.site) != nullptr;
  if (!request.is_in_maintenance) {
    std::erase_if(next.maintenance_sites,
                  [&](const MaintenanceEntry& entry) { return entry.site == request.entry.site; });
  } else if (!is_listed) {
    next.maintenance_sites.push_back(request.entry);
  }
  const std::string& standby = request.synchronous_site;
  if (standby.empty() || standby == record.configuration.synchronous_site) return next;
  if (standby == record.configuration.primary_site ||
      std::ranges::find(sites, standby, &SiteTopology::name) == sites.end())
    return make_error(ErrorCode::kConflict, "site {} is not a standby site", standby);
  if (Result<> result = check_not_in_maintenance(next, standby); !result)
    return tl::unexpected(result.error());
  next.standby_sites = get_standby_sites(record);
  next.configuration.synchronous_site = standby;
  next.allows_unlisted_standby = !has_listed_standby(next);
  return next;
}

}  // namespace redoguard
