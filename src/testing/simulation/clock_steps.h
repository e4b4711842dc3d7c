#pragma once

#include "testing/simulation/history.h"
#include "testing/simulation/simulation.h"

namespace redoguard {

// Steps the wall clocks of `hosts` by `offset`, also for processes that start later. The result corrects
// them.
[[nodiscard]] std::function<void()> step_wall_clocks(const ScenarioContext& context,
                                                     const std::vector<Host>& hosts, Duration offset);

// Schedules steps of random clocks, which are all corrected within `duration`. It has its own random
// generator, so `seed` draws the same settings and kinds of other faults with and without it.
void schedule_clock_steps(const ScenarioContext& context, uint64_t seed, Duration duration);

}  // namespace redoguard
