#pragma once

#include <CLI/CLI.hpp>

namespace redoguard {

// `backup` and `restore`.
void register_backup_commands(CLI::App& application);

}  // namespace redoguard
