#include "cluster/apply/mapped_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/prefault.h"

namespace redoguard {
namespace {

constexpr size_t kHugePageSize = 2 * kMebibyte;
// Unused, and without MADV_HUGEPAGE, on both sides. The kernel would otherwise merge a new adjacent mapping
// with this one, and hold mmap_lock until the prefaulting thread has finished its page fault.
constexpr size_t kMarginSize = kHugePageSize;

char* map_memory(size_t size) {
  void* mapping = mmap(nullptr, size + 2 * kMarginSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  REDOGUARD_CHECK(mapping != MAP_FAILED, "mmap failed: size={} errno={}", size, errno);
  return static_cast<char*>(mapping) + kMarginSize;
}

void unmap_memory(char* data, size_t size) { munmap(data - kMarginSize, size + 2 * kMarginSize); }

}  // namespace

MappedMemory::MappedMemory(size_t size) : data_(map_memory(size)), size_(size) {
  // Fails only on kernels without transparent huge pages, where ordinary pages serve.
  if (size >= 8 * kMebibyte) madvise(data_, size, MADV_HUGEPAGE);
  if (size >= 64 * kMebibyte) prefault_thread_ = start_prefaulting(data_, size);
}

MappedMemory::~MappedMemory() {
  if (!prefault_thread_.joinable()) {
    unmap_memory(data_, size_);
    return;
  }
  // The caller is an event loop, which must wait neither for a starved thread nor for gibibytes to be freed.
  std::thread([data = data_, size = size_, prefault_thread = std::move(prefault_thread_)]() mutable {
    prefault_thread = {};
    // One call would hold mmap_lock throughout.
    for (size_t offset = 0; offset < size; offset += kHugePageSize)
      madvise(data + offset, std::min(kHugePageSize, size - offset), MADV_DONTNEED);
    unmap_memory(data, size);
  }).detach();
}

}  // namespace redoguard
