// The retention of redo after an instance has failed between the parts of a transaction.

#include "testing/simulation/frame_checker.h"
#include "testing/simulation/test_scenario.h"

namespace redoguard {
namespace {

SimulationOptions make_abandoned_parts_options() {
  return {.adjust_settings = [](ClusterSettings& settings) {
    settings.sites = {{"a", 2}, {"b", 2}, {"c", 1}};
    settings.instance.writer.max_unsliced_work_count = 0;
    settings.instance.writer.max_undivided_size = 0;
    settings.instance.writer.record_part_size = 1;
    settings.instance.applier.checkpoint_interval = 1s;
    settings.instance.applier.idle_checkpoint_interval = 1s;
  }};
}

void submit_large_transaction(SimulatedCluster::Node& node) {
  SqlTransaction transaction{{{"CREATE TABLE documents (id bigint PRIMARY KEY, content text)"}}};
  for (uint64_t id = 0; id < 1000; ++id)
    transaction.statements.push_back({"INSERT INTO documents VALUES ($1, $2)", {id, std::string(200, 'x')}});
  node.session_loop->post_task([&node, transaction] {
    node.submitter(transaction, node.session_loop->get_wall_time(),
                   std::bind_front(&Instance::submit_commit, node.instance.get()),
                   [](const CommitResult&) {});
  });
}

// Returns the writer and the SCN of its first part. The disk of site b then hangs.
std::pair<Host, Scn> write_first_parts(Scenario& scenario) {
  scenario.cluster.get_store().disable_anomalies();
  scenario.workload.stop_clients();
  scenario.cluster.stop_collectors();
  scenario.run_for(2s);
  const auto first_scn = std::make_shared<Scn>();
  const auto writer = std::make_shared<Host>();
  observe_part_markers(scenario.environment.get_network(), [=](const Host& source, const PartMarker& marker) {
    if (source.site != "a") return;
    *writer = source;
    *first_scn = marker.first_scn;
  });
  // The writer waits for the protection of its first parts.
  scenario.cluster.get_disk("b").set_hanging(true);
  submit_large_transaction(scenario.cluster.get_node({"a", {2}}));
  EXPECT_TRUE(scenario.environment.get_scheduler().run_until([&] { return *first_scn != Scn{}; }, 500ms));
  scenario.run_for(50ms);
  return {*writer, *first_scn};
}

void expect_released_parts(Scenario& scenario, const Host& writer, Scn first_scn) {
  const auto has_rollback_part = std::make_shared<bool>();
  observe_part_markers(scenario.environment.get_network(), [=](const Host&, const PartMarker& marker) {
    *has_rollback_part |= marker.is_rollback && marker.first_scn == first_scn;
  });
  scenario.run_for(8s);
  EXPECT_TRUE(*has_rollback_part);
  for (const std::string& site : scenario.cluster.list_sites()) {
    RpcClient storage(scenario.cluster_operator.get_loop(), {site});
    Scn start_scn;
    storage.send_request(GetStorageStatus{}, 1s, [&](const Result<StorageStatus>& status) {
      start_scn = status.value().checkpoint.starts.at(get_own_stream(writer.instance)).scn;
    });
    scenario.run_for(1s);
    EXPECT_GT(start_scn.value, first_scn.value) << "site=" << site;
  }
}

void check_writer_failure(bool restarts_immediately) {
  check_scenario(
      [=](Scenario& scenario) {
        const auto [writer, first_scn] = write_first_parts(scenario);
        scenario.cluster.stop_host(writer);
        scenario.cluster.get_disk("b").set_hanging(false);
        if (restarts_immediately) scenario.cluster.start_host(writer);
        expect_released_parts(scenario, writer, first_scn);
        if (!restarts_immediately) scenario.cluster.start_host(writer);
      },
      make_abandoned_parts_options());
}

TEST(AbandonedPartsTest, RestartedInstanceReleasesThem) { check_writer_failure(true); }

TEST(AbandonedPartsTest, AdopterOfTheStreamReleasesThem) { check_writer_failure(false); }

TEST(AbandonedPartsTest, WaitingTransactionKeepsItsParts) {
  check_scenario(
      [](Scenario& scenario) {
        const std::shared_ptr<bool> has_open_parts = scenario.observe_message(OpenParts::kType);
        write_first_parts(scenario);
        const auto markers = std::make_shared<std::vector<PartMarker>>();
        observe_part_markers(scenario.environment.get_network(),
                             [=](const Host&, const PartMarker& marker) { markers->push_back(marker); });
        scenario.run_for(200ms);
        EXPECT_TRUE(*has_open_parts);
        scenario.cluster.get_disk("b").set_hanging(false);
        scenario.run_for(5s);
        EXPECT_GT(std::ranges::count(*markers, PartMarker::Kind::kFinal, &PartMarker::kind), 0);
        EXPECT_TRUE(std::ranges::none_of(*markers, &PartMarker::is_rollback));
      },
      make_abandoned_parts_options());
}

}  // namespace
}  // namespace redoguard
