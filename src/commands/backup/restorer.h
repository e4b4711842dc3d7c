#pragma once

#include "commands/backup/restore_plan.h"

namespace redoguard::backup {

struct RestoreOptions {
  std::filesystem::path directory;
  RestoreTarget target;
  Duration timeout = 60s;
};

// Creates the database of the uninitialized cluster `config`. Returns a summary, or throws BackupError.
[[nodiscard]] std::string run_restore(const Config& config, const RestoreOptions& options);

}  // namespace redoguard::backup
