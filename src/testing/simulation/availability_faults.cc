// Faults that last while the injector checks that commits resume, and that the status tells the truth.

#include <spdlog/spdlog.h>

#include "common/protocol/failure_timing.h"
#include "testing/simulation/fault_injector.h"

namespace redoguard {
namespace {

// Failure detection and the resulting role changes have ended after this long.
constexpr Duration kSettlingTime = 3s;
// For the longer intervals of a run without production timing.
constexpr Duration kSlowTimingMargin = 500ms;

}  // namespace

void FaultInjector::check_progress_during_fault() {
  if (!prepare_timed_check()) return;
  run_load();
  const std::optional<Duration> max_gap = inject_lasting_fault([this] {
    // The new primary's commits wait for the backlog of its standby, so no time limit holds with one.
    if (!operator_.have_standbys_caught_up()) wait_for_complete_cluster(RecoveryGoal::kNoBacklog);
  });
  if (!operator_.have_standbys_caught_up()) spdlog::info("fault while a standby lags");
  spdlog::info("fault with required progress: max_gap_ms={}", max_gap.value_or(0s) / 1ms);
  for (const Duration end_time = scheduler_.get_time() + kSettlingTime;
       max_gap && scheduler_.get_time() < end_time;) {
    require_commit(*max_gap, "no progress during a single fault");
    scheduler_.run_for(scheduler_.draw_duration(0ms, 400ms));
  }
  finish_timed_check();
}

void FaultInjector::check_reported_readiness() {
  if (!prepare_timed_check()) return;
  for (int count = scheduler_.draw_element({0, 1, 1, 1, 2}); count > 0; --count) {
    inject_lasting_fault([] {});
    run_load();
    scheduler_.run_for(kSettlingTime);
  }
  operator_.wait_for_status();
  // This promises that some commits are acknowledged, so a second pair of accounts may prove it.
  if (operator_.get_status().accepts_commits == true) {
    require_commit(failure_timing::kMaxRecoveryTime, "false report of accepted commits", 2);
  }
  operator_.wait_for_status();
  const auto is_ready = [](const SiteReport& report) { return report.is_failover_ready == true; };
  if (std::ranges::any_of(operator_.get_status().sites, is_ready)) {
    spdlog::info("fault loss of a primary whose standby is ready");
    fault_duration_ = kUntilEnded;
    cut_power(operator_.get_configuration().primary_site);
    require_commit(failure_timing::kMaxTakeoverTime, "false report of failover readiness");
  }
  finish_timed_check();
}

// A lost response of the store costs a whole timeout here, because no request is hedged.
bool FaultInjector::prepare_timed_check() {
  if (damaged_site_) return false;
  index_workload_.set_overload_allowed(false);
  restore_cluster(RecoveryGoal::kNoOverload);
  // Queued messages keep their arrival times when a bandwidth limit ends, and would be a second fault.
  for (Link* link : std::exchange(limited_links_, {})) network_.remove_bottleneck(*link);
  cluster_.get_store().disable_anomalies();
  scheduler_.run_for(1s);
  restore_cluster(RecoveryGoal::kNoOverload);
  operator_.set_repair_percent(0);
  return true;
}

void FaultInjector::finish_timed_check() {
  index_workload_.set_overload_allowed(true);
  end_all_faults();
  operator_.set_repair_percent(100);
  if (has_store_anomalies_) cluster_.get_store().enable_anomalies();
}

void FaultInjector::require_commit(Duration timeout, const std::string& failure, size_t pair_count) {
  if (!cluster_.get_settings().has_production_timing) timeout += kSlowTimingMargin;
  if (workload_.wait_for_commit(timeout, pair_count)) return;
  throw Violation("{}: timeout_ms={} {}", failure, timeout / 1ms, operator_.describe_status());
}

std::optional<Duration> FaultInjector::inject_lasting_fault(const std::function<void()>& prepare_takeover) {
  const std::string site = draw_site();
  const Host host = draw_process(site);
  bool disables_site = host.instance == InstanceId{} || cluster_.list_instances(site).size() == 1;
  const uint64_t kind = scheduler_.draw_below(12);
  const bool is_site_fault = kind == 2 || kind == 3;
  const bool is_host_fault = kind < 2 || kind > 6;
  if (site == operator_.get_configuration().primary_site &&
      (is_site_fault || (is_host_fault && disables_site)))
    prepare_takeover();
  // The synchronous standby may have changed automatically since the last status.
  if (recoveries_.empty()) operator_.read_stored_record();
  fault_duration_ = kUntilEnded;
  switch (kind) {
    case 0:
      stop_hosts({host});
      break;
    case 1:
      pause_hosts({host});
      break;
    case 2:
      cut_power(site);
      disables_site = true;
      break;
    case 3:
      hang_site_disk(site);
      disables_site = true;
      break;
    case 4:
      stop_store_member(site);
      return failure_timing::kMaxRecoveryTime;
    case 5:
      cut_site_link(get_asynchronous_site(), draw_other_site(get_asynchronous_site()));
      return failure_timing::kMaxRecoveryTime;
    case 6:
      return cut_off_receiver();
    case 7:
    case 8: {
      const Host peer = scheduler_.draw_element(cluster_.list_instances(site));
      scheduler_.draw_percent(50) ? cut_host_link(host, peer) : cut_host_link(peer, host);
      disables_site = cluster_.list_instances(site).size() == 1;
      break;
    }
    default:
      stall_host_thread(host);
  }
  return disables_site ? get_max_gap_without(site) : failure_timing::kMaxRecoveryTime;
}

std::optional<Duration> FaultInjector::cut_off_receiver() {
  const ClusterConfiguration configuration = operator_.get_configuration();
  const std::string& site = configuration.synchronous_site;
  const SiteStatus* status = find_site_status(operator_.get_status().state.statuses, site);
  if (status == nullptr || status->storage.view.applier.instance == InstanceId{}) return std::nullopt;
  const Host receiver{site, status->storage.view.applier.instance};
  std::vector<Host> sources = cluster_.list_hosts(configuration.primary_site);
  if (scheduler_.draw_percent(30)) sources = {scheduler_.draw_element(sources)};
  spdlog::info("fault receiver cut off: host={} first_source={} source_count={}", receiver.get_name(),
               sources.front().get_name(), sources.size());
  cut_links(sources, {receiver}, false);
  return cluster_.list_instances(site).size() == 1 ? get_max_gap_without(site)
                                                   : failure_timing::kMaxRecoveryTime;
}

std::optional<Duration> FaultInjector::get_max_gap_without(const std::string& site) const {
  const ClusterConfiguration& configuration = operator_.get_configuration();
  const bool needs_operator = site == configuration.primary_site
                                  ? !configuration.requires_standby()
                                  : site == configuration.synchronous_site &&
                                        configuration.protection_mode == ProtectionMode::kMaximumProtection;
  if (needs_operator) return std::nullopt;
  return site == get_asynchronous_site() ? failure_timing::kMaxRecoveryTime
                                         : failure_timing::kMaxTakeoverTime;
}

}  // namespace redoguard
