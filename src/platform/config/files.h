#pragma once

#include <filesystem>
#include <string>

#include "common/files/private_files.h"

namespace redoguard {

[[nodiscard]] Result<std::string> read_small_file(const std::filesystem::path& file);
// Also refuses a file that users outside its owner and group can access.
[[nodiscard]] Result<std::string> read_private_file(const std::filesystem::path& file);

}  // namespace redoguard
