// Sequences of faults after which sites, disks or members of the configuration store return with an outdated
// state. Independent faults almost never form them: each needs several steps in order, and outlasts timeouts.

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"
#include "common/protocol/early_shipping_messages.h"
#include "testing/simulation/fault_injector.h"

namespace redoguard {

// The survivor may have missed epochs. Each further round promotes a site that may not know of the last one.
void FaultInjector::lose_city() {
  if (!restore_cluster()) return;
  std::string survivor = get_asynchronous_site();
  spdlog::info("fault lost city: survivor={}", survivor);
  if (scheduler_.draw_percent(60)) miss_epochs(survivor);
  if (scheduler_.draw_percent(15)) attempt_false_statement(survivor);
  if (!force_promotion(survivor, list_other_sites(survivor))) {
    throw Violation("no progress: failover with --sites-off: {}", operator_.describe_status());
  }
  return_other_sites(survivor);
  for (int count = scheduler_.draw_element({0, 0, 1, 2}); count > 0; --count) {
    survivor = scheduler_.draw_element(cluster_.list_sites());
    spdlog::info("fault repeated forced promotion: site={}", survivor);
    force_promotion(survivor, list_other_sites(survivor));
    return_other_sites(survivor);
  }
}

// The sites that return cannot know whether the absent one was promoted.
void FaultInjector::restart_without_one_site() {
  if (!restore_cluster()) return;
  const std::string absent_site = scheduler_.draw_element(cluster_.list_sites());
  spdlog::info("fault restart without one site: absent_site={}", absent_site);
  run_load();
  for (const std::string& site : cluster_.list_sites()) {
    fault_duration_ = site == absent_site ? kUntilEnded : scheduler_.draw_duration(1ms, 500ms);
    cut_power(site);
  }
  scheduler_.run_for(1s);
  operator_.wait_for_status();
  if (!scheduler_.run_until([&] { return operator_.is_primary_open(); }, 7s)) {
    // The choice of a successor for a lost primary is the operator's.
    const bool is_primary_absent = absent_site == operator_.get_configuration().primary_site;
    if (!(is_primary_absent ? force_promotion(draw_other_site(absent_site), {absent_site})
                            : follow_advice())) {
      throw Violation("no progress: restart without one site: {}", operator_.describe_status());
    }
  }
  run_load();
  end_all_faults();
}

// Two sites change roles without the third. One of them forgets that, and then reaches only the third.
void FaultInjector::form_outdated_majority() {
  if (!restore_cluster()) return;
  const ClusterConfiguration configuration = operator_.get_configuration();
  const std::string outdated_site = draw_site();
  const std::string restored_site = draw_other_site(outdated_site);
  const std::string current_site = get_third_site(outdated_site, restored_site);
  spdlog::info("fault outdated majority: outdated_site={} restored_site={}", outdated_site, restored_site);
  fault_duration_ = kUntilEnded;
  isolate_hosts(cluster_.list_hosts(outdated_site));
  run_load();
  const MemoryStore::Image member_image = cluster_.get_store().copy_image(restored_site);
  const SimulatedDisk::Image disk_image = cluster_.get_disk(restored_site).copy_image();
  if (outdated_site == configuration.synchronous_site) {
    operator_.start_protection_change(configuration.protection_mode, get_asynchronous_site());
  } else if (outdated_site != configuration.primary_site) {
    operator_.start_switchover(configuration.synchronous_site);
  }
  operator_.wait_for_commands();
  workload_.wait_for_commit(3s);
  run_load();

  cut_power(restored_site);
  cluster_.get_store().restore_image(restored_site, member_image);
  if (!is_mutation_enabled(Mutation::kVoteWithOldStoreMember))
    cluster_.get_store().suspend_vote(restored_site);
  if (configuration.protection_mode == ProtectionMode::kMaximumProtection && scheduler_.draw_percent(50)) {
    restore_disk(restored_site, disk_image);
  }
  end_all_faults();
  fault_duration_ = scheduler_.draw_duration(1s, 8s);
  isolate_hosts(cluster_.list_hosts(current_site));
  for (const Host& first : cluster_.list_processes(restored_site)) {
    for (const Host& second : cluster_.list_processes(outdated_site))
      network_.reset_connections(first, second);
  }
  if (scheduler_.draw_percent(50)) stop_hosts(cluster_.list_processes(restored_site));
  workload_.wait_for_commit(fault_duration_);
}

void FaultInjector::restore_old_disks() {
  if (!restore_cluster()) return;
  std::map<std::string, SimulatedDisk::Image> images;
  std::map<std::string, Scn> held_scns;  // After the fault, the site's disk holds every commit up to this.
  const auto get_watermark = [&](const std::string& site) {
    return operator_.get_status().state.statuses.at(site).get_watermark();
  };
  for (int count = scheduler_.draw_element({2, 3, 4}); count > 0; --count) {
    const std::string site = draw_site();
    images[site] = cluster_.get_disk(site).copy_image();
    held_scns[site] = get_watermark(site);
    scheduler_.draw_percent(15) ? begin_lossless_epoch() : run_load();
    restore_cluster();
  }
  for (const std::string& site : cluster_.list_sites()) held_scns.try_emplace(site, get_watermark(site));

  const ClusterConfiguration configuration = operator_.get_configuration();
  const bool is_standby_restored = images.contains(configuration.synchronous_site);
  if (images.contains(configuration.primary_site) &&
      (is_standby_restored || configuration.protection_mode != ProtectionMode::kMaximumProtection)) {
    // One standby that kept running is enough for a restart; otherwise both must be consulted.
    const auto [lower_scn, higher_scn] =
        std::minmax(held_scns.at(configuration.synchronous_site), held_scns.at(get_asynchronous_site()));
    history_.losses.push_back({.end_epoch_index = cluster_.get_epoch_tracker().get_epochs().size(),
                               .last_kept_scn = std::max(held_scns.at(configuration.primary_site),
                                                         is_standby_restored ? higher_scn : lower_scn)});
  }
  spdlog::info("fault old disks: site_count={}", images.size());
  for (const auto& [site, image] : images) {
    fault_duration_ = draw_fault_duration();
    restore_disk(site, image);
  }
}

// The primary and its synchronous standby each lose frames that the other has flushed. One disk may be old
// too.
void FaultInjector::lose_unflushed_redo() {
  const bool has_old_disk =
      allows_disk_loss_ && scheduler_.draw_percent(40) && restore_cluster() &&
      operator_.get_configuration().protection_mode == ProtectionMode::kMaximumProtection;
  const ClusterConfiguration configuration = operator_.get_configuration();
  const std::vector sites{configuration.primary_site, configuration.synchronous_site};
  spdlog::info("fault unflushed redo: has_old_disk={}", has_old_disk);
  const std::string restored_site = scheduler_.draw_element(sites);
  const SimulatedDisk::Image image = cluster_.get_disk(restored_site).copy_image();
  if (scheduler_.draw_percent(50)) cut_site_link(configuration.primary_site, get_asynchronous_site());
  run_load();
  for (const std::string& site : sites)
    cluster_.get_disk(site).delay_requests(1 + scheduler_.draw_below(8), 400ms);
  if (!has_old_disk && scheduler_.draw_percent(30)) request_synchronous_standby();
  run_load();
  if (scheduler_.draw_percent(40)) crash_triggers_[ExtendStream::kType] = 1 + scheduler_.draw_below(2);
  for (const std::string& site : sites) {
    fault_duration_ = draw_fault_duration();
    cut_power(site);
    if (has_old_disk && site == restored_site) restore_disk(site, image);
  }
}

// A restarted applier repeats redo that its site has already shown to readers.
void FaultInjector::restart_standby_during_takeover() {
  const std::string site = draw_other_site(operator_.get_configuration().primary_site);
  spdlog::info("fault standby restart during a takeover: site={}", site);
  fault_duration_ = scheduler_.draw_duration(1ms, 1s);
  stop_hosts(cluster_.list_instances(site));
  lose_primary();
}

void FaultInjector::begin_lossless_epoch() {
  const ClusterConfiguration configuration = operator_.get_configuration();
  if (scheduler_.draw_percent(60)) {
    operator_.start_switchover(configuration.synchronous_site);
    operator_.wait_for_commands();
  } else {
    fault_duration_ = scheduler_.draw_duration(1ms, 100ms);
    stop_hosts({Host{configuration.primary_site}});
  }
  workload_.wait_for_commit(2s);
  run_load();
}

// `site` stays isolated until all faults end.
void FaultInjector::miss_epochs(const std::string& site) {
  const auto isolate_site = [&] {
    fault_duration_ = kUntilEnded;
    isolate_hosts(cluster_.list_hosts(site));
  };
  isolate_site();
  run_load();
  for (uint64_t count = scheduler_.draw_below(4); count > 0; --count) {
    spdlog::info("fault missed epoch: site={}", site);
    if (scheduler_.draw_percent(70)) {
      begin_lossless_epoch();
      continue;
    }
    const std::string target = draw_other_site(site);
    force_promotion(target, list_other_sites(target));
    end_all_faults();
    isolate_site();
    scheduler_.run_for(scheduler_.draw_duration(1s, 4s));
  }
}

void FaultInjector::return_other_sites(const std::string& promoted_site) {
  if (scheduler_.draw_percent(30)) {
    spdlog::info("fault restart of a promoted site: site={}", promoted_site);
    fault_duration_ = draw_fault_duration();
    scheduler_.draw_percent(50) ? cut_power(promoted_site) : stop_hosts({Host{promoted_site}});
    scheduler_.run_for(scheduler_.draw_duration(0s, 3s));
    if (scheduler_.draw_percent(50)) follow_advice();
  }
  end_all_faults();
  const uint64_t cut_percent = scheduler_.draw_element({0, 50, 100});
  const Duration cut_duration = scheduler_.draw_duration(500ms, 6s);
  for (const std::string& site : list_other_sites(promoted_site)) {
    fault_duration_ = draw_fault_duration() / 2;
    cut_power(site);
    if (!scheduler_.draw_percent(cut_percent)) continue;
    spdlog::info("fault return without a link: site={} duration_ms={}", site, cut_duration / 1ms);
    fault_duration_ = cut_duration;
    cut_links(cluster_.list_hosts(site), cluster_.list_hosts(promoted_site), false);
  }
  scheduler_.run_for(scheduler_.draw_duration(0s, cut_duration));
}

// One process of a site that the operator calls off is still running, and the command can reach it.
void FaultInjector::attempt_false_statement(const std::string& site) {
  const std::vector<std::string> sites_off = list_other_sites(site);
  const Host running_host = draw_process(scheduler_.draw_element(sites_off));
  if (cluster_.get_node(running_host).process == nullptr) return;
  spdlog::info("fault false statement: running_host={}", running_host.get_name());
  fault_duration_ = kUntilEnded;
  for (const std::string& other : sites_off) {
    std::vector<Host> hosts = cluster_.list_processes(other);
    std::erase(hosts, running_host);
    stop_hosts(hosts);
    stop_store_member(other);
  }
  scheduler_.run_for(scheduler_.draw_duration(0s, 2s));
  operator_.wait_for_commands();
  operator_.start_failover(site, {true, sites_off, ProtectionMode::kMaximumPerformance});
  operator_.wait_for_commands();
  if (is_writable(site)) throw Violation("--sites-off accepted: running_host={}", running_host.get_name());
}

bool FaultInjector::follow_advice() {
  operator_.wait_for_status();
  const std::optional<SimulatedOperator::AdvisedFailover> advice = operator_.find_advised_failover();
  if (advice) spdlog::info("operator follows the advice of the status: site={}", advice->site);
  return advice && force_promotion(advice->site, advice->sites_off);
}

bool FaultInjector::force_promotion(const std::string& site, const std::vector<std::string>& sites_off) {
  has_stated_sites_off_ = true;
  fault_duration_ = kUntilEnded;
  for (const std::string& other : sites_off) cut_power(other);
  FailoverOptions options{true, sites_off};
  if (scheduler_.draw_percent(85)) options.protection_mode = ProtectionMode::kMaximumPerformance;
  operator_.interrupt_commands();
  for (int attempt = 0; attempt < 3; ++attempt) {
    operator_.start_failover(site, options);
    operator_.wait_for_commands();
    if (is_writable(site)) {
      run_load();
      return true;
    }
    scheduler_.run_for(1s);
  }
  return false;
}

}  // namespace redoguard
