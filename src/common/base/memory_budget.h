#pragma once

#include <atomic>
#include <tuple>

#include "common/base/bytes.h"

namespace redoguard {

// A limit on the total of one kind of large allocations, over all connections. Thread-safe.
struct MemoryBudget {
  // Up to this size, a connection does not depend on what the others have left of the budget.
  static constexpr uint64_t kMaxUnchargedSize = 128 * kKibibyte;

  uint64_t limit = 0;
  std::atomic<uint64_t> used_size = 0;
};

// For the memory that running statements need beside the caches, on all threads of this process.
[[nodiscard]] inline MemoryBudget& get_work_memory_budget() {
  static MemoryBudget budget{.limit = kGibibyte};
  return budget;
}

// One connection's share of a MemoryBudget.
class MemoryCharge {
 public:
  explicit MemoryCharge(MemoryBudget& budget) : budget_(budget) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { release_memory(); }

  // Returns false, and changes nothing, if growing to `size` would exceed the limit.
  [[nodiscard]] bool set_size(uint64_t size) {
    if (size <= MemoryBudget::kMaxUnchargedSize) size = 0;
    if (size == charged_size_) return true;
    const uint64_t growth = size - charged_size_;  // Wraps around for a smaller size.
    const uint64_t used_size = budget_.used_size += growth;
    if (used_size > budget_.limit && size > charged_size_) {
      budget_.used_size -= growth;
      return false;
    }
    charged_size_ = size;
    return true;
  }
  void release_memory() { std::ignore = set_size(0); }
  [[nodiscard]] uint64_t get_limit() const { return budget_.limit; }

 private:
  MemoryBudget& budget_;
  uint64_t charged_size_ = 0;
};

}  // namespace redoguard
