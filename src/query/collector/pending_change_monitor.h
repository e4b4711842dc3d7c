#pragma once

#include <map>

#include "query/collector/collector_site.h"

namespace redoguard {

// Aborts the pending changes of the schema whose sessions have ended, as in a crash or a failover. They would
// otherwise keep their space, slow every write and block other changes of their tables.
class PendingChangeMonitor {
 public:
  void read_changes(const RunContext& run);
  // Marks each change, and aborts it if the mark is still there after `timeout`. A mark is a commit, so a
  // timeout starts only when the session can commit too.
  void abort_abandoned_changes(CollectorSite& site, Duration timeout);

 private:
  std::map<uint64_t, std::optional<TimePoint>> mark_times_;  // By the identifier of the change.
};

}  // namespace redoguard
