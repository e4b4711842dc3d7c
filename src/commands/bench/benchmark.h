#pragma once

#include "commands/bench/settings.h"
#include "common/base/result.h"

namespace redoguard::bench {

// Prepares the tables, runs the load, verifies it and prints the report to stdout and progress to stderr.
// Returns whether every check passed. SIGINT or SIGTERM ends the load early; a second one ends the process.
[[nodiscard]] Result<bool> run_benchmark(BenchSettings settings);

}  // namespace redoguard::bench
