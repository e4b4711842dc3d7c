#pragma once

#include <CLI/CLI.hpp>

namespace redoguard {

// `reload`, `stop` and `upgrade`.
void register_process_control_commands(CLI::App& app);

}  // namespace redoguard
