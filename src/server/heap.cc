#include "server/heap.h"

#ifdef REDOGUARD_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include <thread>

#include "base/bytes.h"
#include "base/check.h"

namespace redoguard {

void reserve_heap(uint64_t size) {
  constexpr uint64_t kSegmentAlignment = 64 * kMebibyte;
  constexpr long kDecommitDelayMilliseconds = 10000;
  mi_option_set(mi_option_decommit_delay, kDecommitDelayMilliseconds);
  mi_option_set(mi_option_segment_decommit_delay, kDecommitDelayMilliseconds);
  size = size / kSegmentAlignment * kSegmentAlignment;
  if (size == 0) return;
  char* mapping = static_cast<char*>(mmap(nullptr, size + kSegmentAlignment, PROT_READ | PROT_WRITE,
                                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  REDOGUARD_CHECK(mapping != MAP_FAILED, "mmap failed: size={} errno={}", size, errno);
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  char* start = mapping + (round_up(address, kSegmentAlignment) - address);
  // Both calls are only advice; without them the memory works as ordinary pages.
  madvise(start, size, MADV_HUGEPAGE);
  std::thread([start, size] {
    constexpr uint64_t kStepSize = 2 * kMebibyte;
    for (uint64_t offset = 0; offset < size; offset += kStepSize)
      madvise(start + offset, kStepSize, MADV_POPULATE_WRITE);
  }).detach();
  mi_manage_os_memory(start, size, /*is_committed=*/true, /*is_large=*/false, /*is_zero=*/true,
                      /*numa_node=*/-1);
}

}  // namespace redoguard

#else

// Sanitizers replace the allocator.
void redoguard::reserve_heap(uint64_t /*size*/) {}

#endif
