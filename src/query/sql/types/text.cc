#include "query/sql/types/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <bit>

#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

size_t skip_character(std::string_view text, size_t offset) {
  do {
    ++offset;
  } while (offset < text.size() && is_continuation_byte(text[offset]));
  return offset;
}

constexpr size_t kBlockSize = 64;
constexpr uint64_t kLowBits = 0x0101'0101'0101'0101;

using ByteVector [[gnu::vector_size(16)]] = uint8_t;

bool is_nonzero_ascii_block(const char* block) {
  ByteVector bits{};
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kBlockSize; offset += sizeof(bits)) {
    const auto bytes = load_unaligned<ByteVector>(block + offset);
    bits |= bytes | (bytes - 1);
  }
  const auto words = std::bit_cast<std::array<uint64_t, 2>>(bits);
  return ((words[0] | words[1]) & kLowBits << 7) == 0;
}

bool is_nonzero_ascii_word(const char* bytes) {
  const auto word = load_unaligned<uint64_t>(bytes);
  return ((word | (word - kLowBits)) & kLowBits << 7) == 0;
}

// Returns 0 if `text` does not start with a valid character.
size_t get_character_size(std::string_view text) {
  const auto first = static_cast<uint8_t>(text[0]);
  if (first < 0x80) return first == 0 ? 0 : 1;
  const auto size = static_cast<size_t>(std::countl_one(first));
  if (first < 0xC2 || first > 0xF4 || size > text.size()) return 0;
  if (!std::all_of(text.begin() + 1, text.begin() + size, is_continuation_byte)) return 0;
  const auto second = static_cast<uint8_t>(text[1]);
  const bool is_overlong = (first == 0xE0 && second < 0xA0) || (first == 0xF0 && second < 0x90);
  const bool is_unassignable = (first == 0xED && second > 0x9F) || (first == 0xF4 && second > 0x8F);
  return is_overlong || is_unassignable ? 0 : size;
}

}  // namespace

size_t validate_utf8(std::string_view text) {
  size_t character_count = text.size();
  size_t offset = 0;
  while (offset < text.size()) {
    while (offset + kBlockSize <= text.size() && is_nonzero_ascii_block(text.data() + offset))
      offset += kBlockSize;
    const size_t block_end = std::min(offset + kBlockSize, text.size());
    while (offset + sizeof(uint64_t) <= block_end && is_nonzero_ascii_word(text.data() + offset))
      offset += sizeof(uint64_t);
    while (offset < block_end) {
      const size_t size = get_character_size(text.substr(offset));
      if (size == 0) {
        throw_error(sqlstate::kCharacterNotInRepertoire,
                    "invalid byte sequence for encoding \"UTF8\": 0x{:02x}",
                    static_cast<uint8_t>(text[offset]));
      }
      offset += size;
      character_count -= size - 1;
    }
  }
  return character_count;
}

size_t count_characters(std::string_view text) {
  size_t count = text.size();
  for (; text.size() >= kBlockSize; text.remove_prefix(kBlockSize)) {
    uint8_t continuation_count = 0;  // With this width the compiler vectorizes the loop.
    for (size_t index = 0; index < kBlockSize; ++index)
      continuation_count += static_cast<uint8_t>(is_continuation_byte(text[index]));
    count -= continuation_count;
  }
  return count - std::count_if(text.begin(), text.end(), is_continuation_byte);
}

std::string_view get_character_prefix(std::string_view text, size_t count) {
  if (text.size() <= count) return text;
  size_t offset = 0;
  for (; count > 0 && offset < text.size(); --count) offset = skip_character(text, offset);
  return text.substr(0, offset);
}

std::string_view trim_trailing_spaces(std::string_view text) {
  while (text.ends_with("        ")) text.remove_suffix(8);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

std::string_view strip_whitespace(std::string_view text) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {stripped.data(), stripped.size()};
}

std::string_view take_characters(std::string_view& text, std::string_view characters) {
  const std::string_view prefix = text.substr(0, text.find_first_not_of(characters));
  text.remove_prefix(prefix.size());
  return prefix;
}

Value pad_characters(std::string_view text, int32_t modifier, Arena& arena) {
  const int64_t padding_size = modifier - kModifierOffset - static_cast<int64_t>(count_characters(text));
  if (padding_size <= 0) return Value::make_bytes(text);
  add_current_cost(text.size() + padding_size);
  char* data = arena.allocate_bytes(text.size() + padding_size);
  std::fill_n(std::copy(text.begin(), text.end(), data), padding_size, ' ');
  return Value::make_bytes({data, text.size() + padding_size});
}

bool match_pattern(std::string_view text, std::string_view pattern, WorkMeter* work_meter) {
  constexpr size_t kCountedStepCount = 4096;
  constexpr size_t kMaxStepCount = 250'000'000;
  size_t text_offset = 0;
  size_t pattern_offset = 0;
  // Only the last percent sign needs backtracking.
  size_t retry_text_offset = 0;
  size_t retry_pattern_offset = std::string_view::npos;
  for (size_t step_count = 0; text_offset < text.size(); ++step_count) {
    if (step_count % kCountedStepCount == kCountedStepCount - 1) {
      if (step_count > kMaxStepCount)
        throw_error(sqlstate::kProgramLimitExceeded, "LIKE needs more than {} steps", kMaxStepCount);
      if (work_meter != nullptr) work_meter->add_cost(kCountedStepCount);
    }
    if (pattern_offset < pattern.size()) {
      char expected = pattern[pattern_offset++];
      if (expected == '%') {
        if (pattern_offset == pattern.size()) return true;
        retry_pattern_offset = pattern_offset;
        retry_text_offset = text_offset;
        continue;
      }
      if (expected == '_') {
        text_offset = skip_character(text, text_offset);
        continue;
      }
      if (expected == '\\') {
        if (pattern_offset == pattern.size()) {
          throw_error(sqlstate::kInvalidEscapeSequence, "LIKE pattern must not end with escape character");
        }
        expected = pattern[pattern_offset++];
      }
      if (text[text_offset++] == expected) continue;
    }
    if (retry_pattern_offset == std::string_view::npos) return false;
    text_offset = retry_text_offset = skip_character(text, retry_text_offset);
    pattern_offset = retry_pattern_offset;
  }
  return pattern.find_first_not_of('%', pattern_offset) == std::string_view::npos;
}

std::string quote_identifier(std::string_view name, bool is_reserved) {
  if (!is_reserved && name.find_first_not_of(kDigits) == 0 &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos) {
    return std::string(name);
  }
  return fmt::format("\"{}\"", absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}));
}

std::string abbreviate_text(std::string_view text) {
  const std::string_view prefix = get_character_prefix(text, 100);
  return std::string(prefix) + (prefix.size() < text.size() ? "..." : "");
}

void throw_invalid_input(TypeId type, std::string_view text) {
  throw_error(
      is_datetime_type(type) ? sqlstate::kInvalidDatetimeFormat : sqlstate::kInvalidTextRepresentation,
      "invalid input syntax for type {}: \"{}\"", get_type_name(type), abbreviate_text(text));
}

uint32_t get_code_point(std::string_view text) {
  const auto first_byte = static_cast<uint8_t>(text[0]);
  uint32_t code_point = first_byte & 0x7F >> std::countl_one(first_byte);
  for (const char byte : get_character_prefix(text, 1).substr(1))
    code_point = code_point << 6 | (byte & 0x3F);
  return code_point;
}

void append_code_point(uint32_t code_point, std::string& text) {
  if (code_point < 0x80) return text.push_back(static_cast<char>(code_point));
  int remaining_count = code_point < 0x800 ? 1 : code_point < 0x10000 ? 2 : 3;
  text.push_back(static_cast<char>(0xFF80 >> remaining_count | code_point >> 6 * remaining_count));
  while (remaining_count-- > 0)
    text.push_back(static_cast<char>(0x80 | (code_point >> 6 * remaining_count & 0x3F)));
}

}  // namespace redoguard::sql
