#pragma once

// The templates of to_char and to_timestamp, in English. Functions throw SqlError.

#include "query/sql/types/datetime_arithmetic.h"

namespace redoguard::sql {

// `type` is timestamp or timestamptz, and `timestamp` is finite.
[[nodiscard]] std::string format_timestamp(TypeId type, int64_t timestamp, std::string_view format,
                                           TimeZone time_zone);

struct ParsedTimestamp {
  LocalTime time;
  std::optional<int64_t> utc_offset;  // In seconds.
};
[[nodiscard]] ParsedTimestamp parse_formatted_timestamp(std::string_view text, std::string_view format);

}  // namespace redoguard::sql
