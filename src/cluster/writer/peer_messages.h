#pragma once

// Messages between the writers of one site, to Service::kWriter.

#include "common/protocol/commit.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// First field of each message that is valid within one membership only.
struct PeerHeader {
  uint64_t membership_id = 0;
  InstanceId sender;
  // A transaction that follows this message must get a higher SCN than one that preceded it, even if that one
  // only read the page.
  Scn clock;
};

struct PeerState {
  static constexpr uint16_t kType = 310;
  PeerHeader header;
  bool is_ready = false;  // The sender's clock has passed the tails of its streams.
  bool is_draining = false;
  std::optional<WallTime> leased_time;  // Of the sender's last batch, if it held the write lease then.
  std::vector<std::optional<Duration>> link_delays;  // Per standby, in configuration order.
};

// One instance's ownership of one page, from its request until it transfers or releases the page.
struct Tenure {
  InstanceId instance;
  uint64_t number = 0;

  friend bool operator==(const Tenure&, const Tenure&) = default;
};

// Requester to the page's home.
struct RequestPage {
  static constexpr uint16_t kType = 311;
  PeerHeader header;
  PageId page_id;
  uint64_t tenure_number = 0;
};

// Home to the previous requester, which may still be waiting for the page or may have released it.
struct TransferPage {
  static constexpr uint16_t kType = 312;
  PeerHeader header;
  PageId page_id;
  uint64_t tenure_number = 0;
  InstanceId successor;
};

// To the requester. Without `page`, the applier has the newest version.
struct GrantPage {
  static constexpr uint16_t kType = 313;
  PeerHeader header;
  PageId page_id;
  ScnVector dependencies;
  InstanceId last_origin;
  Duration contention{};
  SharedBytes page;
};

// Owner to home, after eviction.
struct ReleasePage {
  static constexpr uint16_t kType = 314;
  PeerHeader header;
  PageId page_id;
  uint64_t tenure_number = 0;
};

struct AnnounceContention {
  static constexpr uint16_t kType = 315;
  PeerHeader header;
  PageId page_id;
  Duration lifetime{};
};

// Owner to all, once the change is durable. It conveys no ownership and no dependency.
struct ReplaceHint {
  static constexpr uint16_t kType = 318;
  PeerHeader header;
  PageId page_id;
  SharedBytes page;
};

// Unlike the messages above, these two stay valid across membership changes.
struct ForwardProgram {
  static constexpr uint16_t kType = 316;
  InstanceId origin;
  FencingToken executor_incarnation;
  uint64_t forward_id = 0;
  SharedBytes program;
  ProgramPlacement placement;
};

struct ForwardedResult {
  static constexpr uint16_t kType = 317;
  uint64_t forward_id = 0;
  std::optional<CommitResult> result;  // Empty: not executed; the origin runs the program itself.
};

}  // namespace redoguard
