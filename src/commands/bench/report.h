#pragma once

#include <nlohmann/json.hpp>

#include "commands/bench/endpoint_monitor.h"
#include "commands/bench/load_worker.h"
#include "commands/bench/verifier.h"

namespace redoguard::bench {

using Report = nlohmann::ordered_json;

struct RunMeasurements {
  TimePoint start_time;
  TimePoint end_time;
  LoadResult load;
  std::vector<std::vector<LagSample>> lag_samples;  // Per endpoint.
  double cpu_seconds = 0;                           // Of this process, while the load ran.
};

// Throughput, latency, gaps and lag cover the run after the warm-up; counts and the time series cover all of
// it.
[[nodiscard]] Report build_report(const BenchSettings& settings, const RunMeasurements& measurements);
// Adds "verification", "payments_lost" and "passed".
void add_verification(Report& report, const Result<Verification>& verification);
[[nodiscard]] std::string format_report(const Report& report);

}  // namespace redoguard::bench
