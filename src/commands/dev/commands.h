#pragma once

#include "platform/config/command.h"

namespace redoguard {

void register_dev_commands(CLI::App& app);

}  // namespace redoguard
