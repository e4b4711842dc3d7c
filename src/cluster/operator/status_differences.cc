#include <fmt/ranges.h>

#include "cluster/operator/status_collector.h"

namespace redoguard {

std::vector<std::string> list_differences(const ProcessDescriptions& processes) {
  std::map<std::string, std::map<std::string, std::string>> values;  // By setting and process.
  for (const auto& [process, description] : processes) {
    values["the program version"][process] = description.version;
    for (const auto& [name, value] : description.settings)
      values["the configuration of " + name][process] = value;
  }
  std::vector<std::string> differences;
  for (const auto& [setting, process_values] : values) {
    std::map<std::string, std::vector<std::string>> groups;  // The processes that have each value.
    for (const auto& [process, description] : processes) {
      const auto value = process_values.find(process);
      groups[value == process_values.end() ? "absent" : value->second].push_back(process);
    }
    if (groups.size() == 1) continue;
    std::vector<std::string> parts;
    parts.reserve(groups.size());
    for (const auto& [value, names] : groups)
      parts.push_back(fmt::format("{} in {}", value, fmt::join(names, ", ")));
    differences.push_back(fmt::format("{} differs: {}", setting, fmt::join(parts, "; ")));
  }
  return differences;
}

}  // namespace redoguard
