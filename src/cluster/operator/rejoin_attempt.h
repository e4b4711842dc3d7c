#pragma once

#include "cluster/operator/site_copy.h"

namespace redoguard {

// Takes the next step of a rejoin: closing the target, the export or the rewind. Fails with kUnavailable
// until the target has followed the primary's epoch. Requires fetch_sites.
Task<Result<>> attempt_rejoin(SiteCopy& copy);

}  // namespace redoguard
