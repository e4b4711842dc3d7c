#pragma once

#include <filesystem>
#include <string>

#include "common/base/result.h"

namespace redoguard {

[[nodiscard]] Result<std::string> read_small_file(const std::filesystem::path& file);
// Also refuses a file that users outside its owner and group can access.
[[nodiscard]] Result<std::string> read_private_file(const std::filesystem::path& file);
// Replaces `file` atomically and durably, with mode 0600 and the same owner.
[[nodiscard]] Result<> write_private_file(const std::filesystem::path& file, std::string_view content);
// Calls fsync on a file or directory.
[[nodiscard]] Result<> sync_path(const std::filesystem::path& path);
// Creates `directory` with mode 0700, and its parents, unless it exists.
[[nodiscard]] Result<> create_private_directory(const std::filesystem::path& directory);

}  // namespace redoguard
