#pragma once

// Runs one operator command in a scripted simulation, for tests that check its result.

#include "testing/simulation/test_scenario.h"

namespace redoguard {

// Calls `procedure` of an OperatorClient. Returns its summary, or "failed: " and its error message.
template <typename Procedure, typename... Arguments>
std::string run_command(Scenario& scenario, const OperatorSettings& settings, Procedure procedure,
                        Arguments... arguments) {
  OperatorClient client(
      scenario.cluster_operator.get_loop(), scenario.cluster.get_settings().sites,
      [&](EventLoop& loop) { return scenario.cluster.get_store().create_client(loop); }, settings);
  const auto output = std::make_shared<std::string>();
  (client.*procedure)(arguments..., [output](const Result<std::string>& result) {
    *output = result ? *result : "failed: " + result.error().message;
  });
  if (!scenario.environment.get_scheduler().run_until([&] { return !output->empty(); },
                                                      2 * settings.timeout + 10s))
    throw Violation("the command did not end: timeout_ms={}", settings.timeout / 1ms);
  return *output;
}

// Ends the store's anomalies, and waits until all sites follow one primary.
inline void settle_cluster(Scenario& scenario) {
  scenario.cluster.get_store().disable_anomalies();
  scenario.run_for(2s);
  const Duration start_time = scenario.environment.get_scheduler().get_time();
  if (!scenario.environment.get_scheduler().run_until(
          [&] { return scenario.cluster_operator.is_complete_since(start_time); }, 20s))
    throw Violation("the cluster is not healthy: {}", scenario.cluster_operator.describe_status());
}

// From the processes of `site` to all members of the store.
inline void set_store_cut(Scenario& scenario, const std::string& site, bool is_cut) {
  Network& network = scenario.environment.get_network();
  for (const Host& host : scenario.cluster.list_processes(site)) {
    for (const std::string& other : scenario.cluster.list_sites()) {
      const Host member = MemoryStore::get_member_host(other);
      is_cut ? network.cut_link(host, member) : network.heal_link(host, member);
      is_cut ? network.cut_link(member, host) : network.heal_link(member, host);
    }
  }
}

inline void require_commits(Scenario& scenario, Duration duration) {
  Scheduler& scheduler = scenario.environment.get_scheduler();
  for (const Duration end_time = scheduler.get_time() + duration; scheduler.get_time() < end_time;) {
    if (!scenario.workload.wait_for_commit(500ms))
      throw Violation("no commit: {}", scenario.cluster_operator.describe_status());
    scenario.run_for(100ms);
  }
}

inline void change_protection(Scenario& scenario, ProtectionMode mode, const std::string& synchronous_site) {
  const ClusterConfiguration& configuration = scenario.cluster_operator.get_configuration();
  for (int attempt = 0;
       configuration.protection_mode != mode || configuration.synchronous_site != synchronous_site;
       ++attempt) {
    if (attempt == 20)
      throw Violation("no protection change: {}", scenario.cluster_operator.describe_status());
    scenario.cluster_operator.start_protection_change(mode, synchronous_site);
    scenario.run_for(500ms);
  }
  scenario.cluster_operator.wait_for_commands();
}

}  // namespace redoguard
