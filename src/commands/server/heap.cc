#include "commands/server/heap.h"

#ifdef REDOGUARD_MIMALLOC
#include <mimalloc.h>
#include <sys/mman.h>

#include <algorithm>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/prefault.h"

namespace redoguard {
namespace {

// The allocator gives memory to a thread in segments, and no other thread uses the rest of a segment.
constexpr uint64_t kSegmentSize = 32 * kMebibyte;
constexpr uint64_t kArenaAlignment = 64 * kMebibyte;
constexpr uint64_t kHugePageSize = 2 * kMebibyte;
// This fraction of the heap's size is prefaulted in the first segment of each thread.
constexpr uint64_t kFirstSegmentDivisor = 128;
// The caches that would use a smaller heap fit into the first segments of their threads, and the partly used
// huge pages would exceed them.
constexpr uint64_t kMinHeapSize = 128 * kMebibyte;

// The allocator does not take the first segment of a thread from an arena with `is_large`.
char* add_arena(uint64_t size, bool is_large) {
  char* mapping = static_cast<char*>(mmap(nullptr, size + kArenaAlignment, PROT_READ | PROT_WRITE,
                                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  REDOGUARD_CHECK(mapping != MAP_FAILED, "mmap failed: size={} errno={}", size, errno);
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  char* start = mapping + (round_up(address, kArenaAlignment) - address);
  madvise(start, size, MADV_HUGEPAGE);  // Only advice; without it the memory works as ordinary pages.
  mi_manage_os_memory(start, size, /*is_committed=*/true, is_large, /*is_zero=*/true, /*numa_node=*/-1);
  return start;
}

}  // namespace

void reserve_heap(uint64_t size, uint32_t thread_count) {
  constexpr long kDecommitDelayMilliseconds = 10000;
  mi_option_set(mi_option_decommit_delay, kDecommitDelayMilliseconds);
  mi_option_set(mi_option_segment_decommit_delay, kDecommitDelayMilliseconds);
  size = size / kArenaAlignment * kArenaAlignment;
  if (size < kMinHeapSize) return;
  char* heap = add_arena(size, /*is_large=*/true);
  char* segments = add_arena(thread_count * kSegmentSize, /*is_large=*/false);
  const uint64_t prefaulted_size =
      std::min(round_up(size / kFirstSegmentDivisor, kHugePageSize), kSegmentSize);
  for (uint32_t index = 0; index < thread_count; ++index) {
    start_prefaulting(segments + index * kSegmentSize, prefaulted_size).detach();
  }
  start_prefaulting(heap, size).detach();
}

}  // namespace redoguard

#else

// Sanitizers replace the allocator.
void redoguard::reserve_heap(uint64_t /*size*/, uint32_t /*thread_count*/) {}

#endif
