#include "query/program/program_runner.h"

#include <gmock/gmock.h>

#include "query/program/test_client.h"
#include "query/tree/snapshot_page_access.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

SharedBytes build_program(std::string_view query, StatementAction action = StatementAction::kReport,
                          const sql::NamedTimeZone& time_zone = {}) {
  ProgramBuilder builder(kMebibyte);
  sql::QueryParser parser;
  add_query(parser, query, builder, {.action = action, .time_zone = time_zone});
  return builder.build_program({}, 0, {});
}

ProgramRunner::Outcome run_program(const SharedBytes& encoded_program, MemoryPages& pages) {
  const DecodedProgram program = decode_program(encoded_program.get_span()).value();
  sql::PlanCache plans;
  StatementRegistry registry(plans);
  const RowLockTable lock_table;
  ProgramRunner::Outcome outcome;
  pages.run_transaction(0, [&] {
    RecordingPageAccess recorder(pages.get_context(), lock_table, program.header.lock_request);
    outcome = ProgramRunner(registry).run_statements(program, pages.get_context(), recorder);
  });
  return outcome;
}

TEST(ProgramRunnerTest, RunsABatchWhoseProgramsSplitEachOthersLeaves) {
  TestClient client;
  client.commit_query("CREATE TABLE t (a int PRIMARY KEY, b text)");
  client.commit_query("DELETE FROM t");
  MemoryPages& pages = client.database.pages;
  for (size_t row_count = 0; row_count < 320;) {
    std::vector<CommitRequest> requests;
    std::vector<ByteSpan> programs;
    while (programs.size() < ProgramExecutor::kMaxBatchProgramCount) {
      ProgramBuilder builder(kMebibyte);
      add_query(client.database.parser,
                fmt::format("INSERT INTO t VALUES ({}, repeat('x', 250))", row_count++ * 77 % 320), builder);
      requests.push_back(ProgramSubmission(client.cache, builder, {}, 0).build_request({}, [] {}));
      programs.push_back(requests.back().program.get_span());
    }
    client.executor->prepare_batch(programs, pages.get_context());
    for (size_t index = 0; index < programs.size(); ++index) {
      pages.run_transaction(0, [&] {
        Bytes output;
        EXPECT_TRUE(client.executor->execute_program(programs[index], index, pages.get_context(), output)
                        .should_commit);
      });
    }
  }
  std::vector<std::string> expected_rows(320);
  for (size_t index = 0; index < expected_rows.size(); ++index) expected_rows[index] = std::to_string(index);
  EXPECT_EQ(client.database.run_query("SELECT a FROM t"), expected_rows);
}

TEST(ProgramRunnerTest, ChecksDeferredKeysBetweenTransactionsWithEqualTimes) {
  sql::TestDatabase database;
  database.run_query(
      "CREATE TABLE t (a int PRIMARY KEY); CREATE TABLE u (a int REFERENCES t INITIALLY DEFERRED)");
  ProgramBuilder builder(kMebibyte);
  add_query(database.parser, "INSERT INTO u VALUES (1)", builder);
  add_query(database.parser, "INSERT INTO t VALUES (1)", builder, {.transaction_index = 1});
  EXPECT_EQ(run_program(builder.build_program({}, 0, {}), database.pages).status, ProgramStatus::kAborted);
}

TEST(ProgramRunnerTest, PlansAllStatementsBeforeReadingAnyRow) {
  sql::TestDatabase database;
  database.run_query("CREATE TABLE t (a int PRIMARY KEY, b int); CREATE TABLE u (a int PRIMARY KEY, b int)");
  const auto fetch_catalog_pages = [&](std::span<const PageId> page_ids) {
    std::vector<SnapshotPagePointer> pages;
    for (const PageId page_id : page_ids)
      pages.push_back(page_id.value < kExtentPageCount ? database.pages.get_committed_page(page_id)
                                                       : nullptr);
    return pages;
  };
  SnapshotPageAccess pages(fetch_catalog_pages, database.pages.get_stream_count(), 0);
  constexpr std::string_view kQuery = "UPDATE t SET b = a; UPDATE u SET b = a";
  const SharedBytes encoded_program = build_program(kQuery);
  const DecodedProgram program = decode_program(encoded_program.get_span()).value();
  sql::PlanCache plans;
  StatementRegistry registry(plans);
  const RowLockTable lock_table;
  RecordingPageAccess recorder(pages.get_context(), lock_table, program.header.lock_request);
  std::ignore = ProgramRunner(registry).run_statements(program, pages.get_context(), recorder);
  ASSERT_TRUE(pages.get_context().control.is_incomplete());
  // An incomplete run caches no further plan, so only a cached one is returned twice.
  for (const sql::ParsedStatement& parsed : database.parser.parse_simple_query(kQuery)) {
    const sql::PlanPointer plan = plans.get_plan(parsed.statement->text, {}, pages.get_context());
    EXPECT_EQ(plans.get_plan(parsed.statement->text, {}, pages.get_context()), plan);
  }
}

TEST(ProgramRunnerTest, DescriptionsOfEmptyResultsCountTowardsTheOutputLimit) {
  sql::TestDatabase database;
  std::string columns = "id int";
  for (int index = 1; index < 1600; ++index) columns += fmt::format(", c{:061} int", index);
  database.run_query(fmt::format("CREATE TABLE wide ({})", columns));
  std::string query;
  for (int count = 0; count < 600; ++count) query += "SELECT * FROM wide;";
  EXPECT_EQ(run_program(build_program(query), database.pages).status, ProgramStatus::kOutputTooLarge);
}

TEST(ProgramRunnerTest, DamagedDataIsNoConflict) {
  sql::TestDatabase database;
  database.run_query("CREATE TABLE t (a int)");
  database.pages.run_transaction(
      0, [&] { TreeStore(database.pages.get_context()).put_row(kCatalogTree, "t", "x"); });
  for (const StatementAction action : {StatementAction::kVerify, StatementAction::kReport}) {
    const SharedBytes encoded_program = build_program("TRUNCATE t", action);
    const ProgramRunner::Outcome outcome = run_program(encoded_program, database.pages);
    EXPECT_EQ(outcome.status,
              action == StatementAction::kVerify ? ProgramStatus::kAborted : ProgramStatus::kStatementFailed);
    EXPECT_EQ(outcome.error.value().code, "XX001");
  }
}

TEST(ProgramRunnerTest, RefusesOnlyStatementsThatNeedUnavailableZoneRules) {
  sql::TestDatabase database;
  database.run_query("CREATE TABLE t (a timestamptz)");
  const auto get_error_code = [&](std::string_view query, const sql::NamedTimeZone& time_zone) {
    const SharedBytes encoded_program = build_program(query, StatementAction::kReport, time_zone);
    const std::optional<sql::SqlError> error = run_program(encoded_program, database.pages).error;
    return error ? error->code : "";
  };
  const sql::NamedTimeZone installed = sql::find_time_zone("America/New_York").value();
  const uint32_t other_checksum = sql::find_time_zone("America/Toronto").value().checksum;
  EXPECT_EQ(get_error_code("INSERT INTO t VALUES ('2030-01-01')", installed), "");
  for (const char* name : {"America/New_York", "America/Absent"}) {
    const sql::NamedTimeZone remote{.name = name, .checksum = other_checksum};
    EXPECT_EQ(get_error_code("INSERT INTO t VALUES ('2030-01-01')", remote), "55000");
    EXPECT_EQ(get_error_code("INSERT INTO t VALUES (now()) RETURNING a", remote), "55000");
    EXPECT_EQ(get_error_code("INSERT INTO t VALUES (now()), ('2030-01-01 00:00+08')", remote), "");
  }
}

TEST(ProgramRunnerTest, ReadsTableRecordsOfVersion1) {
  struct Version1Record {
    uint8_t format_version;
    TreeId tree;
    std::string time_zone_name;
    std::vector<std::string> statements;
  };
  for (const char* time_zone_name : {"Asia/Shanghai", "Fixed/UTC+08:00:00"}) {
    sql::TestDatabase database;
    database.pages.run_transaction(0, [&] {
      TreeStore store(database.pages.get_context());
      const Version1Record record{1,
                                  store.create_tree(),
                                  time_zone_name,
                                  {"CREATE TABLE t (a timestamptz DEFAULT '2020-01-01 12:00')"}};
      store.put_row(kCatalogTree, "t", encode_value(record));
    });
    run_program(build_program("TRUNCATE t; INSERT INTO t DEFAULT VALUES"), database.pages);
    EXPECT_THAT(database.run_query("SELECT a FROM t"), testing::ElementsAre("2020-01-01 04:00:00+00"));
  }
}

}  // namespace
}  // namespace redoguard
