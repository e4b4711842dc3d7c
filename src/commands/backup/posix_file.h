#pragma once

#include <filesystem>

#include "commands/backup/backup_error.h"
#include "common/base/bytes.h"
#include "common/fiber/owned_descriptor.h"
#include "common/runtime/disk.h"

namespace redoguard::backup {

// A range of at least this size whose bounds are multiples of kDiskBlockSize bypasses the page cache, which
// would cost more CPU time than the rest of a backup.
inline constexpr uint64_t kMinDirectSize = 256 * kKibibyte;

// Blocking I/O on a file or directory. A failure throws BackupError with the path.
class PosixFile {
 public:
  // `flags` are those of open_private_file.
  PosixFile(std::filesystem::path path, int flags);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] uint64_t get_size() const;
  [[nodiscard]] SharedBytes read_range(uint64_t offset, uint64_t size) const;
  void write_range(uint64_t offset, ByteSpan bytes) const;
  // Also drops the content from the page cache, so that a verification reads the disk.
  void sync_file() const;

 private:
  // Returns whether the next transfer, of this range, is direct.
  [[nodiscard]] bool select_direct_io(uint64_t offset, uint64_t size) const;
  [[noreturn]] void throw_system_error(std::string_view operation) const;

  std::filesystem::path path_;
  OwnedDescriptor descriptor_;
};

}  // namespace redoguard::backup
