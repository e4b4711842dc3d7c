#pragma once

// Lets root work in a directory of the service user. README.md defines the user of a directory. A process of
// any other user keeps its own identity.

#include <filesystem>

#include "common/base/result.h"
#include "common/fiber/owned_descriptor.h"

namespace redoguard {

// Like openat(2), including errno. With O_CREAT in `flags`, a new file has mode 0600 and belongs to the
// directory's user.
[[nodiscard]] OwnedDescriptor open_private_file(int directory_descriptor, const char* name, int flags);
[[nodiscard]] OwnedDescriptor open_private_file(const std::filesystem::path& file, int flags);
// Creates `directory` with mode 0700, and its ancestors, unless it exists. Each new directory belongs to the
// user of its parent.
[[nodiscard]] Result<> create_private_directory(const std::filesystem::path& directory);
// Permanently gives a process of root the identity and groups of the user of `directory`, if that exists.
[[nodiscard]] Result<> switch_to_directory_user(const std::filesystem::path& directory);

}  // namespace redoguard
