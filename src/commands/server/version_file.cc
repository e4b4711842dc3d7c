#include "commands/server/version_file.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "platform/config/files.h"

namespace redoguard {

VersionFile::VersionFile(const std::filesystem::path& data_directory, VersionState& versions)
    : file_(data_directory / "cluster-version"),
      versions_(versions),
      recorder_([this](ClusterVersion version) {
        Result<> result = write_private_file(file_, fmt::format("{}\n", version));
        if (result) spdlog::info("cluster version {} is active", version);
        if (!result) spdlog::warn("cannot activate cluster version {}: {}", version, result.error().message);
        return result;
      }) {}

Result<> VersionFile::load_version(bool has_database) {
  const Result<std::string> text = read_small_file(file_);
  if (!text && text.error().code != ErrorCode::kNotFound) return tl::unexpected(text.error());
  const ClusterVersionRange supported = versions_.get_range();
  uint32_t version = has_database ? kFirstClusterVersion : supported.oldest;
  if (text && !absl::SimpleAtoi(*text, &version)) {
    return make_error(ErrorCode::kCorruption, "{} does not hold a number", file_.string());
  }
  if (version < supported.oldest || version > supported.newest) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has cluster version {}, and this release supports {} to {}: {}",
                      file_.parent_path().string(), version, supported.oldest, supported.newest,
                      version < supported.oldest ? "finalize the upgrade to the previous release first"
                                                 : "the upgrade to a later release has been finalized");
  }
  if (!text && version != kFirstClusterVersion) {
    if (Result<> result = recorder_(version); !result) return result;
  }
  return versions_.adopt_version(version).map([this] { versions_.set_recorder(&recorder_); });
}

}  // namespace redoguard
