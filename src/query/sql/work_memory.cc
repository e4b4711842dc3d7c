#include "query/sql/work_memory.h"

#include <sys/mman.h>

#include "query/sql/sql_error.h"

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

WorkMemory::WorkMemory() : resource_(&get_block_resource()) {}

ByteSpan WorkMemory::copy_bytes(ByteSpan bytes) {
  char* data = static_cast<char*>(allocate(bytes.size(), 1));
  return {data, bytes.copy(data, bytes.size())};
}

void WorkMemory::charge_budget() {
  if (charge_.set_size(size_ / kChargeGranularity * kChargeGranularity)) return;
  throw_error(sqlstate::kOutOfMemory,
              "the running statements of this instance need more than {} MiB of memory",
              charge_.get_limit() / kMebibyte);
}

void* WorkMemory::do_allocate(size_t size, size_t alignment) {
  size_ += size;
  return resource_.allocate(size, alignment);
}

}  // namespace redoguard::sql
