#pragma once

#include "platform/config/config.h"

namespace redoguard {

// Refuses a host name that resolves to a loopback address on this machine while another configured host does
// not: a process would listen where the other machines cannot reach it. Waits for the name service
// for at most 1 s. Its lookups also give this process the addresses that a later failover needs.
[[nodiscard]] Result<> check_host_names(const Config& config);

}  // namespace redoguard
