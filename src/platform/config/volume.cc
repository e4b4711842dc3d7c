#include "platform/config/volume.h"

#include <mntent.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "common/base/time.h"
#include "platform/config/files.h"

namespace redoguard {
namespace {

using std::filesystem::path;

constexpr Duration kMountPollInterval = 100ms;

path resolve_links(const path& file) {
  std::error_code error;
  // The appended component makes the result end without a separator.
  return std::filesystem::weakly_canonical(file / "-", error).parent_path();
}

// The mount points of `table_file` that contain `directory`, outermost first and without the root.
std::vector<path> list_mount_points(const path& table_file, const path& directory) {
  std::vector<path> mount_points;
  FILE* table = setmntent(table_file.c_str(), "r");
  if (table == nullptr) return mount_points;
  const std::string resolved_directory = resolve_links(directory).string() + "/";
  while (const mntent* entry = getmntent(table)) {
    // Only names are compared, because a lookup of an unrelated network mount can hang.
    const std::string prefix = (path(entry->mnt_dir) / "").lexically_normal();
    if (prefix != "/" &&
        (resolved_directory.starts_with(prefix) || (directory / "").string().starts_with(prefix))) {
      mount_points.push_back(resolve_links(prefix));
    }
  }
  endmntent(table);
  std::ranges::sort(mount_points);
  return mount_points;
}

// A record of another data_directory does not apply.
std::string get_record_prefix(const VolumeFiles& files) { return files.data_directory.string() + "\n"; }

std::optional<path> read_mount_point(const VolumeFiles& files, const path& record_file) {
  const std::string record = read_small_file(record_file).value_or("");
  const std::string prefix = get_record_prefix(files);
  if (!record.starts_with(prefix + "/")) return std::nullopt;
  const std::string line = record.substr(prefix.size());
  return line.substr(0, line.find('\n'));
}

Result<> write_mount_point(const VolumeFiles& files, const path& record_file, const path& mount_point) {
  if (read_mount_point(files, record_file) == mount_point) return {};
  return write_private_file(record_file, get_record_prefix(files) + mount_point.string() + "\n");
}

path find_current_mount_point(const VolumeFiles& files) {
  const std::vector<path> mount_points =
      list_mount_points(files.current_mounts, resolve_links(files.data_directory));
  return mount_points.empty() ? path("/") : mount_points.back();
}

Result<> check_mounted(const VolumeFiles& files, const path& mount_point, const path& source_file) {
  if (std::ranges::count(list_mount_points(files.current_mounts, mount_point), mount_point) != 0) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "data_directory={} belongs to mount_point={}, which is not mounted; if the volume is no longer "
      "used, remove it from file={}",
      files.data_directory.string(), mount_point.string(), source_file.string());
}

}  // namespace

VolumeFiles make_volume_files(const Config& config, const SiteConfig& site) {
  return {site.storage.data_directory, config.credentials.directory / (site.name + ".volume")};
}

Result<> check_volume(const VolumeFiles& files) {
  for (const path& mount_point : list_mount_points(files.configured_mounts, files.data_directory)) {
    if (Result<> result = check_mounted(files, mount_point, files.configured_mounts); !result) return result;
  }
  const std::optional<path> mount_point = read_mount_point(files, files.record_file);
  return mount_point ? check_mounted(files, *mount_point, files.record_file) : Result<>();
}

void wait_for_volume(const VolumeFiles& files) {
  const Result<> result = check_volume(files);
  if (result) return;
  spdlog::warn("waiting for a volume: {}", result.error().message);
  while (!check_volume(files)) std::this_thread::sleep_for(kMountPollInterval);
}

Result<> record_volume(const VolumeFiles& files) {
  const path mount_point = find_current_mount_point(files);
  if (mount_point == "/" ||
      std::ranges::count(list_mount_points(files.current_mounts, files.record_file.parent_path()),
                         mount_point) != 0) {
    return {};
  }
  return write_mount_point(files, files.record_file, mount_point);
}

bool has_database_files(const path& data_directory) {
  std::error_code error;
  return std::ranges::any_of(std::filesystem::directory_iterator(data_directory, error),
                             [](const auto& entry) {
                               const std::string name = entry.path().filename();
                               return name.starts_with("redo-") || name.starts_with("data-");
                             });
}

Result<> record_database(const VolumeFiles& files) {
  return write_mount_point(files, files.get_database_record_file(), find_current_mount_point(files));
}

Result<> check_hidden_database(const VolumeFiles& files) {
  const path record_file = files.get_database_record_file();
  const std::optional<path> database_mount_point = read_mount_point(files, record_file);
  if (!database_mount_point || has_database_files(files.data_directory)) return {};
  const path mount_point = find_current_mount_point(files);
  if (mount_point != *database_mount_point &&
      mount_point.string().starts_with((*database_mount_point / "").string())) {
    return make_error(
        ErrorCode::kConflict,
        "data_directory={} held a database before mount_point={} was mounted over it; unmount that "
        "volume and move the files to it, or delete file={} if the database is no longer needed",
        files.data_directory.string(), mount_point.string(), record_file.string());
  }
  // A record that remains can only cause a needless refusal.
  std::error_code error;
  std::filesystem::remove(record_file, error);
  return {};
}

}  // namespace redoguard
