#include "query/sql/executor/work_memory.h"

#include <sys/mman.h>

#include "query/sql/executor/temporary_file.h"
#include "query/sql/types/arena.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMinMappedSize = 256 * kKibibyte;
// Keeps the threads from changing the shared counter for every row.
constexpr size_t kChargeGranularity = 256 * kKibibyte;

// Maps large blocks itself, because malloc keeps freed blocks of up to 32 MiB.
class BlockResource final : public std::pmr::memory_resource {
  void* do_allocate(size_t size, size_t alignment) override {
    if (size < kMinMappedSize) return std::pmr::new_delete_resource()->allocate(size, alignment);
    void* block = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (block == MAP_FAILED) throw std::bad_alloc();
    return block;
  }

  void do_deallocate(void* block, size_t size, size_t alignment) override {
    if (size < kMinMappedSize) return std::pmr::new_delete_resource()->deallocate(block, size, alignment);
    munmap(block, size);
  }

  [[nodiscard]] bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }
};

BlockResource& get_block_resource() {
  static BlockResource resource;
  return resource;
}

}  // namespace

WorkMemory::WorkMemory(std::string_view operation)
    : resource_(&get_block_resource()), operation_(operation) {}

WorkMemory::~WorkMemory() {
  for (const auto& [block, size] : large_blocks_) get_block_resource().deallocate(block, size);
}

ByteSpan WorkMemory::copy_bytes(ByteSpan bytes) {
  add_current_cost(WorkMeter::kOperandCost + bytes.size());
  size_ += bytes.size();
  char* data = static_cast<char*>(resource_.allocate(std::max<size_t>(bytes.size(), 1), 1));
  return {data, bytes.copy(data, bytes.size())};
}

bool WorkMemory::should_spill(size_t factor) const {
  constexpr size_t kThresholdDivisorUnderPressure = 16;
  const TemporaryFileSettings& settings = get_temporary_file_settings();
  if (settings.max_size == 0 || size_ <= settings.spill_threshold / kThresholdDivisorUnderPressure)
    return false;
  const MemoryBudget& budget = get_work_memory_budget();
  return size_ > factor * settings.spill_threshold || budget.used_size > budget.limit / 2;
}

void WorkMemory::charge_budget() {
  check_work_memory(size_, operation_);
  checked_size_ = size_;
  if (charge_.set_size(size_ / kChargeGranularity * kChargeGranularity)) return;
  throw_error(sqlstate::kOutOfMemory,
              "the running statements of this instance need more than {} MiB of memory",
              charge_.get_limit() / kMebibyte);
}

void* WorkMemory::do_allocate(size_t size, size_t alignment) {
  size_ += size;
  if (size < kMinMappedSize) return resource_.allocate(size, alignment);
  return large_blocks_.emplace(get_block_resource().allocate(size), size).first->first;
}

void WorkMemory::do_deallocate(void* pointer, size_t size, size_t /*alignment*/) {
  if (size < kMinMappedSize) return;
  size_ -= size;
  large_blocks_.erase(pointer);
  get_block_resource().deallocate(pointer, size);
}

}  // namespace redoguard::sql
