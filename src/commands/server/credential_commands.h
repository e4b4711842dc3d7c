#pragma once

#include <CLI/CLI.hpp>

namespace redoguard {

// `renew-certificate`, `rotate-secret`, `rotate-ca` and `backup-credentials`.
void register_credential_commands(CLI::App& app);

}  // namespace redoguard
