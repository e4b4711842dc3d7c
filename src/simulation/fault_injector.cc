#include "simulation/fault_injector.h"

#include <spdlog/spdlog.h>

namespace redoguard {
namespace {

// Around the timeouts of the protocol: shorter than a membership lease, than a write lease, and longer than
// both.
Duration draw_fault_duration(Scheduler& scheduler) {
  return scheduler.draw_duration(1ms, scheduler.draw_element({100ms, 900ms, 2500ms, 4000ms}));
}

}  // namespace

FaultInjector::FaultInjector(Environment& environment, SimulatedCluster& cluster,
                             SimulatedOperator& cluster_operator, Workload& workload, History& history)
    : scheduler_(environment.get_scheduler()),
      network_(environment.get_network()),
      cluster_(cluster),
      operator_(cluster_operator),
      workload_(workload),
      history_(history),
      allows_disk_loss_(scheduler_.draw_percent(60)) {
  using Self = FaultInjector;
  std::vector<std::pair<Fault, size_t>> weights{{&Self::crash_process, 5},
                                                {&Self::crash_at_protocol_step, 3},
                                                {&Self::pause_process, 3},
                                                {&Self::pause_site, 1},
                                                {&Self::stall_thread, 4},
                                                {&Self::stall_connections, 4},
                                                {&Self::stall_disk_requests, 2},
                                                {&Self::drain_instance, 2},
                                                {&Self::lose_power, 2},
                                                {&Self::lose_power_everywhere, 1},
                                                {&Self::cut_between_sites, 2},
                                                {&Self::cut_instance_from_site, 2},
                                                {&Self::cut_inside_site, 1},
                                                {&Self::isolate_site, 1},
                                                {&Self::delay_link, 2},
                                                {&Self::reset_connections, 2},
                                                {&Self::hang_disk, 1},
                                                {&Self::slow_down_disk, 1},
                                                {&Self::fail_disk, 1},
                                                {&Self::fill_disk, 1},
                                                {&Self::disturb_store, 1},
                                                {&Self::shift_wall_clock, 1},
                                                {&Self::lose_primary, 3},
                                                {&Self::lose_primary_with_unshipped_redo, 5},
                                                {&Self::request_switchover, 3},
                                                {&Self::request_failover, 2},
                                                {&Self::request_synchronous_standby, 2}};
  if (allows_disk_loss_) {
    weights.insert(weights.end(), {{&Self::lose_disk, 5}, {&Self::damage_disk, 2}});
  } else {
    weights.insert(
        weights.end(),
        {{&Self::request_forced_failover, 3}, {&Self::request_protection_mode, 3}, {&Self::lose_city, 3}});
  }
  const uint64_t enabled_percent = scheduler_.draw_element({15, 40, 100});
  while (enabled_faults_.empty()) {
    for (const auto& [fault, weight] : weights) {
      if (scheduler_.draw_percent(enabled_percent))
        enabled_faults_.insert(enabled_faults_.end(), weight, fault);
    }
  }
  network_.add_observer([this](const Host& source, const Host& destination, const Message& message) {
    observe_message(source, destination, message);
  });
}

void FaultInjector::run_faults(Duration duration) {
  operator_.set_repair_percent(scheduler_.draw_element({0, 30, 100, 100}));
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

void FaultInjector::inject_fault(Fault fault) {
  fault_duration_ = draw_fault_duration(scheduler_);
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
  if (message.type == UpdateSiteRecord::kType || message.type == SetSiteVerification::kType)
    ++role_step_count_;
  if (message.type == TruncateThreads::kType) workload_.start_burst(30ms);
  const auto trigger = crash_triggers_.find(message.type);
  if (trigger == crash_triggers_.end() || --trigger->second != 0) return;
  crash_triggers_.erase(trigger);
  const Host victim = scheduler_.draw_percent(50) ? source : destination;
  scheduler_.schedule_after(scheduler_.draw_duration(0us, 1500us), [this, victim, type = message.type] {
    spdlog::info("fault at a protocol step: message_type={}", type);
    fault_duration_ = draw_fault_duration(scheduler_);
    if (victim.site == SimulatedOperator::kSite) return operator_.interrupt_command();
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

bool FaultInjector::may_lose_disk() const {
  return allows_disk_loss_ && !damaged_site_ && operator_.is_complete_since(disk_return_time_);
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

// The peers see no connection close until the power is back.
void FaultInjector::cut_power(const std::string& site) {
  spdlog::info("fault power loss: site={}", site);
  isolate_hosts(cluster_.list_hosts(site));
  stop_hosts(cluster_.list_processes(site));
  cluster_.get_disk(site).lose_unsynced_writes();
}

void FaultInjector::replace_disk(const std::string& site, bool may_be_old_copy) {
  const std::vector<SimulatedDisk::Image>& images = disk_images_[site];
  const bool is_wiped = !may_be_old_copy || images.empty() || scheduler_.draw_percent(40);
  spdlog::info("fault {}: site={}", is_wiped ? "empty disk" : "old disk", site);
  stop_hosts(scheduler_.draw_percent(50) ? cluster_.list_processes(site) : std::vector{Host{site}});
  cluster_.get_disk(site).restore_image(is_wiped ? SimulatedDisk::Image{} : scheduler_.draw_element(images));
  cluster_.get_disk(site).lose_unsynced_writes();
  has_lost_disk_ = true;
  disk_return_time_ = scheduler_.get_time() + fault_duration_;
}

void FaultInjector::crash_process() { stop_hosts({draw_process(draw_site())}); }

void FaultInjector::crash_at_protocol_step() {
  const uint16_t type =
      scheduler_.draw_element({UpdateSiteRecord::kType, UpdateSiteRecord::kType, TruncateThreads::kType,
                               SetSiteVerification::kType, OpenThread::kType, WritePages::kType,
                               WriteCheckpoint::kType, ReadCheckpoint::kType, ResetThreads::kType});
  crash_triggers_[type] = 1 + scheduler_.draw_below(3);
  if (scheduler_.draw_percent(60)) lose_primary();
}

void FaultInjector::drain_instance() {
  const Host host = scheduler_.draw_element(cluster_.list_instances(draw_site()));
  spdlog::info("fault drain: host={}", host.get_name());
  cluster_.drain_host(host);
}

void FaultInjector::pause_process() { pause_hosts({draw_process(draw_site())}); }

void FaultInjector::pause_site() { pause_hosts(cluster_.list_processes(draw_site())); }

void FaultInjector::stall_thread() {
  SimulatedProcess* process = cluster_.get_node(draw_process(draw_site())).process;
  if (process == nullptr) return;
  SimulatedLoop& loop =
      *std::next(process->get_loops().begin(), scheduler_.draw_below(process->get_loops().size()));
  spdlog::info("fault stalled thread: host={} thread={} duration_ms={}", process->get_host().get_name(),
               loop.get_name(), fault_duration_ / 1ms);
  loop.stall_thread(fault_duration_);
  schedule_expiry();
}

void FaultInjector::stall_connections() {
  const Host host = draw_process(draw_site());
  spdlog::info("fault stalled connections: host={} duration_ms={}", host.get_name(), fault_duration_ / 1ms);
  network_.stall_connections(host, scheduler_.draw_element({10, 40, 100}), fault_duration_);
  schedule_expiry();
}

void FaultInjector::stall_disk_requests() {
  const std::string site = draw_site();
  spdlog::info("fault stalled disk requests: site={} duration_ms={}", site, fault_duration_ / 1ms);
  cluster_.get_disk(site).delay_requests(1 + scheduler_.draw_below(6), fault_duration_);
  schedule_expiry();
}

void FaultInjector::lose_power() { cut_power(draw_site()); }

void FaultInjector::lose_power_everywhere() {
  for (const std::string& site : cluster_.list_sites()) {
    fault_duration_ = draw_fault_duration(scheduler_) / 2;
    cut_power(site);
  }
}

void FaultInjector::cut_between_sites() {
  const std::string source = draw_site();
  const std::string destination = draw_other_site(source);
  const bool is_one_way = scheduler_.draw_percent(40);
  spdlog::info("fault cut between sites: source={} destination={} is_one_way={} duration_ms={}", source,
               destination, is_one_way, fault_duration_ / 1ms);
  cut_links(cluster_.list_hosts(source), cluster_.list_hosts(destination), is_one_way);
}

void FaultInjector::cut_instance_from_site() {
  const Host host = scheduler_.draw_element(cluster_.list_instances(draw_site()));
  const std::string site = draw_other_site(host.site);
  const bool is_one_way = scheduler_.draw_percent(40);
  spdlog::info("fault cut from a site: source={} destination={} is_one_way={} duration_ms={}",
               host.get_name(), site, is_one_way, fault_duration_ / 1ms);
  cut_links({host}, cluster_.list_hosts(site), is_one_way);
}

void FaultInjector::cut_inside_site() {
  const Host source = draw_process(draw_site());
  const Host destination = draw_process(source.site);
  if (source == destination) return;
  const bool is_one_way = scheduler_.draw_percent(40);
  spdlog::info("fault cut inside a site: source={} destination={} is_one_way={} duration_ms={}",
               source.get_name(), destination.get_name(), is_one_way, fault_duration_ / 1ms);
  cut_links({source}, {destination}, is_one_way);
}

void FaultInjector::isolate_site() {
  const std::string site = draw_site();
  spdlog::info("fault isolation: site={} duration_ms={}", site, fault_duration_ / 1ms);
  isolate_hosts(cluster_.list_hosts(site));
}

void FaultInjector::delay_link() {
  const Host source = draw_process(draw_site());
  const std::string site = draw_site();
  const Duration delay = scheduler_.draw_duration(1ms, site == source.site ? 20ms : 300ms);
  spdlog::info("fault late link: source={} destination={} delay_ms={} duration_ms={}", source.get_name(),
               site, delay / 1ms, fault_duration_ / 1ms);
  for (const Host& destination : cluster_.list_hosts(site)) {
    if (destination == source) continue;
    Link& link = network_.get_link(source, destination);
    link.extra_delay += delay;
    schedule_recovery([&link, delay] { link.extra_delay -= delay; });
  }
}

void FaultInjector::reset_connections() {
  const Host first = draw_process(draw_site());
  const Host second = draw_process(draw_site());
  if (first == second) return;
  spdlog::info("fault connection reset: first={} second={}", first.get_name(), second.get_name());
  network_.reset_connections(first, second);
}

void FaultInjector::hang_disk() {
  const std::string site = draw_site();
  spdlog::info("fault hanging disk: site={} duration_ms={}", site, fault_duration_ / 1ms);
  cluster_.get_disk(site).set_hanging(true);
  schedule_recovery([this, site] { cluster_.get_disk(site).set_hanging(false); });
}

void FaultInjector::slow_down_disk() {
  const std::string site = draw_site();
  const Duration latency = scheduler_.draw_duration(1ms, scheduler_.draw_element({10ms, 300ms}));
  spdlog::info("fault slow disk: site={} latency_ms={} duration_ms={}", site, latency / 1ms,
               fault_duration_ / 1ms);
  cluster_.get_disk(site).set_extra_latency(latency);
  schedule_recovery([this, site] { cluster_.get_disk(site).set_extra_latency({}); });
}

void FaultInjector::fail_disk() {
  const std::string site = draw_site();
  spdlog::info("fault disk errors: site={} duration_ms={}", site, fault_duration_ / 1ms);
  cluster_.allow_storage_termination(site);
  cluster_.get_disk(site).set_failure_percent(scheduler_.draw_element({1, 10, 100}));
  schedule_recovery([this, site] { cluster_.get_disk(site).set_failure_percent(0); });
}

void FaultInjector::fill_disk() {
  const std::string site = draw_site();
  spdlog::info("fault full disk: site={} duration_ms={}", site, fault_duration_ / 1ms);
  cluster_.allow_storage_termination(site);
  SimulatedDisk& disk = cluster_.get_disk(site);
  disk.set_capacity(disk.get_used_size() + scheduler_.draw_element({0, 64, 1200}) * kKibibyte);
  schedule_recovery([&disk] { disk.set_capacity(SimulatedDisk::kDefaultCapacity); });
}

void FaultInjector::lose_disk() {
  if (may_lose_disk()) replace_disk(draw_site());
}

void FaultInjector::damage_disk() {
  if (!may_lose_disk()) return;
  damaged_site_ = draw_site();
  cluster_.allow_storage_termination(*damaged_site_);
  const SimulatedDisk::Image image = cluster_.get_disk(*damaged_site_).copy_image();
  for (uint64_t count = 1 + scheduler_.draw_below(8); count > 0; --count) {
    const auto [file_name, file] = scheduler_.draw_element(image);
    const std::vector<uint64_t> block_offsets = file.list_nonzero_blocks();
    if (block_offsets.empty()) continue;
    const uint64_t offset =
        scheduler_.draw_element(block_offsets) + scheduler_.draw_below(scheduler_.draw_element({64, 4096}));
    spdlog::info("fault flipped bit: site={} file={} offset={}", *damaged_site_, file_name, offset);
    cluster_.get_disk(*damaged_site_).flip_bit(file_name, offset);
  }
  if (scheduler_.draw_percent(60)) stop_hosts({draw_process(*damaged_site_)});
}

void FaultInjector::disturb_store() {
  if (scheduler_.draw_percent(50)) {
    spdlog::info("fault store outage: duration_ms={}", fault_duration_ / 2ms);
    return cluster_.get_store().start_outage(fault_duration_ / 2);
  }
  const std::string site = draw_site();
  spdlog::info("fault store member down: site={} duration_ms={}", site, fault_duration_ / 1ms);
  cluster_.get_store().change_down_count(site, 1);
  schedule_recovery([this, site] { cluster_.get_store().change_down_count(site, -1); });
}

void FaultInjector::shift_wall_clock() {
  const Host host = draw_process(draw_site());
  SimulatedProcess* process = cluster_.get_node(host).process;
  if (process == nullptr) return;
  const Duration offset = scheduler_.draw_duration(-1h, 1h) / scheduler_.draw_element({1, 1000});
  spdlog::info("fault wall clock jump: host={} offset_ms={}", host.get_name(), offset / 1ms);
  history_.wall_clock_start.reset();
  process->shift_wall_clock(offset);
  schedule_recovery([process, offset] { process->shift_wall_clock(-offset); });
}

void FaultInjector::lose_primary() {
  const std::string site = operator_.get_configuration().primary_site;
  fault_duration_ = scheduler_.draw_duration(500ms, 3500ms);
  if (may_lose_disk() && scheduler_.draw_percent(40)) return replace_disk(site);
  switch (scheduler_.draw_below(4)) {
    case 0:
      return cut_power(site);
    case 1:
      return pause_hosts(cluster_.list_processes(site));
    default:
      return stop_hosts({Host{site}});
  }
}

// The synchronous standby misses the last redo of some threads, which the asynchronous one may have.
void FaultInjector::lose_primary_with_unshipped_redo() {
  const ClusterConfiguration configuration = operator_.get_configuration();
  std::vector<Host> sources = cluster_.list_instances(configuration.primary_site);
  if (scheduler_.draw_percent(70)) sources = {scheduler_.draw_element(sources)};
  fault_duration_ = scheduler_.draw_duration(2s, 4s);
  spdlog::info("fault unshipped redo: first_source={} source_count={} duration_ms={}",
               sources.front().get_name(), sources.size(), fault_duration_ / 1ms);
  cut_links(sources, cluster_.list_instances(configuration.synchronous_site), true);
  const Duration load_time = scheduler_.draw_duration(5ms, scheduler_.draw_element({30ms, 150ms}));
  workload_.start_burst(load_time);
  scheduler_.run_for(load_time + scheduler_.draw_element({0ms, 0ms, 400ms}));
  lose_primary();
}

// The two sites return only while they can reach the survivor. Otherwise nothing could tell them of the
// promotion.
void FaultInjector::lose_city() {
  if (!recoveries_.empty() ||
      !operator_.is_complete_since(std::max<Duration>(expiry_time_, scheduler_.get_time() - 500ms)))
    return;
  const ClusterConfiguration configuration = operator_.get_configuration();
  const std::vector sites_off{configuration.primary_site, configuration.synchronous_site};
  std::string survivor = draw_site();
  while (std::ranges::count(sites_off, survivor) != 0) survivor = draw_site();
  spdlog::info("fault lost city: survivor={}", survivor);
  crash_triggers_.clear();
  fault_duration_ = 1h;
  for (const std::string& site : sites_off) cut_power(site);
  const FailoverOptions options{true, sites_off, ProtectionMode::kMaximumPerformance};
  for (int attempt = 0; operator_.get_configuration().primary_site != survivor; ++attempt) {
    if (attempt == 100)
      throw Violation("no progress: failover with --sites-off: {}", operator_.describe_status());
    operator_.start_failover(survivor, options);
    scheduler_.run_for(300ms);
  }
  scheduler_.run_for(scheduler_.draw_duration(0ms, 1s));
  end_all_faults();
  if (!scheduler_.run_until([&] { return !operator_.is_record_detached(); }, 30s)) {
    throw Violation("no progress: restoring the configuration store: {}", operator_.describe_status());
  }
}

void FaultInjector::request_switchover() {
  operator_.start_switchover(draw_other_site(operator_.get_configuration().primary_site));
}

void FaultInjector::request_failover() {
  operator_.start_failover(draw_other_site(operator_.get_configuration().primary_site), {});
}

void FaultInjector::request_forced_failover() {
  if (scheduler_.draw_percent(50)) lose_primary();
  operator_.start_failover(draw_other_site(operator_.get_configuration().primary_site),
                           {.accepts_data_loss = true});
}

// The new standby is behind, and the primary may die before it has caught up.
void FaultInjector::request_synchronous_standby() {
  const ClusterConfiguration configuration = operator_.get_configuration();
  const std::string site = draw_other_site(configuration.primary_site);
  const bool is_followed_by_failure = scheduler_.draw_percent(50);
  if (is_followed_by_failure) {
    fault_duration_ = scheduler_.draw_duration(1s, 4s);
    const Host source = scheduler_.draw_element(cluster_.list_instances(configuration.primary_site));
    spdlog::info("fault lagging standby: source={} destination={} duration_ms={}", source.get_name(), site,
                 fault_duration_ / 1ms);
    cut_links({source}, cluster_.list_instances(site), true);
    workload_.start_burst(20ms);
    scheduler_.run_for(20ms);
  }
  operator_.start_protection_change(configuration.protection_mode, site);
  if (!is_followed_by_failure) return;
  scheduler_.run_for(scheduler_.draw_duration(10ms, 400ms));
  lose_primary();
}

void FaultInjector::request_protection_mode() {
  operator_.start_protection_change(
      scheduler_.draw_element({ProtectionMode::kMaximumProtection, ProtectionMode::kMaximumAvailability,
                               ProtectionMode::kMaximumAvailability, ProtectionMode::kMaximumPerformance}),
      "");
}

}  // namespace redoguard
