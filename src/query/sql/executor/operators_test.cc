#include <gmock/gmock.h>

#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

using ::testing::ElementsAre;

class OperatorsTest : public ::testing::Test {
 protected:
  // Most executions of a statement then lack some pages, and are repeated.
  OperatorsTest() : database_({.missing_probability = 0.1}) {
    database_.run_query("CREATE TABLE parents (id int PRIMARY KEY, next_id int, note text)");
    database_.run_query("CREATE TABLE children (id int PRIMARY KEY, parent_id int, note text)");
    database_.run_query(
        "INSERT INTO parents SELECT n, n + 100, repeat(n::text, 300) FROM generate_series(1, 1000) n");
    database_.run_query("INSERT INTO children SELECT id, 1001 - id, note FROM parents");
  }

  TestDatabase database_;
};

TEST_F(OperatorsTest, LargeValuesAreReadThroughTheirOwnTable) {
  database_.run_query("DELETE FROM parents WHERE id > 500");
  EXPECT_THAT(database_.run_query(
                  "SELECT count(*) FROM (SELECT c.id, c.note, p.id AS parent_id, p.note AS parent_note "
                  "FROM children c JOIN parents p ON p.id = c.parent_id ORDER BY p.next_id OFFSET 0) s "
                  "WHERE note = repeat(id::text, 300) AND parent_note = repeat(parent_id::text, 300)"),
              ElementsAre("500"));
}

TEST_F(OperatorsTest, MissingPageDoesNotKeepARecursionFromEnding) {
  EXPECT_THAT(
      database_.run_query("WITH RECURSIVE t (n) AS (SELECT -5 UNION ALL SELECT n + 1 FROM t WHERE NOT EXISTS "
                          "(SELECT FROM parents WHERE id = least(n, 1))) SELECT max(n) FROM t"),
      ElementsAre("1"));
}

TEST_F(OperatorsTest, StatementReadsTheRowsThatItHasDeleted) {
  EXPECT_THAT(database_.run_query(
                  "WITH removed AS (DELETE FROM parents RETURNING id) SELECT count(*) FROM removed JOIN "
                  "parents USING (id) WHERE note = repeat(id::text, 300)"),
              ElementsAre("1000"));
  EXPECT_THAT(database_.run_query("SELECT count(*) FROM parents"), ElementsAre("0"));
}

TEST_F(OperatorsTest, HandlerUndoesTheWritesOfItsBlock) {
  database_.run_query(
      "DO $$ BEGIN DELETE FROM children WHERE id > 10; BEGIN DELETE FROM children; PERFORM 1 / 0; "
      "EXCEPTION WHEN division_by_zero THEN UPDATE children SET parent_id = 0; END; END $$");
  EXPECT_THAT(database_.run_query("SELECT count(*), max(parent_id) FROM children"), ElementsAre("10|0"));
}

TEST_F(OperatorsTest, DeepNestingEndsWithAnError) {
  std::string query = "WITH t0 AS (SELECT 1 AS a)";
  for (int index = 1; index < 500; ++index)
    query += fmt::format(", t{} AS (SELECT a FROM t{})", index, index - 1);
  EXPECT_EQ(database_.get_error_code(query + " SELECT * FROM t499"), sqlstate::kStatementTooComplex);
  database_.run_query(
      "CREATE FUNCTION recurse() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN recurse(); END'");
  EXPECT_EQ(database_.get_error_code("SELECT recurse()"), sqlstate::kStatementTooComplex);
}

}  // namespace
}  // namespace redoguard::sql
