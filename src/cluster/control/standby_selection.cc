#include "cluster/control/standby_selection.h"

#include "cluster/control/maintenance_rules.h"
#include "cluster/control/role_rules.h"

namespace redoguard {
namespace {

// From the best to the worst.
enum class Suitability : uint8_t { kCurrent, kLagging, kFailed, kUnavailable, kOff, kInMaintenance };

// A site that lacks only heartbeats has an old tail, but catches up at once.
constexpr uint64_t kMaxCurrentBacklogSize = kMebibyte;

bool is_lagging(const SiteStatus& primary, const std::string& site, const SiteStatus& standby) {
  uint64_t backlog_size = 0;
  for (StreamIndex stream = 0; stream < primary.storage.streams.size(); ++stream) {
    const uint64_t end = primary.storage.streams[stream].tail.offset.value;
    backlog_size += end - std::min(end, standby.storage.streams[stream].tail.offset.value);
  }
  return backlog_size > kMaxCurrentBacklogSize &&
         !check_transport_lag(site, get_transport_lag(primary, standby));
}

// The lower, the better.
std::pair<Suitability, bool> get_rank(const ClusterRecord& record, const std::string& site,
                                      const SiteStatuses& statuses) {
  const auto previous = std::find_if(
      record.history.rbegin(), record.history.rend(),
      [&](const EpochRecord& epoch) { return epoch.promotion.target != record.configuration.primary_site; });
  const bool was_primary = previous != record.history.rend() && previous->promotion.target == site;
  if (find_maintenance_entry(record, site) != nullptr) return {Suitability::kInMaintenance, was_primary};
  if (!check_standby_candidate(record, site, statuses)) {
    const bool is_off = std::ranges::count(record.history.back().promotion.sites_off, site) != 0;
    return {is_off ? Suitability::kOff : Suitability::kUnavailable, was_primary};
  }
  // A primary whose disk hangs still answers, and lacks no redo. Nor does an earlier one whose export fails.
  if (const SiteStatus& status = statuses.at(site);
      !status.is_in_epoch_of(record) && (was_primary || !can_adopt_epoch(record, site, status)))
    return {Suitability::kFailed, was_primary};
  const SiteStatus& primary = statuses.at(record.configuration.primary_site);
  return {is_lagging(primary, site, statuses.at(site)) ? Suitability::kLagging : Suitability::kCurrent,
          was_primary};
}

// The listed standbys that precede the synchronous one; all if that is unlisted.
std::vector<std::string> list_preceding_standbys(const ClusterRecord& record) {
  if (record.configuration.protection_mode == ProtectionMode::kMaximumPerformance) return {};
  std::vector<std::string> sites = list_listed_standbys(record);
  sites.erase(std::ranges::find(sites, record.configuration.synchronous_site), sites.end());
  return sites;
}

}  // namespace

std::vector<std::string> get_standby_sites(const ClusterRecord& record) {
  if (!record.standby_sites.empty()) return record.standby_sites;
  std::vector<std::string> sites{record.configuration.primary_site, record.configuration.synchronous_site};
  std::erase(sites, "");
  return sites;
}

std::vector<std::string> list_listed_standbys(const ClusterRecord& record) {
  std::vector<std::string> sites = get_standby_sites(record);
  std::erase(sites, record.configuration.primary_site);
  return sites;
}

bool has_listed_standby(const ClusterRecord& record) {
  return std::ranges::count(list_listed_standbys(record), record.configuration.synchronous_site) != 0;
}

Result<> check_standby_candidate(const ClusterRecord& record, const std::string& site,
                                 const SiteStatuses& statuses) {
  if (Result<> result = check_not_in_maintenance(record, site); !result) return result;
  if (Result<> copy = check_complete_copy(record, site, statuses); !copy) return copy;
  const SiteStatus& status = statuses.at(site);
  if (Result<> health = check_storage_writable(site, status); !health) return health;
  const SiteStatus* primary = find_site_status(statuses, record.configuration.primary_site);
  if (primary != nullptr && has_redo_gap(*primary, status)) {
    return make_error(ErrorCode::kConflict, "the primary has recycled redo that site {} needs", site);
  }
  if (status.is_in_epoch_of(record) || can_adopt_epoch(record, site, status) ||
      can_rejoin_automatically(record, site, status)) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "site {0} is deposed; run `redoguard rejoin {0}`", site);
}

std::string select_synchronous_site(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                                    const SiteStatuses& statuses) {
  const std::vector<std::string> listed_sites = list_listed_standbys(record);
  std::optional<std::tuple<std::pair<Suitability, bool>, ptrdiff_t, Duration, bool, std::string>> best;
  for (const SiteTopology& site : sites) {
    if (site.name == record.configuration.primary_site) continue;
    const auto rank = get_rank(record, site.name, statuses);
    const std::tuple order(
        rank, std::ranges::find(listed_sites, site.name) - listed_sites.begin(),
        rank.first < Suitability::kUnavailable ? statuses.at(site.name).round_trip : Duration{},
        site.name != record.configuration.synchronous_site, site.name);
    if (!best || order < *best) best = order;
  }
  return best ? std::get<std::string>(*best) : std::string();
}

std::optional<std::string> find_better_standby(const ClusterRecord& record,
                                               const std::vector<SiteTopology>& sites,
                                               const SiteStatuses& statuses) {
  std::string site = select_synchronous_site(record, sites, statuses);
  const auto rank = get_rank(record, site, statuses);
  if (rank.first >= Suitability::kUnavailable ||
      rank >= get_rank(record, record.configuration.synchronous_site, statuses)) {
    return std::nullopt;
  }
  return site;
}

std::string select_store_leader_site(const ClusterRecord& record) {
  const std::vector<std::string> sites = list_listed_standbys(record);
  return sites.size() > 1 ? sites[1] : record.configuration.synchronous_site;
}

bool has_idle_leases(const ClusterRecord& record, const AgentSettings& settings) {
  return record.configuration.requires_standby() &&
         (settings.failover_timeout < settings.write_lease_duration ||
          list_listed_standbys(record).size() > 1);
}

Duration add_distance_margin(Duration round_trip) { return 2 * round_trip + 5ms; }

bool is_standby_return_pending(const ClusterRecord& record) {
  return !list_preceding_standbys(record).empty();
}

std::vector<std::string> list_preferred_standbys(const ClusterRecord& record, const SiteStatuses& statuses) {
  std::vector<std::string> sites = list_preceding_standbys(record);
  std::erase_if(sites,
                [&](const std::string& site) { return !check_standby_candidate(record, site, statuses); });
  return sites;
}

ClusterRecord plan_standby_return(ClusterRecord record, const std::string& site) {
  record.allows_unlisted_standby |= !has_listed_standby(record);
  record.configuration.synchronous_site = site;
  return record;
}

ClusterRecord confirm_synchronous_standby(ClusterRecord record) {
  record.first_live_term = record.configuration.protection_term;
  if (has_listed_standby(record)) record.allows_unlisted_standby = false;
  return record;
}

}  // namespace redoguard
