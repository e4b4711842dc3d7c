#include "platform/io/payload_compression.h"

#include "common/redo/fast_compression.h"

namespace redoguard {

std::optional<SharedBytes> PayloadCompressor::compress_payload(ByteSpan payload) {
  if (payload.size() < kMinSize || payload.size() > kMaxSize) return std::nullopt;
  if (skip_size_ > 0) {
    skip_size_ -= std::min(skip_size_, payload.size());
    return std::nullopt;
  }
  if (std::optional<Bytes> compressed = compress_bytes(payload, payload.size() * 2 / 3))
    return SharedBytes(std::move(*compressed));
  skip_size_ = kSkipFactor * payload.size();
  return std::nullopt;
}

std::optional<SharedBytes> decompress_payload(ByteSpan compressed) {
  std::optional<Bytes> payload = decompress_bytes(compressed, PayloadCompressor::kMaxSize);
  return payload ? std::optional(SharedBytes(std::move(*payload))) : std::nullopt;
}

}  // namespace redoguard
