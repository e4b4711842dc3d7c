#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/base/identifiers.h"
#include "common/base/mutation.h"
#include "common/base/time.h"

namespace redoguard {

enum class TraceLevel : uint8_t { kNone, kEvents, kOperations, kMessages };

class Environment;
class SimulatedCluster;
class SimulatedOperator;
class Workload;
struct ClusterSettings;
struct History;

// A complete cluster under load, with a as the primary, b as the synchronous standby and c as the
// asynchronous one.
struct ScenarioContext {
  Environment& environment;
  SimulatedCluster& cluster;
  SimulatedOperator& cluster_operator;
  Workload& workload;
  History& history;
};

struct SimulationOptions {
  uint64_t seed = 0;
  Mutation mutation = Mutation::kNone;
  TraceLevel trace_level = TraceLevel::kNone;             // The trace goes to standard output.
  std::function<void(ClusterSettings&)> adjust_settings;  // Changes what the seed has drawn.
  // A count instead of a CPU time, so that a seed has the same result on every machine and in every build.
  uint64_t max_event_count = 6'000'000;
  // The CPU time after which run_seeds ends a run that has not called `on_progress`.
  Duration stall_timeout = 60s;
  std::function<void()> on_progress;
  std::vector<std::string> fault_names;  // The kinds of random faults. If empty, the seed picks them.
  // Replaces the random faults. It ends its own faults, and may throw Violation.
  std::function<void(const ScenarioContext&)> run_scenario;
  bool has_index_workload = false;  // An IndexWorkload runs beside the payments.
  bool has_buckets = false;         // The same with a BucketTable.
  bool has_clock_steps = false;     // Wall clocks step beside the random faults.
  bool has_site_d = false;          // A fourth site is the second listed standby.
  RedoOffset first_redo_offset;     // Of every stream. A multiple of kFrameAlignment.
  // If false, a run with a mutation skips ProtectionChecker, so that the scenario's own check must detect it.
  bool checks_protection_of_mutation = true;
};

struct BranchCount {
  std::string name;
  uint64_t count = 0;
};

struct SimulationResult {
  uint64_t seed = 0;
  std::string failure;  // Empty if every check passed.
  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  Duration simulated_time{};
  uint64_t commit_count = 0;
  uint64_t read_count = 0;
  RedoOffset max_redo_offset;              // Of the tails of all sites.
  std::vector<BranchCount> branch_counts;  // Ascending by name.
};

// Runs a cluster under load and faults, ends the faults, and checks progress and the clients' history. It
// replaces the process's logger and mutation, and a failed REDOGUARD_CHECK aborts; run_seeds isolates these
// effects.
[[nodiscard]] SimulationResult run_simulation(const SimulationOptions& options);

}  // namespace redoguard
