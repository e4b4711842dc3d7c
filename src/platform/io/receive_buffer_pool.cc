#include "platform/io/receive_buffer_pool.h"

#include <algorithm>

#include "common/base/bytes.h"

namespace redoguard {
namespace {

constexpr size_t kMaxPooledBufferSize = 16 * kMebibyte;
constexpr size_t kMaxFreeSize = 16 * kMebibyte;

}  // namespace

std::shared_ptr<char> ReceiveBufferPool::allocate_buffer(size_t size) {
  // Four capacities per power of two waste at most a quarter.
  const size_t capacity = round_up(size, std::max<size_t>(std::bit_floor(size) / 4, 1));
  std::unique_ptr<char[]> buffer;
  if (capacity <= kMaxPooledBufferSize) {
    const std::lock_guard lock(mutex_);
    if (auto& buffers = free_buffers_[capacity]; !buffers.empty()) {
      buffer = std::move(buffers.back());
      buffers.pop_back();
      free_size_ -= capacity;
    }
  }
  if (!buffer) buffer = std::make_unique_for_overwrite<char[]>(capacity);
  return {buffer.release(), [pool = shared_from_this(), capacity](char* data) {
            pool->release_buffer(std::unique_ptr<char[]>(data), capacity);
          }};
}

void ReceiveBufferPool::release_buffer(std::unique_ptr<char[]> buffer, size_t capacity) {
  if (capacity > kMaxPooledBufferSize) return;
  const std::lock_guard lock(mutex_);
  free_buffers_[capacity].push_back(std::move(buffer));
  free_size_ += capacity;
  // Evicting from the capacity that holds the most memory lets the pool follow a changing workload.
  while (free_size_ > kMaxFreeSize) {
    const auto largest = std::ranges::max_element(
        free_buffers_, {}, [](const auto& entry) { return entry.first * entry.second.size(); });
    largest->second.pop_back();
    free_size_ -= largest->first;
  }
}

}  // namespace redoguard
