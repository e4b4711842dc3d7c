#include "commands/admin/upgrade.h"

#include "commands/admin/process_control.h"

namespace redoguard {
namespace {

using ProcessReports = std::map<ProcessName, Result<ProcessReport>>;

Result<ProcessReports> fetch_process_reports(const Config& config) {
  return BlockingClient::create_client(config).map([&](const auto& client) {
    return send_to_processes(*client, list_processes(config), GetProcessReport{});
  });
}

Result<> check_releases(const ProcessReports& states) {
  const ClusterVersion newest = get_process_versions().get_range().newest;
  std::vector<std::string> problems;
  for (const auto& [process, state] : states) {
    const std::string name = format_process_name(process);
    if (!state) {
      problems.push_back(fmt::format("{} does not answer: {}", name, state.error().message));
    } else if (state->versions.newest != newest) {
      problems.push_back(fmt::format("{} supports cluster version {}, and this command {}", name,
                                     state->versions.newest, newest));
    } else if (state->outdated_client_count != 0) {
      problems.push_back(fmt::format(
          "{} has connections from an earlier release, such as those of a backup: connection_count={}", name,
          state->outdated_client_count));
    }
  }
  return report_problems("the upgrade cannot be finalized", problems);
}

Result<> activate_newest_version() {
  return get_process_versions().adopt_version(get_process_versions().get_range().newest);
}

}  // namespace

Result<> check_upgrade(const Config& config) {
  const Result<ProcessReports> states = fetch_process_reports(config);
  if (!states) return tl::unexpected(states.error());
  fmt::print("{:<16} {:<12} {:>6} {:>6}\n", "PROCESS", "RELEASE", "ACTIVE", "NEWEST");
  for (const auto& [process, state] : *states) {
    if (!state) continue;
    fmt::print("{:<16} {:<12} {:>6} {:>6}\n", format_process_name(process), state->release,
               state->versions.active, state->versions.newest);
  }
  std::fflush(stdout);
  return check_releases(*states).map([] {
    const ClusterVersionRange versions = get_process_versions().get_range();
    if (versions.active == versions.newest)
      return fmt::print("Cluster version {} is active.\n", versions.active);
    fmt::print(
        "`redoguard upgrade finalize` would activate cluster version {}. Until then a site can return to the "
        "previous release.\n",
        versions.newest);
  });
}

Result<> finalize_upgrade(const Config& config) {
  // A process adopts the version of each message before it answers, so the second round finalizes.
  const Result<ProcessReports> states =
      fetch_process_reports(config).and_then(check_releases).and_then(activate_newest_version).and_then([&] {
        return fetch_process_reports(config);
      });
  if (!states) return tl::unexpected(states.error());
  std::vector<std::string> problems;
  for (const auto& [process, state] : *states) {
    if (!state)
      problems.push_back(fmt::format("{}: {}", format_process_name(process), state.error().message));
  }
  return report_problems(
             "the previous release can no longer be used, but some processes have not confirmed that; run "
             "the command again",
             problems)
      .map([] { fmt::print("Cluster version {} is active.\n", get_active_version()); });
}

}  // namespace redoguard
