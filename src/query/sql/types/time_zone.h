#pragma once

// Zone rules come from the files under $TZDIR or /usr/share/zoneinfo. An update replaces them while processes
// run, and reaches the machines at different times.

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

namespace redoguard::sql {

// One version of the rules of a zone. Cheap to copy and thread-safe. The default is UTC.
class TimeZone {
 public:
  TimeZone() = default;
  explicit TimeZone(absl::TimeZone rules) : rules_(rules) {}
  // Represents rules that this process lacks, so that only the statements that need them fail.
  [[nodiscard]] static TimeZone make_unavailable(const std::string& name);

  // Throws 55000 if they are unavailable.
  [[nodiscard]] absl::TimeZone get_rules() const;

 private:
  absl::TimeZone rules_;
  const std::string* unavailable_name_ = nullptr;
};

struct NamedTimeZone {
  TimeZone zone;
  std::string name = "UTC";  // As SHOW TimeZone reports it. find_time_zone accepts it.
  uint32_t checksum = 0;     // Of the rules. 0 exactly if the name alone determines them.
};

// Resolves a value of SET TimeZone: a name of the IANA database in any letter case, a number of hours east of
// UTC, or a POSIX offset such as "GMT-08:00". The rules are those that the zone's file has now. Takes a lock,
// accesses files, and adds to the current WorkMeter.
[[nodiscard]] std::optional<NamedTimeZone> find_time_zone(std::string_view name);
// The current version of `zone` if its rules have changed. Costs at most one stat call otherwise.
[[nodiscard]] std::optional<NamedTimeZone> find_changed_time_zone(const NamedTimeZone& zone);
// The rules for which find_time_zone returned `name` and `checksum`, possibly on another machine. Empty
// unless the zone's file has them now or this process has read them earlier.
[[nodiscard]] std::optional<TimeZone> find_time_zone_version(std::string_view name, uint32_t checksum);

// Resolves the zone in a value such as '2025-01-01 12:00 Asia/Shanghai'.
class TimeZoneResolver {
 public:
  virtual ~TimeZoneResolver() = default;
  // Empty for an unknown `name`. May throw.
  virtual std::optional<TimeZone> resolve_time_zone(std::string_view name);
};

}  // namespace redoguard::sql
