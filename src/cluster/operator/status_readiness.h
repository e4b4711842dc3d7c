#pragma once

// Whether the loss of the primary site would be followed by acknowledged commits within the takeover time.

#include "cluster/operator/status_collector.h"

namespace redoguard {

struct Readiness {
  std::optional<bool> is_ready = true;  // Empty if that depends on a process that has not answered.
  std::vector<std::string> reasons;     // Failures precede uncertainties.

  void add_failure(std::string reason);
  void add_uncertainty(std::string reason);

 private:
  size_t failure_count_ = 0;
};

// Requires a record, and the reports of all sites in `cluster` except for their readiness.
[[nodiscard]] Readiness assess_readiness(const ClusterStatus& cluster, const std::string& site,
                                         const ClusterResponses& responses);

// Fails if the data files of `site` hang, or if its applier has answered and is far behind the redo that it
// may apply.
[[nodiscard]] Result<> check_apply_progress(const ClusterStatus& cluster, const SiteReport& site,
                                            const SiteResponses& responses);
// Whether `site` would serve commits as the primary or the synchronous standby. Unlike check_apply_progress,
// it also fails if the applier is silent or every instance has stalled.
[[nodiscard]] Result<> check_role_readiness(const ClusterStatus& cluster, const SiteReport& site,
                                            const SiteResponses& responses);

}  // namespace redoguard
