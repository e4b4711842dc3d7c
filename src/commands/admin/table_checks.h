#pragma once

#include "cluster/operator/table_checks.h"
#include "platform/config/config.h"

namespace redoguard {

// `config` must outlive the result. A check fails after `timeout` without progress.
[[nodiscard]] TableChecks make_table_checks(const Config& config, Duration timeout);

}  // namespace redoguard
