#pragma once

#include <CLI/CLI.hpp>

namespace redoguard {

void register_bench_commands(CLI::App& app);

}  // namespace redoguard
