#pragma once

#include "platform/config/config.h"

namespace redoguard {

struct ExportOptions {
  std::string site;
  std::filesystem::path file;  // Empty selects the default.
  bool is_dry_run = false;
};

// CopyOptions::export_transactions of the commands `rejoin` and `seed`.
[[nodiscard]] Result<std::string> export_transactions(const Config& config, const ExportOptions& options,
                                                      const std::optional<EpochCut>& limit, Epoch new_epoch);

}  // namespace redoguard
