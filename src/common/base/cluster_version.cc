#include "common/base/cluster_version.h"

#include <spdlog/spdlog.h>

#include <mutex>

namespace redoguard {

Result<> check_peer_versions(const ClusterVersionRange& own, const ClusterVersionRange& peer) {
  const auto can_read = [](const ClusterVersionRange& reader, const ClusterVersionRange& writer) {
    return writer.active >= reader.oldest && writer.active <= reader.newest;
  };
  if (can_read(own, peer) && can_read(peer, own)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "incompatible releases: this process uses cluster version {} and supports {} to {}; the "
                    "peer uses {} and supports {} to {}",
                    own.active, own.oldest, own.newest, peer.active, peer.oldest, peer.newest);
}

Result<> VersionState::raise_version(ClusterVersion version) {
  if (version < oldest_ || version > newest_) {
    return make_error(ErrorCode::kInvalidArgument, "cluster version {}: this release supports {} to {}",
                      version, oldest_, newest_);
  }
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  if (version <= active_) return {};
  if (const Recorder* recorder = recorder_) {
    if (Result<> result = (*recorder)(version); !result) return result;
  }
  active_ = version;
  spdlog::debug("cluster version {} is active", version);
  return {};
}

}  // namespace redoguard
