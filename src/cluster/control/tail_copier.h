#pragma once

#include "cluster/control/role_context.h"

namespace redoguard {

// Stores a TailCopy on the closed own site, and appends the frames that it lacks up to the tails of
// `source_site`, which is in the same epoch. `inputs` is outdated afterwards, also after an error.
Task<Result<>> copy_site_tails(RoleContext& context, const RoleInputs& inputs, std::string source_site,
                               const SiteStatus& source);

}  // namespace redoguard
