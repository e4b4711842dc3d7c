#include "commands/backup/commands.h"

#include "commands/backup/archiver.h"
#include "commands/backup/clone.h"
#include "commands/backup/expirer.h"
#include "commands/backup/listing.h"
#include "commands/backup/maintenance.h"
#include "commands/backup/trial_restore.h"
#include "platform/config/command.h"

namespace redoguard {
namespace {

using namespace backup;

struct BackupArguments {
  BackupOptions options;
  Duration expiry_age{};
  const CLI::Option* expiry_option = nullptr;
  bool verifies = false;
  bool lists = false;
  bool is_json = false;
  bool releases = false;
  uint64_t backup_id = 0;
};

Result<> print_summary(const std::string& summary) {
  fmt::print("{}\n", summary);
  if (std::fflush(stdout) != 0) return make_error(ErrorCode::kIoError, "cannot write to standard output");
  return {};
}

std::string run_backup_command(const ConfigLoader& load_file, const BackupArguments& arguments) {
  BackupOptions options = arguments.options;
  if (*arguments.expiry_option) options.expiry_age = arguments.expiry_age;
  if (arguments.verifies) {
    const BackupDirectory directory(options.directory, Access::kRead);
    std::string summary = verify_directory(directory, make_progress_bar());
    verify_page_scns(directory);
    return summary;
  }
  if (arguments.lists) {
    const BackupDirectory directory(options.directory, Access::kRead);
    return (arguments.is_json ? format_listing_json : format_listing_text)(directory);
  }
  if (options.expiry_age && !options.follows) {
    if (options.is_full) throw CLI::ValidationError("--full", "--expire takes no backup without --follow");
    BackupDirectory directory(options.directory, Access::kWrite);
    return expire_directory(directory, *options.expiry_age, get_last_frame_time(directory.get_catalog()));
  }
  const Config config = get_value(load_file());
  return arguments.releases ? release_claim(config, options.directory, arguments.backup_id)
                            : run_backup(config, options);
}

void add_backup_command(CLI::App& application) {
  const auto arguments = std::make_shared<BackupArguments>();
  BackupOptions& options = arguments->options;
  CLI::App& command = add_command_with_config_loader(
      application, "backup", "Copy the database to a directory or an object store, online and incrementally",
      [arguments](const ConfigLoader& load_file) {
        return print_summary(run_backup_command(load_file, *arguments));
      });
  command.add_option("DIR", options.directory, "The backup directory, or s3://BUCKET/PREFIX")
      ->required()
      ->type_name(kBackupLocationType);
  add_backup_key_option(command);
  CLI::Option* follow =
      command.add_flag("--follow", options.follows, "Keep archiving redo until the command is stopped");
  CLI::Option* expire = add_duration_option(
      command, "--expire", arguments->expiry_age,
      "Delete what no restore to a time within this duration needs; without --follow, do only that");
  arguments->expiry_option = expire;
  std::vector<CLI::Option*> previous_options = {
      follow,
      expire,
      command.add_option("--site", options.site, "The preferred source; default a standby")
          ->type_name("SITE"),
      command.add_flag("--full", options.is_full,
                       "Copy all pages and values, sharing none with earlier base backups"),
      add_size_option(command, "--max-rate", options.max_rate,
                      "Read at most this much per second, apart from new redo"),
      add_duration_option(command, "--base-interval", options.base_interval,
                          "The time between two base backups")
          ->needs(follow),
      add_duration_option(command, "--timeout", options.timeout, "Fail after this long without progress")
          ->excludes(follow)};
  for (CLI::Option* mode :
       {command.add_flag("--verify", arguments->verifies, "Only check every file of the directory"),
        command.add_flag("--list", arguments->lists, "Only show what can be restored"),
        command.add_flag("--release", arguments->releases,
                         "Only tell the sites to stop retaining redo for the directory")}) {
    for (CLI::Option* option : previous_options) mode->excludes(option);
    previous_options.push_back(mode);
  }
  command.add_flag("--json", arguments->is_json, "Print one line of JSON")->needs("--list");
  command
      .add_option("--backup-id", arguments->backup_id,
                  "The backup to release, if the path does not identify it")
      ->check(CLI::PositiveNumber)
      ->needs("--release");
}

void add_target_options(CLI::App& command, RestoreOptions& options) {
  CLI::App& target = *command.add_option_group("Target")->require_option(0, 1);
  target.add_option("--to-scn", options.target.scn.value, "Include the commits up to this SCN")
      ->check(CLI::NonNegativeNumber);
  add_time_option(target, "--to-time", options.target.time, "Stop before the first commit after this time");
  command
      .add_option("--series", options.target.series_number,
                  "Use this series of `backup --list`, even an abandoned one")
      ->check(CLI::PositiveNumber);
  add_duration_option(command, "--timeout", options.timeout, "Fail after this long without progress");
}

void add_restore_command(CLI::App& application) {
  const auto options = std::make_shared<RestoreOptions>();
  const auto work_directory = std::make_shared<std::filesystem::path>("/var/tmp");
  CLI::App& command = add_command_with_config_loader(
      application, "restore", "Create the database of a new cluster from a backup, instead of `init`",
      [=, &application](const ConfigLoader& load_file) {
        const CLI::App& parsed = *application.get_subcommand("restore");
        const bool has_target = parsed.count("--to-scn") + parsed.count("--to-time") != 0;
        if (parsed.count("--test") != 0)
          return print_summary(run_trial_restore(*options, has_target, *work_directory));
        if (!has_target) throw CLI::RequiredError("--to-scn or --to-time");
        return load_file().and_then(require_cluster_credentials).and_then([&](const Config& config) {
          return print_summary(run_restore(config, *options));
        });
      });
  command.add_flag("--test")->description(
      "Restore into a temporary cluster, verify and time that, and delete it; default the newest SCN");
  command.add_option("--work-directory", *work_directory, "Where --test keeps its copy")
      ->capture_default_str()
      ->type_name("DIR")
      ->needs("--test");
  command.add_option("DIR", options->directory, "The backup directory, or s3://BUCKET/PREFIX")
      ->required()
      ->type_name(kBackupLocationType);
  add_backup_key_option(command);
  add_target_options(command, *options);
}

void add_clone_command(CLI::App& application) {
  const auto options = std::make_shared<CloneOptions>();
  CLI::App& command = add_command_with_config_loader(
      application, "clone",
      "Serve a writable copy with a new database identifier, until the command is stopped",
      [options, &application](const ConfigLoader& load_file) -> Result<> {
        const CLI::App& parsed = *application.get_subcommand("clone");
        options->has_target = parsed.count("--to-scn") + parsed.count("--to-time") != 0;
        if (parsed.count("--from-site") == 0) run_clone(*options, std::nullopt);
        if (options->has_target || parsed.count("--series") != 0)
          throw CLI::ValidationError("--from-site", "an earlier state needs --from-backup");
        run_clone(*options, get_value(load_file()));
      });
  CLI::App& source = *command.add_option_group("Source")->require_option(1);
  source.add_option("--from-site", options->source_site, "The preferred source of the current state")
      ->type_name("SITE");
  source
      .add_option("--from-backup", options->restore.directory, "The backup directory, or s3://BUCKET/PREFIX")
      ->type_name(kBackupLocationType);
  add_backup_key_option(command);
  add_target_options(command, options->restore);
  command.add_option("--work-directory", options->work_directory, "Where the copy is kept")
      ->capture_default_str()
      ->type_name("DIR");
  command.add_option("--port", options->postgres_port,
                     "The port for clients, on loopback; default a free one");
}

}  // namespace

void register_backup_commands(CLI::App& application) {
  add_backup_command(application);
  add_restore_command(application);
  add_clone_command(application);
}

}  // namespace redoguard
