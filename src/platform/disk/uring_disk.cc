// The only symbol of this file is replaced by fault_injection/faulty_disk.cc when redoguard_faulty is linked.

#include "platform/disk/uring_disk.h"

namespace redoguard {

Result<std::unique_ptr<Disk>> open_uring_disk(const std::filesystem::path& directory) {
  return open_direct_disk(directory, DiskBackend::kUring);
}

}  // namespace redoguard
