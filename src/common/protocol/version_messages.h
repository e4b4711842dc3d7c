#pragma once

// Messages of Service::kPageStorage about the files in which the applier keeps old page versions for long
// snapshots. The files are not durable, and storage removes them when the site has no applier or space runs
// low, so the applier validates what it reads. All but reads take effect in the order of their arrival.

#include "common/protocol/storage_messages.h"

namespace redoguard {

// The page had this version from `scn` until before `next_change_scn`. All zero for an unused slot.
struct VersionRange {
  PageId page_id;
  Scn scn;
  Scn next_change_scn;
};

// Stores page i of `pages`, which ranges[i] describes, in slots[i]. kDiskFull if storage has no space to
// spare.
struct WriteVersions {
  static constexpr uint16_t kType = 133;
  using Response = EmptyResponse;
  FencingToken token;
  uint32_t file_index = 0;
  std::vector<uint32_t> slots;
  std::vector<VersionRange> ranges;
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

struct VersionList {
  SharedBytes ranges;  // One VersionRange per slot.
};

// Returns what earlier appliers have stored in a file, and removes the files from `file_count` on.
struct OpenVersions {
  static constexpr uint16_t kType = 136;
  using Response = VersionList;
  FencingToken token;
  uint32_t file_index = 0;
  uint32_t file_count = 0;
};

// The long snapshots of one instance.
struct StoredRegistration {
  InstanceId instance;
  std::vector<Scn> snapshot_scns;
  Duration lifetime{};  // From the time of the message.
};

// Replaces the registrations that storage keeps in memory for the next applier. An empty role removes them.
struct WriteRegistrations {
  static constexpr uint16_t kType = 146;
  using Response = EmptyResponse;
  FencingToken token;
  std::vector<StoredRegistration> registrations;
};

// Storage responds before it handles the next request of the connection.
struct ReadRegistrations {
  static constexpr uint16_t kType = 147;
  using Response = std::vector<StoredRegistration>;
};

}  // namespace redoguard
