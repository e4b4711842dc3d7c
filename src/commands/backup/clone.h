#pragma once

#include "commands/backup/restorer.h"

namespace redoguard::backup {

struct CloneOptions {
  RestoreOptions restore;  // Without a directory, the source is `source_site`.
  bool has_target = false;
  std::string source_site;
  std::filesystem::path work_directory = "/var/tmp";
  uint16_t postgres_port = 0;  // 0 selects a free one.
};

// Serves a writable copy as a temporary cluster of one site, until a signal ends this process. `source` is
// required for `options.source_site`. Throws BackupError, also if a server of the copy exits.
[[noreturn]] void run_clone(const CloneOptions& options, const std::optional<Config>& source);

}  // namespace redoguard::backup
