#pragma once

// From the log of a primary instance to Service::kStorage of its own site.

#include "common/base/time.h"

namespace redoguard {

// From now on, storage may hold the responses to AppendFrames and each DurableVector of this connection for
// `max_delay`, so that they share the transmission of the next FramesAccepted.
struct SetDurabilityReportDelay {
  static constexpr uint16_t kType = 119;
  Duration max_delay{};
};

}  // namespace redoguard
