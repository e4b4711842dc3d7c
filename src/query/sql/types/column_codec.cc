#include "query/sql/types/column_codec.h"

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "query/sql/types/compression.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

// In row format 1 this marker precedes a Zstandard frame, which is encoded as a bytea.
constexpr uint8_t kFrameMarker = 0x80;

struct [[gnu::packed]] EncodedReference {
  uint8_t stream;
  uint64_t offset;
  uint32_t checksum;
};
static_assert(sizeof(EncodedReference) == 13);

[[noreturn]] void throw_malformed_value(const LargeValue& value) {
  throw_error(sqlstate::kDataCorrupted, "malformed large value: location={:#x} size={} stored_size={}",
              static_cast<uint8_t>(value.location), value.size, value.stored_size);
}

LargeValue make_inline_value(TypeId type, ByteSpan bytes, ByteSpan stored_bytes,
                             std::optional<size_t> character_count = {}) {
  if (!character_count)
    character_count = type == TypeId::kBytea || is_array_type(type) ? bytes.size() : count_characters(bytes);
  return {ValueLocation::kInline, static_cast<uint32_t>(bytes.size()),
          static_cast<uint32_t>(*character_count), static_cast<uint32_t>(stored_bytes.size()), stored_bytes};
}

bool is_large(TypeId type, Value value) {
  return value.get_size() >= kMinLargeValueSize && can_be_large(type);
}

LargeValue take_frame(ByteSpan& input) {
  const ByteSpan frame = take_byte_string(input);
  const auto size = static_cast<uint32_t>(std::min<uint64_t>(get_decompressed_size(frame), UINT32_MAX));
  return {ValueLocation::kInline, size, size, static_cast<uint32_t>(frame.size()), frame};
}

LargeValue take_sizes_and_payload(ValueLocation location, ByteSpan& input) {
  LargeValue value{location, take_varint(input)};
  value.character_count = value.size - take_varint(input);
  value.stored_size = take_varint(input);
  if (location == ValueLocation::kInline) {
    value.payload = take_bytes(input, value.stored_size);
  } else if (location < ValueLocation::kOverflow) {
    value.payload = take_bytes(input, sizeof(EncodedReference));
  } else {
    value.payload = take_byte_string(input);
    if (location != ValueLocation::kOverflow || value.payload.size() <= sizeof(uint32_t))
      throw_malformed_value(value);
  }
  return value;
}

}  // namespace

ValueReference LargeValue::get_reference() const {
  const auto reference = load_unaligned<EncodedReference>(payload.data());
  return {{reference.stream, {reference.offset}}, stored_size, reference.checksum};
}

ByteSpan Value::load_lazy_bytes() const {
  REDOGUARD_CHECK(lazy_ != nullptr);
  if (lazy_->data != nullptr) return {lazy_->data, size_};
  const LargeValue& value = lazy_->value;
  if (lazy_->loader == nullptr && value.is_reference()) throw_malformed_value(value);
  const size_t padding_size = size_ - value.size;
  if (padding_size > 0) add_current_cost(padding_size);
  const std::optional<ByteSpan> stored_bytes =
      lazy_->loader == nullptr ? value.payload : lazy_->loader->load_stored_bytes(value);
  if (!stored_bytes) return "";
  if (stored_bytes->size() != value.stored_size) throw_malformed_value(value);
  if (!value.is_reference() && !value.is_compressed() && size_ == value.size) {
    lazy_->data = stored_bytes->data();
    return *stored_bytes;
  }
  // The limit of the row or the message that holds the value already covers `value.size`.
  if (padding_size > 0) lazy_->arena->count_bytes(padding_size);
  char* data = lazy_->arena->allocate_uncounted_bytes(size_);
  if (value.is_compressed()) {
    decompress_value(*stored_bytes, {data, value.size});
  } else {
    stored_bytes->copy(data, value.size);
  }
  std::fill(data + value.size, data + size_, ' ');
  lazy_->data = data;
  return {data, size_};
}

void compress_and_append_value(TypeId type, Value value, Bytes& output,
                               std::optional<size_t> character_count) {
  if (!is_large(type, value)) return append_encoded_value(type, value, output);
  const ByteSpan bytes = value.get_bytes();
  const auto buffer = std::make_unique_for_overwrite<char[]>(get_max_frame_size(bytes.size()));
  append_large_value(
      make_inline_value(type, bytes, compress_value(bytes, buffer.get()).value_or(bytes), character_count),
      output);
}

void append_stored_value(TypeId type, Value value, Bytes& output, Bytes* request_values) {
  if (!is_large(type, value)) return append_encoded_value(type, value, output);
  const LazyBytes* lazy = value.find_lazy_bytes();
  const bool keeps_encoding = lazy != nullptr && lazy->value.size == value.get_size();
  const LargeValue large =
      keeps_encoding ? lazy->value : make_inline_value(type, value.get_bytes(), value.get_bytes());
  add_current_cost(large.payload.size());
  if (request_values == nullptr || large.is_reference() || !large.belongs_outside_row())
    return append_large_value(large, output);
  append_referenced_value(large, ValueLocation::kRequest,
                          {{0, {request_values->size()}}, large.stored_size, compute_crc32c(large.payload)},
                          output);
  request_values->append(large.payload);
}

void append_large_value(const LargeValue& value, Bytes& output) {
  output.push_back(static_cast<char>(value.location));
  output.push_back('\0');
  append_varint(value.size, output);
  append_varint(value.size - value.character_count, output);
  append_varint(value.stored_size, output);
  if (value.location == ValueLocation::kOverflow) return append_byte_string(value.payload, output);
  output.append(value.payload);
}

void append_referenced_value(LargeValue value, ValueLocation location, const ValueReference& reference,
                             Bytes& output) {
  const EncodedReference encoded{static_cast<uint8_t>(reference.position.stream),
                                 reference.position.offset.value, reference.checksum};
  value.location = location;
  value.stored_size = reference.size;
  value.payload = get_object_bytes(encoded);
  append_large_value(value, output);
}

LargeValue take_large_value(ByteSpan& input) {
  const char* start = input.data();
  const auto marker = static_cast<uint8_t>(take_bytes(input, 2)[0]);
  LargeValue value = marker == kFrameMarker
                         ? take_frame(input)
                         : take_sizes_and_payload(static_cast<ValueLocation>(marker), input);
  // A literal is checked against kMaxValueSize only after its conversion, which can shorten it.
  if (value.size > kMaxWorkMemorySize) throw_malformed_value(value);
  value.encoding = {start, input.data()};
  return value;
}

Value take_stored_value(TypeId type, ByteSpan& input, Arena& arena, ValueLoader* loader) {
  if (!starts_with_large_value(input)) return take_encoded_value(type, input);
  LazyBytes& lazy = *arena.create_object(LazyBytes{take_large_value(input), &arena, loader});
  if (!can_be_large(type)) throw_malformed_value(lazy.value);
  return Value::make_lazy(lazy, lazy.value.size);
}

}  // namespace redoguard::sql
