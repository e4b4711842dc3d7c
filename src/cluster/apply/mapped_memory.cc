#include "cluster/apply/mapped_memory.h"

#include <sys/mman.h>

#include <cerrno>

#include "common/base/check.h"
#include "common/base/prefault.h"

namespace redoguard {

MappedMemory::MappedMemory(size_t size)
    : data_(static_cast<char*>(
          mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))),
      size_(size) {
  REDOGUARD_CHECK(data_ != MAP_FAILED, "mmap failed: size={} errno={}", size, errno);
  // Fails only on kernels without transparent huge pages, where ordinary pages serve.
  if (size >= 8 * kMebibyte) madvise(data_, size, MADV_HUGEPAGE);
  if (size >= 64 * kMebibyte) prefault_thread_ = start_prefaulting(data_, size);
}

MappedMemory::~MappedMemory() {
  prefault_thread_ = {};
  munmap(data_, size_);
}

}  // namespace redoguard
