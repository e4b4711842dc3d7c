#include "testing/simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include "common/protocol/handoff_messages.h"
#include "common/protocol/page_line_messages.h"

namespace redoguard {
namespace {

constexpr Duration kRecoveryTimeout = 40s;
// The operator waits this long before forcing a promotion.
constexpr Duration kForcedRecoveryDelay = 10s;

}  // namespace

struct FaultInjector::FaultKind {
  std::string name;
  Fault fault;
  size_t weight;
  std::optional<bool> allows_disk_loss;  // The value that a run must have.
};

std::span<const FaultInjector::FaultKind> FaultInjector::get_fault_kinds() {
  using Self = FaultInjector;
  static const std::vector<FaultKind> kKinds{
      {"crash-process", &Self::crash_process, 5},
      {"crash-with-unsent-appends", &Self::crash_with_unsent_appends, 4},
      {"crash-at-protocol-step", &Self::crash_at_protocol_step, 3},
      {"replace-applier", &Self::replace_applier, 8},
      {"pause-process", &Self::pause_process, 3},
      {"pause-site", &Self::pause_site, 1},
      {"stall-thread", &Self::stall_thread, 4},
      {"stall-connections", &Self::stall_connections, 4},
      {"stall-disk-requests", &Self::stall_disk_requests, 2},
      {"drain-instance", &Self::drain_instance, 2},
      {"lose-power", &Self::lose_power, 2},
      {"lose-power-everywhere", &Self::lose_power_everywhere, 1},
      {"cut-between-sites", &Self::cut_between_sites, 2},
      {"cut-instance-from-site", &Self::cut_instance_from_site, 2},
      {"cut-inside-site", &Self::cut_inside_site, 1},
      {"isolate-site", &Self::isolate_site, 1},
      {"delay-link", &Self::delay_link, 2},
      {"limit-bandwidth", &Self::limit_bandwidth, 2},
      {"reset-connections", &Self::reset_connections, 2},
      {"hang-disk", &Self::hang_disk, 1},
      {"slow-down-disk", &Self::slow_down_disk, 1},
      {"fail-disk", &Self::fail_disk, 1},
      {"fill-disk", &Self::fill_disk, 1},
      {"disturb-store", &Self::disturb_store, 1},
      {"shift-wall-clock", &Self::shift_wall_clock, 1},
      {"lose-primary", &Self::lose_primary, 3},
      {"lose-primary-with-unshipped-redo", &Self::lose_primary_with_unshipped_redo, 5},
      {"request-switchover", &Self::request_switchover, 3},
      {"request-failover", &Self::request_failover, 2},
      {"request-synchronous-standby", &Self::request_synchronous_standby, 2},
      {"lose-disk", &Self::lose_disk, 5, true},
      {"damage-disk", &Self::damage_disk, 2, true},
      {"lose-page-write", &Self::lose_page_write, 2, true},
      {"request-forced-failover", &Self::request_forced_failover, 3, false},
      {"request-protection-mode", &Self::request_protection_mode, 3, false},
      {"lose-city", &Self::lose_city, 3},
      {"depose-running-primary", &Self::depose_running_primary, 2, false},
      {"promote-during-seed", &Self::promote_during_seed, 2, true},
      {"promote-during-rewind", &Self::promote_during_rewind, 2, false},
      {"restart-without-one-site", &Self::restart_without_one_site, 1},
      {"form-outdated-majority", &Self::form_outdated_majority, 2},
      {"restore-old-disks", &Self::restore_old_disks, 3},
      {"lose-unflushed-redo", &Self::lose_unflushed_redo, 4},
      {"restart-standby-during-takeover", &Self::restart_standby_during_takeover, 2},
      {"restart-standby-without-store", &Self::restart_standby_without_store, 1},
      {"lose-store-in-switchover", &Self::lose_store_in_switchover, 1},
      {"disturb-grants-without-store", &Self::disturb_grants_without_store, 1},
      {"check-progress-during-fault", &Self::check_progress_during_fault, 3},
      {"check-reported-readiness", &Self::check_reported_readiness, 2},
  };
  return kKinds;
}

std::vector<std::string> FaultInjector::list_fault_names() {
  std::vector<std::string> names;
  std::ranges::transform(get_fault_kinds(), std::back_inserter(names), &FaultKind::name);
  return names;
}

FaultInjector::FaultInjector(Environment& environment, SimulatedCluster& cluster,
                             SimulatedOperator& cluster_operator, Workload& workload,
                             IndexWorkload& index_workload, History& history,
                             const std::vector<std::string>& fault_names)
    : scheduler_(environment.get_scheduler()),
      network_(environment.get_network()),
      cluster_(cluster),
      operator_(cluster_operator),
      workload_(workload),
      index_workload_(index_workload),
      history_(history),
      allows_disk_loss_(scheduler_.draw_percent(60)),
      has_store_anomalies_(scheduler_.draw_percent(30)),
      suspends_store_votes_(scheduler_.draw_percent(50)) {
  if (has_store_anomalies_) cluster_.get_store().enable_anomalies();
  for (const std::string& name : fault_names) {
    allows_disk_loss_ = std::ranges::find(get_fault_kinds(), name, &FaultKind::name)
                            ->allows_disk_loss.value_or(allows_disk_loss_);
  }
  const uint64_t enabled_percent = scheduler_.draw_element({15, 40, 100});
  while (enabled_faults_.empty()) {
    for (const FaultKind& kind : get_fault_kinds()) {
      if (kind.allows_disk_loss == !allows_disk_loss_) continue;
      if (fault_names.empty() ? scheduler_.draw_percent(enabled_percent)
                              : std::ranges::count(fault_names, kind.name) != 0) {
        enabled_faults_.insert(enabled_faults_.end(), kind.weight, kind.fault);
      }
    }
  }
  network_.add_observer([this](const Host& source, const Host& destination, const Message& message) {
    observe_message(source, destination, message);
  });
}

void FaultInjector::run_faults(Duration duration) {
  operator_.set_repair_percent(scheduler_.draw_element({0, 30, 100, 100}));
  operator_.set_max_command_count(scheduler_.draw_element({1, 1, 3}));
  const Duration end_time = scheduler_.get_time() + duration;
  wait_for_next_fault();
  while (scheduler_.get_time() < end_time) {
    if (allows_disk_loss_) {
      const std::string site = draw_site();
      disk_images_[site].push_back(cluster_.get_disk(site).copy_image());
    }
    inject_fault(scheduler_.draw_element(enabled_faults_));
    wait_for_next_fault();
  }
  crash_triggers_.clear();
  scheduler_.run_for(10ms);
  end_all_faults();
  operator_.set_repair_percent(100);
  if (!damaged_site_) return;
  // The runbook for damage is to empty the site and seed it, once another site has a copy.
  scheduler_.run_for(1s);
  scheduler_.run_until([&] { return operator_.has_copy_outside(*damaged_site_); }, 10s);
  cluster_.get_disk(*damaged_site_).stop_losing_writes();
  replace_disk(*damaged_site_, false);
  end_all_faults();
}

// Faults matter most under load and in the middle of a role change.
void FaultInjector::wait_for_next_fault() {
  const Duration gap = scheduler_.draw_duration(0ms, scheduler_.draw_element({20ms, 300ms, 1500ms, 3000ms}));
  const uint64_t awaited_count =
      scheduler_.draw_percent(50) ? role_step_count_ + 1 + scheduler_.draw_below(6) : UINT64_MAX;
  const bool is_in_role_change = scheduler_.run_until([&] { return role_step_count_ >= awaited_count; }, gap);
  const Duration load_time =
      is_in_role_change ? scheduler_.draw_duration(0ms, 3ms) : scheduler_.draw_duration(2ms, 40ms);
  workload_.start_burst(load_time + scheduler_.draw_duration(0ms, 40ms));
  scheduler_.run_for(load_time);
}

void FaultInjector::restart_all_sites() {
  lose_power_everywhere();
  end_all_faults();
}

void FaultInjector::end_all_faults() {
  spdlog::info("ending all faults");
  while (!recoveries_.empty()) end_fault(recoveries_.begin()->first);
  if (expiry_time_ > scheduler_.get_time()) scheduler_.run_for(expiry_time_ - scheduler_.get_time());
}

bool FaultInjector::has_recovered_since(Duration time, RecoveryGoal goal) const {
  if (goal == RecoveryGoal::kFinalRoles) return operator_.is_complete_since(time);
  return operator_.are_all_sites_following_since(time) &&
         (goal == RecoveryGoal::kNoOverload || operator_.have_standbys_caught_up()) &&
         !index_workload_.is_draining();
}

void FaultInjector::wait_for_complete_cluster(RecoveryGoal goal) {
  const Duration start_time = scheduler_.get_time();
  while (!has_recovered_since(start_time, goal)) {
    const Duration wait_time = scheduler_.get_time() - start_time;
    if (wait_time > kRecoveryTimeout)
      throw Violation("no progress: waiting for all sites: {}", operator_.describe_status());
    if (wait_time > kForcedRecoveryDelay && !operator_.is_primary_open() &&
        (has_lost_disk_ || operator_.is_synchronous_standby_empty() ||
         (has_stated_sites_off_ && operator_.find_advised_failover()))) {
      operator_.start_forced_recovery();
    }
    // With a tiny retention limit, a seed cannot outrun a heavy load.
    if (wait_time > kRecoveryTimeout / 2) workload_.stop_clients();
    scheduler_.run_for(20ms);
  }
}

bool FaultInjector::restore_cluster(RecoveryGoal goal) {
  if (damaged_site_) return false;
  crash_triggers_.clear();
  scheduler_.run_for(10ms);
  end_all_faults();
  operator_.set_repair_percent(100);
  wait_for_complete_cluster(goal);
  if (!workload_.is_running()) workload_.start_clients();
  return true;
}

void FaultInjector::run_load() {
  const Duration duration = scheduler_.draw_duration(5ms, 40ms);
  workload_.start_burst(duration);
  scheduler_.run_for(scheduler_.draw_duration(duration / 2, 4 * duration));
}

// Around the timeouts of the protocol: shorter than a membership lease, than a write lease, and longer than
// both.
Duration FaultInjector::draw_fault_duration() {
  return scheduler_.draw_duration(1ms, scheduler_.draw_element({100ms, 900ms, 2500ms, 4000ms}));
}

void FaultInjector::inject_fault(Fault fault) {
  fault_duration_ = draw_fault_duration();
  (this->*fault)();
}

void FaultInjector::schedule_recovery(std::function<void()> recover) {
  recoveries_[++last_fault_id_] = std::move(recover);
  scheduler_.schedule_after(fault_duration_, [this, fault_id = last_fault_id_] { end_fault(fault_id); });
}

void FaultInjector::end_fault(uint64_t fault_id) {
  if (const auto recovery = recoveries_.extract(fault_id)) recovery.mapped()();
}

void FaultInjector::observe_message(const Host& source, const Host& destination, const Message& message) {
  uint16_t step_type = message.type;
  if (step_type == BeginCopy::kType) step_type = UpdateSiteRecord::kType;
  if (step_type == WritePageLines::kType) step_type = WritePages::kType;
  if (step_type == UpdateSiteRecord::kType || step_type == SetSiteVerification::kType) ++role_step_count_;
  if (source == operator_.get_host() &&
      (step_type == UpdateSiteRecord::kType || step_type == ResetStreams::kType))
    ++copy_step_count_;
  if (message.type == TruncateStreams::kType) workload_.start_burst(30ms);
  if (message.type == AppendHandoffSegment::kType && !message.payload.empty())
    handoff_senders_[source.site] = source;
  if (message.type == ReadHandoffChanges::kType &&
      decode_value<ReadHandoffChanges>(message.header)->bucket == 0U)
    spdlog::info("an applier reads the handoff log: host={}", source.get_name());
  const auto trigger = crash_triggers_.find(step_type);
  if (trigger == crash_triggers_.end() || --trigger->second != 0) return;
  crash_triggers_.erase(trigger);
  const Host victim = scheduler_.draw_percent(50) ? source : destination;
  scheduler_.schedule_after(scheduler_.draw_duration(0us, 1500us), [this, victim, type = message.type] {
    spdlog::info("fault at a protocol step: message_type={}", type);
    fault_duration_ = draw_fault_duration();
    if (victim.site == SimulatedOperator::kSite) return operator_.interrupt_commands();
    if (scheduler_.draw_percent(25)) return cut_power(victim.site);
    scheduler_.draw_percent(70) ? stop_hosts({victim}) : pause_hosts({victim});
  });
}

std::string FaultInjector::draw_site() {
  const ClusterConfiguration& configuration = operator_.get_configuration();
  if (scheduler_.draw_percent(35)) return configuration.primary_site;
  if (scheduler_.draw_percent(35)) return configuration.synchronous_site;
  return scheduler_.draw_element(cluster_.list_sites());
}

std::string FaultInjector::draw_other_site(const std::string& site) {
  std::string other = draw_site();
  while (other == site) other = draw_site();
  return other;
}

Host FaultInjector::draw_process(const std::string& site) {
  return scheduler_.draw_element(cluster_.list_processes(site));
}

std::vector<std::string> FaultInjector::list_other_sites(const std::string& site) const {
  std::vector<std::string> sites = cluster_.list_sites();
  std::erase(sites, site);
  return sites;
}

std::string FaultInjector::get_third_site(const std::string& first, const std::string& second) const {
  const std::vector<std::string> sites = list_other_sites(first);
  return sites.front() == second ? sites.back() : sites.front();
}

std::string FaultInjector::get_asynchronous_site() const {
  return get_third_site(operator_.get_configuration().primary_site,
                        operator_.get_configuration().synchronous_site);
}

bool FaultInjector::is_writable(const std::string& site) const {
  return std::ranges::any_of(cluster_.list_instances(site), [&](const Host& host) {
    return workload_.get_access_mode(host) == AccessMode::kReadWrite;
  });
}

bool FaultInjector::may_lose_disk() const {
  return operator_.get_configuration().protection_mode == ProtectionMode::kMaximumProtection &&
         allows_disk_loss_ && !damaged_site_ && operator_.are_all_sites_following_since(disk_return_time_);
}

void FaultInjector::stop_hosts(const std::vector<Host>& hosts) {
  for (const Host& host : hosts) {
    spdlog::info("fault crash: host={} duration_ms={}", host.get_name(), fault_duration_ / 1ms);
    cluster_.stop_host(host);
    // The last messages of the process reach only some of its peers.
    for (const Host& peer : cluster_.list_instances()) {
      if (scheduler_.draw_percent(20)) network_.reset_connections(host, peer);
    }
    schedule_recovery([this, host] { cluster_.start_host(host); });
  }
}

void FaultInjector::pause_hosts(const std::vector<Host>& hosts) {
  for (const Host& host : hosts) {
    spdlog::info("fault pause: host={} duration_ms={}", host.get_name(), fault_duration_ / 1ms);
    cluster_.pause_host(host);
    schedule_recovery([this, host] { cluster_.resume_host(host); });
  }
}

void FaultInjector::cut_links(const std::vector<Host>& sources, const std::vector<Host>& destinations,
                              bool is_one_way) {
  const bool ends_with_reset = scheduler_.draw_percent(30);
  for (const Host& source : sources) {
    for (const Host& destination : destinations) network_.cut_link(source, destination);
  }
  schedule_recovery([this, sources, destinations, ends_with_reset] {
    for (const Host& source : sources) {
      for (const Host& destination : destinations) {
        if (ends_with_reset) network_.reset_connections(source, destination);
        network_.heal_link(source, destination);
      }
    }
  });
  if (!is_one_way) cut_links(destinations, sources, true);
}

void FaultInjector::isolate_hosts(const std::vector<Host>& hosts) {
  for (const std::string& site : cluster_.list_sites()) {
    if (site != hosts.front().site) cut_links(hosts, cluster_.list_hosts(site), false);
  }
}

void FaultInjector::stop_store_member(const std::string& site) {
  spdlog::info("fault store member down: site={} duration_ms={}", site, fault_duration_ / 1ms);
  cluster_.get_store().change_down_count(site, 1);
  schedule_recovery([this, site] { cluster_.get_store().change_down_count(site, -1); });
}

// The peers see no connection close until the power is back.
void FaultInjector::cut_power(const std::string& site) {
  spdlog::info("fault power loss: site={}", site);
  isolate_hosts(cluster_.list_hosts(site));
  stop_hosts(cluster_.list_processes(site));
  stop_store_member(site);
  if (suspends_store_votes_) cluster_.get_store().suspend_vote(site);
  cluster_.get_disk(site).lose_unsynced_writes();
}

void FaultInjector::replace_disk(const std::string& site, bool may_be_old_copy) {
  const std::vector<SimulatedDisk::Image>& images = disk_images_[site];
  const bool is_erased = !may_be_old_copy || images.empty() || scheduler_.draw_percent(40);
  restore_disk(site, is_erased ? SimulatedDisk::Image{} : scheduler_.draw_element(images));
}

void FaultInjector::restore_disk(const std::string& site, const SimulatedDisk::Image& image) {
  spdlog::info("fault {}: site={}", image.empty() ? "empty disk" : "old disk", site);
  stop_hosts(scheduler_.draw_percent(50) ? cluster_.list_processes(site) : std::vector{Host{site}});
  cluster_.get_disk(site).restore_image(image);
  cluster_.get_disk(site).lose_unsynced_writes();
  has_lost_disk_ = true;
  disk_return_time_ = scheduler_.get_time() + fault_duration_;
}

}  // namespace redoguard
