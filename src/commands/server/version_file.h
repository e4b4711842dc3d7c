#pragma once

#include <filesystem>

#include "common/base/cluster_version.h"

namespace redoguard {

// Keeps the active cluster version in a storage directory, so that it survives a restart of the whole cluster
// and a release that cannot read the directory refuses it. An absent file means kFirstClusterVersion.
class VersionFile {
 public:
  VersionFile(const std::filesystem::path& data_directory, VersionState& versions);
  ~VersionFile() { versions_.set_recorder(nullptr); }
  VersionFile(const VersionFile&) = delete;
  VersionFile& operator=(const VersionFile&) = delete;

  // Adopts the stored version, and from then on stores each new one before it becomes active.
  [[nodiscard]] Result<> load_version(bool has_database);

 private:
  const std::filesystem::path file_;
  VersionState& versions_;
  const VersionState::Recorder recorder_;
};

}  // namespace redoguard
