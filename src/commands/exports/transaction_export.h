#pragma once

#include "cluster/operator/site_copier.h"
#include "platform/config/config.h"

namespace redoguard {

struct ExportOptions {
  std::string site;
  std::filesystem::path file;  // Empty selects the default.
  bool is_dry_run = false;
};

[[nodiscard]] std::string make_export_file_name(const std::string& site, Epoch new_epoch);

// CopyOptions::export_transactions.
[[nodiscard]] Result<ExportReport> export_transactions(const Config& config, const ExportOptions& options,
                                                       const ExportRequest& request);
// CopyOptions::find_lost_commit.
[[nodiscard]] Result<std::string> compare_with_primary(const Config& config, const std::string& site,
                                                       const std::string& primary_site,
                                                       const std::optional<EpochCut>& limit);
// CopyOptions::download_export.
[[nodiscard]] Result<std::string> download_export(const Config& config, const ExportOptions& options,
                                                  const std::filesystem::path& stored_file);

}  // namespace redoguard
