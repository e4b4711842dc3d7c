#pragma once

#include <string_view>

#include "common/base/result.h"

namespace redoguard {

// Fails for "s3://bucket" and "host:/path", which the file system would take for relative paths.
[[nodiscard]] Result<> check_local_path(std::string_view path);

}  // namespace redoguard
