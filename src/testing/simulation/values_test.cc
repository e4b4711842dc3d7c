// The life cycle of referenced values. Every simulation ends by reading all values on all sites.

#include <random>

#include "common/protocol/value_messages.h"
#include "testing/simulation/expected_failure.h"

namespace redoguard {
namespace {

constexpr uint64_t kSegmentSize = 64 * kKibibyte;
constexpr uint64_t kValueSize = 4000;
constexpr uint64_t kRowCount = 320;

std::string make_content(uint64_t row_id, uint64_t version) {
  std::mt19937_64 random(version * kRowCount + row_id);
  std::string content(kValueSize, '\0');
  std::ranges::generate(content, [&] { return static_cast<char>(' ' + random() % 95); });
  return content;
}

void shorten_life_cycle(ClusterSettings& settings) {
  settings.sites = {{"a", 2}, {"b", 1}, {"c", 1}};
  settings.storage.segment_size = kSegmentSize;
  settings.storage.max_retained_redo_size = 256 * kMebibyte;
  settings.set_reference_horizon(4096, 500ms);
  settings.instance.applier.checkpoint_interval = settings.instance.applier.idle_checkpoint_interval = 100ms;
  settings.collector = {.release_interval = 100ms, .release_delay = 0s, .min_free_disk_size = 0};
}

class ValueScenario : public Scenario {
 public:
  explicit ValueScenario(const ScenarioContext& context) : Scenario(context) { workload.stop_clients(); }

  std::shared_ptr<std::optional<CommitResult>> start_transaction(const SqlTransaction& transaction) {
    SimulatedCluster::Node& node = cluster.get_node({"a", {1}});
    auto result = std::make_shared<std::optional<CommitResult>>();
    const auto send_request = [&node](const CommitRequest& request, const CommitCallback& callback) {
      node.session_loop->post_task([=, &node] { node.instance->submit_commit(request, callback); });
    };
    node.submitter(transaction, node.session_loop->get_wall_time(), send_request,
                   [result](CommitResult value) { *result = std::move(value); });
    return result;
  }

  CommitResult commit_transaction(std::vector<SqlStatement> statements) {
    const auto result = start_transaction({std::move(statements)});
    wait_until("a commit", [&] { return result->has_value(); });
    if ((*result)->outcome != CommitOutcome::kCommitted) throw Violation("no commit: {}", (*result)->output);
    return **result;
  }

  void fill_table(const std::string& table, uint64_t batch_row_count = 16) {
    commit_transaction({{"CREATE TABLE " + table + " (id bigint PRIMARY KEY, content text)"}});
    std::vector<SqlStatement> statements;
    for (uint64_t row_id = 0; row_id < kRowCount; ++row_id) {
      statements.push_back({"INSERT INTO " + table + " VALUES ($1, $2)", {row_id, make_content(row_id, 0)}});
      if (statements.size() == batch_row_count) commit_transaction(std::exchange(statements, {}));
    }
  }

  void wait_until(std::string_view goal, const std::function<bool()>& condition) {
    if (!environment.get_scheduler().run_until(condition, 20s))
      throw Violation("timeout: waiting for {}", goal);
  }

  const StorageStatus& get_storage_status(const std::string& site) {
    return cluster_operator.get_status().state.statuses.at(site).storage;
  }

  CollectorStatistics get_statistics(const std::string& site) {
    return cluster.get_node({site, get_storage_status(site).view.applier.instance})
        .collector->get_statistics();
  }

  // Site c misses the DELETE, whose SCN is returned.
  Scn delete_rows_without_c(const std::string& table) {
    run_for(500ms);
    cluster.stop_host({"c", {1}});
    const Scn scn = commit_transaction({{"DELETE FROM " + table}}).scn;
    run_for(3s);
    return scn;
  }

  void promote_c() {
    set_site_power(*this, {"a", "b"}, false);
    cluster.start_host({"c", {1}});
    force_promotion(*this, "c", {"a", "b"});
    set_site_power(*this, {"a", "b"}, true);
  }
};

// The script must pass, and with `mutation` fail with a message that contains `expected_failure`.
void check_value_scenario(const std::function<void(ValueScenario&)>& script,
                          Mutation mutation = Mutation::kNone,
                          const std::string& expected_failure = "lost value",
                          const std::function<void(ClusterSettings&)>& adjust_settings = {}) {
  SimulationOptions options{.mutation = mutation};
  options.adjust_settings = [&](ClusterSettings& settings) {
    shorten_life_cycle(settings);
    if (adjust_settings) adjust_settings(settings);
  };
  const auto run_script = [&](const ScenarioContext& context) {
    ValueScenario scenario(context);
    script(scenario);
  };
  if (mutation == Mutation::kNone) return check_scenario(run_script, options);
  check_scenario_with_mutation(run_script, options, expected_failure);
}

// `script` returns a description of the known issue if a seed shows it.
void check_known_value_issue(const std::function<std::optional<std::string>(ValueScenario&)>& script) {
  check_scenario_with_expected_failure(
      [&](const ScenarioContext& context) {
        ValueScenario scenario(context);
        if (const std::optional<std::string> issue = script(scenario))
          throw Violation("{}{}", kExpectedFailurePrefix, *issue);
      },
      {.adjust_settings = [](ClusterSettings& settings) {
        shorten_life_cycle(settings);
        settings.storage.max_spare_redo_size = 0;
      }});
}

TEST(ValuesTest, SpaceSettlesAfterAPurgeATruncationADropAndSingleCommits) {
  check_value_scenario([](ValueScenario& scenario) {
    for (const char* table : {"purged", "truncated", "dropped"}) scenario.fill_table(table);
    scenario.fill_table("padded", 1);
    scenario.commit_transaction(
        {{"DELETE FROM purged WHERE id % 8 <> 0"}, {"TRUNCATE truncated"}, {"DROP TABLE dropped"}});
    scenario.run_for(10s);
    const uint64_t relocated_size = scenario.get_statistics("a").relocated_size;
    scenario.run_for(5s);
    EXPECT_EQ(scenario.get_statistics("a").relocated_size, relocated_size);
    for (const std::string& site : scenario.cluster.list_sites()) {
      const CollectorStatistics statistics = scenario.get_statistics(site);
      EXPECT_LE(statistics.stored_size.value(), statistics.live_size.value() * 3 / 2) << site;
      EXPECT_LE(relocated_size, 2 * *statistics.live_size);
    }
  });
}

TEST(ValuesTest, RelocationEndsAlthoughItsCopiesAreSparse) {
  check_value_scenario(
      [](ValueScenario& scenario) {
        scenario.fill_table("padded", 1);
        scenario.run_for(10s);
        const uint64_t relocated_size = scenario.get_statistics("a").relocated_size;
        EXPECT_GT(relocated_size, 0);
        scenario.run_for(5s);
        EXPECT_EQ(scenario.get_statistics("a").relocated_size, relocated_size);
      },
      Mutation::kNone, "", [](ClusterSettings& settings) { settings.collector.max_batch_row_count = 1; });
}

TEST(ValuesTest, CopiesAmongUnreferencedValuesAreRelocatedAgain) {
  const auto script = [](ValueScenario& scenario) {
    scenario.commit_transaction({{"CREATE TABLE drafts (id bigint PRIMARY KEY, content text)"}});
    scenario.fill_table("documents");
    scenario.run_for(2s);
    const uint64_t initial_size = scenario.get_statistics("a").relocated_size;
    scenario.commit_transaction({{"DELETE FROM documents WHERE id % 8 <> 0"}});
    std::vector<SqlStatement> statements(2 * kSegmentSize / kValueSize);
    for (uint64_t row_id = 0; row_id < statements.size(); ++row_id)
      statements[row_id] = {"INSERT INTO drafts VALUES ($1, $2)", {row_id, make_content(row_id, 1)}};
    statements.push_back({"DELETE FROM drafts"});
    scenario.wait_until("a relocation",
                        [&] { return scenario.get_statistics("a").relocated_size > initial_size; });
    // These outlast the relocation.
    for (int commit_count = 0; commit_count < 32; ++commit_count) scenario.commit_transaction(statements);
    scenario.run_for(6s);
    const CollectorStatistics statistics = scenario.get_statistics("a");
    // Batches of two rows are mostly padding, and a relocation must free more than two segments.
    EXPECT_LE(statistics.stored_size.value(), 4 * statistics.live_size.value() + 3 * kSegmentSize);
  };
  check_value_scenario(script, Mutation::kNone, "", [](ClusterSettings& settings) {
    // The copies and the transactions share one stream.
    settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
    settings.collector.max_batch_row_count = 2;
  });
}

// With one transaction per round trip, clients could write values faster than a relocation moves them.
TEST(ValuesTest, RelocationCommitsConcurrentlyOnceTheDiskIsNearlyFull) {
  const auto script = [](ValueScenario& scenario) {
    scenario.fill_table("documents");
    scenario.run_for(2s);
    const auto get_row_count = [&] { return scenario.get_statistics("a").relocated_row_count; };
    const uint64_t initial_row_count = get_row_count();
    scenario.commit_transaction({{"DELETE FROM documents WHERE id % 8 <> 0"}});
    uint64_t row_count = initial_row_count;
    uint64_t max_step_row_count = 0;
    scenario.wait_until("a relocation", [&] {
      const uint64_t previous_row_count = std::exchange(row_count, get_row_count());
      max_step_row_count = std::max(max_step_row_count, row_count - previous_row_count);
      return row_count >= initial_row_count + kRowCount / 10;
    });
    EXPECT_EQ(max_step_row_count, 16);
  };
  check_value_scenario(script, Mutation::kNone, "", [](ClusterSettings& settings) {
    settings.collector.max_batch_row_count = 1;
    settings.collector.min_free_disk_size = UINT64_MAX;
  });
}

TEST(ValuesTest, RelocationOfSmallValuesAmongOtherRedoFreesSpace) {
  constexpr uint64_t kSmallValueSize = 300;
  constexpr uint64_t kSmallRowCount = 8192;
  constexpr uint64_t kOriginalSize = kSmallRowCount * kSmallValueSize;
  const auto script = [&](ValueScenario& scenario) {
    scenario.commit_transaction({{"CREATE TABLE drafts (id bigint PRIMARY KEY, content text)"},
                                 {"CREATE TABLE messages (id bigint PRIMARY KEY, content text)"}});
    std::vector<SqlStatement> statements;
    for (uint64_t row_id = 0; row_id < kSmallRowCount; ++row_id) {
      const std::string content = make_content(row_id, 0).substr(0, kSmallValueSize);
      statements.push_back({"INSERT INTO messages VALUES ($1, $2)", {row_id, content}});
      if (statements.size() == 512) scenario.commit_transaction(std::exchange(statements, {}));
    }
    scenario.run_for(3s);
    const uint64_t initial_size = scenario.get_statistics("a").relocated_size;
    const auto get_copied_size = [&] { return scenario.get_statistics("a").relocated_size - initial_size; };
    scenario.commit_transaction({{"DELETE FROM messages WHERE id % 2 = 0"}});
    for (uint64_t row_id = 0; row_id < 8; ++row_id)
      statements.push_back({"INSERT INTO drafts VALUES ($1, $2)", {row_id, make_content(row_id, 1)}});
    const uint64_t transaction_size = statements.size() * kValueSize;
    statements.push_back({"DELETE FROM drafts"});
    scenario.wait_until("a relocation", [&] { return get_copied_size() > 0; });
    uint64_t client_redo_size = 0;
    while (get_copied_size() < kOriginalSize / 3 && client_redo_size < kOriginalSize) {
      scenario.commit_transaction(statements);
      client_redo_size += transaction_size;
    }
    // The originals were half live, so each copied byte frees one byte. The copies retain the client's redo.
    EXPECT_GT(client_redo_size, 0);
    EXPECT_LT(client_redo_size, get_copied_size());
  };
  check_value_scenario(script, Mutation::kNone, "", [](ClusterSettings& settings) {
    // The copies and the transactions share one stream.
    settings.sites = {{"a", 1}, {"b", 1}, {"c", 1}};
    // The rate requires that a batch runs without slices, as it does with the server's fixed limits.
    settings.instance.writer.max_unsliced_work_count = WriterSettings().max_unsliced_work_count;
    settings.instance.writer.max_undivided_size = WriterSettings().max_undivided_size;
  });
}

TEST(ValuesTest, ALongReadKeepsADroppedTableUnlessTheDiskIsNearlyFull) {
  for (const bool is_space_low : {false, true}) {
    check_scenario(
        [=](Scenario& context) {
          ValueScenario scenario(context);
          scenario.run_for(200ms);
          const Program fill{.kind = Program::Kind::kWriteScratch, .argument = Program::kScratchBatch};
          scenario.commit_transaction(make_transaction(fill).statements);
          scenario.run_for(500ms);
          const auto has_rows = std::make_shared<std::optional<bool>>();
          scenario.workload.submit_query(
              {"b", {1}}, {.scans_scratch = true},
              [has_rows](const CompletedRead* read) { *has_rows = read != nullptr; }, 3s);
          scenario.run_for(300ms);
          scenario.workload.submit_program({"a", {1}}, {Program::Kind::kReplaceScratch},
                                           [](const CommitAttempt&) {});
          scenario.wait_until("the read", [&] { return has_rows->has_value(); });
          EXPECT_EQ(*has_rows, !is_space_low);
        },
        {.adjust_settings = [=](ClusterSettings& settings) {
          shorten_life_cycle(settings);
          // Like the default, it must outlast the registration of a snapshot.
          settings.collector.release_delay = 300ms;
          if (is_space_low) settings.collector.min_free_disk_size = UINT64_MAX;
        }});
  }
}

// The time that one examination has taken is the measure of its cost.
TEST(ValuesTest, AStalledExaminationDelaysNoReleaseOnceTheDiskIsNearlyFull) {
  constexpr uint64_t kMinFreeSize = 512 * kMebibyte;
  const auto script = [](ValueScenario& scenario) {
    scenario.fill_table("dropped");
    scenario.run_for(1s);
    const Host host{"a", scenario.get_storage_status("a").view.applier.instance};
    const auto has_stalled = std::make_shared<bool>();
    scenario.environment.get_network().add_observer(
        [=, &scenario](const Host& source, const Host&, const Message& message) {
          if (source == host && message.type == GetPagesAsOf::kType && !std::exchange(*has_stalled, true))
            stall_loop(scenario, host, "collector", 500ms);
        });
    scenario.wait_until("an examination", [&] { return *has_stalled; });
    scenario.run_for(600ms);
    scenario.cluster.get_disk("a").set_capacity(kMinFreeSize);
    const Scn scn = scenario.commit_transaction({{"DROP TABLE dropped"}}).scn;
    scenario.run_for(3s);
    EXPECT_GE(scenario.get_storage_status("a").deletion_scn, scn);
  };
  check_value_scenario(script, Mutation::kNone, "", [](ClusterSettings& settings) {
    settings.collector.release_interval = 500ms;
    settings.collector.min_free_disk_size = kMinFreeSize;
  });
}

TEST(ValuesTest, AStandbyWithAFullDiskThatLagsHoldsBackNoDeletion) {
  check_value_scenario([](ValueScenario& scenario) {
    scenario.fill_table("dropped");
    scenario.run_for(1s);
    for (const Host& host : scenario.cluster.list_instances("c")) scenario.cluster.stop_host(host);
    const Scn scn = scenario.commit_transaction({{"DROP TABLE dropped"}}).scn;
    scenario.run_for(6s);
    EXPECT_LT(scenario.get_storage_status("a").deletion_scn, scn);
    scenario.cluster.get_disk("c").set_capacity(0);
    scenario.wait_until("the deletion", [&] { return scenario.get_storage_status("a").deletion_scn >= scn; });
    scenario.cluster.get_disk("c").set_capacity(SimulatedDisk::kDefaultCapacity);
    for (const Host& host : scenario.cluster.list_instances("c")) scenario.cluster.start_host(host);
  });
}

TEST(ValuesTest, AStandbyWhoseUnappliedRedoFillsItsDiskCatchesUp) {
  check_value_scenario([](ValueScenario& scenario) {
    scenario.commit_transaction({{"CREATE TABLE notes (id bigint PRIMARY KEY, content text)"}});
    scenario.run_for(1s);
    SimulatedDisk& disk = scenario.cluster.get_disk("c");
    disk.set_capacity(disk.get_used_size() + 2 * kMebibyte);
    disk.set_hanging(true, "data-");
    scenario.commit_transaction(
        {{"INSERT INTO notes SELECT id, repeat('x', 900) FROM generate_series(1, 200) id"}});
    Scn scn;
    for (uint64_t version = 0; version < 500; ++version)
      scn =
          scenario
              .commit_transaction({{"UPDATE notes SET content = $1 WHERE id = 1", {std::to_string(version)}}})
              .scn;
    scenario.run_for(1s);
    EXPECT_TRUE(scenario.get_storage_status("c").view.is_disk_full);
    disk.set_hanging(false);
    scenario.wait_until("the checkpoint of site c",
                        [&] { return scenario.get_storage_status("c").checkpoint.scn >= scn; });
    disk.set_capacity(SimulatedDisk::kDefaultCapacity);
  });
}

TEST(ValuesTest, RelocationFreesAFullDisk) {
  check_value_scenario(
      [](ValueScenario& scenario) {
        const Host host{"a", scenario.get_storage_status("a").view.applier.instance};
        scenario.fill_table("documents");
        scenario.run_for(2s);
        stall_loop(scenario, host, "collector", 2s);
        scenario.commit_transaction({{"DELETE FROM documents WHERE id % 8 <> 0"}});
        scenario.run_for(1s);
        SimulatedDisk& disk = scenario.cluster.get_disk("a");
        disk.set_capacity(disk.get_used_size() + 700 * kKibibyte);
        scenario.wait_until("a full disk",
                            [&] { return scenario.get_storage_status("a").view.is_disk_full; });
        scenario.wait_until(
            "free space", [&] { return scenario.get_storage_status("a").free_disk_size > 1400 * kKibibyte; });
        disk.set_capacity(SimulatedDisk::kDefaultCapacity);
      },
      Mutation::kNone, "", [](ClusterSettings& settings) { settings.storage.max_spare_redo_size = 0; });
}

TEST(ValuesTest, RelocationFreesTheFullDiskOfTheSynchronousStandby) {
  check_known_value_issue([](ValueScenario& scenario) -> std::optional<std::string> {
    const Host host{"a", scenario.get_storage_status("a").view.applier.instance};
    scenario.fill_table("documents");
    scenario.run_for(2s);
    stall_loop(scenario, host, "collector", 2s);
    scenario.commit_transaction({{"DELETE FROM documents WHERE id % 4 <> 0"}});
    scenario.run_for(1s);
    SimulatedDisk& disk = scenario.cluster.get_disk("b");
    disk.set_capacity(disk.get_used_size() + 700 * kKibibyte);
    scenario.wait_until("a full disk", [&] { return scenario.get_storage_status("b").view.is_disk_full; });
    const auto has_space = [&] { return scenario.get_storage_status("b").free_disk_size > 1400 * kKibibyte; };
    const bool has_freed_space = scenario.environment.get_scheduler().run_until(has_space, 10s);
    // A smaller batch would fit.
    if (const uint64_t usable_size = scenario.get_storage_status("b").view.usable_disk_size;
        !has_freed_space && usable_size != 0)
      return fmt::format("usable_disk_size={}", usable_size);
    disk.set_capacity(SimulatedDisk::kDefaultCapacity);
    return std::nullopt;
  });
}

TEST(ValuesTest, AStandbyThatTheDatabaseHasOutgrownCatchesUpAfterADrop) {
  check_known_value_issue([](ValueScenario& scenario) -> std::optional<std::string> {
    scenario.cluster_operator.set_repair_percent(0);
    scenario.run_for(1s);
    SimulatedDisk& disk = scenario.cluster.get_disk("c");
    disk.set_capacity(disk.get_used_size() + 2 * kMebibyte);
    for (const char* table : {"first", "second", "third"}) scenario.fill_table(table);
    const Scn scn = scenario.commit_transaction({{"DROP TABLE first, second, third"}}).scn;
    const auto has_caught_up = [&] { return scenario.get_storage_status("c").checkpoint.scn >= scn; };
    if (!scenario.environment.get_scheduler().run_until(has_caught_up, 10s)) {
      EXPECT_TRUE(scenario.get_storage_status("c").view.is_disk_full);
      return fmt::format("checkpoint_scn={} drop_scn={}", scenario.get_storage_status("c").checkpoint.scn,
                         scn);
    }
    disk.set_capacity(SimulatedDisk::kDefaultCapacity);
    scenario.cluster_operator.set_repair_percent(100);
    return std::nullopt;
  });
}

// With a low retention limit, the redo of the relocation made each seed fail, also without any client.
TEST(ValuesTest, RelocationPausesDuringASeed) {
  check_value_scenario(
      [](ValueScenario& scenario) {
        const auto get_row_count = [&] { return scenario.get_statistics("a").relocated_row_count; };
        const auto wait_for_relocation = [&] {
          scenario.wait_until("a relocation",
                              [&, row_count = get_row_count()] { return get_row_count() > row_count; });
        };
        scenario.fill_table("documents");
        scenario.commit_transaction({{"DELETE FROM documents WHERE id % 4 <> 0"}});
        wait_for_relocation();
        scenario.stop_site("c");
        scenario.cluster.get_disk("c").restore_image({});
        scenario.start_site("c");
        const std::shared_ptr<bool> is_copying = scenario.observe_message(WriteSegment::kType);
        scenario.wait_until("a seed", [&] { return *is_copying; });
        scenario.cluster_operator.set_repair_percent(0);
        scenario.cluster_operator.interrupt_commands();
        scenario.run_for(1s);
        const uint64_t paused_row_count = get_row_count();
        scenario.run_for(1s);
        EXPECT_EQ(get_row_count(), paused_row_count);
        scenario.cluster_operator.set_repair_percent(100);
        wait_for_relocation();
      },
      Mutation::kNone, "",
      [](ClusterSettings& settings) {
        settings.collector.max_batch_row_count = 1;
        settings.collector.relocation_rate = 64 * kKibibyte;
      });
}

TEST(ValuesMutationTest, ASeedCopiesValuesBeforeTheCheckpoint) {
  check_value_scenario(
      [](ValueScenario& scenario) {
        scenario.fill_table("documents");
        scenario.run_for(500ms);
        scenario.stop_site("c");
        scenario.cluster.get_disk("c").restore_image({});
        scenario.commit_transaction({{"DELETE FROM documents WHERE id % 8 <> 0"}});
        scenario.run_for(scenario.environment.get_scheduler().draw_duration(1ms, 1s));
        scenario.start_site("c");
      },
      Mutation::kSeedWithoutSegments);
}

TEST(ValuesMutationTest, ALaggingSiteHoldsBackDeletion) {
  check_value_scenario(
      [](ValueScenario& scenario) {
        scenario.fill_table("documents");
        const Scn scn = scenario.delete_rows_without_c("documents");
        for (const char* site : {"a", "b"}) {
          if (scenario.get_storage_status(site).deletion_scn >= scn)
            throw Violation("site {} deleted values that its rewind needs", site);
        }
        scenario.promote_c();
      },
      Mutation::kDeleteBeforeRetention, "deleted values");
}

TEST(ValuesMutationTest, ASiteThatDeletedValuesAfterTheCutIsSeeded) {
  check_value_scenario(
      [](ValueScenario& scenario) {
        // Site a no longer sees the checkpoint of c, so its retention limit overrides c, although c is
        // current.
        const auto set_status_cut = [&](bool is_cut) {
          for (const Host& host : scenario.cluster.list_instances("a"))
            scenario.environment.get_network().set_service_cut(host, {"c"}, Service::kStorage, is_cut);
        };
        set_status_cut(true);
        for (const char* table : {"documents", "second", "third", "fourth"}) {
          scenario.fill_table(table);
          scenario.run_for(300ms);
        }
        const Scn scn = scenario.delete_rows_without_c("documents");
        EXPECT_GE(scenario.get_storage_status("a").deletion_scn, scn);
        scenario.promote_c();
        set_status_cut(false);
      },
      Mutation::kRewindIgnoresDeletion, "lost value",
      [](ClusterSettings& settings) { settings.storage.max_retained_redo_size = 3 * kMebibyte; });
}

// The UPDATE waits for a row lock after it has appended its value.
void run_delayed_update(ValueScenario& scenario) {
  scenario.fill_table("documents");
  // Each further row renews the lock. The overwritten values fill segments and advance the
  // clock.
  uint64_t row_id = 1;
  const auto hold_row_lock = [&](Duration duration) {
    const Scheduler& scheduler = scenario.environment.get_scheduler();
    for (const Duration end = scheduler.get_time() + duration; scheduler.get_time() < end; ++row_id) {
      scenario.start_transaction(
          {{{"SELECT id FROM documents WHERE id = $1 FOR UPDATE", {row_id}}}, UINT32_MAX, true, true});
      scenario.commit_transaction(
          {{"UPDATE documents SET content = $1 WHERE id = 300", {make_content(row_id, 2)}}});
      scenario.run_for(10ms);
    }
  };
  hold_row_lock(400ms);
  const SqlTransaction update{{{"UPDATE documents SET content = $1 WHERE id = 1", {make_content(1, 1)}}},
                              UINT32_MAX - 1};
  auto result = scenario.start_transaction(update);
  hold_row_lock(800ms);
  EXPECT_FALSE(result->has_value());
  scenario.wait_until("the UPDATE", [&] { return result->has_value(); });
  // The writer must resume an unsliced program. It returns a sliced one, which its session then repeats.
  // Of the drawn limits, the work of this UPDATE exceeds 0 and 40.
  if (scenario.cluster.get_settings().instance.writer.max_unsliced_work_count <= 40) {
    ASSERT_EQ((*result)->outcome, CommitOutcome::kRolledBack);
    ASSERT_TRUE(decode_sql_output((*result)->output).is_queued);
    result = scenario.start_transaction(update);
    scenario.wait_until("the repeated UPDATE", [&] { return result->has_value(); });
  }
  EXPECT_EQ((*result)->outcome, CommitOutcome::kCommitted);
}

TEST(ValuesMutationTest, ADelayedTransactionDoesNotReferenceADeletedValue) {
  check_value_scenario(run_delayed_update, Mutation::kSkipHorizonCheck, "lost value",
                       [](ClusterSettings& settings) {
                         settings.set_reference_horizon(128, 500ms);
                         settings.collector.release_interval = 20ms;
                       });
}

TEST(ValuesMutationTest, StorageKeepsAnUnreferencedValueWithinTheHorizon) {
  check_value_scenario(run_delayed_update, Mutation::kDeleteWithinHorizon, "lost value",
                       [](ClusterSettings& settings) {
                         settings.set_reference_horizon(1 << 20, 60s);
                         settings.collector.release_interval = 20ms;
                       });
}

TEST(ValuesMutationTest, ARelocationKeepsAConcurrentUpdate) {
  check_value_scenario(
      [](ValueScenario& scenario) {
        scenario.fill_table("documents");
        scenario.commit_transaction({{"DELETE FROM documents WHERE id % 4 <> 0"}});
        const uint64_t row_count = scenario.get_statistics("a").relocated_row_count;
        scenario.wait_until("a relocation",
                            [&] { return scenario.get_statistics("a").relocated_row_count > row_count; });
        for (uint64_t row_id = 0; row_id < kRowCount; row_id += 4) {
          scenario.commit_transaction(
              {{"UPDATE documents SET content = $2 WHERE id = $1", {row_id, make_content(row_id, 1)}}});
        }
        scenario.run_for(3s);
        const SqlResult result =
            decode_sql_output(scenario.commit_transaction({{"SELECT id, content FROM documents"}}).output);
        EXPECT_EQ(result.statement_rows.at(0).size(), kRowCount / 4);
        for (const SqlRow& row : result.statement_rows.at(0)) {
          if (row[1] != make_content(std::stoull(row[0]), 1))
            throw Violation("outdated value: row_id={}", row[0]);
        }
      },
      Mutation::kRelocateWithoutComparison, "outdated value",
      [](ClusterSettings& settings) {
        settings.collector.max_batch_row_count = 4;
        settings.collector.relocation_rate = 256 * kKibibyte;
      });
}

}  // namespace
}  // namespace redoguard
