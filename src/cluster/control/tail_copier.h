#pragma once

#include "cluster/control/role_context.h"

namespace redoguard {

// Appends the frames that the closed own site lacks, up to the tails of `source`, which is in the same epoch.
// Returns whether it lacked any; `own` is then outdated.
Task<Result<bool>> copy_missing_frames(RoleContext& context, const SiteStatus& own, std::string source_site,
                                       const SiteStatus& source);
// The same on a primary, which first stores a TailCopy. `source` is the result of find_tail_copy_source.
// `inputs` is outdated afterwards, also after an error.
Task<Result<>> copy_standby_tails(RoleContext& context, const RoleInputs& inputs, const SiteStatus& source);

}  // namespace redoguard
