#pragma once

#include "cluster/operator/site_copy.h"

namespace redoguard {

// Starts or continues the copy of all pages and segments, unless the target needs none. Requires fetch_sites.
Task<Result<>> attempt_seed(SiteCopy& copy);

}  // namespace redoguard
