#pragma once

#include <cstdint>

namespace redoguard {

// Gives the allocator `size` bytes of huge pages that it uses first and never returns to the kernel. Page
// faults and TLB misses otherwise dominate the writer, above all in a virtual machine. Call it once, at
// start-up.
void reserve_heap(uint64_t size);

}  // namespace redoguard
