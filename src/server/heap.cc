#include "server/heap.h"

#ifdef REDOGUARD_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include "base/check.h"
#include "base/prefault.h"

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
  madvise(start, size, MADV_HUGEPAGE);  // Only advice; without it the memory works as ordinary pages.
  start_prefaulting(start, size).detach();
  mi_manage_os_memory(start, size, /*is_committed=*/true, /*is_large=*/false, /*is_zero=*/true,
                      /*numa_node=*/-1);
}

}  // namespace redoguard

#else

// Sanitizers replace the allocator.
void redoguard::reserve_heap(uint64_t /*size*/) {}

#endif
