#pragma once

#include "platform/config/config.h"

namespace redoguard {

// Stops the instances and the storage service of `site`, or of all sites if it is empty. Refuses a single
// site that commits need.
[[nodiscard]] Result<> stop_sites(const Config& config, const std::string& site);

}  // namespace redoguard
