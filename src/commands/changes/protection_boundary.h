#pragma once

#include "cluster/control/site_status.h"
#include "commands/changes/redo_reader.h"

namespace redoguard {

enum class RecordState : uint8_t {
  kCommitted,
  kUnprotected,  // Not known to be protected, so a lossless failover may still drop it.
  kVoid,         // A cut has dropped it, or the site lacks redo that it depends on.
};

// Which records in the redo of one site are committed. The default value permits none.
struct ProtectionBoundary {
  ScnVector protected_vector;
  // If the site has not adopted the current epoch, the part of its redo that the current history keeps.
  std::optional<EpochCut> limit;

  // For a reader whose selection is protected, or whose output is a list of dropped transactions.
  [[nodiscard]] static ProtectionBoundary make_unlimited() {
    return {ScnVector::make_uniform(kMaxScn, kMaxStreamCount)};
  }
  [[nodiscard]] RecordState classify_record(const MergedRecord& record, const StorageStatus& status) const;
};

// Whether `record` follows the ends of `cut` or is void under it.
[[nodiscard]] bool is_outside_cut(const MergedRecord& record, const EpochCut& cut);

// What the storage services in `statuses`, which include that of `site`, prove about the redo of `site`.
[[nodiscard]] ProtectionBoundary compute_protection_boundary(const std::string& site,
                                                             const SiteStatuses& statuses);

// Asks `sites` until the redo that `site` has in `status` is protected, or for a short time.
[[nodiscard]] Result<ProtectionBoundary> fetch_protection_boundary(BlockingClient& client,
                                                                   std::vector<SiteTopology> sites,
                                                                   const std::string& site,
                                                                   const StorageStatus& status);

}  // namespace redoguard
