#include "query/sql/types/time_zone.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cmath>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <mutex>
#include <regex>
#include <set>

#include "common/base/checksum.h"
#include "query/sql/types/sql_error.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxZoneNameSize = 64;
constexpr int kMaxOffsetMinutes = 24 * 60;

std::filesystem::path get_zone_directory() {
  const char* directory = std::getenv("TZDIR");
  return directory != nullptr && *directory == '/' ? directory : "/usr/share/zoneinfo";
}

// Covers the offsets instead of the file's bytes, because distributions encode equal rules differently.
uint32_t compute_rules_checksum(absl::TimeZone rules) {
  // Later transitions only repeat the last annual rule.
  const absl::Time end_time = absl::FromCivil(absl::CivilYear(2200), absl::UTCTimeZone());
  absl::Time time = absl::FromCivil(absl::CivilYear(1), absl::UTCTimeZone());
  int offset = rules.At(time).offset;
  uint32_t checksum = compute_crc32c(get_object_bytes(offset));
  for (absl::TimeZone::CivilTransition transition; rules.NextTransition(time, &transition);) {
    time = std::max(rules.At(transition.to).trans, time + absl::Seconds(1));
    if (time >= end_time) break;
    if (rules.At(time).offset == offset) continue;
    offset = rules.At(time).offset;
    checksum =
        compute_crc32c(get_object_bytes(std::array<int64_t, 2>{absl::ToUnixSeconds(time), offset}), checksum);
  }
  return std::max(checksum, 1U);
}

// Every version of a zone file that this process has read. Thread-safe.
class ZoneFileCache {
 public:
  std::optional<NamedTimeZone> load_current_version(const std::string& name) {
    const std::filesystem::path root = get_zone_directory();
    struct stat status {};
    if (stat((root / name).c_str(), &status) != 0) return std::nullopt;
    const FileIdentity identity{status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    const std::lock_guard lock(mutex_);
    ZoneFile& file = files_[name];
    if (std::exchange(file.identity, identity) == identity) return file.current;
    // Abseil reads each path once per process, so each version gets another number of separators.
    const std::string path = root.string() + std::string(++file.load_count, '/') + name;
    file.current.reset();
    if (absl::TimeZone rules; absl::LoadTimeZone(path, &rules)) {
      file.current = {TimeZone(rules), name, compute_rules_checksum(rules)};
      file.versions.emplace(file.current->checksum, rules);
      file_names_[absl::AsciiStrToLower(name)] = name;
    }
    return file.current;
  }

  std::optional<TimeZone> find_version(std::string_view name, uint32_t checksum) {
    const std::lock_guard lock(mutex_);
    const auto file = files_.find(name);
    if (file == files_.end() || !file->second.versions.contains(checksum)) return std::nullopt;
    return file->second.versions.at(checksum);
  }

  // The name of a zone file that was loaded earlier, from its name in any letter case.
  std::optional<std::string> find_file_name(const std::string& name) {
    const std::lock_guard lock(mutex_);
    const auto found = file_names_.find(absl::AsciiStrToLower(name));
    return found == file_names_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  using FileIdentity = std::tuple<ino_t, off_t, time_t, int64_t>;

  struct ZoneFile {
    FileIdentity identity;
    size_t load_count = 0;
    std::optional<NamedTimeZone> current;
    std::map<uint32_t, TimeZone> versions;  // By checksum.
  };

  std::mutex mutex_;
  std::map<std::string, ZoneFile, std::less<>> files_;
  std::map<std::string, std::string> file_names_;  // By their lowercase form.
};

ZoneFileCache& get_zone_file_cache() {
  static ZoneFileCache cache;
  return cache;
}

// Only listed directory entries are followed, so `name` cannot leave the database.
std::optional<NamedTimeZone> find_database_zone(const std::string& name) {
  // It is the same for a known name, so that the work of a run does not depend on other threads.
  constexpr size_t kLookupCost = 32 * WorkMeter::kUnitCost;
  add_current_cost(kLookupCost);
  if (const std::optional<std::string> file_name = get_zone_file_cache().find_file_name(name))
    return get_zone_file_cache().load_current_version(*file_name);
  const std::filesystem::path root = get_zone_directory();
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
  // "localtime" could differ between the instances that execute one transaction.
  if (relative_path == "localtime") return std::nullopt;
  return get_zone_file_cache().load_current_version(relative_path.string());
}

std::optional<NamedTimeZone> make_zone_from_hours(double hours) {
  const double minutes = std::round(hours * 60);
  if (!(std::abs(minutes) <= kMaxOffsetMinutes) || minutes / 60 != hours) return std::nullopt;
  const int magnitude = std::abs(static_cast<int>(minutes));
  std::string offset = fmt::format("{:02}", magnitude / 60);
  if (magnitude % 60 != 0) offset += fmt::format(":{:02}", magnitude % 60);
  return NamedTimeZone{TimeZone(absl::FixedTimeZone(static_cast<int>(minutes) * 60)),
                       minutes < 0 ? fmt::format("<-{0}>+{0}", offset) : fmt::format("<+{0}>-{0}", offset)};
}

// POSIX offsets count west of UTC.
std::optional<NamedTimeZone> parse_posix_zone(const std::string& name) {
  static const std::regex pattern(R"((?:<[^>]*>|[A-Za-z]*)([+-]?)(\d\d?)(?::([0-5]\d))?)");
  std::smatch match;
  if (!std::regex_match(name, match, pattern)) return std::nullopt;
  const int minutes = std::stoi(match[2]) * 60 + (match[3].matched ? std::stoi(match[3]) : 0);
  if (minutes > kMaxOffsetMinutes) return std::nullopt;
  return NamedTimeZone{TimeZone(absl::FixedTimeZone(minutes * (match[1] == "-" ? 60 : -60))),
                       absl::AsciiStrToUpper(name)};
}

}  // namespace

TimeZone TimeZone::make_unavailable(const std::string& name) {
  // A computation may use the zone after its caller has ended. The names are those of other machines' files.
  static std::mutex mutex;
  static std::set<std::string> names;
  const std::lock_guard lock(mutex);
  TimeZone zone;
  zone.unavailable_name_ = &*names.insert(name).first;
  return zone;
}

absl::TimeZone TimeZone::get_rules() const {
  if (unavailable_name_ == nullptr) return rules_;
  throw SqlError(
      sqlstate::kObjectNotInPrerequisiteState,
      fmt::format(
          R"(the rules of time zone "{}" differ between the instance of this session and the instance that commits)",
          *unavailable_name_),
      "The transaction was not committed. Install the same tzdata on every machine and send it again.");
}

std::optional<NamedTimeZone> find_time_zone(std::string_view name) {
  if (name.size() > kMaxZoneNameSize) return std::nullopt;
  const std::string text(name);
  if (absl::EqualsIgnoreCase(text, "UTC")) return NamedTimeZone{};
  if (double hours = 0; absl::SimpleAtod(text, &hours)) return make_zone_from_hours(hours);
  if (auto zone = find_database_zone(text)) return zone;
  return parse_posix_zone(text);
}

std::optional<NamedTimeZone> find_changed_time_zone(const NamedTimeZone& zone) {
  if (zone.checksum == 0) return std::nullopt;
  std::optional<NamedTimeZone> current = get_zone_file_cache().load_current_version(zone.name);
  if (current && current->checksum == zone.checksum) return std::nullopt;
  return current;
}

std::optional<TimeZone> find_time_zone_version(std::string_view name, uint32_t checksum) {
  if (const auto zone = get_zone_file_cache().find_version(name, checksum)) return zone;
  const std::optional<NamedTimeZone> current = find_time_zone(name);
  return current && current->checksum == checksum ? std::optional(current->zone) : std::nullopt;
}

std::optional<TimeZone> TimeZoneResolver::resolve_time_zone(std::string_view name) {
  const std::optional<NamedTimeZone> current = find_time_zone(name);
  return current ? std::optional(current->zone) : std::nullopt;
}

}  // namespace redoguard::sql
