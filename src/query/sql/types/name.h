#pragma once

// The size limit of identifiers and of the type name.

#include "query/sql/types/text.h"

namespace redoguard::sql {

inline constexpr size_t kMaxNameSize = 63;

// The longest prefix of whole characters that has at most `size` bytes.
[[nodiscard]] inline std::string_view truncate_name(std::string_view name, size_t size) {
  while (size < name.size() && is_continuation_byte(name[size])) --size;
  return name.substr(0, size);
}

}  // namespace redoguard::sql
