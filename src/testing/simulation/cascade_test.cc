// Shipping to the distant standby through the synchronous one, and the return to the direct route.

#include "cluster/shipping/messages.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

// The bytes of redo that each site has sent to site c.
using SentSizes = std::map<std::string, uint64_t>;

void use_cascade(ClusterSettings& settings) {
  settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
  settings.instance.shipping = {
      .is_assistance_enabled = false, .min_cascade_rate = 0, .cascade_retry_delay = 200ms};
}

// Returns the sizes during a load that site c has published.
SentSizes measure_sent_sizes(Scenario& scenario) {
  const auto sizes = std::make_shared<SentSizes>();
  scenario.environment.get_network().add_observer(
      [sizes](const Host& source, const Host& destination, const Message& message) {
        if (message.type == RedoChunk::kType && destination.site == "c")
          (*sizes)[source.site] += message.payload.size();
      });
  scenario.run_load(100ms);
  scenario.run_until_next_commit_is_published("c");
  return *sizes;
}

void start_cascade(Scenario& scenario) {
  scenario.cluster.get_store().disable_anomalies();
  scenario.run_for(2s);
  SentSizes sizes = measure_sent_sizes(scenario);
  EXPECT_GT(sizes["b"], 0);
  EXPECT_EQ(sizes["a"], 0);
}

TEST(CascadeTest, DirectRouteReplacesACutLinkBetweenTheStandbysUntilItHeals) {
  check_scenario(
      [](Scenario& scenario) {
        start_cascade(scenario);
        scenario.set_cut("b", "c", true);
        EXPECT_GT(measure_sent_sizes(scenario)["a"], 0);
        scenario.set_cut("b", "c", false);
        scenario.run_for(5s);
        EXPECT_EQ(measure_sent_sizes(scenario)["a"], 0);
      },
      {.adjust_settings = use_cascade});
}

TEST(CascadeTest, DistantStandbyFollowsThroughACrashOfTheSourceAndAFailover) {
  check_scenario(
      [](Scenario& scenario) {
        start_cascade(scenario);
        scenario.run_load(20ms);
        scenario.cluster.stop_host({"b"});
        scenario.run_load(20ms);
        scenario.cluster.start_host({"b"});
        scenario.run_for(1s);
        start_cascade(scenario);
        scenario.run_load(20ms);
        scenario.stop_site("a");
        scenario.run_until_primary("b");
        scenario.run_until_next_commit_is_published("c");
        scenario.start_site("a");
      },
      {.adjust_settings = use_cascade});
}

}  // namespace
}  // namespace redoguard
