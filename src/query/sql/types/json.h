#pragma once

// A json is its validated input. A jsonb is the text that PostgreSQL prints for it: with ordered and distinct
// keys, and with uniform spaces, escapes and numbers. So output is a copy, and one scanner reads both. A JSON
// library would lose the digits of numbers and the source text of json. Functions throw SqlError.

#include <string>
#include <vector>

#include "query/sql/types/arena.h"

namespace redoguard::sql {

// In the order of jsonb.
enum class JsonKind : uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

struct JsonMember {
  std::string key;         // Decoded. Empty in an array.
  std::string_view value;  // Without surrounding spaces.
};

void validate_json(std::string_view text);
[[nodiscard]] Bytes parse_jsonb(std::string_view text);

// The arguments named `json` are valid. A value that an incomplete run lacks is empty, and reads as null.
[[nodiscard]] JsonKind get_json_kind(std::string_view json);
// Empty for a scalar. The values borrow from `json`.
[[nodiscard]] std::vector<JsonMember> list_json_members(std::string_view json);
// The content of a string, and the text of any other value.
[[nodiscard]] std::string decode_json_scalar(std::string_view json);

[[nodiscard]] std::string encode_json_string(std::string_view text);
// The values are jsonb. Of equal keys the last remains.
[[nodiscard]] Bytes make_jsonb_container(JsonKind kind, std::vector<JsonMember> members);

// See key_codec.h.
void append_jsonb_key(std::string_view jsonb, Bytes& key);
[[nodiscard]] Bytes take_jsonb_key(ByteSpan& key);

}  // namespace redoguard::sql
