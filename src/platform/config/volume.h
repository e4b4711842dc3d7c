#pragma once

// Keeps storage out of the directory underneath a volume that is not mounted yet. That directory looks like a
// replaced disk, and a database that is created in it disappears with the mount.

#include <filesystem>

#include "common/base/result.h"

namespace redoguard {

struct VolumeFiles {
  std::filesystem::path data_directory;
  std::filesystem::path record_file;  // Outside the volume; holds data_directory and its last mount point.
  std::filesystem::path configured_mounts = "/etc/fstab";
  std::filesystem::path current_mounts = "/proc/self/mounts";
};

// Fails if record_file or configured_mounts puts data_directory on a volume that is not mounted.
[[nodiscard]] Result<> check_volume(const VolumeFiles& files);
// Blocks until check_volume succeeds.
void wait_for_volume(const VolumeFiles& files);
// Stores the mount point of the existing data_directory, unless record_file is under it too.
[[nodiscard]] Result<> record_volume(const VolumeFiles& files);

}  // namespace redoguard
