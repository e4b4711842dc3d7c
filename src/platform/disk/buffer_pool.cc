#include "platform/disk/buffer_pool.h"

#include <sys/mman.h>

#include <bit>
#include <cstdlib>

#include "common/base/check.h"
#include "common/runtime/disk.h"

namespace redoguard {

std::shared_ptr<char> BufferPool::allocate_buffer(size_t size) {
  constexpr size_t kHugePageSize = size_t{1} << kHugePageShift;
  const auto allocate_huge_pages = [](size_t aligned_size) {
    void* memory = std::aligned_alloc(kHugePageSize, aligned_size);
    REDOGUARD_CHECK(memory != nullptr, "out of memory: size={}", aligned_size);
    madvise(memory, aligned_size, MADV_HUGEPAGE);  // Without huge pages the buffer is only slower.
    return std::shared_ptr<char>(static_cast<char*>(memory), std::free);
  };
  if (size > kHugePageSize) return allocate_huge_pages(round_up(size, kHugePageSize));

  const size_t shift = std::bit_width(std::max(size, kDiskBlockSize) - 1);
  const std::lock_guard lock(mutex_);
  std::vector<char*>& buffers = free_buffers_[shift];
  if (buffers.empty()) {
    char* huge_page = huge_pages_.emplace_back(allocate_huge_pages(kHugePageSize)).get();
    for (size_t offset = 0; offset < kHugePageSize; offset += size_t{1} << shift) {
      buffers.push_back(huge_page + offset);
    }
  }
  char* buffer = buffers.back();
  buffers.pop_back();
  return {buffer, [pool = shared_from_this(), shift](char* released) {
            const std::lock_guard release_lock(pool->mutex_);
            pool->free_buffers_[shift].push_back(released);
          }};
}

}  // namespace redoguard
