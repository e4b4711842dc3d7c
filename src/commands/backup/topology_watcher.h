#pragma once

#include "commands/backup/cluster_connection.h"

namespace redoguard::backup {

// Reads the configuration file again, because sites are added and moved while `backup --follow` runs.
class TopologyWatcher {
 public:
  explicit TopologyWatcher(const Config& config);

  // Returns the configuration if it is valid and has other processes or addresses than the constructor's.
  [[nodiscard]] std::optional<Config> load_changed_config();

 private:
  std::filesystem::path file_;
  std::vector<std::string> addresses_;
  TimePoint next_load_time_;
  std::string failure_;
};

}  // namespace redoguard::backup
