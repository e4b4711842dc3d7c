// Faults while the primary has no store, so that only its standby grants the write lease. In some of them the
// other sites keep the store, and promote one of themselves.

#include <spdlog/spdlog.h>

#include "testing/simulation/fault_injector.h"

namespace redoguard {

void FaultInjector::cut_off_store(const std::vector<std::string>& sites) {
  std::vector<Host> members;
  std::ranges::transform(cluster_.list_sites(), std::back_inserter(members), MemoryStore::get_member_host);
  for (const std::string& site : sites) cut_links(cluster_.list_processes(site), members, false);
}

void FaultInjector::cut_service(const std::vector<Host>& sources, const std::vector<Host>& destinations,
                                Service service) {
  for (const Host& source : sources) {
    for (const Host& destination : destinations) {
      network_.set_service_cut(source, destination, service, true);
      schedule_recovery([=, this] { network_.set_service_cut(source, destination, service, false); });
    }
  }
}

void FaultInjector::run_repeated_load(Duration duration) {
  for (const Duration end_time = scheduler_.get_time() + duration; scheduler_.get_time() < end_time;) {
    run_load();
    scheduler_.run_for(scheduler_.draw_duration(100ms, 600ms));
  }
}

// Afterwards the other sites can ask the agents of `target`, but its announcements of the record are lost.
void FaultInjector::force_promotion_beside_city(const std::string& target,
                                                const ClusterConfiguration& configuration) {
  const std::vector<Host> instances = cluster_.list_instances(target);
  std::vector<Host> other_instances;
  for (const std::string& site : list_other_sites(target)) {
    cut_links(cluster_.list_processes(site), {Host{target}}, false);
    cut_links(instances, {Host{site}}, false);
    std::ranges::copy(cluster_.list_instances(site), std::back_inserter(other_instances));
  }
  const uint64_t first_fault_id = last_fault_id_ + 1;
  cut_links(instances, other_instances, false);
  const uint64_t end_fault_id = last_fault_id_ + 1;
  cut_off_store(list_other_sites(target));
  scheduler_.run_for(scheduler_.draw_duration(0ms, 1500ms));
  FailoverOptions options{true, {}, ProtectionMode::kMaximumPerformance};
  options.storage_off_sites = {configuration.synchronous_site};
  operator_.start_failover(target, options);
  // The statement must be true until the target has accepted it.
  operator_.wait_for_commands();
  scheduler_.run_for(scheduler_.draw_duration(0ms, 1500ms));
  for (const Host& source : instances) {
    for (const Host& destination : other_instances) network_.reset_connections(source, destination);
  }
  for (uint64_t fault_id = first_fault_id; fault_id < end_fault_id; ++fault_id) end_fault(fault_id);
}

void FaultInjector::restart_standby_without_store() {
  if (!restore_cluster() || !operator_.get_configuration().requires_standby()) return;
  const ClusterConfiguration configuration = operator_.get_configuration();
  const Host standby{configuration.synchronous_site};
  const std::string other_site = get_asynchronous_site();
  const SimulatedDisk::Image image = cluster_.get_disk(standby.site).copy_image();
  const bool has_old_disk = may_lose_disk() && scheduler_.draw_percent(50);
  const bool has_promotion = scheduler_.draw_percent(50);
  spdlog::info("fault standby restart without the store: has_old_disk={} has_promotion={}", has_old_disk,
               has_promotion);
  operator_.set_repair_percent(0);
  scheduler_.run_for(1s);
  fault_duration_ = kUntilEnded;
  cut_off_store(has_promotion || scheduler_.draw_percent(30) ? std::vector{configuration.primary_site}
                                                             : cluster_.list_sites());
  run_repeated_load(scheduler_.draw_duration(0ms, 1500ms));
  if (has_promotion && allows_disk_loss_) {
    operator_.start_failover(standby.site, {});
    scheduler_.run_for(scheduler_.draw_duration(0ms, 600ms));
  }
  cluster_.stop_host(standby);
  if (has_promotion && !allows_disk_loss_) force_promotion_beside_city(other_site, configuration);
  if (scheduler_.draw_percent(25)) {
    fault_duration_ = draw_fault_duration();
    stop_hosts({scheduler_.draw_element(cluster_.list_instances())});
  }
  fault_duration_ = scheduler_.draw_duration(1ms, 500ms);
  has_old_disk ? restore_disk(standby.site, image) : stop_hosts({standby});
  cluster_.start_host(standby);
  run_repeated_load(3s);
  end_all_faults();
  operator_.set_repair_percent(100);
}

// The target may store its promotion before or after `switchover_timeout`, which the primary's outage
// exceeds.
void FaultInjector::lose_store_in_switchover() {
  if (!restore_cluster() || !operator_.get_configuration().requires_standby()) return;
  const std::string primary = operator_.get_configuration().primary_site;
  const std::string target = draw_other_site(primary);
  spdlog::info("fault store outage in a switchover: target={}", target);
  const uint64_t last_step = role_step_count_ + 1 + scheduler_.draw_below(4);
  operator_.start_switchover(target);
  scheduler_.run_until([&] { return role_step_count_ >= last_step; }, 2s);
  scheduler_.run_for(scheduler_.draw_duration(0ms, scheduler_.draw_element({1ms, 100ms})));
  const Duration timeout = cluster_.get_settings().instance.agent.switchover_timeout;
  fault_duration_ = timeout + scheduler_.draw_duration(500ms, 2s);
  cut_off_store({primary});
  const Duration outage_duration = fault_duration_;
  if (scheduler_.draw_percent(50)) {
    // The target sees only the store for a while.
    for (const std::string& site : list_other_sites(target))
      cut_service(cluster_.list_instances(target), cluster_.list_instances(site), Service::kAgent);
    fault_duration_ = timeout + scheduler_.draw_duration(-300ms, 700ms);
    pause_hosts(cluster_.list_instances(target));
  } else {
    fault_duration_ = timeout + scheduler_.draw_duration(-300ms, 700ms);
  }
  std::vector<std::string> sites = list_other_sites(primary);
  if (scheduler_.draw_percent(30)) std::erase(sites, target);
  cut_off_store(sites);
  run_repeated_load(outage_duration);
}

// Grants are extended or relayed, and any fault or promotion follows.
void FaultInjector::disturb_grants_without_store() {
  const ClusterConfiguration configuration = operator_.get_configuration();
  std::vector<Host> sources = cluster_.list_instances(configuration.primary_site);
  if (scheduler_.draw_percent(50)) sources = {scheduler_.draw_element(sources)};
  const Duration delay = scheduler_.draw_percent(50) ? scheduler_.draw_duration(50ms, 700ms) : 0ms;
  spdlog::info("fault disturbed grants: source_count={} delay_ms={}", sources.size(), delay / 1ms);
  fault_duration_ = scheduler_.draw_duration(2s, 5s);
  cut_off_store({configuration.primary_site});
  const Host standby{configuration.synchronous_site};
  if (delay == 0ms) {
    cut_links(sources, {standby}, false);
  } else {
    for (const Host& source : sources) {
      Link& link = network_.get_link(source, standby);
      link.extra_delay += delay;
      schedule_recovery([&link, delay] { link.extra_delay -= delay; });
    }
  }
  run_repeated_load(1200ms);
  if (scheduler_.draw_percent(50)) return;
  // The primary learns of the promotion only when its grants end.
  for (const std::string& site : list_other_sites(configuration.primary_site))
    cut_links(cluster_.list_processes(site), cluster_.list_processes(configuration.primary_site), true);
  operator_.start_failover(standby.site, {});
  run_repeated_load(1200ms);
}

}  // namespace redoguard
