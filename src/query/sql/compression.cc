#include "query/sql/compression.h"

#include <zstd.h>

#include <memory>

#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

// The fastest level with entropy coding, which is all that shrinks text without repeats, such as base64.
constexpr int kCompressionLevel = 1;
constexpr size_t kMinSavingDivisor = 16;
// Precedes a frame, which is encoded as a bytea. No encoded value starts with this overlong varint.
constexpr ByteSpan kCompressionMarker("\x80\x00", 2);

// A context is used only within one call, so the fibers of a thread can share it.
template <auto kCreateContext, auto kFreeContext>
auto* get_thread_context() {
  using Context = std::remove_pointer_t<decltype(kCreateContext())>;
  thread_local std::unique_ptr<Context, decltype(kFreeContext)> context(nullptr, kFreeContext);
  if (context == nullptr) context.reset(kCreateContext());
  if (context == nullptr) throw std::bad_alloc();
  return context.get();
}

void append_frame(ByteSpan frame, Bytes& output) {
  append_encoded_value(TypeId::kBytea, Value::make_bytes(frame), output.append(kCompressionMarker));
}

bool is_compressible(TypeId type, Value value) {
  return (is_string_type(type) || type == TypeId::kUnknown || type == TypeId::kBytea) && !value.is_null() &&
         value.get_size() >= kMinCompressedValueSize;
}

}  // namespace

ByteSpan Value::decompress_bytes() const {
  if (compressed_->decompressed_data == nullptr) {
    // The limit of the row or the message that holds the frame already covers `size_`.
    char* data = compressed_->arena->allocate_uncounted_bytes(size_);
    const size_t size = ZSTD_decompressDCtx(get_thread_context<ZSTD_createDCtx, ZSTD_freeDCtx>(), data, size_,
                                            compressed_->frame.data(), compressed_->frame.size());
    if (size != size_) {
      throw_error(sqlstate::kDataCorrupted, "malformed compressed value: frame_size={} value_size={}: {}",
                  compressed_->frame.size(), size_, ZSTD_getErrorName(size));
    }
    compressed_->decompressed_data = data;
  }
  return {compressed_->decompressed_data, size_};
}

void compress_and_append_value(TypeId type, Value value, Bytes& output) {
  if (is_compressible(type, value)) {
    const ByteSpan bytes = value.get_bytes();
    const size_t capacity = ZSTD_compressBound(bytes.size());
    const auto frame = std::make_unique_for_overwrite<char[]>(capacity);
    const size_t size = ZSTD_compressCCtx(get_thread_context<ZSTD_createCCtx, ZSTD_freeCCtx>(), frame.get(),
                                          capacity, bytes.data(), bytes.size(), kCompressionLevel);
    if (ZSTD_isError(size) == 0 && size <= bytes.size() - bytes.size() / kMinSavingDivisor) {
      return append_frame({frame.get(), size}, output);
    }
  }
  append_encoded_value(type, value, output);
}

void append_stored_value(TypeId type, Value value, Bytes& output) {
  if (const CompressedBytes* compressed = value.find_compressed_bytes()) {
    return append_frame(compressed->frame, output);
  }
  append_encoded_value(type, value, output);
}

Value take_stored_value(TypeId type, ByteSpan& input, Arena& arena) {
  if (!input.starts_with(kCompressionMarker)) return take_encoded_value(type, input);
  input.remove_prefix(kCompressionMarker.size());
  const ByteSpan frame = take_encoded_value(TypeId::kBytea, input).get_bytes();
  // The library's results for an error and for an unknown size are above the limit too.
  const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > kMaxValueSize || is_stored_as_integer(type)) {
    throw_error(sqlstate::kDataCorrupted, "malformed compressed value: type={} frame_size={} value_size={}",
                get_type_name(type), frame.size(), size);
  }
  return Value::make_compressed(*arena.create_object(CompressedBytes{frame, &arena}), size);
}

}  // namespace redoguard::sql
