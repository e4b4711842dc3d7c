#pragma once

#include <memory_resource>

#include "common/base/memory_budget.h"

namespace redoguard::sql {

// The memory of one sort or grouping. It is freed as a whole, and then returns to the operating system.
class WorkMemory final : public std::pmr::memory_resource {
 public:
  WorkMemory();

  [[nodiscard]] ByteSpan copy_bytes(ByteSpan bytes);
  // Counts memory that the owner has allocated elsewhere.
  void add_external_size(size_t size) { size_ += size; }
  [[nodiscard]] size_t get_size() const { return size_; }
  // Charges all allocations to the budget of the process, and throws 53200 if it is exhausted. Allocations
  // do not throw that themselves, because containers may not survive it.
  void charge_budget();

 private:
  void* do_allocate(size_t size, size_t alignment) override;
  void do_deallocate(void* /*pointer*/, size_t /*size*/, size_t /*alignment*/) override {}
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }

  MemoryCharge charge_{get_work_memory_budget()};
  std::pmr::monotonic_buffer_resource resource_;
  size_t size_ = 0;
};

}  // namespace redoguard::sql
