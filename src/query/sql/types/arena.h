#pragma once

#include <array>
#include <memory_resource>

#include "query/sql/types/sql_error.h"
#include "query/sql/types/types.h"

namespace redoguard::sql {

// The limit of each of: the computed values of one row, the constants of one statement, a sort, a grouping.
inline constexpr size_t kMaxWorkMemorySize = 256 * kMebibyte;

inline void check_work_memory(size_t size, std::string_view operation) {
  if (size <= kMaxWorkMemorySize) return;
  throw_error(sqlstate::kProgramLimitExceeded, "{} needs more than the limit of {} MiB of memory", operation,
              kMaxWorkMemorySize / kMebibyte);
}

// An idle session keeps only small buffers.
template <typename... Buffers>
void release_large_buffers(Buffers&... buffers) {
  constexpr size_t kMaxRetainedSize = 64 * kKibibyte;
  ((buffers.capacity() * sizeof(typename Buffers::value_type) > kMaxRetainedSize ? Buffers().swap(buffers)
                                                                                 : void()),
   ...);
}

// Holds the bytes of computed values until release_memory. Small values need no heap allocation.
class Arena {
 public:
  [[nodiscard]] char* allocate_bytes(size_t size) {
    check_value_size(size);
    count_bytes(size);
    return allocate_uncounted_bytes(size);
  }

  // Throws 54000 if `size` more bytes exceed kMaxWorkMemorySize.
  void count_bytes(size_t size) {
    allocated_size_ += size;
    check_work_memory(allocated_size_ + 1, "expression evaluation");
  }

  // For bytes that another limit than kMaxWorkMemorySize bounds.
  [[nodiscard]] char* allocate_uncounted_bytes(size_t size, size_t alignment = 1) {
    ++allocated_size_;
    total_size_ += size;
    return static_cast<char*>(resource_.allocate(size + 1, alignment));
  }

  template <typename T>
  [[nodiscard]] T* create_object(const T& value) {
    static_assert(std::is_trivially_destructible_v<T>);
    return new (allocate_uncounted_bytes(sizeof(T), alignof(T))) T(value);
  }

  [[nodiscard]] Value copy_bytes(ByteSpan bytes, ByteSpan suffix = {}) {
    char* data = allocate_bytes(bytes.size() + suffix.size());
    std::copy(suffix.begin(), suffix.end(), std::copy(bytes.begin(), bytes.end(), data));
    return Value::make_bytes({data, bytes.size() + suffix.size()});
  }

  void release_memory() {
    if (allocated_size_ == 0) return;
    resource_.release();
    allocated_size_ = total_size_ = 0;
  }

  // Includes the uncounted bytes.
  [[nodiscard]] size_t get_total_size() const { return total_size_; }

 private:
  std::array<char, 1024> initial_buffer_;
  std::pmr::monotonic_buffer_resource resource_{initial_buffer_.data(), initial_buffer_.size()};
  size_t allocated_size_ = 0;
  size_t total_size_ = 0;
};

}  // namespace redoguard::sql
