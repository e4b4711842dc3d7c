#pragma once

#include "testing/simulated_environment/environment.h"
#include "testing/simulation/simulation.h"

namespace redoguard {

// The default spdlog logger while it exists. It stamps lines with the simulated time and stream, and counts
// those of level info and above by their constant text, which shows which rare branches a run reached.
class SimulationLog {
 public:
  SimulationLog(Environment& environment, TraceLevel trace_level);
  ~SimulationLog();

  [[nodiscard]] std::vector<BranchCount> get_branch_counts() const;

 private:
  class Sink;
  std::shared_ptr<Sink> sink_;
};

}  // namespace redoguard
