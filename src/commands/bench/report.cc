#include "commands/bench/report.h"

#include <algorithm>
#include <cmath>

namespace redoguard::bench {
namespace {

using std::chrono::microseconds;

constexpr Duration kSeriesInterval = 100ms;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
double to_milliseconds(Duration duration) {
  return static_cast<double>(std::chrono::round<microseconds>(duration).count()) / 1000;
}

// Exact nearest-rank percentiles in milliseconds; null without samples.
Report compute_percentiles(std::vector<uint32_t> samples_us) {
  if (samples_us.empty()) return nullptr;
  Report percentiles;
  auto begin = samples_us.begin();
  for (const auto& [name, per_mille] : {std::pair<const char*, size_t>{"p50", 500},
                                        {"p90", 900},
                                        {"p99", 990},
                                        {"p999", 999},
                                        {"max", 1000}}) {
    const auto sample =
        samples_us.begin() + static_cast<ptrdiff_t>((samples_us.size() * per_mille - 1) / 1000);
    std::nth_element(begin, sample, samples_us.end());
    percentiles[name] = to_milliseconds(microseconds(*sample));
    begin = sample;
  }
  return percentiles;
}

// The committed payments of one endpoint or of all.
class CommitStatistics {
 public:
  CommitStatistics(TimePoint start_time, TimePoint end_time) : start_time_(start_time), end_time_(end_time) {}

  void add_payment(const PaymentRecord& payment) {
    if (payment.get_scheduled_time() >= start_time_) {
      latencies_us_.push_back(payment.latency_us);
      ++scheduled_count_;
    }
    const TimePoint finish_time = payment.get_finish_time();
    if (finish_time >= start_time_ && finish_time < end_time_) ++finished_count_;
    if (payment.outcome == Outcome::kDuplicate || finish_time < start_time_ || finish_time >= end_time_)
      return;
    finish_times_.push_back(finish_time);
  }

  // The commits lag so far behind the schedule that the measured time saw under 95% of its payments.
  [[nodiscard]] bool has_fallen_behind() const { return finished_count_ * 100 < scheduled_count_ * 95; }

  // Call once.
  void write_statistics(Report& report) {
    const Duration duration = end_time_ - start_time_;
    report["payments_per_second"] =
        duration > 0s ? std::round(static_cast<double>(finish_times_.size()) / to_seconds(duration)) : 0;
    report["latency_ms"] = compute_percentiles(std::move(latencies_us_));
    std::ranges::sort(finish_times_);
    finish_times_.push_back(end_time_);
    Duration longest_gap{};
    TimePoint gap_start_time = start_time_;
    TimePoint previous_time = start_time_;
    for (const TimePoint time : finish_times_) {
      if (time - previous_time > longest_gap) {
        longest_gap = time - previous_time;
        gap_start_time = previous_time;
      }
      previous_time = time;
    }
    report["longest_gap_ms"] = to_milliseconds(longest_gap);
    report["longest_gap_start_monotonic_s"] = to_seconds(gap_start_time.time_since_epoch());
  }

 private:
  TimePoint start_time_;
  TimePoint end_time_;
  uint64_t scheduled_count_ = 0;
  uint64_t finished_count_ = 0;
  std::vector<uint32_t> latencies_us_;
  std::vector<TimePoint> finish_times_;
};

// Payments count in the interval in which they were answered.
Report build_time_series(const RunMeasurements& measurements) {
  struct Interval {
    std::vector<uint32_t> latencies_us;
    uint64_t refused_count = 0;
  };
  std::vector<Interval> intervals(std::max(measurements.end_time - measurements.start_time, 0ns) /
                                  kSeriesInterval);
  for (const PaymentRecord& payment : measurements.load.payments) {
    const size_t index = (payment.get_finish_time() - measurements.start_time) / kSeriesInterval;
    if (index >= intervals.size()) continue;
    if (payment.is_committed()) intervals[index].latencies_us.push_back(payment.latency_us);
    if (payment.outcome == Outcome::kRefused && !payment.is_rejected()) ++intervals[index].refused_count;
  }
  Report series = Report::array();
  for (Interval& interval : intervals) {
    series.push_back({{"time_s", to_seconds(kSeriesInterval * series.size())},
                      {"committed", interval.latencies_us.size()},
                      {"refused", interval.refused_count},
                      {"latency_ms", nullptr}});
    series.back()["latency_ms"] = compute_percentiles(std::move(interval.latencies_us));
  }
  return series;
}

Report compute_lag_percentiles(const std::vector<LagSample>& samples, TimePoint start_time,
                               TimePoint end_time) {
  std::vector<uint32_t> lags_us;
  for (const auto& [time, lag] : samples) {
    if (time >= start_time && time < end_time)
      lags_us.push_back(std::chrono::ceil<microseconds>(lag).count());
  }
  return compute_percentiles(std::move(lags_us));
}

uint64_t count_missed_payments(const Report& report) {
  const Report& payments = report["payments"];
  return payments["refused"].get<uint64_t>() + payments["unknown"].get<uint64_t>() +
         payments["dropped"].get<uint64_t>();
}

std::string format_result(const Report& report) {
  const bool is_passed = report["passed"] == true;
  if (report["rate_met"] != false) return is_passed ? "passed" : "FAILED";
  return fmt::format(
      "{} the offered rate of {:.0f} payments/s was NOT MET: {:.0f} payments/s committed; {} payments were "
      "refused, dropped or left unknown",
      is_passed ? "the data is correct, but" : "FAILED, and", report["target_rate"].get<double>(),
      report["payments_per_second"].get<double>(), count_missed_payments(report));
}

std::string format_percentiles(const Report& percentiles) {
  if (percentiles.is_null()) return "no samples";
  const auto get_value = [&](const char* name) { return percentiles[name].get<double>(); };
  return fmt::format("p50 {:.2f}  p90 {:.2f}  p99 {:.2f}  p99.9 {:.2f}  max {:.2f} ms", get_value("p50"),
                     get_value("p90"), get_value("p99"), get_value("p999"), get_value("max"));
}

}  // namespace

Report build_report(const BenchSettings& settings, const RunMeasurements& measurements) {
  const LoadResult& load = measurements.load;
  const TimePoint measured_start_time =
      std::min(measurements.start_time + settings.warmup, measurements.end_time);
  CommitStatistics overall(measured_start_time, measurements.end_time);
  std::vector<CommitStatistics> by_endpoint(settings.endpoints.size(), overall);
  std::map<Outcome, uint64_t> outcome_counts;
  uint64_t rejected_count = 0;
  std::vector<uint32_t> send_delays_us;
  for (const PaymentRecord& payment : load.payments) {
    ++(payment.is_rejected() ? rejected_count : outcome_counts[payment.outcome]);
    if (!payment.is_committed()) continue;
    if (payment.get_scheduled_time() >= measured_start_time) send_delays_us.push_back(payment.send_delay_us);
    overall.add_payment(payment);
    by_endpoint[payment.endpoint_index].add_payment(payment);
  }

  const double run_seconds = to_seconds(measurements.end_time - measurements.start_time);
  Report report{
      {"target_rate", settings.rate * settings.machine_count},
      {"duration_s", to_seconds(measurements.end_time - measured_start_time)},
      {"warmup_s", to_seconds(settings.warmup)},
      {"start_monotonic_s", to_seconds(measurements.start_time.time_since_epoch())},
      {"seed", settings.seed},
      {"connections", settings.connection_count * settings.machine_count},
      {"threads", settings.thread_count},
      {"client_cores", run_seconds > 0 ? std::round(100 * measurements.cpu_seconds / run_seconds) / 100 : 0}};
  overall.write_statistics(report);
  report["send_delay_ms"] = compute_percentiles(std::move(send_delays_us));
  report["longest_attempt_ms"] = to_milliseconds(microseconds(load.longest_attempt_us));
  report["longest_first_answer_ms"] = to_milliseconds(microseconds(load.longest_first_answer_us));
  report["payments"] = {{"acknowledged", outcome_counts[Outcome::kAcknowledged]},
                        {"resolved_as_duplicate", outcome_counts[Outcome::kDuplicate]},
                        {"refused", outcome_counts[Outcome::kRefused]},
                        {"rejected_overdrafts", rejected_count},
                        {"unknown", outcome_counts[Outcome::kUnknown]},
                        {"dropped", load.dropped_count},
                        {"retries", load.retry_count},
                        {"max_attempts", load.max_attempt_count}};
  report["rate_met"] = settings.rate == 0
                           ? Report()
                           : Report(count_missed_payments(report) == 0 && !overall.has_fallen_behind());
  report["lookups"] = {{"count", load.lookup_latencies_us.size()},
                       {"wrong", load.wrong_lookup_count},
                       {"latency_ms", compute_percentiles(load.lookup_latencies_us)}};
  report["unexpected_errors"] = load.unexpected_error_count;
  report["errors"] = Report::object();
  for (const auto& [sqlstate, summary] : load.errors) {
    report["errors"][sqlstate.empty() ? "connection" : sqlstate] = {{"count", summary.count},
                                                                    {"first_message", summary.first_message}};
  }
  for (size_t index = 0; index < settings.endpoints.size(); ++index) {
    Report endpoint{{"address", format_endpoint(settings.endpoints[index])}};
    by_endpoint[index].write_statistics(endpoint);
    endpoint["standby_lag_ms"] =
        compute_lag_percentiles(measurements.lag_samples[index], measured_start_time, measurements.end_time);
    report["endpoints"].push_back(std::move(endpoint));
  }
  report["time_series"] = build_time_series(measurements);
  return report;
}

void add_verification(Report& report, const Result<Verification>& verification) {
  if (verification) {
    report["verification"] = {{"checked_payments", verification->checked_count},
                              {"checked_messages", verification->checked_message_count},
                              {"truncated_payments", verification->truncated_count},
                              {"refused_but_present", verification->refused_present_count},
                              {"unknown_and_present", verification->unknown_present_count},
                              {"unsent_rows", verification->unsent_row_count},
                              {"wrong_rows", verification->wrong_row_count},
                              {"wrong_balances", verification->wrong_balance_count},
                              {"examples", verification->examples}};
    report["payments_lost"] = verification->lost_count;
  } else {
    report["verification"] = {{"error", verification.error().message}};
    report["payments_lost"] = nullptr;
  }
  report["passed"] = verification && verification->is_passed() && report["unexpected_errors"] == 0 &&
                     report["lookups"]["wrong"] == 0;
}

std::string format_report(const Report& report) {
  std::string text;
  const auto add_line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<18} {}\n", label, value);
  };
  const auto get_number = [](const Report& object, const char* name) { return object[name].get<double>(); };
  const auto format_counts = [](const Report& object) {
    std::vector<std::string> counts;
    for (const auto& [name, value] : object.items()) {
      if (value.is_number()) counts.push_back(fmt::format("{}={}", name, value.dump()));
    }
    return fmt::format("{}", fmt::join(counts, " "));
  };

  add_line("throughput:",
           fmt::format("{:.0f} payments/s for {:.1f} s ({:.0f} connections, {:.2f} client cores)",
                       get_number(report, "payments_per_second"), get_number(report, "duration_s"),
                       get_number(report, "connections"), get_number(report, "client_cores")));
  add_line("commit latency:", format_percentiles(report["latency_ms"]));
  add_line("send delay:", format_percentiles(report["send_delay_ms"]));
  add_line("longest gap:", fmt::format("{:.1f} ms", get_number(report, "longest_gap_ms")));
  for (const Report& endpoint : report["endpoints"]) {
    const std::string label = "  " + endpoint["address"].get<std::string>();
    if (!endpoint["latency_ms"].is_null()) {
      add_line(
          label,
          fmt::format("{:.0f}/s  {}  longest gap {:.1f} ms", get_number(endpoint, "payments_per_second"),
                      format_percentiles(endpoint["latency_ms"]), get_number(endpoint, "longest_gap_ms")));
    }
    if (!endpoint["standby_lag_ms"].is_null()) {
      add_line(label, "standby lag  " + format_percentiles(endpoint["standby_lag_ms"]));
    }
  }
  add_line("payments:", format_counts(report["payments"]));
  if (const Report& lookups = report["lookups"]; lookups["count"] > 0) {
    add_line("lookups:", format_counts(lookups) + "  " + format_percentiles(lookups["latency_ms"]));
  }
  for (const auto& [sqlstate, summary] : report["errors"].items()) {
    add_line(fmt::format("error {}:", sqlstate), fmt::format("{} times; first: {}", summary["count"].dump(),
                                                             summary["first_message"].get<std::string>()));
  }
  const Report& verification = report["verification"];
  add_line("verification:", verification.value("error", format_counts(verification)));
  for (const Report& example : verification.value("examples", Report::array())) {
    add_line("violation:", example.get<std::string>());
  }
  add_line("payments lost:", report["payments_lost"].is_null() ? "unknown" : report["payments_lost"].dump());
  add_line("result:", format_result(report));
  return text;
}

}  // namespace redoguard::bench
