#pragma once

#include <functional>

#include "testing/simulation/simulation.h"

namespace redoguard {

// Runs `seed_count` seeds from `options.seed`, each in a child process and at most `job_count` at once. A
// child that crashes or does not finish is a failure. No further seed starts once `on_result` returns false.
void run_seeds(SimulationOptions options, uint64_t seed_count, size_t job_count,
               const std::function<bool(const SimulationResult&)>& on_result);

// The command-line name of each mutation.
[[nodiscard]] const std::vector<std::pair<std::string, Mutation>>& get_mutation_names();

}  // namespace redoguard
