#pragma once

// Messages of Service::kPageStorage about the files in which the applier keeps old page versions for long
// snapshots. The files are not durable, and storage removes them when the token changes or space runs low, so
// the applier validates what it reads. Writes and removals take effect in the order of their arrival.

#include "common/protocol/storage_messages.h"

namespace redoguard {

// Stores page i of `pages` in slots[i]. kDiskFull if storage has no space to spare.
struct WriteVersions {
  static constexpr uint16_t kType = 133;
  using Response = EmptyResponse;
  FencingToken token;
  uint32_t file_index = 0;
  std::vector<uint32_t> slots;
  SharedBytes pages;
};

struct VersionImages {
  SharedBytes pages;  // All zero for a slot that is not stored.
};

struct ReadVersions {
  static constexpr uint16_t kType = 134;
  using Response = VersionImages;
  FencingToken token;
  uint32_t file_index = 0;
  std::vector<uint32_t> slots;
};

struct RemoveVersions {
  static constexpr uint16_t kType = 135;
  using Response = EmptyResponse;
  FencingToken token;
  uint32_t file_index = 0;
};

}  // namespace redoguard
