#include "common/redo/fast_compression.h"

#include <zstd.h>

#include "common/base/check.h"

namespace redoguard {

std::optional<Bytes> compress_bytes(ByteSpan bytes, size_t max_size) {
  constexpr int kCompressionLevel = -1;
  thread_local const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  REDOGUARD_CHECK(context != nullptr);
  Bytes output(max_size, '\0');
  const size_t size = ZSTD_compressCCtx(context.get(), output.data(), output.size(), bytes.data(),
                                        bytes.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) return std::nullopt;
  output.resize(size);
  return output;
}

std::optional<Bytes> decompress_bytes(ByteSpan compressed, size_t max_size) {
  thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  REDOGUARD_CHECK(context != nullptr);
  // The error values are the highest integers.
  const uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > max_size) return std::nullopt;
  Bytes output(size, '\0');
  if (ZSTD_decompressDCtx(context.get(), output.data(), size, compressed.data(), compressed.size()) != size)
    return std::nullopt;
  return output;
}

}  // namespace redoguard
