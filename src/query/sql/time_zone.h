#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

namespace redoguard::sql {

// Cheap to copy and thread-safe. The default is UTC.
using TimeZone = absl::TimeZone;

struct NamedTimeZone {
  TimeZone zone;
  std::string name;  // As SHOW TimeZone reports it. find_time_zone(name) gives the same zone.
};

// Resolves a value of SET TimeZone: a name of the IANA database in any letter case, a number of hours east of
// UTC, or a POSIX offset such as "GMT-08:00". Takes a lock and may read files, so cache the result.
[[nodiscard]] std::optional<NamedTimeZone> find_time_zone(std::string_view name);

}  // namespace redoguard::sql
