#pragma once

#include <array>
#include <filesystem>

#include "common/base/result.h"
#include "common/base/time.h"
#include "common/fiber/owned_descriptor.h"

namespace redoguard {

inline constexpr const char* kLockFileName = "lock";

// Excludes other holders, in any process and on any client of the file system, until it is destroyed.
class DirectoryLock {
 public:
  enum class Mode : uint8_t {
    kWrite,   // Conflicts with kWrite.
    kRead,    // Conflicts with kDelete. Locks nothing in a read-only directory without a lock file.
    kDelete,  // Conflicts with kRead and kDelete.
  };

  // Fails with kConflict if a conflicting lock is still held after `timeout`.
  [[nodiscard]] static Result<DirectoryLock> acquire_lock(const std::filesystem::path& directory, Mode mode,
                                                          Duration timeout);

  // The lock lasts as long as any reference to these open files.
  [[nodiscard]] std::array<int, 2> get_descriptors() const {
    return {directory_.get_number(), file_.get_number()};
  }
  // Passes the lock to the program that replaces this process.
  void keep_across_exec() const;

 private:
  // Returns an error number, or 0.
  [[nodiscard]] int try_lock(Mode mode) const;

  OwnedDescriptor directory_;
  OwnedDescriptor file_;
};

}  // namespace redoguard
