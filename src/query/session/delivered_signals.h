#pragma once

#include <map>

#include "query/sql/functions/session_description.h"

namespace redoguard {

// The signals that the current round has delivered. A rewind cannot undo them, so its steps skip them.
class DeliveredSignals {
 public:
  void record_delivery(int32_t process_id, sql::SessionSignal signal) {
    ++counts_[{process_id, signal}].delivery_count;
  }

  // Returns true if the call repeats a delivery from before the last rewind.
  [[nodiscard]] bool skip_delivery(int32_t process_id, sql::SessionSignal signal) {
    const auto entry = counts_.find({process_id, signal});
    if (entry == counts_.end() || entry->second.remaining_skip_count == 0) return false;
    --entry->second.remaining_skip_count;
    return true;
  }

  void restart_command_batch() {
    for (auto& [target, counts] : counts_) counts.remaining_skip_count = counts.delivery_count;
  }

  void end_round() { counts_.clear(); }

 private:
  struct Counts {
    uint64_t delivery_count = 0;
    uint64_t remaining_skip_count = 0;
  };

  std::map<std::pair<int32_t, sql::SessionSignal>, Counts> counts_;
};

}  // namespace redoguard
