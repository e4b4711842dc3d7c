#pragma once

// Operations on valid UTF-8 with the C collation.

#include <string>
#include <string_view>

#include "query/sql/types/arena.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {

inline constexpr std::string_view kByteOrderMark = "\uFEFF";
inline constexpr std::string_view kDigits = "0123456789";

[[nodiscard]] inline bool is_continuation_byte(char byte) {
  return (static_cast<uint8_t>(byte) & 0xC0) == 0x80;
}

[[nodiscard]] size_t count_characters(std::string_view text);
// The first character of `text`, which is not empty.
[[nodiscard]] uint32_t get_code_point(std::string_view text);
void append_code_point(uint32_t code_point, std::string& text);
// The first `count` characters, or all of `text`.
[[nodiscard]] std::string_view get_character_prefix(std::string_view text, size_t count);
[[nodiscard]] std::string_view trim_trailing_spaces(std::string_view text);
[[nodiscard]] std::string_view strip_whitespace(std::string_view text);
// Removes the longest prefix of `text` that consists of the ASCII `characters`, and returns it.
std::string_view take_characters(std::string_view& text, std::string_view characters);
// Appends spaces up to the length of char(n) with this modifier.
[[nodiscard]] Value pad_characters(std::string_view text, int32_t modifier, Arena& arena);
// LIKE with backslash as the escape character.
[[nodiscard]] bool match_pattern(std::string_view text, std::string_view pattern,
                                 WorkMeter* work_meter = nullptr);
// Adds double quotes if the characters of `name` need them, or if it is a reserved word.
[[nodiscard]] std::string quote_identifier(std::string_view name, bool is_reserved = false);
// Shortens `text` for an error message.
[[nodiscard]] std::string abbreviate_text(std::string_view text);
[[noreturn]] void throw_invalid_input(TypeId type, std::string_view text);

}  // namespace redoguard::sql
