#include "commands/admin/process_commands.h"

#include <fmt/ranges.h>

#include "commands/admin/command_log.h"
#include "commands/admin/planned_stop.h"
#include "commands/admin/process_control.h"
#include "commands/admin/upgrade.h"
#include "platform/config/command.h"

namespace redoguard {
namespace {

Result<> reload_processes(const Config& config) {
  const auto client = BlockingClient::create_client(config);
  if (!client) return tl::unexpected(client.error());
  std::vector<std::string> problems;
  for (const auto& [process, result] : send_to_processes(**client, list_processes(config), ReloadProcess{})) {
    const std::string name = format_process_name(process);
    if (!result) {
      problems.push_back(fmt::format("{}: {}", name, result.error().message));
    } else if (result->pending_settings.empty()) {
      fmt::print("{}: reloaded\n", name);
    } else {
      fmt::print("{}: reloaded; needs a restart for {}\n", name, fmt::join(result->pending_settings, ", "));
    }
  }
  return report_problems("some processes keep their previous credentials and settings", problems);
}

}  // namespace

void register_process_control_commands(CLI::App& app) {
  add_cluster_command(app, "reload", "Make every process read its credentials and configuration file again",
                      reload_processes);
  const auto site = std::make_shared<std::string>();
  add_cluster_command(app, "stop", "Let running commits finish, then stop the instances and storage services",
                      [site, &app](const Config& config) {
                        return run_logged_command(config, *app.get_subcommand("stop"),
                                                  [&] { return stop_sites(config, *site); });
                      })
      .add_option("site", *site, "Only this site, which commits must not need; default all sites");
  CLI::App& upgrade = *app.add_subcommand("upgrade", "Finish a rolling upgrade")->require_subcommand(1);
  add_cluster_command(upgrade, "check",
                      "List the release of every process; fail unless the upgrade can be finalized",
                      check_upgrade);
  add_cluster_command(upgrade, "finalize",
                      "Activate the formats of this release, which ends the possibility of a rollback",
                      [&upgrade](const Config& config) {
                        return run_logged_command(config, *upgrade.get_subcommand("finalize"),
                                                  [&] { return finalize_upgrade(config); });
                      });
}

}  // namespace redoguard
