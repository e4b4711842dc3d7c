#pragma once

// Keeps storage out of the directory underneath a volume that is not mounted yet. That directory looks like a
// replaced disk, and a database that is created in it disappears with the mount.

#include <filesystem>

#include "platform/config/config.h"

namespace redoguard {

struct VolumeFiles {
  std::filesystem::path data_directory;
  std::filesystem::path record_file;  // Outside the volume; holds data_directory and its last mount point.
  std::filesystem::path configured_mounts = "/etc/fstab";
  std::filesystem::path current_mounts = "/proc/self/mounts";

  // Has the format of record_file, and exists while data_directory is known to hold a database.
  [[nodiscard]] std::filesystem::path get_database_record_file() const {
    return std::filesystem::path(record_file).replace_extension("database");
  }
};

[[nodiscard]] VolumeFiles make_volume_files(const Config& config, const SiteConfig& site);

// Fails if record_file or configured_mounts puts data_directory on a volume that is not mounted.
[[nodiscard]] Result<> check_volume(const VolumeFiles& files);
// Blocks until check_volume succeeds.
void wait_for_volume(const VolumeFiles& files);
// Stores the mount point of the existing data_directory, unless record_file is under it too.
[[nodiscard]] Result<> record_volume(const VolumeFiles& files);

[[nodiscard]] bool has_database_files(const std::filesystem::path& data_directory);
// Stores that data_directory holds a database on its current mount point.
[[nodiscard]] Result<> record_database(const VolumeFiles& files);
// Fails if a volume without a database is mounted over the recorded one. The site would seem to have lost its
// disk, and an operator could give up commits that still exist. Removes the record of a deleted database.
[[nodiscard]] Result<> check_hidden_database(const VolumeFiles& files);

}  // namespace redoguard
