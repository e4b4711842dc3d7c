// The faults from which FaultInjector draws.

#include <spdlog/spdlog.h>

#include "testing/simulation/clock_steps.h"
#include "testing/simulation/fault_injector.h"

namespace redoguard {

void FaultInjector::crash_process() { stop_hosts({draw_process(draw_site())}); }

// The instance keeps talking to its peers while its last frames never reach storage.
void FaultInjector::crash_with_unsent_appends() {
  const Host storage{operator_.get_configuration().primary_site};
  const Host host = scheduler_.draw_element(cluster_.list_instances(storage.site));
  spdlog::info("fault unsent appends: host={}", host.get_name());
  network_.cut_link(host, storage);
  run_load();
  network_.reset_connections(host, storage);
  stop_hosts({host});
  network_.heal_link(host, storage);
}

void FaultInjector::crash_at_protocol_step() {
  const uint16_t type =
      scheduler_.draw_element({UpdateSiteRecord::kType, UpdateSiteRecord::kType, TruncateStreams::kType,
                               SetSiteVerification::kType, OpenStream::kType, WritePages::kType,
                               WriteCheckpoint::kType, ReadCheckpoint::kType, ResetStreams::kType});
  crash_triggers_[type] = 1 + scheduler_.draw_below(3);
  if (scheduler_.draw_percent(60)) lose_primary();
}

// Storage keeps running, so each successor can start from the handoff log, and may still have buffered
// changes when it is replaced.
void FaultInjector::replace_applier() {
  const std::string site = draw_site();
  for (uint64_t count = 1 + scheduler_.draw_below(3); count > 0; --count) {
    handoff_senders_.erase(site);
    workload_.start_burst(scheduler_.draw_duration(5ms, 60ms));
    if (!scheduler_.run_until([&] { return handoff_senders_.contains(site); }, 1500ms)) return;
    const Host applier = handoff_senders_.at(site);
    const Duration load_time = scheduler_.draw_duration(0ms, 30ms);
    workload_.start_burst(load_time + 10ms);
    scheduler_.run_for(load_time);
    fault_duration_ = scheduler_.draw_duration(1ms, 900ms);
    scheduler_.draw_percent(75) ? stop_hosts({applier}) : pause_hosts({applier});
  }
}

void FaultInjector::drain_instance() {
  const Host host = scheduler_.draw_element(cluster_.list_instances(draw_site()));
  spdlog::info("fault drain: host={}", host.get_name());
  cluster_.drain_host(host);
  fault_duration_ = 500ms;
  schedule_expiry();
}

void FaultInjector::pause_process() { pause_hosts({draw_process(draw_site())}); }

void FaultInjector::pause_site() { pause_hosts(cluster_.list_processes(draw_site())); }

void FaultInjector::stall_thread() { stall_host_thread(draw_process(draw_site())); }

void FaultInjector::stall_host_thread(const Host& host) {
  SimulatedProcess* process = cluster_.get_node(host).process;
  if (process == nullptr) return;
  SimulatedLoop& loop =
      *std::next(process->get_loops().begin(), scheduler_.draw_below(process->get_loops().size()));
  // The clients that measure progress during a lasting fault run on the session loop.
  if (fault_duration_ == kUntilEnded && &loop == cluster_.get_node(host).session_loop) return;
  spdlog::info("fault stalled thread: host={} thread={} duration_ms={}", process->get_host().get_name(),
               loop.get_name(), fault_duration_ / 1ms);
  loop.change_stall_count(1);
  schedule_recovery([&loop] { loop.change_stall_count(-1); });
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
    fault_duration_ = draw_fault_duration() / 2;
    cut_power(site);
  }
}

void FaultInjector::cut_between_sites() {
  const std::string source = draw_site();
  cut_site_link(source, draw_other_site(source));
}

void FaultInjector::cut_site_link(const std::string& source, const std::string& destination) {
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
  cut_host_link(source, draw_process(source.site));
}

void FaultInjector::cut_host_link(const Host& source, const Host& destination) {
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

void FaultInjector::limit_bandwidth() {
  const std::string source_site = operator_.get_configuration().primary_site;
  const std::string site = draw_other_site(source_site);
  std::vector<Host> sources = cluster_.list_processes(source_site);
  if (scheduler_.draw_percent(40)) sources = {scheduler_.draw_element(sources)};
  const auto bottleneck =
      std::make_shared<Bottleneck>(Bottleneck{scheduler_.draw_element({256, 1024, 4096}) * kKibibyte});
  spdlog::info(
      "fault limited bandwidth: first_source={} source_count={} destination={} bandwidth={} duration_ms={}",
      sources.front().get_name(), sources.size(), site, bottleneck->bandwidth, fault_duration_ / 1ms);
  for (const Host& source : sources) {
    for (const Host& destination : cluster_.list_processes(site)) {
      Link& link = network_.get_link(source, destination);
      link.bottleneck = bottleneck;
      limited_links_.push_back(&link);
      schedule_recovery([&link] { link.bottleneck.reset(); });
    }
  }
  workload_.start_burst(scheduler_.draw_duration(10ms, 200ms));
}

void FaultInjector::reset_connections() {
  const Host first = draw_process(draw_site());
  const Host second = draw_process(draw_site());
  if (first == second) return;
  spdlog::info("fault connection reset: first={} second={}", first.get_name(), second.get_name());
  network_.reset_connections(first, second);
}

void FaultInjector::hang_disk() { hang_site_disk(draw_site()); }

void FaultInjector::hang_site_disk(const std::string& site) {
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
    const uint64_t block_offset = scheduler_.draw_element(block_offsets);
    const uint64_t offset = block_offset + scheduler_.draw_below(scheduler_.draw_element({64, 4096}));
    spdlog::info("fault flipped bit: site={} file={} offset={}", *damaged_site_, file_name, offset);
    cluster_.get_disk(*damaged_site_).flip_bit(file_name, offset);
  }
  if (scheduler_.draw_percent(60)) stop_hosts({draw_process(*damaged_site_)});
}

// The restart follows when a checkpoint may have passed the page's changes.
void FaultInjector::lose_page_write() {
  if (!may_lose_disk()) return;
  damaged_site_ = draw_site();
  spdlog::info("fault lost page write: site={}", *damaged_site_);
  cluster_.get_disk(*damaged_site_).lose_next_write("data-");
  workload_.start_burst(20ms);
  scheduler_.run_for(scheduler_.draw_duration(0ms, 3s));
  if (scheduler_.draw_percent(70)) stop_hosts({Host{*damaged_site_}});
}

void FaultInjector::disturb_store() {
  if (scheduler_.draw_percent(50)) {
    spdlog::info("fault store outage: duration_ms={}", fault_duration_ / 2ms);
    fault_duration_ /= 2;
    schedule_expiry();
    return cluster_.get_store().start_outage(fault_duration_);
  }
  stop_store_member(draw_site());
}

void FaultInjector::shift_wall_clock() {
  const Host host = draw_process(draw_site());
  SimulatedProcess* process = cluster_.get_node(host).process;
  if (process == nullptr) return;
  Duration offset = scheduler_.draw_duration(-1h, 1h);
  offset /= scheduler_.draw_element({1, 1000});
  schedule_recovery(step_wall_clocks({process->get_environment(), cluster_, operator_, workload_, history_},
                                     {host}, offset));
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

// The synchronous standby misses the last redo of some streams, which the asynchronous one may have.
void FaultInjector::lose_primary_with_unshipped_redo() {
  const ClusterConfiguration configuration = operator_.get_configuration();
  std::vector<Host> sources = cluster_.list_instances(configuration.primary_site);
  if (scheduler_.draw_percent(70)) sources = {scheduler_.draw_element(sources)};
  fault_duration_ = scheduler_.draw_duration(2s, 4s);
  spdlog::info("fault unshipped redo: first_source={} source_count={} duration_ms={}",
               sources.front().get_name(), sources.size(), fault_duration_ / 1ms);
  cut_links(sources, cluster_.list_processes(configuration.synchronous_site), true);
  const Duration load_time = scheduler_.draw_duration(5ms, scheduler_.draw_element({30ms, 150ms}));
  workload_.start_burst(load_time);
  scheduler_.run_for(load_time + scheduler_.draw_element({0ms, 0ms, 400ms}));
  lose_primary();
}

// As with witnesses, the store keeps its majority outside the city. The deposed primary still ships redo.
void FaultInjector::depose_running_primary() {
  const std::string target = get_asynchronous_site();
  fault_duration_ = scheduler_.draw_duration(2s, 6s);
  spdlog::info("fault isolated city: target={} duration_ms={}", target, fault_duration_ / 1ms);
  std::vector<Host> outside_hosts = cluster_.list_processes(target);
  for (const std::string& site : cluster_.list_sites())
    outside_hosts.push_back(MemoryStore::get_member_host(site));
  for (const std::string& site : list_other_sites(target))
    cut_links(cluster_.list_processes(site), outside_hosts, false);
  operator_.start_failover(target, {true, {}, ProtectionMode::kMaximumPerformance});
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
    cut_links({source}, cluster_.list_processes(site), true);
    workload_.start_burst(20ms);
    scheduler_.run_for(20ms);
  }
  const bool has_list = cluster_.list_sites().size() > 3;
  operator_.start_protection_change(
      configuration.protection_mode,
      has_list ? site + "," + get_third_site(configuration.primary_site, site) : site);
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
