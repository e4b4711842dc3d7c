// Forced promotions whose only fence is a synchronous standby that is empty, being seeded or being rewound.

#include <spdlog/spdlog.h>

#include "testing/simulation/fault_injector.h"

namespace redoguard {

void FaultInjector::promote_during_seed() {
  if (!restore_cluster() || !operator_.get_configuration().requires_standby()) return;
  const std::string target = get_asynchronous_site();
  operator_.set_repair_percent(0);
  run_load();
  fault_duration_ = scheduler_.draw_duration(1ms, 100ms);
  restore_disk(operator_.get_configuration().synchronous_site, {});
  promote_during_copy(target, SimulatedOperator::CopyKind::kSeed);
}

// A first forced promotion reaches only the old primary, and so names a deposed site as its synchronous
// standby. The old primary rejoins unnoticed, and is the target of the second one.
void FaultInjector::promote_during_rewind() {
  if (!restore_cluster()) return;
  const std::string old_primary = operator_.get_configuration().primary_site;
  const std::string successor = get_asynchronous_site();
  const std::vector<Host> instances = cluster_.list_instances(successor);
  operator_.set_repair_percent(0);
  fault_duration_ = kUntilEnded;
  for (const std::string& site : list_other_sites(successor)) {
    cut_links(cluster_.list_processes(successor),
              site == old_primary ? cluster_.list_instances(site) : cluster_.list_processes(site), false);
  }
  run_load();
  scheduler_.run_for(3s);
  operator_.start_failover(successor, {true, {}, ProtectionMode::kMaximumProtection});
  operator_.wait_for_commands();
  end_all_faults();
  for (const Host& host : instances) {
    network_.set_service_cut(host, {old_primary}, Service::kStorage, true);
    schedule_recovery([=, this] { network_.set_service_cut(host, {old_primary}, Service::kStorage, false); });
  }
  operator_.start_copy(old_primary, SimulatedOperator::CopyKind::kRejoin);
  operator_.wait_for_commands();
  promote_during_copy(old_primary, SimulatedOperator::CopyKind::kRejoin);
}

// The copy stops at a random step, and continues after the promotion on a machine that has not learned of it.
void FaultInjector::promote_during_copy(const std::string& target, SimulatedOperator::CopyKind kind) {
  // Meanwhile the primary names the standby's storage process as its grantor.
  scheduler_.run_for(2s);
  operator_.wait_for_status();
  const Host standby{operator_.get_configuration().synchronous_site};
  spdlog::info("fault promotion during a copy: target={} standby={}", target, standby.site);
  std::vector<Host> outside_hosts = cluster_.list_processes(target);
  std::vector<Host> city_hosts;
  for (const std::string& site : list_other_sites(target))
    std::ranges::copy(cluster_.list_processes(site), std::back_inserter(city_hosts));
  std::erase(city_hosts, standby);
  for (const std::string& site : cluster_.list_sites())
    outside_hosts.push_back(MemoryStore::get_member_host(site));
  fault_duration_ = kUntilEnded;
  cut_links(city_hosts, outside_hosts, false);
  scheduler_.run_for(1500ms);

  const uint64_t last_step = copy_step_count_ + scheduler_.draw_below(5);
  operator_.start_copy(standby.site, kind);
  scheduler_.run_until([&] { return copy_step_count_ >= last_step; }, 2s);
  if (scheduler_.draw_percent(50)) operator_.interrupt_commands();
  fault_duration_ = scheduler_.draw_duration(1s, 1900ms);
  cut_links({operator_.get_host()}, {standby}, false);
  operator_.set_max_command_count(3);
  operator_.start_failover(target, {true, {}, ProtectionMode::kMaximumPerformance});
  if (scheduler_.run_until([&] { return is_writable(target); }, 4s)) {
    fault_duration_ = kUntilEnded;
    cut_links({standby, operator_.get_host()}, outside_hosts, false);
    operator_.wait_for_commands();
    operator_.start_copy(standby.site, kind);
    for (int count = 0; count < 8; ++count) {
      scheduler_.run_for(400ms);
      run_load();
    }
  }
  end_all_faults();
  operator_.set_repair_percent(100);
}

}  // namespace redoguard
