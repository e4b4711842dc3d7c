#include "commands/tools/commands.h"

#include <iostream>

#include "commands/changes/redo_dump.h"
#include "commands/changes/redo_reader.h"
#include "commands/tools/current_record.h"
#include "commands/tools/page_verifier.h"

namespace redoguard {
namespace {

struct VerifyOptions {
  std::vector<std::string> sites;  // Empty selects all.
  Duration timeout = 30s;
  std::string progress_file;
};

struct DumpOptions {
  std::string site;
  std::optional<std::string> backup_directory;
  uint64_t series_number = 0;
  StreamIndex stream_number = 0;
  RedoSelection selection;
};

Result<std::string> find_primary_site(BlockingClient& client, const Config& config) {
  const std::optional<ClusterRecord> record =
      find_current_record(fetch_storage_statuses(client, config.get_topology()));
  if (record) return record->configuration.primary_site;
  return make_error(ErrorCode::kUnavailable, "no storage service of an initialized site is reachable");
}

Result<> run_verify(const Config& config, const VerifyOptions& options) {
  for (const std::string& name : options.sites) {
    if (const auto site = config.find_site(name); !site) return tl::unexpected(site.error());
  }
  std::vector<SiteTopology> sites = config.get_topology();
  std::erase_if(sites, [&](const SiteTopology& site) {
    return !options.sites.empty() && std::ranges::count(options.sites, site.name) == 0;
  });
  return BlockingClient::create_client(config).and_then([&](const std::unique_ptr<BlockingClient>& client) {
    return verify_pages(*client, sites, options.timeout, std::cout, options.progress_file);
  });
}

Result<> dump_current_redo(BlockingClient& client, const Config& config, const std::string& site,
                           RedoSelection selection) {
  Result<RedoSource> opened = open_site_redo(client, site);
  if (!opened) return tl::unexpected(opened.error());
  RedoSource& source = *opened;
  const Result<Scn> end_scn = wait_for_late_threads(source);
  if (!end_scn) return tl::unexpected(end_scn.error());
  selection.last_scn = std::min(selection.last_scn, *end_scn);
  // A late thread also hides the records of a selected thread that depend on it.
  for (StreamIndex stream = 0; stream < source.status.streams.size(); ++stream) {
    if (const Scn tail_scn = source.status.streams[stream].tail.scn; tail_scn < selection.last_scn)
      std::cerr << fmt::format("note: {} holds thread {} only up to SCN {}\n", source.name, stream + 1,
                               tail_scn);
  }
  return fetch_protection_boundary(client, config.get_topology(), site, source.status)
      .and_then([&](const ProtectionBoundary& boundary) {
        return dump_redo(source, boundary, selection, std::cout);
      })
      .map([](std::optional<Scn> unprotected_scn) {
        if (!unprotected_scn) return;
        std::cerr << fmt::format(
            "note: the dump ends before SCN {}, which is not known to be protected; --include-void prints "
            "the rest\n",
            *unprotected_scn);
      });
}

Result<> dump_site(const Config& config, const DumpOptions& options) {
  return BlockingClient::create_client(config).and_then([&](const std::unique_ptr<BlockingClient>& client) {
    const Result<std::string> site =
        options.site.empty() ? find_primary_site(*client, config)
                             : config.find_site(options.site).map([](auto* found) { return found->name; });
    return site.and_then(
        [&](const std::string& name) { return dump_current_redo(*client, config, name, options.selection); });
  });
}

Result<> run_dump(const ConfigLoader& load_file, const BackupDumper& dump_backup, DumpOptions options) {
  if (options.stream_number != 0) options.selection.stream = options.stream_number - 1;
  if (options.backup_directory)
    return dump_backup(*options.backup_directory, options.series_number, options.selection, std::cout);
  return load_file().and_then([&](const Config& config) { return dump_site(config, options); });
}

}  // namespace

void register_tools_commands(CLI::App& application, const BackupDumper& dump_backup) {
  const auto verify_options = std::make_shared<VerifyOptions>();
  CLI::App& verify = add_cluster_command(
      application, "verify", "Compare the pages of all sites, and check values and indexes, online",
      [verify_options](const Config& config) { return run_verify(config, *verify_options); });
  verify.add_option("--sites", verify_options->sites, "Only these sites, separated by commas (default: all)")
      ->delimiter(',');
  verify
      .add_option("--progress-file", verify_options->progress_file,
                  "Record the progress in this file, and continue from it after an interruption")
      ->type_name("FILE");
  add_duration_option(verify, "--timeout", verify_options->timeout,
                      "Fail if no page can be compared for this long");

  CLI::App& redo = *application.add_subcommand("redo", "Inspect redo")->require_subcommand(1);
  const auto options = std::make_shared<DumpOptions>();
  CLI::App& dump = add_command_with_config_loader(
      redo, "dump", "Print the retained transactions as JSON Lines, in SCN order",
      [options, dump_backup](const ConfigLoader& load_file) {
        return run_dump(load_file, dump_backup, *options);
      });
  RedoSelection& selection = options->selection;
  dump.add_option("--site", options->site, "The site to read (default: the primary)");
  dump.add_option("--backup", options->backup_directory, "Read this backup directory instead of a site")
      ->type_name(kBackupLocationType)
      ->excludes("--site");
  add_backup_key_option(dump);
  dump.add_option("--series", options->series_number,
                  "Read this series of `backup --list`, even an abandoned one")
      ->check(CLI::PositiveNumber)
      ->needs("--backup");
  dump.add_option("--thread", options->stream_number, "Only this thread (default: all, merged)")
      ->check(CLI::Range(StreamIndex{1}, kMaxStreamCount));
  dump.add_option("--from-scn", selection.first_scn.value, "The first SCN")->check(CLI::NonNegativeNumber);
  add_time_option(dump, "--from-time", selection.first_time,
                  "Start at the first transaction at or after this time");
  dump.add_option("--to-scn", selection.last_scn.value, "The last SCN")->check(CLI::NonNegativeNumber);
  dump.add_option("--limit", selection.max_transaction_count, "The maximum number of transactions")
      ->check(CLI::NonNegativeNumber);
  dump.add_flag("--include-void", selection.includes_void,
                "Also print transactions that a failover dropped or that are not protected");
}

}  // namespace redoguard
