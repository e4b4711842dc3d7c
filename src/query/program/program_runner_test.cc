#include "query/program/program_runner.h"

#include <gmock/gmock.h>

#include "query/program/program_builder.h"
#include "query/sql/test_database.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

SharedBytes build_program(const std::vector<sql::ParsedStatement>& statements,
                          StatementAction action = StatementAction::kReport,
                          const sql::NamedTimeZone& time_zone = {}) {
  ProgramBuilder builder(kMebibyte);
  for (const sql::ParsedStatement& parsed : statements) {
    builder.add_statement(
        {.action = action,
         .statement = parsed.statement,
         .parameter_types = Bytes(get_type_bytes(parsed.statement->literal_types)),
         .parameters = builder.append_parameters([&](Bytes& block) { block += parsed.literals; }),
         .time_zone = time_zone});
  }
  return builder.build_program({}, 0, {});
}

ProgramRunner::Outcome run_program(const SharedBytes& encoded_program, MemoryPages& pages) {
  const DecodedProgram program = decode_program(encoded_program.get_span()).value();
  sql::PlanCache plans;
  const ReservationTable reservations;
  ProgramRunner::Outcome outcome;
  pages.run_transaction(0, [&] {
    RecordingPageAccess recorder(pages.get_context(), reservations, program.header.reservation);
    outcome = ProgramRunner(plans).run_statements(program, pages.get_context(), recorder);
  });
  return outcome;
}

TEST(ProgramRunnerTest, CollectsTheRowsOfSeveralProgramsUpToTheLimit) {
  sql::TestDatabase database;
  database.run_query("CREATE TABLE t (a int PRIMARY KEY, b int)");
  const SharedBytes keyed_program =
      build_program(database.parser.parse_simple_query("SELECT b FROM t WHERE a = 1"));
  const SharedBytes scanning_program =
      build_program(database.parser.parse_simple_query("SELECT b FROM t WHERE a = 1; UPDATE t SET b = a"));
  sql::PlanCache plans;
  ProgramRunner runner(plans);
  const auto add_rows = [&](const SharedBytes& program) {
    return runner.add_rows(decode_program(program.get_span()).value(), database.pages.get_context());
  };
  database.pages.run_transaction(0, [&] {
    EXPECT_FALSE(add_rows(scanning_program));
    for (size_t count = 0; count < kMaxRequestedRowCount; ++count) EXPECT_TRUE(add_rows(keyed_program));
    EXPECT_FALSE(add_rows(keyed_program));
    EXPECT_TRUE(runner.request_row_leaves(database.pages));
    EXPECT_TRUE(add_rows(keyed_program));
  });
}

// An instance that forwards every program has no complete run, in which it could cache the plans.
TEST(ProgramRunnerTest, PlansAllStatementsBeforeReadingAnyRow) {
  sql::TestDatabase database;
  database.run_query("CREATE TABLE t (a int PRIMARY KEY, b int); CREATE TABLE u (a int PRIMARY KEY, b int)");
  const std::vector<sql::ParsedStatement> statements =
      database.parser.parse_simple_query("UPDATE t SET b = a; UPDATE u SET b = a");
  const SharedBytes program = build_program(statements);
  sql::PlanCache plans;
  database.pages.run_transaction(0, [&] {
    EXPECT_FALSE(ProgramRunner(plans).add_rows(decode_program(program.get_span()).value(),
                                               database.pages.get_context()));
    for (const sql::ParsedStatement& parsed : statements) {
      EXPECT_NE(plans.find_plan(parsed.statement->text, {}, database.pages.get_context()), nullptr);
    }
  });
}

TEST(ProgramRunnerTest, DamagedDataIsNoConflict) {
  sql::TestDatabase database;
  database.run_query("CREATE TABLE t (a int)");
  database.pages.run_transaction(
      0, [&] { TreeStore(database.pages.get_context()).put_row(kCatalogTree, "t", "x"); });
  for (const StatementAction action : {StatementAction::kVerify, StatementAction::kReport}) {
    const SharedBytes encoded_program =
        build_program(database.parser.parse_simple_query("TRUNCATE t"), action);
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
    const SharedBytes encoded_program =
        build_program(database.parser.parse_simple_query(query), StatementAction::kReport, time_zone);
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
    run_program(build_program(database.parser.parse_simple_query("TRUNCATE t; INSERT INTO t DEFAULT VALUES")),
                database.pages);
    EXPECT_THAT(database.run_query("SELECT a FROM t"), testing::ElementsAre("2020-01-01 04:00:00+00"));
  }
}

}  // namespace
}  // namespace redoguard
