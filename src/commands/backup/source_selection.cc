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
      status->storage.view.storage_start_id != initial_status.storage.view.storage_start_id ||
      status->storage.view.record.revision != initial_status.storage.view.record.revision) {
    throw SiteError(ErrorCode::kUnavailable,
                    "site {} is unreachable, has restarted or has changed its site record", site);
  }
  return *status;
}

bool shows_all_acknowledged_commits(const ClusterState& state, uint64_t leased_epoch_id) {
  const ClusterRecord& record = *state.record;
  // With `isolation_timeout`, a promotion needs neither the primary nor its standby, but the end of the
  // lease.
  if (!state.has_store_majority && leased_epoch_id != record.get_epoch_id()) return false;
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus* primary = find_site_status(state.statuses, configuration.primary_site);
  const SiteStatus* standby = find_site_status(state.statuses, configuration.synchronous_site);
  const bool has_primary = primary != nullptr && primary->is_open_primary_of(record);
  const bool has_standby = standby != nullptr && is_possible_source(*standby, record) &&
                           standby->is_verified() && configuration.requires_standby() &&
                           has_passed_barrier(configuration, configuration.synchronous_site, *standby);
  // The primary changes a detached record without its standby, and a promotion does so without the primary.
  if (record.is_detached) return has_primary && (has_standby || !configuration.requires_standby());
  // Without etcd, either site alone may have missed a promotion or a degradation.
  return state.has_store_majority ? has_primary || has_standby : has_primary && has_standby;
}

bool replaces_unchecked_pages(const ClusterState& state, const StorageStatus& source, uint64_t pages_id) {
  if (pages_id == 0 || source.unchecked_pages_id == pages_id || !source.corruptions.is_empty()) return false;
  const SiteStatus* primary = find_site_status(state.statuses, state.record->configuration.primary_site);
  return source.unchecked_pages_id == 0 ||
         (primary != nullptr && primary->storage.unchecked_pages_id == source.unchecked_pages_id);
}

bool has_primary_pages(const ClusterState& state, uint64_t pages_id) {
  const SiteStatus* primary = find_site_status(state.statuses, state.record->configuration.primary_site);
  return primary != nullptr && is_possible_source(*primary, *state.record) &&
         primary->storage.unchecked_pages_id == pages_id;
}

bool has_checked_site(const ClusterState& state, Scn checkpoint_scn) {
  return std::ranges::any_of(state.statuses, [&](const auto& entry) {
    const StorageStatus& storage = entry.second.storage;
    return is_possible_source(entry.second, *state.record) && storage.unchecked_pages_id == 0 &&
           storage.checkpoint.scn >= checkpoint_scn;
  });
}

bool has_applying_checked_site(const ClusterState& state) {
  return std::ranges::any_of(state.statuses, [&](const auto& entry) {
    const StorageStatus& storage = entry.second.storage;
    return is_possible_source(entry.second, *state.record) && storage.unchecked_pages_id == 0 &&
           storage.view.applier.instance != InstanceId{};
  });
}

WallTime get_newest_redo_time(const ClusterState& state) {
  std::pair<Scn, WallTime> newest;
  for (const auto& [site, status] : state.statuses) {
    if (!is_possible_source(status, *state.record)) continue;
    newest =
        std::max(newest, {status.get_durable_vector().get_maximum(), get_newest_time(status.get_tails())});
  }
  return newest.second;
}

std::optional<std::string> select_source(const ClusterState& state, const SourcePreferences& preferences) {
  const ClusterConfiguration& configuration = state.record->configuration;
  const WallTime newest_time = get_newest_redo_time(state);
  std::optional<std::pair<std::array<bool, 9>, std::string>> best;
  bool can_continue_redo = !preferences.hold;
  for (const auto& [site, status] : state.statuses) {
    if (!is_possible_source(status, *state.record)) continue;
    const std::vector<StreamPosition> tails = status.get_tails();
    const bool lags = std::chrono::abs(newest_time - get_oldest_time(tails)) > kMaxSourceLag;
    if (const std::optional<RetentionHold>& hold = preferences.hold) {
      const bool has_new_redo =
          !std::ranges::equal(tails, hold->offsets, std::less_equal(), &StreamPosition::offset);
      const bool has_stopped = std::chrono::abs(newest_time - get_newest_time(tails)) > kMaxSourceLag;
      if (!retains_held_redo(status, *hold)) continue;
      const bool is_exhausted = has_stopped && !has_new_redo;
      can_continue_redo = can_continue_redo || !is_exhausted;
      // It may still have the only intact pages of the base backup in progress.
      if (is_exhausted && status.storage.checkpoint.scn < hold->scn) continue;
    }
    // Only an applier detects a lost page write from after the checkpoint.
    const bool lacks_applier = status.storage.view.applier.instance == InstanceId{};
    const uint64_t pages_id = status.storage.unchecked_pages_id;
    const std::pair candidate(
        std::array{preferences.failed_sites.contains(site), lags, !status.storage.corruptions.is_empty(),
                   lacks_applier, site != preferences.preferred_site, pages_id != 0,
                   pages_id != 0 && !has_primary_pages(state, pages_id), site == configuration.primary_site,
                   site == configuration.synchronous_site},
        site);
    if (!best || candidate < *best) best = candidate;
  }
  // Waiting for a site that needs a seed would hide a gap.
  return best && can_continue_redo ? std::optional(best->second) : std::nullopt;
}

}  // namespace redoguard::backup
