#include "commands/backup/claim_selection.h"

#include "common/base/checksum.h"

namespace redoguard::backup {

uint64_t get_location_claim_id(const BackupDirectory& directory) {
  // The lowest bit of `backup_id` is set, so the result is not 0.
  return directory.get_catalog().backup_id ^
         (uint64_t{compute_crc32c(directory.get_location_identity())} << 1);
}

void release_replaced_claims(ClusterConnection& cluster, const ClusterState& state,
                             const BackupDirectory& directory) {
  for (const auto& [site, status] : state.statuses) {
    const RetentionHold* hold =
        status.storage.find_hold(make_backup_hold_owner(directory.get_catalog().backup_id));
    if (hold != nullptr && hold->backup->directory == directory.get_path() &&
        status.storage.find_hold(make_backup_hold_owner(get_location_claim_id(directory))) != nullptr)
      cluster.start_request({site}, ReleaseHold{hold->owner}, cluster.get_settings().status_timeout).wait();
  }
}

uint64_t select_claim_id(const ClusterState& state, const BackupDirectory& directory) {
  const uint64_t backup_id = directory.get_catalog().backup_id;
  const uint64_t location_id = get_location_claim_id(directory);
  // Release 0.7.0 uses `backup_id`, and may be run again until the upgrade is finalized.
  std::optional<bool> has_same_path;
  for (const auto& [site, status] : state.statuses) {
    if (status.storage.find_hold(make_backup_hold_owner(location_id)) != nullptr) return location_id;
    if (const RetentionHold* hold = status.storage.find_hold(make_backup_hold_owner(backup_id)))
      has_same_path = has_same_path.value_or(false) || hold->backup->directory == directory.get_path();
  }
  return has_same_path.value_or(get_active_version() == kFirstClusterVersion) ? backup_id : location_id;
}

}  // namespace redoguard::backup
