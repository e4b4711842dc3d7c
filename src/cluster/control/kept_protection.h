#pragma once

// Which of the records that a cut keeps may be revealed before a standby has acknowledged them again.

#include "cluster/control/site_status.h"

namespace redoguard {

// The SCN up to which every record that the target of the pending promotion of `record` holds is known to
// have been durable on a second site. Empty if that holds for all of them, or if commits needed no second
// site.
[[nodiscard]] std::optional<Scn> find_kept_protected_scn(const ClusterRecord& record,
                                                         const SiteStatuses& statuses);

}  // namespace redoguard
