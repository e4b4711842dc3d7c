// Promotions without the store while a third site runs that only the command reaches.

#include "testing/simulation/test_commands.h"

namespace redoguard {
namespace {

void isolate_synchronous_site_c(Scenario& scenario) {
  change_protection(scenario, ProtectionMode::kMaximumPerformance, "c");
  scenario.run_for(2s);
  scenario.cluster_operator.set_repair_percent(0);
  set_isolation(scenario, "c", true);
}

// Site a returns and reaches only site b. Site c is not off, so nothing may open site a.
void expect_old_primary_closed(Scenario& scenario) {
  set_site_power(scenario, {"a"}, true);
  expect_no_service(scenario, {"a"}, 4s);
  scenario.cluster_operator.start_failover("a", {.accepts_data_loss = true});
  expect_no_service(scenario, {"a"}, 4s);
}

void interrupt_pending_promotion(Scenario& scenario) {
  const auto is_pending = std::make_shared<bool>();
  scenario.environment.get_network().add_observer(
      [is_pending](const Host& source, const Host&, const Message& message) {
        *is_pending |= source.site == "c" && message.type == UpdateSiteRecord::kType;
      });
  for (int attempt = 0; attempt < 10 && !*is_pending; ++attempt) {
    scenario.cluster_operator.start_failover("c", {true, {"a"}});
    scenario.environment.get_scheduler().run_until([&] { return *is_pending; }, 1s);
  }
  ASSERT_TRUE(*is_pending);
  scenario.cluster_operator.interrupt_commands();
}

void end_isolation(Scenario& scenario) {
  set_isolation(scenario, "c", false);
  scenario.cluster_operator.set_repair_percent(100);
}

TEST(SitesOffTest, ThirdSiteWithANewerRecordLearnsOfThePromotion) {
  check_scenario([](Scenario& scenario) {
    isolate_synchronous_site_c(scenario);
    change_protection(scenario, ProtectionMode::kMaximumProtection, "b");
    set_site_power(scenario, {"a"}, false);
    force_promotion(scenario, "c", {"a"});
    scenario.cluster_operator.wait_for_commands();
    expect_old_primary_closed(scenario);
    end_isolation(scenario);
  });
}

// The slow disk makes the command send requests between the cut and the opening of site c.
TEST(SitesOffTest, ThirdSiteLearnsTheEpochOfATargetThatOpensSlowly) {
  check_scenario([](Scenario& scenario) {
    isolate_synchronous_site_c(scenario);
    set_site_power(scenario, {"a"}, false);
    scenario.run_for(4s);
    scenario.cluster.get_disk("c").set_extra_latency(20ms);
    scenario.cluster_operator.start_failover("c", {true, {"a"}, ProtectionMode::kMaximumPerformance});
    scenario.cluster_operator.wait_for_commands();
    ASSERT_TRUE(is_writable(scenario, "c"));
    scenario.cluster.get_disk("c").set_extra_latency({});
    scenario.cluster_operator.wait_for_status();
    const SiteStatus& status = scenario.cluster_operator.get_status().state.statuses.at("b");
    EXPECT_EQ(status.control.newest_record->configuration.primary_site, "c");
    set_site_power(scenario, {"a"}, true);
    end_isolation(scenario);
  });
}

TEST(SitesOffTest, InterruptedPromotionOpensOnlyAfterTheThirdSiteHasLearnedOfIt) {
  check_scenario([](Scenario& scenario) {
    isolate_synchronous_site_c(scenario);
    set_site_power(scenario, {"a"}, false);
    scenario.run_for(4s);
    interrupt_pending_promotion(scenario);
    scenario.run_for(3s);
    scenario.expect_no_writable_instance("c");
    EXPECT_NE(scenario.cluster_operator.describe_status().find("site b has not learned"), std::string::npos);

    force_promotion(scenario, "c", {"a"});
    scenario.cluster_operator.interrupt_commands();
    expect_old_primary_closed(scenario);
    end_isolation(scenario);
  });
}

// Site a may have opened meanwhile on the evidence of site b, whose new disk no longer shows that.
TEST(SitesOffTest, InterruptedPromotionDoesNotFinishWithoutTheCommand) {
  check_scenario([](Scenario& scenario) {
    isolate_synchronous_site_c(scenario);
    set_site_power(scenario, {"a"}, false);
    scenario.run_for(4s);
    interrupt_pending_promotion(scenario);
    scenario.stop_site("b");
    scenario.cluster.get_disk("b").restore_image({});
    scenario.start_site("b");
    scenario.set_cut("b", "c", false);
    scenario.run_for(5s);
    scenario.expect_no_writable_instance("c");
    scenario.cluster_operator.start_failover("c", {.accepts_data_loss = true});
    scenario.run_for(3s);
    scenario.expect_no_writable_instance("c");

    force_promotion(scenario, "c", {"a"});
    scenario.set_cut("a", "c", false);
    set_site_power(scenario, {"a"}, true);
    scenario.cluster_operator.set_repair_percent(100);
  });
}

}  // namespace
}  // namespace redoguard
