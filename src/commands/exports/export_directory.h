#pragma once

#include <mutex>

#include "cluster/operator/site_copier.h"
#include "platform/config/config.h"

namespace redoguard {

// The files of a site's automatic exports, in `exports` under the data directory of its storage.
class ExportDirectory {
 public:
  // Answers ReadExportFile on `server`.
  ExportDirectory(const SiteConfig& site, RpcServer& server);

  // With `config` bound, a TransactionExporter.
  [[nodiscard]] Result<ExportReport> write_export(const Config& config, const ExportRequest& request);
  // Waits for a running export, which needs the storage service, and refuses later ones.
  void stop_exports();

 private:
  [[nodiscard]] Result<> prepare_directory() const;
  // After a forced promotion whose loss is not a tail, lists the commits that it has kept among the lost
  // ones.
  [[nodiscard]] Result<> write_kept_file(const Config& config, const ExportRequest& request) const;

  const std::string site_;
  const std::filesystem::path directory_;
  std::mutex export_mutex_;
  bool is_stopped_ = false;
};

}  // namespace redoguard
