#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace redoguard {

static_assert(std::endian::native == std::endian::little, "all formats are little-endian");

// Binary data is held in std::string and borrowed as std::string_view.
using Bytes = std::string;
using ByteSpan = std::string_view;

inline constexpr uint64_t kKibibyte = 1024;
inline constexpr uint64_t kMebibyte = 1024 * kKibibyte;
inline constexpr uint64_t kGibibyte = 1024 * kMebibyte;

// An immutable, reference-counted byte range. Copies share the buffer and may go to other threads.
class SharedBytes {
 public:
  SharedBytes() = default;
  SharedBytes(std::shared_ptr<const void> owner, ByteSpan span) : owner_(std::move(owner)), span_(span) {}
  explicit SharedBytes(Bytes bytes) {
    auto owner = std::make_shared<const Bytes>(std::move(bytes));
    span_ = *owner;
    owner_ = std::move(owner);
  }

  [[nodiscard]] ByteSpan get_span() const { return span_; }
  [[nodiscard]] const char* data() const { return span_.data(); }
  [[nodiscard]] size_t size() const { return span_.size(); }
  [[nodiscard]] bool empty() const { return span_.empty(); }
  [[nodiscard]] SharedBytes get_slice(size_t offset, size_t size = ByteSpan::npos) const {
    return {owner_, span_.substr(offset, size)};
  }

 private:
  std::shared_ptr<const void> owner_;
  ByteSpan span_;
};

template <typename T>
[[nodiscard]] T load_unaligned(const char* source) {
  T value;
  std::memcpy(static_cast<void*>(&value), source, sizeof(T));
  return value;
}

template <typename T>
void store_unaligned(char* destination, const T& value) {
  std::memcpy(destination, &value, sizeof(T));
}

template <typename T>
[[nodiscard]] ByteSpan get_object_bytes(const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

[[nodiscard]] constexpr uint64_t round_up(uint64_t value, uint64_t alignment) {
  return (value + alignment - 1) / alignment * alignment;
}

}  // namespace redoguard
