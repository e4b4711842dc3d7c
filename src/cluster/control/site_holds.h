#pragma once

#include "cluster/control/cluster_observer.h"

namespace redoguard {

// The holds of kSiteHoldOwners for the site with `status`. One without offsets is not needed.
[[nodiscard]] std::vector<RetentionHold> compute_site_holds(const ClusterRecord& record,
                                                            const SiteStatus& status,
                                                            const ClusterObserver& observer);

}  // namespace redoguard
