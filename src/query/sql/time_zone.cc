#include "query/sql/time_zone.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>
#include <filesystem>
#include <regex>

namespace redoguard::sql {
namespace {

constexpr size_t kMaxNameSize = 64;
constexpr int kMaxOffsetMinutes = 24 * 60;

// Only listed directory entries are followed, so `name` cannot leave the database.
std::optional<NamedTimeZone> find_database_zone(const std::string& name) {
  const std::filesystem::path root = "/usr/share/zoneinfo";
  std::filesystem::path relative_path;
  for (const absl::string_view component : absl::StrSplit(name, '/')) {
    std::error_code error;
    const std::filesystem::directory_iterator entries(root / relative_path, error);
    const auto entry = std::find_if(begin(entries), end(entries), [&](const auto& candidate) {
      return absl::EqualsIgnoreCase(candidate.path().filename().string(), component);
    });
    if (entry == end(entries)) return std::nullopt;
    relative_path /= entry->path().filename();
  }
  NamedTimeZone result{{}, relative_path.string()};
  // "localtime" could differ between the instances that execute one transaction.
  if (result.name == "localtime" || !absl::LoadTimeZone(result.name, &result.zone)) return std::nullopt;
  return result;
}

std::optional<NamedTimeZone> make_zone_from_hours(double hours) {
  const double minutes = hours * 60;
  if (!(std::abs(minutes) <= kMaxOffsetMinutes) || minutes != std::trunc(minutes)) return std::nullopt;
  const int magnitude = std::abs(static_cast<int>(minutes));
  std::string offset = fmt::format("{:02}", magnitude / 60);
  if (magnitude % 60 != 0) offset += fmt::format(":{:02}", magnitude % 60);
  return NamedTimeZone{absl::FixedTimeZone(static_cast<int>(minutes) * 60),
                       minutes < 0 ? fmt::format("<-{0}>+{0}", offset) : fmt::format("<+{0}>-{0}", offset)};
}

// POSIX offsets count west of UTC.
std::optional<NamedTimeZone> parse_posix_zone(const std::string& name) {
  static const std::regex pattern(R"((?:<[^>]*>|[A-Za-z]*)([+-]?)(\d\d?)(?::([0-5]\d))?)");
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) return std::nullopt;
  const int minutes = std::stoi(match[2]) * 60 + (match[3].matched ? std::stoi(match[3]) : 0);
  if (minutes > kMaxOffsetMinutes) return std::nullopt;
  return NamedTimeZone{absl::FixedTimeZone(minutes * (match[1] == "-" ? 60 : -60)),
                       absl::AsciiStrToUpper(name)};
}

}  // namespace

std::optional<NamedTimeZone> find_time_zone(std::string_view name) {
  if (name.size() > kMaxNameSize) return std::nullopt;
  const std::string text(name);
  if (absl::EqualsIgnoreCase(text, "UTC")) return NamedTimeZone{absl::UTCTimeZone(), "UTC"};
  if (double hours = 0; absl::SimpleAtod(text, &hours)) return make_zone_from_hours(hours);
  if (auto zone = find_database_zone(text)) return zone;
  return parse_posix_zone(text);
}

}  // namespace redoguard::sql
