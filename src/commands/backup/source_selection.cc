#include "commands/backup/source_selection.h"

#include "cluster/control/role_rules.h"
#include "cluster/operator/backup_status.h"
#include "commands/backup/backup_error.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

constexpr Duration kMaxSourceLag = 5s;

}  // namespace

bool is_possible_source(const SiteStatus& status, const ClusterRecord& record) {
  return !status.is_empty() && status.get_role() != SiteRole::kEmpty && status.is_in_epoch_of(record);
}

const SiteStatus& get_unchanged_source(const ClusterState& state, const std::string& site,
                                       const SiteStatus& initial_status, const ClusterRecord& record) {
  const SiteStatus* status = find_site_status(state.statuses, site);
  if (status == nullptr || !is_possible_source(*status, record) ||
      status->storage.checkpoint.scn < initial_status.storage.checkpoint.scn ||
      status->storage.view.storage_start_id != initial_status.storage.view.storage_start_id) {
    throw SiteError(ErrorCode::kUnavailable, "site {} is unreachable, has restarted or has changed its epoch",
                    site);
  }
  return *status;
}

bool shows_all_acknowledged_commits(const ClusterState& state) {
  const ClusterRecord& record = *state.record;
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus* primary = find_site_status(state.statuses, configuration.primary_site);
  const SiteStatus* standby = find_site_status(state.statuses, configuration.synchronous_site);
  const bool has_primary = primary != nullptr && primary->is_open_primary_of(record);
  const bool has_standby = standby != nullptr && is_possible_source(*standby, record) &&
                           standby->is_verified() && configuration.requires_standby() &&
                           has_passed_barrier(configuration, configuration.synchronous_site, *standby);
  // Without etcd, either site alone may have missed a promotion or a degradation.
  return state.has_store_majority || record.is_detached ? has_primary || has_standby
                                                        : has_primary && has_standby;
}

WallTime get_newest_redo_time(const ClusterState& state) {
  WallTime time{};
  for (const auto& [site, status] : state.statuses) {
    if (is_possible_source(status, *state.record)) time = std::max(time, get_newest_time(status.get_tails()));
  }
  return time;
}

std::optional<std::string> select_source(const ClusterState& state, const SourcePreferences& preferences) {
  const ClusterConfiguration& configuration = state.record->configuration;
  const WallTime newest_time = get_newest_redo_time(state);
  std::optional<std::pair<std::array<bool, 7>, std::string>> best;
  for (const auto& [site, status] : state.statuses) {
    if (!is_possible_source(status, *state.record)) continue;
    const std::vector<StreamPosition> tails = status.get_tails();
    const bool lags = newest_time - get_oldest_time(tails) > kMaxSourceLag;
    if (const std::optional<BackupClaim>& claim = preferences.claim) {
      const bool has_new_redo =
          !std::ranges::equal(tails, claim->offsets, std::less_equal(), &StreamPosition::offset);
      // Waiting for a site that needs a seed would hide a gap.
      const bool has_stopped = newest_time - get_newest_time(tails) > kMaxSourceLag;
      if (!retains_claimed_redo(status, *claim) || (has_stopped && !has_new_redo)) continue;
    }
    // Only an applier detects a lost page write from after the checkpoint.
    const bool lacks_applier = status.storage.view.applier.instance == InstanceId{};
    const std::pair candidate(
        std::array{preferences.failed_sites.contains(site), lags, !status.storage.damage.empty(),
                   lacks_applier, site != preferences.preferred_site, site == configuration.primary_site,
                   site == configuration.synchronous_site},
        site);
    if (!best || candidate < *best) best = candidate;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

}  // namespace redoguard::backup
