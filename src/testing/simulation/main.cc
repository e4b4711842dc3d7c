#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "testing/simulation/fault_injector.h"
#include "testing/simulation/seed_runner.h"

namespace redoguard {
namespace {

struct Totals {
  uint64_t seed_count = 0;
  uint64_t failure_count = 0;
  uint64_t event_count = 0;
  uint64_t commit_count = 0;
  uint64_t read_count = 0;
  Duration simulated_time{};
  std::map<std::string, uint64_t> branch_counts;

  void add_result(const SimulationResult& result) {
    ++seed_count;
    failure_count += result.failure.empty() ? 0 : 1;
    event_count += result.event_count;
    commit_count += result.commit_count;
    read_count += result.read_count;
    simulated_time += result.simulated_time;
    for (const BranchCount& branch : result.branch_counts) branch_counts[branch.name] += branch.count;
  }
};

int run_simulator(int argument_count, char** arguments) {
  CLI::App app("Runs a RedoGuard cluster under simulated faults and checks what their clients saw.");
  SimulationOptions options;
  uint64_t seed_count = 1;
  uint64_t max_failure_count = UINT64_MAX;
  size_t job_count = 1;
  bool prints_branches = false;
  bool is_forkless = false;
  app.add_option("--seed", options.seed, "The first seed");
  app.add_option("--seeds", seed_count, "The number of consecutive seeds")->check(CLI::PositiveNumber);
  app.add_option("--jobs", job_count, "Seeds that run in parallel")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", max_failure_count, "Stop after this many failed seeds");
  const auto set_max_epoch_count = [&](size_t count) {
    options.adjust_settings = [count](ClusterSettings& settings) {
      settings.instance.agent.max_epoch_count = count;
    };
  };
  app.add_option_function<size_t>("--max-epochs", set_max_epoch_count, "The epochs that the history keeps")
      ->check(CLI::Range(2, 700));
  app.add_option("--fault", options.fault_names, "Draw only these kinds of faults")
      ->check(CLI::IsMember(FaultInjector::list_fault_names()));
  app.add_option("--mutation", options.mutation, "Enable a deliberate protocol bug")
      ->transform(CLI::CheckedTransformer(get_mutation_names()));
  app.add_flag_function(
      "--trace",
      [&](int64_t count) { options.trace_level = static_cast<TraceLevel>(std::clamp<int64_t>(count, 0, 3)); },
      "Print faults and logs; twice, also client operations; three times, also messages");
  app.add_flag("--clock-steps", options.has_clock_steps, "Also step wall clocks throughout the run");
  app.add_flag("--indexes", options.has_index_workload, "Also write an indexed table and rebuild its index");
  app.add_flag("--buckets", options.has_buckets, "Also write a table whose trees form buckets");
  app.add_flag("--site-d", options.has_site_d, "Add a fourth site, which is the second listed standby");
  app.add_flag("--branches", prints_branches, "Print how often each fault and logged branch occurred");
  app.add_flag("--no-fork", is_forkless, "Run one seed in this process, for a debugger or profiler");
  CLI11_PARSE(app, argument_count, arguments);

  Totals totals;
  const auto report_result = [&](const SimulationResult& result) {
    totals.add_result(result);
    if (seed_count == 1) fmt::print("seed={} trace_hash={:016x}\n", result.seed, result.trace_hash);
    if (!result.failure.empty()) fmt::print("seed={} FAILED {}\n", result.seed, result.failure);
    std::fflush(stdout);
    return totals.failure_count < max_failure_count;
  };
  if (is_forkless) {
    report_result(run_simulation(options));
  } else {
    run_seeds(options, seed_count, job_count, report_result);
  }
  if (prints_branches) {
    for (const auto& [name, count] : totals.branch_counts) fmt::print("{:10} {}\n", count, name);
  }
  fmt::print("commit={} seeds={} failures={} simulated_seconds={} events={} commits={} reads={}\n",
             REDOGUARD_COMMIT, totals.seed_count, totals.failure_count, totals.simulated_time / 1s,
             totals.event_count, totals.commit_count, totals.read_count);
  return totals.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace redoguard

int main(int argument_count, char** arguments) { return redoguard::run_simulator(argument_count, arguments); }
