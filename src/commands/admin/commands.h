#pragma once

#include <CLI/CLI.hpp>

namespace redoguard {

// status, history, failover, switchover, set-protection, rejoin and seed.
void register_admin_commands(CLI::App& app);

}  // namespace redoguard
