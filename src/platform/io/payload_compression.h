#pragma once

// Pages and page changes shrink to a fraction, and would otherwise take a fifth of the bandwidth of
// storage's machine from the redo.

#include <optional>

#include "common/base/bytes.h"

namespace redoguard {

// Compresses the payloads that one connection sends.
class PayloadCompressor {
 public:
  // Smaller payloads are answers that a client waits for. Larger ones would stall the loop.
  static constexpr size_t kMinSize = 16 * kKibibyte;
  static constexpr size_t kMaxSize = 8 * kMebibyte;
  // After a payload that does not shrink, this multiple of its size is sent without an attempt.
  static constexpr size_t kSkipFactor = 32;

  // Returns nothing if `payload` is to be sent as it is.
  [[nodiscard]] std::optional<SharedBytes> compress_payload(ByteSpan payload);

 private:
  size_t skip_size_ = 0;
};

// Whether the TCP socket `descriptor` has delivered bytes faster than they could be compressed. False if the
// kernel has no estimate.
[[nodiscard]] bool is_faster_than_compression(int descriptor);

// Returns nothing if `compressed` is not a result of compress_payload.
[[nodiscard]] std::optional<SharedBytes> decompress_payload(ByteSpan compressed);

}  // namespace redoguard
