#pragma once

#include "platform/config/config.h"

namespace redoguard::backup {

struct BackupOptions {
  std::filesystem::path directory;
  std::string site;  // The preferred source.
  bool follows = false;
  bool is_full = false;
  uint64_t max_rate = 0;
  Duration base_interval = 24h;
  std::optional<Duration> expiry_age;
  Duration timeout = 60s;
};

// Returns a summary, or throws BackupError. With `options.follows` it does not return.
[[nodiscard]] std::string run_backup(Config config, BackupOptions options);

}  // namespace redoguard::backup
