#pragma once

#include "platform/config/command.h"

namespace redoguard {

// Adds `verify` and `redo dump`.
void register_tools_commands(CLI::App& application);

}  // namespace redoguard
