#pragma once

#include "common/protocol/storage_messages.h"

namespace redoguard {

// Storage answers once it has read the first and one other page of its data files, whatever they hold. Fails
// while a page read has stalled, or page writes stall or lack space.
struct ProbeDataFiles {
  static constexpr uint16_t kType = 129;
  using Response = EmptyResponse;
};

}  // namespace redoguard
