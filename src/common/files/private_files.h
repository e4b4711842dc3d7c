#pragma once

#include <string_view>

#include "common/files/file_owner.h"

namespace redoguard {

// Describes errno after `operation`, a verb, has failed on `file`.
[[nodiscard]] tl::unexpected<Error> make_file_error(std::string_view operation,
                                                    const std::filesystem::path& file);
// Replaces `file` atomically and durably, and keeps its owner, group and mode. A new file is like one of
// open_private_file.
[[nodiscard]] Result<> write_private_file(const std::filesystem::path& file, std::string_view content);
// Calls fsync on a file or directory.
[[nodiscard]] Result<> sync_path(const std::filesystem::path& path);

}  // namespace redoguard
