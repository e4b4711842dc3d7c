#pragma once

#include "platform/config/command.h"

namespace redoguard {

// init, storage, instance, etcd, user, check-config and renew-certificate.
void register_server_commands(CLI::App& app);

}  // namespace redoguard
