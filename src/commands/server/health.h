#pragma once

#include <optional>
#include <string>

#include "commands/server/http_listener.h"
#include "common/protocol/engine.h"

namespace redoguard {

// What an instance knows about itself without asking another process.
struct InstanceHealth {
  AccessMode mode = AccessMode::kUnavailable;
  std::optional<Duration> commit_point_age;
};

// `expected_mode` is empty if any mode that serves clients will do. `max_lag` is a duration, if given.
[[nodiscard]] HttpResponse check_health(const InstanceHealth& health, std::optional<AccessMode> expected_mode,
                                        const std::optional<std::string>& max_lag);

}  // namespace redoguard
