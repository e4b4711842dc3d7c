#pragma once

// The one way to keep a site from recycling redo, and from deleting values and pages. See StoreHold.

#include <fmt/format.h>

#include <array>

#include "common/protocol/cluster.h"

namespace redoguard {

// A site that lacks disk space recycles the redo of the lowest priority first.
enum class HoldPriority : uint8_t {
  kReader,   // A running command. It is exempt from the size limit of the redo, and ends with its connection.
  kBackup,   // A backup directory. It survives restarts of storage.
  kStandby,  // The recovery of the other sites.
  kSeed,     // The reachable sites that have begun a seed and not finished it.
  kShipping,  // What the sites that keep up have yet to receive. It is exempt from the size limit.
  kLastCopy,  // Never lost, so only storage itself creates such a hold.
};

// The site's coordinator stores these holds.
inline constexpr const char* kStandbyHoldOwner = "standbys";
inline constexpr const char* kSeedHoldOwner = "seeds";
inline constexpr const char* kShippingHoldOwner = "shipping";
inline constexpr std::array kSiteHoldOwners{kStandbyHoldOwner, kSeedHoldOwner, kShippingHoldOwner};
// Storage creates this hold when it starts or changes its role or epoch. The coordinator releases it once the
// records that forced promotions voided are exported.
inline constexpr const char* kVoidExportHoldOwner = "void-export";
inline constexpr std::string_view kBackupHoldOwnerPrefix = "backup-directory/";

// Redo that no site retained when the backup needed it.
struct BackupGap {
  Scn start_scn;  // The last SCN that was archived before the gap.
  WallTime detection_time{};
};

// What a backup directory contains.
struct BackupProgress {
  uint64_t backup_id = 0;
  std::string directory;
  bool is_followed = false;
  Scn archived_scn;
  WallTime archived_time{};
  bool is_restorable = false;  // A complete base backup precedes archived_scn.
  std::optional<BackupGap> last_gap;
  std::string source_site;
  std::string failure;
  WallTime report_time{};  // Set by storage.
};

struct RetentionHold {
  std::string owner;
  HoldPriority priority = HoldPriority::kReader;
  std::vector<RedoOffset> offsets;  // Per stream, the start of the needed redo. Empty if none is needed.
  Scn scn = kMaxScn;  // The values and pages of the rows as of this SCN or a later one are needed.
  std::optional<Duration> lifetime;      // The hold expires unless it is stored again within this time.
  Epoch epoch;                           // If not 0, `offsets` are as of this epoch.
  std::optional<BackupProgress> backup;  // Only with HoldPriority::kBackup.

  // A cut after `epoch` may have replaced the frames before the offset.
  [[nodiscard]] RedoOffset get_needed_offset(const ClusterConfiguration& configuration,
                                             StreamIndex stream) const {
    const EpochCut* cut = configuration.find_cut(epoch);
    return cut == nullptr || stream >= cut->ends.size() ? offsets[stream]
                                                        : std::min(offsets[stream], cut->ends[stream].offset);
  }
};

[[nodiscard]] inline std::string make_backup_hold_owner(uint64_t backup_id) {
  return fmt::format("{}{:016x}", kBackupHoldOwnerPrefix, backup_id);
}

[[nodiscard]] inline bool is_backup_hold_owner(std::string_view owner) {
  return owner.starts_with(kBackupHoldOwnerPrefix);
}

// `offsets` are the ends of the archived redo, and `scn` is the checkpoint of a base backup in progress.
[[nodiscard]] inline RetentionHold make_backup_hold(const BackupProgress& backup, Epoch epoch,
                                                    std::vector<RedoOffset> offsets, Scn scn = kMaxScn) {
  // An interrupted single run can resume for this long.
  const auto lifetime = backup.is_followed ? std::nullopt : std::optional<Duration>(1h);
  return {make_backup_hold_owner(backup.backup_id),
          HoldPriority::kBackup,
          std::move(offsets),
          scn,
          lifetime,
          epoch,
          backup};
}

}  // namespace redoguard
