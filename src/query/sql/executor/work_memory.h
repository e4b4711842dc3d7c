#pragma once

#include <map>
#include <memory_resource>

#include "common/base/memory_budget.h"

namespace redoguard::sql {

// The memory of one operator. It is freed as a whole, and then returns to the operating system.
class WorkMemory final : public std::pmr::memory_resource {
 public:
  // `operation` names it in errors, and must outlive it.
  explicit WorkMemory(std::string_view operation);
  WorkMemory(const WorkMemory&) = delete;
  WorkMemory& operator=(const WorkMemory&) = delete;
  ~WorkMemory() override;

  // Meters the copy.
  [[nodiscard]] ByteSpan copy_bytes(ByteSpan bytes);
  // Counts memory that the owner has allocated elsewhere.
  void add_external_size(size_t size) { size_ += size; }
  [[nodiscard]] size_t get_size() const { return size_; }
  // Whether the owner should move its rows to a temporary file: above `factor` times the spill threshold, and
  // much earlier while other statements use half of the budget. No result may depend on the answer.
  [[nodiscard]] bool should_spill(size_t factor = 1) const;
  // Throws 54000 past kMaxWorkMemorySize, and 53200 if the budget of the process is exhausted. Allocations do
  // not throw that themselves, because containers may not survive it.
  void enforce_limits() {
    if (size_ != checked_size_) charge_budget();
  }

 private:
  void charge_budget();
  void* do_allocate(size_t size, size_t alignment) override;
  void do_deallocate(void* pointer, size_t size, size_t alignment) override;
  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }

  MemoryCharge charge_{get_work_memory_budget()};
  std::pmr::monotonic_buffer_resource resource_;
  std::map<void*, size_t> large_blocks_;  // Their sizes. They are freed one by one, for growing vectors.
  std::string_view operation_;
  size_t size_ = 0;
  size_t checked_size_ = 0;
};

}  // namespace redoguard::sql
