#pragma once

// The configuration record that etcd holds, and the static topology.

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "common/redo/frame.h"

namespace redoguard {

struct SiteTopology {
  std::string name;
  uint32_t instance_count = 0;
};

// What an instance knows before it connects to anything.
struct InstanceIdentity {
  std::vector<SiteTopology> sites;
  std::string site;
  InstanceId instance;
};

enum class ProtectionMode : uint8_t { kMaximumProtection, kMaximumAvailability, kMaximumPerformance };

// How an epoch ended. Immutable once stored.
struct EpochCut {
  Epoch epoch;                       // The epoch that ended.
  std::vector<StreamPosition> ends;  // Per stream, where the next epoch's frames begin.
  ScnVector kept;  // A record of `epoch` is void unless `kept` covers its dependency vector.

  [[nodiscard]] bool is_record_kept(const RecordHeader& record) const {
    return record.dependencies.is_covered_by(kept);
  }
  // Every SCN of later epochs is higher.
  [[nodiscard]] Scn get_last_scn() const {
    Scn last_scn;
    for (const StreamPosition& end : ends) last_scn = std::max(last_scn, end.scn);
    return last_scn;
  }
};

// The previous primary's clock was ahead of the cut, and clients have seen its values as snapshot SCNs. A
// commit below one of those would belong to a snapshot that lacked it, so each epoch skips at least this many
// SCNs.
inline constexpr uint64_t kEpochScnGap = uint64_t{1} << 32;

struct ClusterConfiguration {
  // Increases with every change of one history. An epoch counts its versions from its start SCN.
  uint64_t version = 0;
  DatabaseId database_id;
  StreamIndex stream_count = 0;
  Epoch epoch;
  std::string primary_site;
  std::string synchronous_site;  // Empty if there is none.
  ProtectionMode protection_mode = ProtectionMode::kMaximumProtection;
  bool is_degraded = false;  // Maximum availability has stopped waiting for synchronous_site.
  // The `version` that last changed epoch, synchronous_site or the result of requires_standby; at least 1.
  uint64_t protection_term = 0;
  std::string switchover_target;  // Not empty: the primary starts no new commit.
  // Of consecutive epochs, up to the one before `epoch`. The oldest are dropped eventually.
  std::vector<EpochCut> cuts;
  // Set if the restart or failover that began the epoch kept records that only the primary may hold: the SCN
  // up to which earlier epochs are known to be protected.
  std::optional<Scn> restart_protected_scn;

  [[nodiscard]] bool requires_standby() const {
    return protection_mode != ProtectionMode::kMaximumPerformance && !is_degraded;
  }
  [[nodiscard]] const EpochCut* find_cut(Epoch ended_epoch) const {
    const auto cut = std::ranges::lower_bound(cuts, ended_epoch, {}, &EpochCut::epoch);
    return cut != cuts.end() && cut->epoch == ended_epoch ? &*cut : nullptr;
  }
  [[nodiscard]] bool has_dropped_cuts() const { return !cuts.empty() && cuts.front().epoch > Epoch{1}; }
  // `cuts` tells of every record above this SCN whether it is void.
  [[nodiscard]] Scn get_history_start_scn() const {
    return has_dropped_cuts() ? cuts.front().get_last_scn() : Scn{};
  }
  // The highest SCN that precedes the current epoch.
  [[nodiscard]] Scn get_epoch_base_scn() const { return cuts.empty() ? Scn{} : cuts.back().get_last_scn(); }
  // The primary's clock starts here. Epochs that release 0.3.0 or an earlier one began have low versions.
  [[nodiscard]] Scn get_start_scn() const {
    if (cuts.empty()) return {};
    return {std::max(get_epoch_base_scn().value + kEpochScnGap, version / kEpochScnGap * kEpochScnGap)};
  }
  // Records up to this SCN count as protected without any acknowledgement in the current epoch.
  [[nodiscard]] Scn get_protected_base_scn() const {
    return restart_protected_scn.value_or(get_epoch_base_scn());
  }
};

}  // namespace redoguard
