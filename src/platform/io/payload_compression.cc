#include "platform/io/payload_compression.h"

#include <lz4.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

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

bool is_faster_than_compression(int descriptor) {
  constexpr uint64_t kCompressedBytesPerSecond = 500'000'000;
  // The start of the kernel's tcp_info. That of the C library ends before tcpi_delivery_rate.
  struct {
    char earlier_fields[160];
    uint64_t delivery_rate;
  } info{};
  socklen_t size = sizeof(info);
  return ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.delivery_rate >= kCompressedBytesPerSecond;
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
