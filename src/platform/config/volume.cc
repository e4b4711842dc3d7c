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

Result<> check_mounted(const VolumeFiles& files, const path& mount_point, const path& source_file) {
  if (std::ranges::count(list_mount_points(files.current_mounts, mount_point), mount_point) != 0) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "data_directory={} belongs to mount_point={}, which is not mounted; if the volume is no longer "
      "used, remove it from file={}",
      files.data_directory.string(), mount_point.string(), source_file.string());
}

}  // namespace

Result<> check_volume(const VolumeFiles& files) {
  for (const path& mount_point : list_mount_points(files.configured_mounts, files.data_directory)) {
    if (Result<> result = check_mounted(files, mount_point, files.configured_mounts); !result) return result;
  }
  const std::string record = read_small_file(files.record_file).value_or("");
  const std::string prefix = get_record_prefix(files);
  if (!record.starts_with(prefix + "/")) return {};
  const std::string line = record.substr(prefix.size());
  return check_mounted(files, line.substr(0, line.find('\n')), files.record_file);
}

void wait_for_volume(const VolumeFiles& files) {
  const Result<> result = check_volume(files);
  if (result) return;
  spdlog::warn("waiting for a volume: {}", result.error().message);
  while (!check_volume(files)) std::this_thread::sleep_for(kMountPollInterval);
}

Result<> record_volume(const VolumeFiles& files) {
  const std::vector<path> mount_points =
      list_mount_points(files.current_mounts, resolve_links(files.data_directory));
  if (mount_points.empty() ||
      std::ranges::count(list_mount_points(files.current_mounts, files.record_file.parent_path()),
                         mount_points.back()) != 0) {
    return {};
  }
  const std::string record = get_record_prefix(files) + mount_points.back().string() + "\n";
  if (read_small_file(files.record_file).value_or("") == record) return {};
  return write_private_file(files.record_file, record);
}

}  // namespace redoguard
