#pragma once

// The version of everything that crosses sites or is stored. README.md has the model, and how to change a
// message or a format.

#include <atomic>
#include <cstdint>
#include <functional>

#include "common/base/result.h"

namespace redoguard {

using ClusterVersion = uint16_t;

// Of an encoding that does not state its version, and so cannot have a Since field.
inline constexpr ClusterVersion kNoClusterVersion = 0;
// The first version from which sites can be upgraded one at a time.
inline constexpr ClusterVersion kFirstClusterVersion = 6;

struct ClusterVersionRange {
  ClusterVersion oldest = 0;  // That the program can write.
  ClusterVersion active = 0;  // That the process writes.
  ClusterVersion newest = 0;  // That the program can read.
};

// Fails unless each process can read what the other one writes.
[[nodiscard]] Result<> check_peer_versions(const ClusterVersionRange& own, const ClusterVersionRange& peer);

// The active version of one process, which never decreases. Thread-safe.
class VersionState {
 public:
  using Recorder = std::function<Result<>(ClusterVersion)>;

  constexpr VersionState(ClusterVersion oldest, ClusterVersion newest)
      : oldest_(oldest), newest_(newest), active_(oldest) {}

  [[nodiscard]] ClusterVersion get_active() const { return active_; }
  [[nodiscard]] ClusterVersionRange get_range() const { return {oldest_, active_, newest_}; }
  // Precedes the use of any data of `version`. Fails if the program cannot read it, or if the recorder fails.
  [[nodiscard]] Result<> adopt_version(ClusterVersion version) {
    return version >= oldest_ && version <= active_ ? Result<>() : raise_version(version);
  }
  // `recorder` makes a version durable before it becomes active. It must outlive all calls of adopt_version.
  void set_recorder(const Recorder* recorder) { recorder_ = recorder; }

 private:
  [[nodiscard]] Result<> raise_version(ClusterVersion version);

  const ClusterVersion oldest_;
  const ClusterVersion newest_;
  std::atomic<ClusterVersion> active_;
  std::atomic<const Recorder*> recorder_ = nullptr;
};

[[nodiscard]] VersionState& get_process_versions();
[[nodiscard]] inline ClusterVersion get_active_version() { return get_process_versions().get_active(); }

}  // namespace redoguard
