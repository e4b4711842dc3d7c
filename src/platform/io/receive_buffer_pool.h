#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

namespace redoguard {

// Reuses receive buffers, because the allocator returns large blocks to the kernel, and faulting them in
// again costs more than filling them. Thread-safe. Must be owned by a shared_ptr.
class ReceiveBufferPool : public std::enable_shared_from_this<ReceiveBufferPool> {
 public:
  // At least `size` uninitialized bytes, which return to the pool with the last reference.
  [[nodiscard]] std::shared_ptr<char> allocate_buffer(size_t size);

 private:
  void release_buffer(std::unique_ptr<char[]> buffer, size_t capacity);

  std::mutex mutex_;
  std::map<size_t, std::vector<std::unique_ptr<char[]>>> free_buffers_;  // By capacity.
  size_t free_size_ = 0;
};

}  // namespace redoguard
