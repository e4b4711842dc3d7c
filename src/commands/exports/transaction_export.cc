#include "commands/exports/transaction_export.h"

#include <unistd.h>

#include "cluster/operator/rejoin_messages.h"
#include "commands/changes/redo_reader.h"
#include "commands/exports/export_file.h"
#include "commands/exports/lost_commit_search.h"
#include "commands/exports/redo_export.h"

namespace redoguard {
namespace {

// The package gives the configuration directory to root, and the other two to the service user.
std::filesystem::path select_export_directory(const Config& config) {
  const char* home = std::getenv("HOME");
  const std::filesystem::path home_directory = home == nullptr ? "" : home;
  for (const std::filesystem::path& directory : {config.file.parent_path(), home_directory}) {
    if (access(directory.c_str(), W_OK | X_OK) == 0) return directory;
  }
  return config.credentials.directory;
}

std::filesystem::path select_export_file(const Config& config, const ExportOptions& options,
                                         const std::string& default_name) {
  return options.file.empty() ? select_export_directory(config) / default_name : options.file;
}

std::string describe_dry_run(const std::filesystem::path& file) {
  return fmt::format("the export file would be {}", file.string());
}

// Returns the number of transactions.
Result<uint64_t> copy_stored_export(BlockingClient& client, const ExportOptions& options,
                                    const std::string& file_name, const std::filesystem::path& file,
                                    const std::optional<Cipher>& cipher) {
  ExportFile export_file(file, options.is_dry_run, cipher);
  if (const Result<> opened = export_file.open_file(); !opened) return tl::unexpected(opened.error());
  uint64_t line_count = 0;
  for (ReadExportFile request{file_name}; export_file.get_raw_stream();) {
    const Result<ExportChunk> chunk =
        client.send_request({options.site, {}, Service::kProcess}, request, kToolRequestTimeout);
    if (!chunk) return tl::unexpected(chunk.error());
    if (chunk->content.empty()) break;
    export_file.get_raw_stream() << chunk->content;
    line_count += std::ranges::count(chunk->content, '\n');
    request.offset += chunk->content.size();
  }
  return export_file.publish_file().map([&] { return line_count; });
}

}  // namespace

std::string make_export_file_name(const std::string& site, Epoch new_epoch) {
  return fmt::format("dropped-{}-epoch-{}.jsonl", site, new_epoch);
}

Result<std::string> compare_with_primary(const Config& config, const std::string& site,
                                         const std::string& primary_site,
                                         const std::optional<EpochCut>& limit) {
  return BlockingClient::create_client(config).and_then(
      [&](const auto& client) { return find_lost_commit(*client, site, primary_site, limit); });
}

Result<std::string> download_export(const Config& config, const ExportOptions& options,
                                    const std::filesystem::path& stored_file) {
  const std::string file_name = stored_file.filename();
  const std::filesystem::path file = select_export_file(config, options, file_name);
  const auto client = BlockingClient::create_client(config);
  if (!client) return tl::unexpected(client.error());
  const Result<std::optional<Cipher>> cipher = load_export_cipher(config);
  if (!cipher) return tl::unexpected(cipher.error());
  const Result<uint64_t> transaction_count = copy_stored_export(**client, options, file_name, file, *cipher);
  if (transaction_count && options.is_dry_run) return describe_dry_run(file);
  if (transaction_count) {
    return fmt::format("exported {} dropped transactions to {}", *transaction_count, file.string());
  }
  if (transaction_count.error().code != ErrorCode::kNotFound)
    return tl::unexpected(transaction_count.error());
  return fmt::format("site {} exported its dropped transactions to {}, which has been removed since",
                     options.site, stored_file.string());
}

Result<ExportReport> export_transactions(const Config& config, const ExportOptions& options,
                                         const ExportRequest& request) {
  const std::filesystem::path file =
      select_export_file(config, options, make_export_file_name(options.site, request.new_epoch));
  const Result<std::optional<Cipher>> cipher = load_export_cipher(config);
  if (!cipher) return tl::unexpected(cipher.error());
  // A promoted site does not wait for the sites that it has replaced.
  std::vector<SiteTopology> other_sites = config.get_topology();
  std::erase_if(other_sites, [&](const SiteTopology& site) {
    return request.is_limit_adopted || site.name == options.site;
  });
  const Result<DroppedTail> tail = BlockingClient::create_client(config).and_then([&](const auto& client) {
    return export_dropped_tail(*client, options.site, request.record_revision, request.limit, file,
                               request.is_limit_adopted, other_sites,
                               {options.is_dry_run, request.is_repeated, *cipher});
  });
  if (!tail) return tl::unexpected(tail.error());
  if (tail->is_already_exported) {
    return ExportReport{
        fmt::format("an earlier command has exported the dropped transactions, and {} is left unchanged",
                    file.string()),
        file.string()};
  }

  std::string summary = tail->describe_missing_redo();
  if (tail->lost_value_count != 0) {
    summary +=
        fmt::format("missing from the export: {} damaged or deleted large values; see omitted_columns\n",
                    tail->lost_value_count);
  }
  if (tail->has_rows_file && !options.is_dry_run)
    summary += fmt::format("exported the rows that this redo may have changed to {}.rows\n", file.string());
  if (options.is_dry_run) {
    summary += describe_dry_run(file);
  } else if (tail->transaction_count != 0) {
    summary += fmt::format(
        "exported {} {} to {}", tail->transaction_count,
        request.limit ? "dropped transactions" : "transactions, of which the primary may have some,",
        file.string());
  } else {
    summary += fmt::format("site {} drops no {}transaction", options.site, summary.empty() ? "" : "other ");
  }
  // Intact frames may follow the damage, so only the operator may give them up.
  if (std::ranges::any_of(tail->missing_redo, &MissingRedo::is_damaged)) {
    return make_error(ErrorCode::kCorruption,
                      "{}\nto give up the damaged redo, run `redoguard seed {} --discard-data --no-export`",
                      summary, options.site);
  }
  return ExportReport{summary, tail->transaction_count == 0 ? std::string() : file.string()};
}

}  // namespace redoguard
