#include "query/sql/types/compression.h"

#include <zstd.h>

#include <memory>

#include "query/sql/types/bit_packing.h"
#include "query/sql/types/decompression_batch.h"
#include "query/sql/types/sql_error.h"

namespace redoguard::sql {
namespace {

// The fastest level with entropy coding, which is all that shrinks text without repeats, such as base64.
constexpr int kCompressionLevel = 1;
constexpr size_t kMinSavingDivisor = 16;

// A context is used only within one call, so the fibers of a thread can share it.
template <auto kCreateContext, auto kFreeContext>
auto* get_thread_context() {
  using Context = std::remove_pointer_t<decltype(kCreateContext())>;
  thread_local std::unique_ptr<Context, decltype(kFreeContext)> context(nullptr, kFreeContext);
  if (context == nullptr) context.reset(kCreateContext());
  if (context == nullptr) throw std::bad_alloc();
  return context.get();
}

}  // namespace

size_t get_max_frame_size(size_t value_size) { return ZSTD_compressBound(value_size); }

std::optional<ByteSpan> compress_with_zstandard(ByteSpan bytes, char* buffer) {
  const size_t size =
      ZSTD_compressCCtx(get_thread_context<ZSTD_createCCtx, ZSTD_freeCCtx>(), buffer,
                        get_max_frame_size(bytes.size()), bytes.data(), bytes.size(), kCompressionLevel);
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(ByteSpan(buffer, size));
}

std::optional<ByteSpan> compress_value(ByteSpan bytes, char* buffer) {
  if (bytes.size() < kMinCompressedValueSize) return std::nullopt;
  std::optional<ByteSpan> frame = pack_bits(bytes, buffer);
  if (!frame) frame = compress_with_zstandard(bytes, buffer);
  return frame && frame->size() <= bytes.size() - bytes.size() / kMinSavingDivisor ? frame : std::nullopt;
}

size_t decompress_frame(ByteSpan frame, std::span<char> output) {
  return ZSTD_decompressDCtx(get_thread_context<ZSTD_createDCtx, ZSTD_freeDCtx>(), output.data(),
                             output.size(), frame.data(), frame.size());
}

void decompress_value(ByteSpan frame, std::span<char> output) {
  if (unpack_bits(frame, output)) return;
  const std::optional<ByteSpan> result = DecompressionBatch::take_result(frame);
  const size_t size = result && result->size() == output.size() ? result->copy(output.data(), output.size())
                                                                : decompress_frame(frame, output);
  if (size == output.size()) return;
  throw_error(sqlstate::kDataCorrupted, "malformed compressed value: frame_size={} value_size={}: {}",
              frame.size(), output.size(), ZSTD_getErrorName(size));
}

uint64_t get_decompressed_size(ByteSpan frame) {
  return ZSTD_getFrameContentSize(frame.data(), frame.size());
}

}  // namespace redoguard::sql
