#include "platform/config/units.h"

#include <absl/strings/ascii.h>

#include <charconv>
#include <cmath>
#include <map>
#include <optional>

namespace redoguard {
namespace {

using UnitTable = std::map<std::string, double>;

std::optional<uint64_t> parse_quantity(std::string_view text, const UnitTable& units) {
  double number = 0;
  const char* end = text.data() + text.size();
  const auto [unit_begin, error] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  if (error != std::errc() || !(number >= 0)) return std::nullopt;
  std::string unit_name(unit_begin, end);
  absl::StripAsciiWhitespace(&unit_name);
  if (number == 0 && unit_name.empty()) return 0;
  const auto unit = units.find(unit_name);
  if (unit == units.end() || number * unit->second > 0x1p62) return std::nullopt;
  return std::llround(number * unit->second);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  static const UnitTable kUnits = {{"b", 1},       {"k", 0x1p10},   {"kb", 0x1p10},  {"kib", 0x1p10},
                                   {"m", 0x1p20},  {"mb", 0x1p20},  {"mib", 0x1p20}, {"g", 0x1p30},
                                   {"gb", 0x1p30}, {"gib", 0x1p30}, {"t", 0x1p40},   {"tb", 0x1p40},
                                   {"tib", 0x1p40}};
  if (const auto size = parse_quantity(absl::AsciiStrToLower(std::string(text)), kUnits)) return *size;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid size \"{}\": expected a number and B, KiB, MiB, GiB or TiB, as in \"512MiB\"",
                    text);
}

std::string format_exact_size(uint64_t size) {
  for (const char* unit : {"B", "KiB", "MiB", "GiB"}) {
    if (size == 0 || size % 1024 != 0) return fmt::format("{}{}", size, unit);
    size /= 1024;
  }
  return fmt::format("{}TiB", size);
}

Result<Duration> parse_duration(std::string_view text) {
  static const UnitTable kUnits = {{"us", 1e3},   {"ms", 1e6},   {"s", 1e9},    {"m", 60e9},
                                   {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}};
  if (const auto nanoseconds = parse_quantity(text, kUnits)) return Duration(*nanoseconds);
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration \"{}\": expected a number and us, ms, s, min, h or d in lower case, as "
                    "in \"300ms\" or \"30d\"",
                    text);
}

}  // namespace redoguard
