#pragma once

// Whether a site holds the last copy of commits. The commands, the coordinator and storage all decide by
// this.

#include "cluster/control/site_status.h"

namespace redoguard {

enum class ErasureScope : uint8_t {
  kDroppedTail,  // A truncation or a rewind.
  kDatabase,     // A seed.
};

// What a command has learned from the open primary.
struct PrimaryComparison {
  const SiteStatus* primary = nullptr;
  bool has_lost_commit = false;  // A page of the primary lacks a change that the site has.
};

struct ExportPlan {
  std::optional<EpochCut> limit;  // Selects the transactions outside it. Empty selects all, and all rows.
  bool is_recorded = false;       // The site record states that this export was made.
};

// The export that must precede an erasure by which `site` becomes a standby of `record`, if there is one.
[[nodiscard]] std::optional<ExportPlan> plan_export(const ClusterRecord& record, const std::string& site,
                                                    const SiteStatus& status, ErasureScope scope,
                                                    const PrimaryComparison& comparison = {});
// Whether there is such an export, and it is not recorded.
[[nodiscard]] bool is_export_pending(const ClusterRecord& record, const std::string& site,
                                     const SiteStatus& status,
                                     ErasureScope scope = ErasureScope::kDroppedTail);
// Whether the site may make its pending export without the operator.
[[nodiscard]] bool is_automatic_export_due(const ClusterRecord& record, const std::string& site,
                                           const SiteStatus& status);
// Whether `primary` has accepted pages without their SCNs, and the site has not copied them. Once the primary
// has changed an outdated page and recycled that redo, no comparison shows the commit that it lacks.
[[nodiscard]] bool may_hold_lost_commit(const SiteStatus& status, const SiteStatus& primary);
// Whether the open `primary` has accepted all redo that the site holds.
[[nodiscard]] bool is_redo_on_primary(const ClusterRecord& record, const std::string& site,
                                      const SiteStatus& status, const SiteStatus& primary);

}  // namespace redoguard
