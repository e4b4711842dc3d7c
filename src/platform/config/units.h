#pragma once

#include <string>

#include "common/base/result.h"
#include "common/base/time.h"

namespace redoguard {

// A number and a unit, as in "512MiB" or "1.5 GB". KB, MB, GB and TB are powers of 1024, as in PostgreSQL.
[[nodiscard]] Result<uint64_t> parse_size(std::string_view text);
// In the largest binary unit that divides `size`; parse_size accepts the result.
[[nodiscard]] std::string format_exact_size(uint64_t size);
// A number and a unit (us, ms, s, m or min, h, d), as in "2ms" or "1.5s"; "0" needs no unit. Units are
// case-sensitive, because "1M" could mean a month.
[[nodiscard]] Result<Duration> parse_duration(std::string_view text);

}  // namespace redoguard
