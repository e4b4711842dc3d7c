#include "commands/admin/transaction_export.h"

#include <unistd.h>

#include "commands/tools/redo_export.h"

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

}  // namespace

Result<std::string> export_transactions(const Config& config, const ExportOptions& options,
                                        const std::optional<EpochCut>& limit, Epoch new_epoch) {
  const std::filesystem::path file =
      options.file.empty() ? select_export_directory(config) /
                                 fmt::format("dropped-{}-epoch-{}.jsonl", options.site, new_epoch)
                           : options.file;
  if (options.is_dry_run) {
    return check_export_file(file).map(
        [&] { return fmt::format("the export file would be {}", file.string()); });
  }
  const Result<DroppedTail> tail = BlockingClient::create_client(config).and_then(
      [&](const auto& client) { return export_dropped_tail(*client, options.site, limit, file); });
  if (!tail) return tl::unexpected(tail.error());

  std::string summary = tail->describe_missing_redo();
  if (tail->lost_value_count != 0) {
    summary +=
        fmt::format("missing from the export: {} damaged or deleted large values; see omitted_columns\n",
                    tail->lost_value_count);
  }
  if (tail->transaction_count != 0) {
    summary += fmt::format(
        "exported {} {} to {}", tail->transaction_count,
        limit ? "dropped transactions" : "transactions, of which the primary may have some,", file.string());
  } else {
    summary += fmt::format("site {} drops no {}transaction", options.site, summary.empty() ? "" : "other ");
  }
  // Intact frames may follow the damage, so only the operator may give them up.
  if (std::ranges::any_of(tail->missing_redo, &MissingRedo::is_damaged)) {
    return make_error(ErrorCode::kCorruption,
                      "{}\nto give up the damaged redo, run `redoguard seed {} --discard-data --no-export`",
                      summary, options.site);
  }
  return summary;
}

}  // namespace redoguard
