#pragma once

// What a comparison of tails means while the synchronous standby gets frames that the primary has not
// flushed.

#include "cluster/control/site_status.h"

namespace redoguard {

// Whether early shipping can explain all frames that `site` holds and `primary` lacks. If so, they prove
// nothing about either disk, and the two sites together hold every acknowledged commit although one disk may
// be old.
[[nodiscard]] bool may_hold_unflushed_frames(const ClusterRecord& record, const std::string& site,
                                             const SiteStatus& status, const SiteStatus& primary);
// The highest vector at which `site` can be cut. It is the durable vector unless a tail copy is unfinished.
[[nodiscard]] ScnVector get_consistent_vector(const ClusterRecord& record, const std::string& site,
                                              const SiteStatuses& statuses);

}  // namespace redoguard
