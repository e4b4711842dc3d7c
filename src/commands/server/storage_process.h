#pragma once

#include "platform/config/config.h"

namespace redoguard {

// Runs the storage service of `site` until SIGTERM or SIGINT.
[[nodiscard]] Result<> run_storage_process(const Config& config, const SiteConfig& site);

}  // namespace redoguard
