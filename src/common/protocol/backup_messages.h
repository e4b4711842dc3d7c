#pragma once

// Requests of `redoguard backup` to Service::kStorage.

#include "common/protocol/cluster.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// Redo that no site retained when the backup needed it.
struct BackupGap {
  Scn start_scn;  // The last SCN that was archived before the gap.
  WallTime detection_time{};
};

// What a backup directory holds, and what it still needs from the sites.
struct BackupClaim {
  uint64_t backup_id = 0;
  std::string directory;
  bool is_followed = false;  // Otherwise the claim expires unless it is stored again.
  Epoch epoch;
  std::vector<RedoOffset> offsets;  // Per stream, the end of the archived redo, as of `epoch`.
  Scn checkpoint_scn = kMaxScn;     // Of the base backup that is being copied.
  Scn archived_scn;
  WallTime archived_time{};
  bool is_restorable = false;  // A complete base backup precedes archived_scn.
  std::optional<BackupGap> last_gap;
  std::string source_site;
  std::string failure;
  WallTime report_time{};  // Set by storage.

  // A cut after `epoch` may have replaced the last archived frames.
  [[nodiscard]] RedoOffset get_needed_offset(const ClusterConfiguration& configuration,
                                             StreamIndex stream) const {
    const EpochCut* cut = configuration.find_cut(epoch);
    return cut == nullptr ? offsets[stream] : std::min(offsets[stream], cut->ends[stream].offset);
  }
};

// Durably adds `claim`, or replaces the one with its identifier. The site then retains redo for it, within
// the same limits as for another site.
struct StoreBackupClaim {
  static constexpr uint16_t kType = 160;
  using Response = EmptyResponse;
  DatabaseId database_id;
  BackupClaim claim;
};

struct RemoveBackupClaim {
  static constexpr uint16_t kType = 161;
  using Response = EmptyResponse;
  uint64_t backup_id = 0;
};

}  // namespace redoguard
