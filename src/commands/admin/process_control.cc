#include "commands/admin/process_control.h"

#include <fmt/ranges.h>

namespace redoguard {

std::vector<ProcessName> list_processes(const Config& config, const std::string& site) {
  std::vector<ProcessName> processes;
  for (const SiteConfig& entry : config.sites) {
    if (!site.empty() && entry.name != site) continue;
    for (uint32_t number = 0; number <= entry.instances.size(); ++number)
      processes.push_back({entry.name, {number}});
  }
  return processes;
}

Result<> report_problems(std::string_view summary, const std::vector<std::string>& problems) {
  if (problems.empty()) return {};
  return make_error(ErrorCode::kConflict, "{}:\n  {}", summary, fmt::join(problems, "\n  "));
}

}  // namespace redoguard
