#pragma once

// Messages between the writers of one site, to Service::kWriter.

#include "cluster/log/member_links.h"
#include "cluster/writer/transaction.h"

namespace redoguard {

// One instance's ownership of one page, from its request until it transfers or releases the page.
struct OwnershipGeneration {
  InstanceId instance;
  uint64_t number = 0;

  friend bool operator==(const OwnershipGeneration&, const OwnershipGeneration&) = default;
};

// Requester to the page's home.
struct RequestPage {
  static constexpr uint16_t kType = 311;
  PeerHeader header;
  PageId page_id;
  uint64_t generation = 0;
};

// Home to the previous requester, which may still be waiting for the page or may have released it.
struct TransferPage {
  static constexpr uint16_t kType = 312;
  PeerHeader header;
  PageId page_id;
  uint64_t generation = 0;
  InstanceId successor;
};

// To the requester. Without `page`, the applier has the newest version.
struct GrantPage {
  static constexpr uint16_t kType = 313;
  PeerHeader header;
  PageId page_id;
  ScnVector dependencies;
  SharedBytes page;
};

// Owner to home, after eviction.
struct ReleasePage {
  static constexpr uint16_t kType = 314;
  PeerHeader header;
  PageId page_id;
  uint64_t generation = 0;
};

// To all: the row locks of the sender. It replaces the sender's previous announcement.
struct AnnounceRowLocks {
  static constexpr uint16_t kType = 315;
  PeerHeader header;
  uint64_t number = 0;
  std::vector<uint64_t> keys;  // From ProgramExecutor::list_lock_keys.
};

// The response to AnnounceRowLocks.
struct AcknowledgeRowLocks {
  static constexpr uint16_t kType = 319;
  PeerHeader header;
  uint64_t number = 0;
};

// A new coordinator to all: the recipient must release its row locks.
struct RevokeRowLocks {
  static constexpr uint16_t kType = 320;
  PeerHeader header;
};

// To all: a transaction of the sender has ended, and its coordinator has not confirmed the release.
struct ReleaseRowLocks {
  static constexpr uint16_t kType = 321;
  PeerHeader header;
  uint64_t owner_id = 0;
};

// To all, whenever the sender's sliced run starts to wait for another page. It replaces the sender's previous
// demand.
struct DemandPage {
  static constexpr uint16_t kType = 316;
  PeerHeader header;
  std::optional<PageId> page_id;  // Absent if the wait has ended.
  RunPriority priority;
};

// To all, periodically while a long sliced run of the sender advances.
struct ReportLongRun {
  static constexpr uint16_t kType = 317;
  PeerHeader header;
};

// Owner to all, once storage has accepted the change. It conveys no ownership and no dependency.
struct ReplaceHint {
  static constexpr uint16_t kType = 318;
  PeerHeader header;
  PageId page_id;
  SharedBytes page;
};

}  // namespace redoguard
