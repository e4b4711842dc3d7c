#include "query/program/program_runner.h"

#include <gmock/gmock.h>

#include "query/program/program_builder.h"
#include "query/sql/test_database.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

SharedBytes build_program(const std::vector<sql::ParsedStatement>& statements,
                          StatementAction action = StatementAction::kReport) {
  ProgramBuilder builder(kMebibyte);
  for (const sql::ParsedStatement& parsed : statements) {
    builder.add_statement(
        {.action = action,
         .statement = parsed.statement,
         .parameter_types = Bytes(get_type_bytes(parsed.statement->literal_types)),
         .parameters = builder.append_parameters([&](Bytes& block) { block += parsed.literals; })});
  }
  return builder.build_program({}, 0, {});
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
    const DecodedProgram program = decode_program(encoded_program.get_span()).value();
    sql::PlanCache plans;
    const ReservationTable reservations;
    ProgramRunner::Outcome outcome;
    database.pages.run_transaction(0, [&] {
      RecordingPageAccess recorder(database.pages.get_context(), reservations, program.header.reservation);
      outcome = ProgramRunner(plans).run_statements(program, database.pages.get_context(), recorder);
    });
    EXPECT_EQ(outcome.status,
              action == StatementAction::kVerify ? ProgramStatus::kAborted : ProgramStatus::kStatementFailed);
    EXPECT_EQ(outcome.error.value().code, "XX001");
  }
}

}  // namespace
}  // namespace redoguard
