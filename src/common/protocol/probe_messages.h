#pragma once

#include "common/protocol/storage_messages.h"

namespace redoguard {

// Storage answers once it has read the first page of its data files, whatever that page holds.
struct ProbeDataFiles {
  static constexpr uint16_t kType = 129;
  using Response = EmptyResponse;
};

}  // namespace redoguard
