#pragma once

// Messages between the logs of one site, to Service::kLog.

#include "cluster/log/member_links.h"
#include "cluster/log/program_task.h"

namespace redoguard {

struct PeerState {
  static constexpr uint16_t kType = 303;
  PeerHeader header;
  Scn announced_scn;      // The sender waits for a state whose clock has reached it.
  bool is_ready = false;  // The sender's clock has passed the tails of its streams and its writer's records.
  bool is_draining = false;
  uint64_t probe_number = 0;            // The sender waits for a state that answers it.
  uint64_t answered_probe_number = 0;   // The last probe_number that the sender has from the addressee.
  std::optional<WallTime> leased_time;  // Of the sender's last group commit, if it held the write lease then.
  std::array<RedoOffset, kMaxStreamCount> durable_offsets{};  // Of the streams that the sender writes.
  Duration standby_delay{};  // The sender's shortest recent round trip to the synchronous standby.
  bool is_starved = false;   // The sender's loop has recently run late, so `standby_delay` says little.
  // It holds the write lease, or is starved and will probably have it again in a moment.
  bool expects_lease = false;
};

// To the coordinator.
struct ReportSamples {
  static constexpr uint16_t kType = 304;
  PeerHeader header;
  std::vector<AccessSample> samples;
};

struct AnnounceRoutes {
  static constexpr uint16_t kType = 305;
  PeerHeader header;
  uint64_t version = 0;  // The highest one counts.
  RouteTable routes;
};

// Unlike the messages above, the following ones stay valid for as long as both ends are members.
template <typename Header, uint16_t Type>
struct ForwardedBatch {
  static constexpr uint16_t kType = Type;
  Assignment sender;
  Assignment addressee;
  std::vector<Header> headers;
  SharedBytes parts;  // See visit_parts.
};
using ForwardedPrograms = ForwardedBatch<TaskHeader, 306>;
using ForwardedResults = ForwardedBatch<ResultHeader, 307>;

struct CancelProgram {
  static constexpr uint16_t kType = 308;
  TransactionId id;
};

struct UnfinishedPrograms {
  std::vector<TransactionId> ids;
  RedoOffset offset;  // A durable frame boundary of the executor's stream, before which none has a record.
};

// From an origin: which of `ids` has the addressee received and not finished?
struct GetUnfinishedPrograms {
  static constexpr uint16_t kType = 309;
  using Response = UnfinishedPrograms;
  std::vector<TransactionId> ids;
};

}  // namespace redoguard
