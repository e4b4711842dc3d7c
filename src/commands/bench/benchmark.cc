#include "commands/bench/benchmark.h"

#include <algorithm>
#include <csignal>
#include <ctime>
#include <fstream>
#include <future>
#include <random>

#include "commands/bench/machine_group.h"
#include "commands/bench/report.h"
#include "commands/bench/schema.h"
#include "common/base/thread_setup.h"

namespace redoguard::bench {
namespace {

using Workers = std::deque<LoadWorker>;

constexpr Duration kPollInterval = 10ms;
// At the default count, the schedule is kept while commits take up to this long, and at the highest rates up
// to half as long.
constexpr double kCoveredLatencySeconds = 0.04;
// More threads cost more, because each wake-up finds less work. So past kUsualThreadCount, a thread is added
// only when the others are saturated.
constexpr double kRatePerThread = 15'000;
constexpr double kMaxRatePerThread = 20'000;  // With TLS, a thread is saturated at about 25,000.
constexpr double kUsualThreadCount = 4;

std::atomic<bool> is_interrupted = false;

void resolve_defaults(BenchSettings& settings) {
  settings.rate /= settings.machine_count;
  settings.connection_count =
      (settings.connection_count + settings.machine_count - 1) / settings.machine_count;
  if (settings.standby_connection_count > 0)
    settings.standby_connection_count =
        1 + (settings.standby_connection_count - 1) / static_cast<int>(settings.machine_count);
  const double peak_rate = settings.rate * settings.burst_factor * (1 + settings.lookup_ratio);
  if (settings.connection_count == 0) {
    const double covering_count = peak_rate * kCoveredLatencySeconds;
    settings.connection_count = static_cast<uint32_t>(
        std::clamp(covering_count, 64.0, std::clamp(covering_count / 2, 4000.0, 10'000.0)));
  }
  if (settings.standby_connection_count < 0) {
    settings.standby_connection_count = static_cast<int>((settings.connection_count + 7) / 8);
  }
  if (settings.thread_count == 0)
    settings.thread_count = std::min<size_t>(settings.cores.size(), settings.connection_count);
  if (settings.thread_count == 0) {
    const double thread_count = settings.rate == 0
                                    ? settings.connection_count / 256.0
                                    : std::max(std::min(peak_rate / kRatePerThread, kUsualThreadCount),
                                               peak_rate / kMaxRatePerThread);
    settings.thread_count = static_cast<uint32_t>(std::clamp(std::ceil(thread_count), 1.0, 10.0));
  }
  settings.thread_count = std::min(settings.thread_count, settings.connection_count);
  if (settings.seed == 0) settings.seed = std::random_device()();
}

void install_interrupt_handler() {
  struct sigaction action {};
  action.sa_handler = [](int) { is_interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND | SA_RESTART);
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

// Every rotation_period, moves new payments to the next table and truncates the one after it. Truncating a
// period ahead keeps the load running while the statement does.
void rotate_tables(RunState& state, Workers& workers, const std::stop_token& stop_token) {
  PrimarySession session(state.settings, 0);
  const uint32_t table_count = state.tables.get_table_count();
  const auto wait_until = [&](const auto& condition) {
    while (!stop_token.stop_requested() && !condition()) std::this_thread::sleep_for(kPollInterval);
    return !stop_token.stop_requested();
  };
  for (uint32_t generation = 1; generation <= std::numeric_limits<uint16_t>::max(); ++generation) {
    // A payment with an unknown outcome is resolved by its primary key, so its table must still hold it.
    const uint32_t first_retained_generation = std::max(generation + 1, table_count) - table_count;
    const auto has_left_table = [&](LoadWorker& worker) {
      return worker.get_progress().oldest_generation >= first_retained_generation;
    };
    if (!wait_until([&] { return std::ranges::all_of(workers, has_left_table); })) return;
    const auto result =
        session.execute("TRUNCATE " + state.tables.format_table_name(generation % table_count));
    if (!result) {
      fmt::print(stderr, "table rotation stopped: {}\n", result.error().message);
      return;
    }
    state.first_retained_generation = first_retained_generation;
    const TimePoint rotation_time = state.start_time.load() + generation * state.settings.rotation_period;
    if (!wait_until([&] { return Clock::now() >= rotation_time; })) return;
    state.generation = generation;
  }
}

void wait_for_connections(const RunState& state, const std::deque<EndpointMonitor>& monitors) {
  fmt::print(stderr, "opening {} connections\n", state.settings.connection_count);
  while (!is_interrupted && !std::ranges::all_of(monitors, &EndpointMonitor::is_ready)) {
    std::this_thread::sleep_for(kPollInterval);
  }
  for (const EndpointMonitor& monitor : monitors) {
    if (const std::string error = monitor.get_connection_error(); !error.empty()) {
      fmt::print(stderr, "continuing with fewer connections (see --connections): {}\n", error);
    }
  }
}

// Prints one line per second until every worker has finished.
void print_progress(RunState& state, Workers& workers) {
  const auto is_finished = [](LoadWorker& worker) { return worker.get_progress().is_finished.load(); };
  for (Duration elapsed = 1s; !std::ranges::all_of(workers, is_finished);) {
    std::this_thread::sleep_for(kPollInterval);
    if (is_interrupted) state.end_time = std::min<TimePoint>(state.end_time, Clock::now());
    if (Clock::now() < state.start_time.load() + elapsed) continue;
    uint64_t committed_count = 0;
    uint64_t failed_count = 0;
    uint64_t latency_sum_us = 0;
    uint32_t max_latency_us = 0;
    for (LoadWorker& worker : workers) {
      LoadProgress& progress = worker.get_progress();
      committed_count += progress.committed_count.exchange(0);
      failed_count += progress.failed_count.exchange(0);
      latency_sum_us += progress.latency_sum_us.exchange(0);
      max_latency_us = std::max(max_latency_us, progress.max_latency_us.exchange(0));
    }
    fmt::print(
        stderr, "{:4} s {:7} payments/s  latency mean {:7.2f} max {:7.1f} ms  {} failed  {} writable\n",
        elapsed / 1s, committed_count,
        static_cast<double>(latency_sum_us) / 1000 / static_cast<double>(std::max(committed_count, 1UL)),
        max_latency_us / 1000.0, failed_count, state.count_primaries());
    elapsed += 1s;
  }
}

std::string format_load_thread_name(uint32_t index) { return fmt::format("load-{}", index); }

Result<> dedicate_load_cores(const BenchSettings& settings) {
  DedicatedCores cores;
  for (uint32_t index = 0; index < settings.thread_count && !settings.cores.empty(); ++index) {
    cores[format_load_thread_name(index)] = settings.cores[index % settings.cores.size()];
  }
  return dedicate_cores(cores);
}

Result<RunMeasurements> run_load(RunState& state, std::optional<MachineGroup>& machines) {
  const BenchSettings& settings = state.settings;
  Workers workers;
  std::vector<ConnectionPool*> pools;
  std::vector<std::future<LoadResult>> results;
  for (uint32_t index = 0; index < settings.thread_count; ++index) {
    LoadWorker& worker = workers.emplace_back(state, index);
    pools.push_back(&worker.get_pool());
    results.push_back(std::async(std::launch::async, [&worker, index] {
      worker.get_pool().set_poller(set_up_thread(format_load_thread_name(index)));
      return worker.run_load();
    }));
  }
  const HeartbeatWriter heartbeat_writer(state);
  std::deque<EndpointMonitor> monitors;
  for (size_t index = 0; index < settings.endpoints.size(); ++index) {
    monitors.emplace_back(state, index, heartbeat_writer, pools);
  }
  // Without a handler, SIGINT ends the wait for the other machines.
  if (!machines) install_interrupt_handler();
  wait_for_connections(state, monitors);
  if (machines) {
    fmt::print(stderr, "waiting for {} machines\n", settings.machine_count);
    if (const Result<> started = machines->wait_for_start(); !started) {
      state.end_time = Clock::now();
      return tl::unexpected(started.error());
    }
    install_interrupt_handler();
  }

  RunMeasurements measurements;
  measurements.start_time = Clock::now() + 50ms;
  state.end_time = measurements.start_time + settings.warmup + settings.duration;
  state.start_time = measurements.start_time;
  std::jthread rotation_thread;
  if (settings.rotation_period > 0s) {
    rotation_thread =
        std::jthread([&](const std::stop_token& token) { rotate_tables(state, workers, token); });
  }
  fmt::print(stderr, "load started: run_id={} seed={}\n", state.run_id, settings.seed);
  const std::clock_t start_cpu_time = std::clock();
  print_progress(state, workers);
  measurements.cpu_seconds = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  measurements.end_time = state.end_time;

  rotation_thread.request_stop();
  for (EndpointMonitor& monitor : monitors) monitor.request_stop();
  for (EndpointMonitor& monitor : monitors) measurements.lag_samples.push_back(monitor.take_lag_samples());
  for (std::future<LoadResult>& result : results) measurements.load.merge_result(result.get());
  return measurements;
}

struct PreparedRun {
  uint64_t run_id = 0;
  std::vector<int64_t> initial_balances;  // Empty unless this is the first machine.
};

Result<PreparedRun> prepare_run(const BenchSettings& settings, std::optional<MachineGroup>& machines) {
  if (machines && !settings.is_first_machine()) {
    fmt::print(stderr, "waiting for machine 1\n");
    return machines->join_run().map([](uint64_t run_id) { return PreparedRun{run_id}; });
  }
  Result<std::vector<int64_t>> initial_balances =
      prepare_tables(settings).and_then([&] { return read_balances(settings); });
  if (!initial_balances) return tl::unexpected(initial_balances.error());
  const Result<uint64_t> run_id = register_run(settings);
  if (!run_id) return tl::unexpected(run_id.error());
  return (machines ? machines->announce_run(*run_id) : Result<>()).map([&] {
    return PreparedRun{*run_id, std::move(*initial_balances)};
  });
}

}  // namespace

Result<bool> run_benchmark(BenchSettings settings) {
  resolve_defaults(settings);
  if (const Result<> result = dedicate_load_cores(settings); !result) return tl::unexpected(result.error());
  std::ofstream record_file;
  const auto make_record_error = [&] {
    return make_error(ErrorCode::kIoError, "cannot write --record={}: {}", settings.record_path,
                      strerror(errno));
  };
  if (!settings.record_path.empty()) {
    record_file.open(settings.record_path, std::ios::binary);
    if (!record_file) return make_record_error();
  }
  if (settings.loads_only) return prepare_tables(settings).map([] { return true; });
  std::optional<MachineGroup> machines;
  if (settings.machine_count > 1) machines.emplace(settings);
  Result<PreparedRun> run = prepare_run(settings, machines);
  if (!run) return tl::unexpected(run.error());

  RunState state(settings, run->run_id);
  Result<RunMeasurements> measurements = run_load(state, machines);
  if (!measurements) return tl::unexpected(measurements.error());
  PaymentRecords& payments = measurements->load.payments;
  // The file has only this machine's payments, because the history checker compares their times.
  if (record_file.is_open()) {
    for (const PaymentRecord& payment : payments) {
      record_file.write(reinterpret_cast<const char*>(&payment), sizeof(payment));
    }
    if (!record_file.flush()) return make_record_error();
  }
  if (machines) {
    if (!settings.is_first_machine()) return machines->submit_result(*measurements);
    if (const Result<> collected = machines->collect_results(*measurements); !collected)
      return tl::unexpected(collected.error());
  }
  fmt::print(stderr, "verifying {} payments and {} balances\n", payments.size(), settings.account_count);
  Report report = build_report(settings, *measurements);
  report["run_id"] = run->run_id;
  add_verification(report, verify_run(state, payments, std::move(run->initial_balances)));
  fmt::print(settings.prints_json ? stderr : stdout, "{}", format_report(report));
  if (settings.prints_json) fmt::print("{}\n", report.dump(-1, ' ', false, Report::error_handler_t::replace));
  const bool is_passed = report["passed"] == true;
  return (machines ? machines->announce_verdict(is_passed) : Result<>()).map([&] { return is_passed; });
}

}  // namespace redoguard::bench
