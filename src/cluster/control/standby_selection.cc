#include "cluster/control/standby_selection.h"

#include "cluster/control/role_rules.h"

namespace redoguard {
namespace {

// From the best to the worst.
enum class Suitability : uint8_t { kCurrent, kLagging, kFailed, kUnavailable, kOff };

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
  if (!check_standby_candidate(record, site, statuses)) {
    const bool is_off = std::ranges::count(record.history.back().promotion.sites_off, site) != 0;
    return {is_off ? Suitability::kOff : Suitability::kUnavailable, was_primary};
  }
  // A primary whose disk hangs still answers, and lacks no redo.
  if (was_primary && !statuses.at(site).is_in_epoch_of(record)) return {Suitability::kFailed, was_primary};
  const SiteStatus& primary = statuses.at(record.configuration.primary_site);
  return {is_lagging(primary, site, statuses.at(site)) ? Suitability::kLagging : Suitability::kCurrent,
          was_primary};
}

}  // namespace

Result<> check_standby_candidate(const ClusterRecord& record, const std::string& site,
                                 const SiteStatuses& statuses) {
  if (Result<> copy = check_complete_copy(record, site, statuses); !copy) return copy;
  const SiteStatus& status = statuses.at(site);
  if (Result<> health = check_storage_writable(site, status); !health) return health;
  const SiteStatus* primary = find_site_status(statuses, record.configuration.primary_site);
  if (primary != nullptr && has_redo_gap(*primary, status)) {
    return make_error(ErrorCode::kConflict, "the primary has recycled redo that site {} needs", site);
  }
  if (status.is_in_epoch_of(record) || can_follow_unaided(record, site, status) ||
      can_rejoin_automatically(record, site, status)) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "site {0} is deposed; run `redoguard rejoin {0}`", site);
}

std::string select_synchronous_site(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                                    const SiteStatuses& statuses) {
  std::optional<std::tuple<std::pair<Suitability, bool>, Duration, bool, std::string>> best;
  for (const SiteTopology& site : sites) {
    if (site.name == record.configuration.primary_site) continue;
    const auto rank = get_rank(record, site.name, statuses);
    const std::tuple order(
        rank, rank.first < Suitability::kUnavailable ? statuses.at(site.name).round_trip : Duration{},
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

Duration add_distance_margin(Duration round_trip) { return 2 * round_trip + 5ms; }

bool is_standby_return_pending(const ClusterRecord& record) {
  return !record.preferred_standby.empty() &&
         record.preferred_standby != record.configuration.synchronous_site &&
         record.configuration.protection_mode != ProtectionMode::kMaximumPerformance;
}

std::optional<ClusterRecord> plan_standby_return(const ClusterRecord& record, const SiteStatuses& statuses) {
  if (!is_standby_return_pending(record) ||
      !check_standby_candidate(record, record.preferred_standby, statuses)) {
    return std::nullopt;
  }
  ClusterRecord next = record;
  const SiteStatus* standby = find_site_status(statuses, record.configuration.synchronous_site);
  if (standby != nullptr &&
      statuses.at(record.preferred_standby).round_trip > add_distance_margin(standby->round_trip)) {
    next.preferred_standby.clear();
  } else {
    next.configuration.synchronous_site = record.preferred_standby;
    next.is_standby_provisional = true;
  }
  return next;
}

ClusterRecord confirm_synchronous_standby(ClusterRecord record) {
  record.is_standby_provisional = false;
  if (record.preferred_standby == record.configuration.synchronous_site) record.preferred_standby.clear();
  return record;
}

}  // namespace redoguard
