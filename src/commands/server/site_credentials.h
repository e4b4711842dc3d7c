#pragma once

#include "platform/config/config.h"

namespace redoguard {

inline constexpr const char* kInitialUserName = "redoguard";

// Creates whatever is missing of the cluster credentials and the users file. Returns the password of the
// initial user, or an empty string if the users file already existed.
[[nodiscard]] Result<std::string> create_site_credentials(const Config& config);

}  // namespace redoguard
