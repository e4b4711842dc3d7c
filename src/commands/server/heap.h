#pragma once

#include <cstdint>

namespace redoguard {

// Gives the allocator `size` bytes of huge pages that it uses first and never returns to the kernel. Page
// faults and TLB misses otherwise dominate the writer, above all in a virtual machine. Call it once, at
// start-up. A `size` below 128 MiB reserves nothing.
//
// Each thread that allocates would take 32 MiB of them, however little it uses. So `thread_count` threads
// start in separate huge pages, of which only a few are prefaulted, and `size` is left for those that need
// more.
void reserve_heap(uint64_t size, uint32_t thread_count);

}  // namespace redoguard
