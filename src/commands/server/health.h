#pragma once

#include <optional>
#include <string>

#include "common/protocol/engine.h"

namespace redoguard {

// What an instance knows about itself without asking another process.
struct InstanceHealth {
  AccessMode mode = AccessMode::kUnavailable;
  std::optional<Duration> commit_point_age;
};

struct HealthResponse {
  int status = 0;  // HTTP.
  std::string body;
};

// `expected_mode` is empty if any mode that serves clients will do. `max_lag` is a duration, if given.
[[nodiscard]] HealthResponse check_health(const InstanceHealth& health,
                                          std::optional<AccessMode> expected_mode,
                                          const std::optional<std::string>& max_lag);

}  // namespace redoguard
