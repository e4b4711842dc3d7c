#include "commands/admin/commands.h"

#include <unistd.h>

#include "commands/admin/cluster_session.h"
#include "commands/admin/command_log.h"
#include "commands/admin/process_description.h"
#include "commands/admin/progress_bar.h"
#include "commands/admin/reports.h"
#include "commands/admin/table_checks.h"
#include "commands/admin/transaction_export.h"
#include "platform/config/command.h"

namespace redoguard {
namespace {

constexpr Duration kWatchInterval = 1s;
constexpr Duration kOpeningRecordTimeout = 2s;
constexpr Duration kEpochAdoptionTimeout = 5s;

struct RoleArguments {
  OperatorSettings settings;
  std::string site;
  FailoverOptions failover;
  bool discards_data = false;
  bool skips_export = false;
  std::filesystem::path export_file;
};

using RoleAction = std::function<void(const Config&, OperatorClient&, OperatorClient::Callback)>;

CLI::App& add_role_command(CLI::App& app, const std::string& name, const std::string& description,
                           const std::shared_ptr<RoleArguments>& arguments, RoleAction action) {
  const auto run_command = [arguments, action = std::move(action)](const Config& config) -> Result<> {
    return run_operator_procedure(config, arguments->settings, std::bind_front(action, std::cref(config)))
        .map([&](const std::string& summary) {
          fmt::print("{}{}\n", arguments->settings.is_dry_run ? "dry run: " : "", summary);
        });
  };
  CLI::App& command = add_cluster_command(app, name, description, [=, &app](const Config& config) {
    if (arguments->settings.is_dry_run) return run_command(config);
    return run_logged_command(config, *app.get_subcommand(name), [&] { return run_command(config); });
  });
  command.add_flag("--dry-run", arguments->settings.is_dry_run, "Check and describe, and change nothing");
  add_duration_option(command, "--timeout", arguments->settings.timeout,
                      "Stop waiting after this long without progress");
  return command;
}

CLI::Option* add_protection_option(CLI::App& command, const std::string& name,
                                   std::optional<ProtectionMode>& mode, const std::string& description) {
  std::map<std::string, ProtectionMode> modes;
  for (const ProtectionMode value : {ProtectionMode::kMaximumProtection, ProtectionMode::kMaximumAvailability,
                                     ProtectionMode::kMaximumPerformance}) {
    modes.emplace(get_protection_mode_name(value), value);
  }
  return command
      .add_option_function<std::string>(
          name, [&mode, modes](const std::string& text) { mode = modes.at(text); }, description)
      ->check(CLI::IsMember(modes));
}

void add_export_option(CLI::App& command, std::filesystem::path& file) {
  command
      .add_option(
          "--export", file,
          "The JSON Lines file for dropped transactions; default dropped-SITE-epoch-N.jsonl beside the "
          "configuration file or, if that directory is read-only, in the user's home directory")
      ->type_name("FILE");
}

CopyOptions make_copy_options(const Config& config, const RoleArguments& arguments) {
  CopyOptions options{.discards_data = arguments.discards_data, .on_progress = make_progress_bar()};
  options.table_checks =
      make_table_checks(config, std::min(arguments.settings.timeout, arguments.settings.request_timeout));
  options.has_export_file = !arguments.export_file.empty();
  if (!arguments.skips_export) {
    const ExportOptions export_options{arguments.site, arguments.export_file, arguments.settings.is_dry_run};
    options.export_transactions = std::bind_front(export_transactions, std::cref(config), export_options);
    options.download_export = std::bind_front(download_export, std::cref(config), export_options);
  }
  return options;
}

void add_failover_command(CLI::App& app) {
  const auto arguments = std::make_shared<RoleArguments>();
  CLI::App& command = add_role_command(app, "failover", "Promote a standby", arguments,
                                       [arguments](const Config&, OperatorClient& client, auto callback) {
                                         client.promote_site(arguments->site, arguments->failover, callback);
                                       });
  command.add_option("--to", arguments->site, "The site to promote")->required()->type_name("SITE");
  command.add_flag("--accept-data-loss", arguments->failover.accepts_data_loss,
                   "Promote a site that is not known to hold every acknowledged commit");
  command
      .add_option("--sites-off", arguments->failover.sites_off,
                  "Your statement that these sites are switched off; needed when etcd has no majority")
      ->delimiter(',')
      ->type_name("SITE,...");
  add_protection_option(command, "--protection", arguments->failover.protection_mode,
                        "The new primary's protection mode; default unchanged");
}

void add_switchover_command(CLI::App& app) {
  const auto arguments = std::make_shared<RoleArguments>();
  arguments->settings.opening_record_timeout = kOpeningRecordTimeout;
  CLI::App& command =
      add_role_command(app, "switchover", "Exchange the roles of the primary and a standby", arguments,
                       [arguments](const Config&, OperatorClient& client, auto callback) {
                         client.switch_primary(arguments->site, callback);
                       });
  command.add_option("--to", arguments->site, "The new primary")->required()->type_name("SITE");
}

void add_protection_command(CLI::App& app) {
  const auto arguments = std::make_shared<RoleArguments>();
  arguments->settings.epoch_adoption_timeout = kEpochAdoptionTimeout;
  CLI::App& command = add_role_command(
      app, "set-protection", "Change the protection mode or the synchronous standby", arguments,
      [arguments](const Config&, OperatorClient& client, auto callback) {
        client.set_protection(*arguments->failover.protection_mode, arguments->site, callback);
      });
  add_protection_option(command, "mode", arguments->failover.protection_mode, "The protection mode")
      ->required();
  command.add_option("--sync-standby", arguments->site, "The synchronous standby; default unchanged")
      ->type_name("SITE");
}

void add_rejoin_command(CLI::App& app) {
  const auto arguments = std::make_shared<RoleArguments>();
  const auto action = [arguments](const Config& config, OperatorClient& client, auto callback) {
    client.rejoin_site(arguments->site, make_copy_options(config, *arguments), callback);
  };
  CLI::App& command =
      add_role_command(app, "rejoin", "Turn an old primary into a standby, exporting first what it must drop",
                       arguments, action);
  command.add_option("site", arguments->site, "The site to rejoin")->required();
  add_export_option(command, arguments->export_file);
}

void add_seed_command(CLI::App& app) {
  const auto arguments = std::make_shared<RoleArguments>();
  CLI::App& command =
      add_role_command(app, "seed", "Copy the database from the primary to a site, online", arguments,
                       [arguments](const Config& config, OperatorClient& client, auto callback) {
                         client.seed_site(arguments->site, make_copy_options(config, *arguments), callback);
                       });
  command.add_option("site", arguments->site, "The site to fill")->required();
  command.add_flag("--discard-data,--accept-data-loss", arguments->discards_data,
                   "Replace the site's database even if it holds transactions that the primary lacks, after "
                   "exporting them");
  add_export_option(command, arguments->export_file);
  command
      .add_flag("--no-export", arguments->skips_export, "Destroy those transactions without exporting them")
      ->needs("--discard-data")
      ->excludes("--export");
}

struct ReportArguments {
  bool is_json = false;
  bool is_watching = false;
};

CLI::App& add_report_command(CLI::App& app, const std::string& name, const std::string& description,
                             const std::shared_ptr<ReportArguments>& arguments,
                             std::string (*format_text)(const ClusterStatus&),
                             std::string (*format_json)(const ClusterStatus&)) {
  CLI::App& command = add_cluster_command(app, name, description, [=](const Config& config) -> Result<> {
    Result<std::unique_ptr<IoRuntime>> runtime = IoRuntime::create_for_client(config);
    if (!runtime) return tl::unexpected(runtime.error());
    ClusterSession<StatusCollector> session(std::move(*runtime), config);
    const bool redraws = arguments->is_watching && !arguments->is_json && isatty(STDOUT_FILENO) != 0;
    while (true) {
      auto status = session.wait_for_result<ClusterStatus>(
          [](StatusCollector& collector, auto callback) { collector.collect_status(callback); });
      status.processes["this command"] = describe_process(config);
      fmt::print("{}{}", redraws ? "\x1b[H\x1b[2J" : "",
                 (arguments->is_json ? format_json : format_text)(status));
      if (std::fflush(stdout) != 0) return make_error(ErrorCode::kIoError, "cannot write to standard output");
      if (arguments->is_watching) {
        std::this_thread::sleep_for(kWatchInterval);
      } else if (status.state.record) {
        return {};
      } else {
        return make_error(ErrorCode::kUnavailable, "{}",
                          status.state.has_store_majority
                              ? "there is no configuration record; run `redoguard init`"
                              : "neither etcd nor a site with a database is reachable");
      }
    }
  });
  command.add_flag("--json", arguments->is_json, "Print one line of JSON");
  return command;
}

}  // namespace

void register_admin_commands(CLI::App& app) {
  const auto status_arguments = std::make_shared<ReportArguments>();
  add_report_command(app, "status", "Show the primary, the protection, failover readiness and lag",
                     status_arguments, format_status_text, format_status_json)
      .add_flag("--watch", status_arguments->is_watching, "Repeat every second");
  add_report_command(app, "history", "Show every epoch with its cut, loss and promotion times",
                     std::make_shared<ReportArguments>(), format_history_text, format_history_json);
  add_failover_command(app);
  add_switchover_command(app);
  add_protection_command(app);
  add_rejoin_command(app);
  add_seed_command(app);
}

}  // namespace redoguard
