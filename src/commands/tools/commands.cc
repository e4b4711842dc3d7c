#include "commands/tools/commands.h"

#include <iostream>

#include "commands/tools/page_verifier.h"
#include "commands/tools/redo_export.h"
#include "commands/tools/redo_reader.h"

namespace redoguard {
namespace {

struct DumpOptions {
  std::string site;
  StreamIndex stream_number = 0;
  RedoSelection selection;
};

Result<std::string> find_primary_site(BlockingClient& client, const Config& config) {
  ClusterConfiguration newest;
  for (const auto& [site, status] : get_site_statuses(client, config.get_topology())) {
    if (status && status->view.record.configuration.version > newest.version) {
      newest = status->view.record.configuration;
    }
  }
  if (!newest.primary_site.empty()) return newest.primary_site;
  return make_error(ErrorCode::kUnavailable, "no storage service of an initialized site is reachable");
}

Result<> run_dump(const Config& config, DumpOptions options) {
  if (options.stream_number != 0) options.selection.stream = options.stream_number - 1;
  return BlockingClient::create_client(config).and_then([&](const std::unique_ptr<BlockingClient>& client) {
    const Result<std::string> site =
        options.site.empty() ? find_primary_site(*client, config)
                             : config.find_site(options.site).map([](auto* found) { return found->name; });
    return site.and_then(
        [&](const std::string& name) { return dump_redo(*client, name, options.selection, std::cout); });
  });
}

}  // namespace

void register_tools_commands(CLI::App& application) {
  const auto timeout = std::make_shared<Duration>(30s);
  CLI::App& verify =
      add_cluster_command(application, "verify", "Compare every page of all reachable sites, online",
                          [timeout](const Config& config) {
                            return BlockingClient::create_client(config).and_then(
                                [&](const std::unique_ptr<BlockingClient>& client) {
                                  return verify_pages(*client, config.get_topology(), *timeout, std::cout);
                                });
                          });
  add_duration_option(verify, "--timeout", *timeout, "Fail if no page can be compared for this long");

  CLI::App& redo = *application.add_subcommand("redo", "Inspect redo")->require_subcommand(1);
  const auto options = std::make_shared<DumpOptions>();
  CLI::App& dump =
      add_cluster_command(redo, "dump", "Print the retained transactions as JSON Lines, in SCN order",
                          [options](const Config& config) { return run_dump(config, *options); });
  RedoSelection& selection = options->selection;
  dump.add_option("--site", options->site, "The site to read (default: the primary)");
  dump.add_option("--thread", options->stream_number, "Only this thread (default: all, merged)")
      ->check(CLI::Range(StreamIndex{1}, kMaxStreamCount));
  dump.add_option("--from-scn", selection.first_scn.value, "The first SCN")->check(CLI::NonNegativeNumber);
  dump.add_option("--to-scn", selection.last_scn.value, "The last SCN")->check(CLI::NonNegativeNumber);
  dump.add_option("--limit", selection.max_transaction_count, "The maximum number of transactions")
      ->check(CLI::NonNegativeNumber);
  dump.add_flag("--include-void", selection.includes_void, "Also print transactions that a failover dropped");
}

}  // namespace redoguard
