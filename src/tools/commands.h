#pragma once

#include "config/command.h"

namespace redoguard {

// Adds `verify` and `redo dump`.
void register_tools_commands(CLI::App& application);

}  // namespace redoguard
