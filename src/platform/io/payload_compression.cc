#include "platform/io/payload_compression.h"

#include <lz4.h>

#include <utility>

namespace redoguard {

std::optional<SharedBytes> PayloadCompressor::compress_payload(ByteSpan payload) {
  if (payload.size() < kMinSize || payload.size() > kMaxSize) return std::nullopt;
  if (skip_size_ > 0) {
    skip_size_ -= std::min(skip_size_, payload.size());
    return std::nullopt;
  }
  const auto capacity = static_cast<int>(payload.size() * 2 / 3);
  const std::shared_ptr<char[]> buffer(new char[sizeof(uint32_t) + capacity]);
  store_unaligned(buffer.get(), static_cast<uint32_t>(payload.size()));
  const int size = LZ4_compress_default(payload.data(), buffer.get() + sizeof(uint32_t),
                                        static_cast<int>(payload.size()), capacity);
  if (size > 0) return SharedBytes(buffer, {buffer.get(), sizeof(uint32_t) + size});
  skip_size_ = kSkipFactor * payload.size();
  return std::nullopt;
}

std::optional<SharedBytes> decompress_payload(ByteSpan compressed) {
  if (compressed.size() < sizeof(uint32_t) || compressed.size() > PayloadCompressor::kMaxSize)
    return std::nullopt;
  const auto size = load_unaligned<uint32_t>(compressed.data());
  if (size > PayloadCompressor::kMaxSize) return std::nullopt;
  compressed.remove_prefix(sizeof(uint32_t));
  const std::shared_ptr<char[]> buffer(new char[size]);
  const int result = LZ4_decompress_safe(compressed.data(), buffer.get(), static_cast<int>(compressed.size()),
                                         static_cast<int>(size));
  if (!std::cmp_equal(result, size)) return std::nullopt;
  return SharedBytes(buffer, {buffer.get(), size});
}

}  // namespace redoguard
