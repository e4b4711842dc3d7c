// Snapshots of a site that repairs a page.

#include "testing/simulation/expected_failure.h"

namespace redoguard {
namespace {

constexpr const char* kDataFile = "data-000000";
const Host kApplierHost{"c", {1}};

Bytes read_data_file(Scenario& scenario, const std::string& site) {
  const SimulatedFile file = scenario.cluster.get_disk(site).copy_image().at(kDataFile);
  Bytes content(file.get_size(), '\0');
  file.read_range(0, content);
  return content;
}

// Damages the pages of site c whose versions the other sites have overwritten.
void damage_outdated_pages(Scenario& scenario) {
  const Bytes old_content = read_data_file(scenario, "c");
  const Bytes new_content = read_data_file(scenario, "b");
  for (size_t offset = 0; offset + kPageSize <= std::min(old_content.size(), new_content.size());
       offset += kPageSize) {
    const Scn old_scn = load_unaligned<PageHeader>(old_content.data() + offset).scn;
    if (old_scn != Scn{} && old_scn < load_unaligned<PageHeader>(new_content.data() + offset).scn)
      scenario.cluster.get_disk("c").flip_bit(kDataFile, offset + 100);
  }
}

void set_repair_cut(Scenario& scenario, bool is_cut) {
  for (const Host& host : scenario.cluster.list_instances()) {
    if (host.site != "c")
      scenario.environment.get_network().set_service_cut({"c"}, host, Service::kApplier, is_cut);
  }
}

TEST(PageRepairTest, YoungSnapshotSurvivesARepairThatRestartsApply) {
  const auto script = [](Scenario& scenario) {
    const auto get_storage_status = [&] {
      return scenario.cluster_operator.get_status().state.statuses.at("c").storage;
    };
    scenario.cluster.get_store().disable_anomalies();
    scenario.cluster_operator.set_repair_percent(0);
    scenario.workload.stop_clients();
    scenario.run_for(1s);
    scenario.cluster.stop_host(kApplierHost);
    ASSERT_TRUE(scenario.workload.wait_for_commit(5s));
    scenario.run_for(1s);
    damage_outdated_pages(scenario);
    set_repair_cut(scenario, true);
    scenario.cluster.start_host(kApplierHost);
    scenario.run_for(3s);
    ASSERT_FALSE(get_storage_status().corruptions.is_empty());
    const FencingToken applier_token = get_storage_status().view.applier.token;
    const auto has_rows = std::make_shared<std::optional<bool>>();
    scenario.workload.submit_query(
        kApplierHost, {.scans_accounts = true},
        [has_rows](const CompletedRead* read) { *has_rows = read != nullptr; }, 4s);
    scenario.run_for(100ms);
    ASSERT_TRUE(scenario.workload.wait_for_commit(1s));
    scenario.run_for(700ms);
    ASSERT_FALSE(has_rows->has_value());
    set_repair_cut(scenario, false);
    scenario.run_for(2500ms);
    ASSERT_TRUE(get_storage_status().corruptions.is_empty());
    ASSERT_NE(get_storage_status().view.applier.token, applier_token);
    ASSERT_TRUE(scenario.environment.get_scheduler().run_until([&] { return has_rows->has_value(); }, 10s));
    if (!**has_rows) throw Violation("{}the read has failed after the repair", kExpectedFailurePrefix);
    scenario.cluster_operator.set_repair_percent(100);
  };
  check_scenario_with_expected_failure(script, {.adjust_settings = [](ClusterSettings& settings) {
                                         settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
                                         ApplierSettings& applier = settings.instance.applier;
                                         applier.checkpoint_interval = applier.idle_checkpoint_interval =
                                             100ms;
                                       }});
}

}  // namespace
}  // namespace redoguard
