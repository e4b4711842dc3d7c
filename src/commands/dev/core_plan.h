#pragma once

#include "common/base/thread_setup.h"

namespace redoguard {

// Which threads of a one-machine cluster get a core of their own. It stands in for separate machines, on
// which the commit path of one process does not wait for the threads of another.
struct CorePlan {
  struct Entry {
    std::string process;  // "a.1", "a.storage" or "proxy".
    std::string thread;
    uint32_t core = 0;
  };
  std::vector<Entry> entries;
  std::vector<uint32_t> client_cores;
  std::vector<uint32_t> shared_cores;  // Empty if no core is dedicated.

  [[nodiscard]] DedicatedCores get_dedicated_cores(const std::string& process) const;
};

struct ThreadCounts {
  uint32_t instance_count = 0;
  uint32_t session_thread_count = 0;
};

// Dedicates nothing unless enough of `cores` remain for apply, page writes and site c.
[[nodiscard]] CorePlan plan_cores(const std::vector<uint32_t>& cores, const ThreadCounts& counts);

}  // namespace redoguard
