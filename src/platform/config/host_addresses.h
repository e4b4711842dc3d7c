#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/base/time.h"

namespace redoguard {

// Numeric IP addresses, in the resolver's order. Never empty.
using HostAddresses = std::vector<std::string>;

inline constexpr Duration kHostLookupPollInterval = 2ms;

// Resolves `host` without blocking, and returns nothing while the caller should poll again. A result above
// `max_age` starts a new lookup, on a thread for that host alone. If the lookup fails or takes over 100 ms,
// the result is the last one that this process has obtained, so that no failover depends on a name server.
// Until the first success, a failed lookup is repeated every second without a further call.
[[nodiscard]] std::optional<Result<HostAddresses>> poll_host_addresses(const std::string& host,
                                                                       Duration max_age = 1s);

[[nodiscard]] bool is_literal_address(const std::string& host);

}  // namespace redoguard
