#pragma once

// Requests to Service::kApplier from a command that reads pages as of one SCN.

#include "common/runtime/rpc.h"

namespace redoguard {

// Registers `scn` as the snapshot of this connection, so that the applier keeps its page versions within the
// same limits as for a session. The registration ends with the connection, the applier role or the epoch.
struct HoldSnapshot {
  static constexpr uint16_t kType = 220;
  using Response = EmptyResponse;
  Scn scn;
};

struct ReleaseSnapshot {
  static constexpr uint16_t kType = 221;
  using Response = EmptyResponse;
};

}  // namespace redoguard
