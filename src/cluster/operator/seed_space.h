#pragma once

#include "cluster/operator/site_copy.h"

namespace redoguard {

// Fails with kDiskFull if the source's pages and referenced values exceed the space that the target has once
// it is erased. Requires that `copy.reader` has verified the database.
Task<Result<>> check_seed_space(SiteCopy& copy);

}  // namespace redoguard
