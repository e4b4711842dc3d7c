// The time of a commit point while an evicted instance still holds its leases.

#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

const Host kEvictedInstance{"a", {1}};
const Host kSurvivor{"a", {2}};

void use_two_instances(ClusterSettings& settings) {
  settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
  settings.instance.log = {.reference_horizon = settings.instance.log.reference_horizon};
  settings.instance.shipping = {.is_assistance_enabled = false};
}

// Storage evicts the instance, which does not learn of it. Only that instance still reaches site c.
void set_unnoticed_eviction(Scenario& scenario, bool is_active) {
  Network& network = scenario.environment.get_network();
  const auto change_link = is_active ? &Network::cut_link : &Network::heal_link;
  for (const Host& source : {Host{"a"}, kSurvivor}) (network.*change_link)(source, kEvictedInstance);
  (network.*change_link)(kSurvivor, {"c", {1}});
  network.set_service_cut(kSurvivor, {"c"}, Service::kIngest, is_active);
  if (!is_active) return;
  RpcClient client(scenario.cluster_operator.get_loop(), {"a", {}, Service::kStorage});
  bool has_joined = false;
  client.send_request(JoinSite{kEvictedInstance.instance}, 1s, [&](const auto&) { has_joined = true; });
  EXPECT_TRUE(scenario.environment.get_scheduler().run_until([&] { return has_joined; }, 2s));
}

// The history checker compares the times of the snapshots of site c with the commits that site b has shown.
void check_lag_after_eviction(bool does_survivor_join_later) {
  check_scenario(
      [=](Scenario& scenario) {
        scenario.workload.stop_clients();
        scenario.cluster.get_store().disable_anomalies();
        // The first payment of a process reads the catalog, which would wait for the evicted lease.
        scenario.workload.submit_program(kSurvivor, scenario.workload.draw_payment(0), [](const auto&) {});
        scenario.run_for(500ms);
        if (does_survivor_join_later) scenario.cluster.pause_host(kSurvivor);
        scenario.run_for(2s);
        set_unnoticed_eviction(scenario, true);
        if (does_survivor_join_later) scenario.cluster.resume_host(kSurvivor);
        for (int step = 0; step < 30; ++step) {
          scenario.workload.submit_program(kSurvivor, scenario.workload.draw_payment(0), [](const auto&) {});
          for (const char* site : {"b", "c"})
            scenario.workload.submit_query({site, {1}}, {.scans_accounts = true}, [](const auto*) {});
          scenario.run_for(10ms);
        }
        set_unnoticed_eviction(scenario, false);
      },
      {.adjust_settings = use_two_instances});
}

TEST(LagTest, EvictedInstanceDoesNotVouchForTheStreamOfASurvivor) { check_lag_after_eviction(false); }

TEST(LagTest, StreamGetsNoRecordWhileItsEvictedAdopterVouchesForIt) { check_lag_after_eviction(true); }

}  // namespace
}  // namespace redoguard
