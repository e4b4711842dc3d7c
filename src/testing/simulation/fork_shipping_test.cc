// Shipping between two forks that have the same epoch number.

#include "cluster/shipping/messages.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

void set_site_pause(Scenario& scenario, const std::vector<std::string>& sites, bool is_paused) {
  for (const std::string& site : sites) {
    for (const Host& host : scenario.cluster.list_processes(site))
      is_paused ? scenario.cluster.pause_host(host) : scenario.cluster.resume_host(host);
    scenario.cluster.get_store().change_down_count(site, is_paused ? 1 : -1);
  }
}

TEST(ForkShippingTest, StandbyGetsNoRedoFromThePrimaryOfAnotherFork) {
  check_scenario(
      [](Scenario& scenario) {
        const Host foreign_shipper{"a", {1}};
        const Host ingest{"c"};
        // The history checker permits no commits on two primaries, so the forks write only heartbeats.
        scenario.workload.stop_clients();
        scenario.cluster.get_store().disable_anomalies();
        scenario.cluster_operator.set_repair_percent(0);
        scenario.run_for(1s);
        // Site c follows the epoch of b without a frame of it, so its streams stay prefixes of those of a.
        scenario.set_shipping_cut(true, {"c"}, "b");
        set_site_power(scenario, {"a"}, false);
        scenario.run_until_primary("b");
        scenario.run_for(1s);

        set_isolation(scenario, "a", true);
        set_site_pause(scenario, {"b", "c"}, true);
        set_site_power(scenario, {"a"}, true);
        ASSERT_TRUE(try_forced_promotion(scenario, "a", {"b", "c"}));
        set_site_pause(scenario, {"b", "c"}, false);

        Network& network = scenario.environment.get_network();
        const auto shipped_size = std::make_shared<size_t>();
        const auto acknowledged_epoch = std::make_shared<Epoch>();
        network.add_observer([=](const Host& source, const Host& destination, const Message& message) {
          if (source == foreign_shipper && message.type == RedoChunk::kType)
            *shipped_size += message.payload.size();
          if (destination == foreign_shipper && message.type == Acknowledgement::kType)
            *acknowledged_epoch = decode_value<Acknowledgement>(message.header).value().identity.epoch;
        });
        // Without the status of site c, site a does not detect the fork.
        network.set_service_cut(foreign_shipper, ingest, Service::kStorage, true);
        network.heal_link(foreign_shipper, ingest);
        network.heal_link(ingest, foreign_shipper);
        scenario.run_for(5s);
        EXPECT_EQ(*acknowledged_epoch, Epoch{2});
        EXPECT_EQ(*shipped_size, 0);
        network.cut_link(foreign_shipper, ingest);
        network.cut_link(ingest, foreign_shipper);
        network.set_service_cut(foreign_shipper, ingest, Service::kStorage, false);
        set_isolation(scenario, "a", false);
        scenario.set_shipping_cut(false, {"c"}, "b");
        scenario.cluster_operator.set_repair_percent(100);
        scenario.run_for(3s);
        if (!scenario.cluster_operator.is_primary_open()) scenario.cluster_operator.start_forced_recovery();
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
      }});
}

}  // namespace
}  // namespace redoguard
