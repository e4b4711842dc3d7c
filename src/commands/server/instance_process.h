#pragma once

#include "platform/config/config.h"

namespace redoguard {

// Runs the instance `process` until SIGTERM or SIGINT, then drains it.
[[nodiscard]] Result<> run_instance_process(const Config& config, const ProcessName& process);

}  // namespace redoguard
