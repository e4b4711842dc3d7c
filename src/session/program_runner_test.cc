#include "session/program_runner.h"

#include <gmock/gmock.h>

#include "session/program_builder.h"
#include "sql/test_database.h"

namespace redoguard {
namespace {

// An instance that forwards every program has no complete run, in which it could cache the plans.
TEST(ProgramRunnerTest, PlansAllStatementsBeforeReadingAnyRow) {
  sql::TestDatabase database;
  database.run_query("CREATE TABLE t (a int PRIMARY KEY, b int); CREATE TABLE u (a int PRIMARY KEY, b int)");
  const std::vector<sql::ParsedStatement> statements =
      database.parser.parse_simple_query("UPDATE t SET b = a; UPDATE u SET b = a");
  ProgramBuilder builder(kMebibyte);
  for (const sql::ParsedStatement& parsed : statements) {
    builder.add_statement({.statement = parsed.statement, .time_zone = "UTC"});
  }
  const SharedBytes program = builder.build_program({}, 0, {});
  sql::PlanCache plans;
  database.pages.run_transaction(0, [&] {
    EXPECT_FALSE(
        ProgramRunner(plans).request_row_leaves(decode_program(program.get_span()).value(), database.pages));
    for (const sql::ParsedStatement& parsed : statements) {
      EXPECT_NE(plans.find_plan(parsed.statement->text, {}, database.pages), nullptr);
    }
  });
}

}  // namespace
}  // namespace redoguard
