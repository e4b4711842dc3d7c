#pragma once

#include <filesystem>

#include "common/runtime/disk.h"

namespace redoguard {

// The disk of a storage process. Creates `directory` if it is absent, and locks it until the disk is
// destroyed; kConflict if another process holds the lock. The loops must outlive the disk.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_uring_disk(const std::filesystem::path& directory);

// kThreads uses blocking calls. kUring falls back to that where the kernel refuses io_uring.
enum class DiskBackend : uint8_t { kUring, kThreads };
[[nodiscard]] Result<std::unique_ptr<Disk>> open_direct_disk(const std::filesystem::path& directory,
                                                             DiskBackend backend);

}  // namespace redoguard
