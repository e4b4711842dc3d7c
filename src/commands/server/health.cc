#include "commands/server/health.h"

#include "platform/config/units.h"

namespace redoguard {

HttpResponse check_health(const InstanceHealth& health, std::optional<AccessMode> expected_mode,
                          const std::optional<std::string>& max_lag) {
  constexpr std::array kModeNames = {"unavailable", "standby", "primary"};
  bool is_healthy =
      health.mode != AccessMode::kUnavailable && health.mode == expected_mode.value_or(health.mode);
  if (max_lag) {
    const auto limit = parse_duration(*max_lag);
    if (!limit) return {400, fmt::format("max_lag: {}\n", limit.error().message)};
    is_healthy = is_healthy && health.commit_point_age && *health.commit_point_age <= *limit;
  }
  return {is_healthy ? 200 : 503,
          fmt::format(
              "role={} lag_ms={}\n", kModeNames.at(static_cast<size_t>(health.mode)),
              health.commit_point_age ? fmt::format("{:.1f}", *health.commit_point_age / 1.0ms) : "unknown")};
}

}  // namespace redoguard
