#pragma once

// `redoguard upgrade`. common/base/README.md describes cluster versions.

#include "platform/config/config.h"

namespace redoguard {

// Lists the release of every process, and fails unless finalize_upgrade can succeed.
[[nodiscard]] Result<> check_upgrade(const Config& config);
// Makes the newest cluster version of this program active in every process, and durable on every site.
[[nodiscard]] Result<> finalize_upgrade(const Config& config);

}  // namespace redoguard
