#pragma once

#include "platform/config/config.h"

namespace redoguard {

// Refuses a host name that resolves to a loopback address on this machine while another configured host does
// not: a process would listen where the other machines cannot reach it. Blocks on the name service.
[[nodiscard]] Result<> check_host_names(const Config& config);

}  // namespace redoguard
