#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <vector>

namespace redoguard {

// Reusable I/O buffers in huge pages. A physically contiguous buffer is one segment of a disk request, and
// reuse avoids page faults. Thread-safe; buffers keep the pool alive.
class BufferPool : public std::enable_shared_from_this<BufferPool> {
 public:
  [[nodiscard]] std::shared_ptr<char> allocate_buffer(size_t size);

 private:
  static constexpr size_t kHugePageShift = 21;

  std::mutex mutex_;
  std::vector<std::shared_ptr<char>> huge_pages_;
  std::array<std::vector<char*>, kHugePageShift + 1> free_buffers_;  // Index n holds buffers of 2^n bytes.
};

}  // namespace redoguard
