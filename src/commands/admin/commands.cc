#include "commands/admin/commands.h"

#include <unistd.h>

#include <fstream>
#include <iostream>

#include "commands/admin/cluster_session.h"
#include "commands/admin/command_log.h"
#include "commands/admin/process_commands.h"
#include "commands/admin/process_description.h"
#include "commands/admin/progress_bar.h"
#include "commands/admin/reports.h"
#include "commands/admin/table_checks.h"
#include "commands/exports/line_cipher.h"
#include "commands/exports/transaction_export.h"
#include "platform/config/command.h"

namespace redoguard {
namespace {

constexpr Duration kWatchInterval = 1s;
constexpr Duration kCommitFiguresTimeout = 250ms;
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
    options.find_lost_commit = std::bind_front(compare_with_primary, std::cref(config), arguments.site);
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
  command
      .add_option("--storage-off", arguments->failover.storage_off_sites,
                  "Your statement that the storage services of these sites have stopped")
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
  command
      .add_option("--sync-standby", arguments->site,
                  "The synchronous standbys, in the order of preference; default unchanged")
      ->type_name("SITE,...");
}

void add_maintenance_commands(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("maintenance", "Move the roles off a site, and back")->require_subcommand(1);
  const auto add_step = [&parent](const std::string& name, const std::string& description, auto procedure) {
    const auto arguments = std::make_shared<RoleArguments>();
    arguments->settings.opening_record_timeout = kOpeningRecordTimeout;
    arguments->settings.epoch_adoption_timeout = kEpochAdoptionTimeout;
    add_role_command(parent, name, description, arguments,
                     [arguments, procedure](const Config&, OperatorClient& client, auto callback) {
                       (client.*procedure)(arguments->site, callback);
                     })
        .add_option("site", arguments->site, "The site")
        ->required();
  };
  add_step("begin", "Give the site's roles to other sites, and return once it can be stopped",
           &OperatorClient::begin_maintenance);
  add_step("end", "Wait until the site has caught up, and give it its roles back",
           &OperatorClient::end_maintenance);
}

Result<> print_decrypted_export(const std::filesystem::path& key_file, const std::filesystem::path& file) {
  return Cipher::load_key(key_file).and_then([&](const Cipher& cipher) -> Result<> {
    std::ifstream input(file);
    if (!input)
      return make_error(ErrorCode::kIoError, "cannot open file={}: {}", file.string(),
                        std::system_category().message(errno));
    return decrypt_lines(cipher, input, std::cout);
  });
}

void add_decryption_command(CLI::App& app) {
  struct Arguments {
    std::filesystem::path file;
    std::filesystem::path key_file;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command_with_config_loader(
      app, "decrypt-export", "Print an encrypted export as JSON Lines",
      [arguments](const ConfigLoader& load_file) {
        if (!arguments->key_file.empty()) return print_decrypted_export(arguments->key_file, arguments->file);
        return load_file().and_then([&](const Config& config) -> Result<> {
          if (config.export_key_file.empty())
            return make_error(ErrorCode::kInvalidArgument, "export_key_file is not set; use --key-file");
          return print_decrypted_export(config.export_key_file, arguments->file);
        });
      });
  command.add_option("FILE", arguments->file, "The export")->required()->type_name("FILE");
  command.add_option("--key-file", arguments->key_file, "The key; default export_key_file")
      ->type_name("FILE");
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
  bool checks_health = false;
  bool shows_commits = false;
};

CLI::App& add_report_command(CLI::App& app, const std::string& name, const std::string& description,
                             const std::shared_ptr<ReportArguments>& arguments,
                             std::string (*format_text)(const StatusReport&),
                             std::string (*format_json)(const StatusReport&)) {
  CLI::App& command = add_cluster_command(app, name, description, [=](const Config& config) -> Result<> {
    Result<std::unique_ptr<IoRuntime>> runtime = IoRuntime::create_for_client(config);
    if (!runtime) return tl::unexpected(runtime.error());
    const ProcessDescription own_description = describe_process(config, (*runtime)->get_credentials_digest());
    ClusterSession<StatusCollector> session(std::move(*runtime), config, kDefaultStatusTimeout,
                                            kDefaultMaxStatusTimeout);
    const auto client = BlockingClient::create_client(config);
    if (!client) return tl::unexpected(client.error());
    const bool redraws = arguments->is_watching && !arguments->is_json && isatty(STDOUT_FILENO) != 0;
    while (true) {
      StatusReport status{session.wait_for_result<ClusterStatus>(
          [](StatusCollector& collector, auto callback) { collector.collect_status(callback); })};
      if (arguments->shows_commits)
        status.commits = fetch_commit_figures(**client, status, kCommitFiguresTimeout);
      status.processes["this command"] = own_description;
      fmt::print("{}{}", redraws ? "\x1b[H\x1b[2J" : "",
                 (arguments->is_json ? format_json : format_text)(status));
      if (std::fflush(stdout) != 0) return make_error(ErrorCode::kIoError, "cannot write to standard output");
      if (arguments->is_watching) {
        std::this_thread::sleep_for(kWatchInterval);
      } else if (status.state.record) {
        return arguments->checks_health ? check_cluster_health(status) : Result<>();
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
  const auto status_arguments = std::make_shared<ReportArguments>(ReportArguments{.shows_commits = true});
  CLI::App& status =
      add_report_command(app, "status", "Show the primary, the protection, failover readiness and lag",
                         status_arguments, format_status_text, format_status_json);
  status.add_flag("--watch", status_arguments->is_watching, "Repeat every second");
  status
      .add_flag(
          "--check", status_arguments->checks_health,
          "Exit with 1 unless commits are accepted and protected, a failover is ready, and no backup lags")
      ->excludes("--watch");
  add_report_command(app, "history", "Show every epoch with its cut, loss and promotion times",
                     std::make_shared<ReportArguments>(), format_history_text, format_history_json);
  add_failover_command(app);
  add_switchover_command(app);
  add_protection_command(app);
  add_maintenance_commands(app);
  add_decryption_command(app);
  add_rejoin_command(app);
  add_seed_command(app);
  register_process_control_commands(app);
}

}  // namespace redoguard
