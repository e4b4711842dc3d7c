#include <gmock/gmock.h>

#include "query/program/test_client.h"

namespace redoguard {
namespace {

using testing::ElementsAre;

class ProgramSubmissionTest : public testing::Test, public TestClient {
 protected:
  ProgramSubmissionTest() {
    database.run_query(
        "CREATE TABLE t (a int, b text DEFAULT 'x', c int CHECK (c >= 0), PRIMARY KEY (b, a))");
  }

  [[nodiscard]] sql::BlockKind get_block_kind() const {
    const DecodedProgram program = decode_program(requests.back().program.get_span()).value();
    ByteSpan statements = program.statements;
    ProgramStatement statement;
    EXPECT_TRUE(take_statement(program, statements, statement));
    return statement.block_kind;
  }
};

TEST_F(ProgramSubmissionTest, RepeatedStatementNeedsOneRequestWithoutItsText) {
  EXPECT_EQ(commit_query("INSERT INTO t VALUES (1)"), "");
  EXPECT_EQ(requests.size(), 2);
  EXPECT_EQ(commit_query("INSERT INTO t VALUES (2)"), "");
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].program.get_span().find("INSERT"), ByteSpan::npos);
  EXPECT_EQ(commit_query("DELETE FROM t WHERE a = 1"), "");
  EXPECT_EQ(requests.size(), 1);
  EXPECT_THAT(database.run_query("SELECT * FROM t"), ElementsAre("2|x|NULL"));
}

TEST_F(ProgramSubmissionTest, SendsTheTextAgainToANewExecutor) {
  commit_query("INSERT INTO t VALUES (1)");
  executor = make_sql_program_executor();
  for (const size_t expected_request_count : {2, 1}) {
    EXPECT_EQ(commit_query(fmt::format("INSERT INTO t VALUES ({})", 10 + expected_request_count)), "");
    EXPECT_EQ(requests.size(), expected_request_count);
  }
  EXPECT_THAT(database.run_query("SELECT a FROM t"), ElementsAre("1", "11", "12"));
}

TEST_F(ProgramSubmissionTest, FollowsAReplacedTable) {
  commit_query("INSERT INTO t (a, c) VALUES (1, 1)");
  database.run_query("CREATE TABLE unrelated (a int)");
  EXPECT_EQ(commit_query("INSERT INTO t (a, c) VALUES (2, 1)"), "");
  EXPECT_EQ(requests.size(), 1);
  database.run_query("DROP TABLE t; CREATE TABLE t (c bigint CHECK (c <> 1), a text PRIMARY KEY)");
  EXPECT_EQ(commit_query("INSERT INTO t (a, c) VALUES (3, 1)"), "23514");
  EXPECT_EQ(commit_query("INSERT INTO t (a, c) VALUES (4, 2)"), "");
  EXPECT_EQ(requests.size(), 1);
  EXPECT_EQ(get_block_kind(), sql::BlockKind::kSingleInsert);
  EXPECT_THAT(database.run_query("SELECT * FROM t"), ElementsAre("2|4"));
  EXPECT_EQ(commit_query("DROP TABLE t; CREATE TABLE t (a int, c int); INSERT INTO t (a, c) VALUES (5, 1)"),
            "");
  EXPECT_THAT(database.run_query("SELECT * FROM t"), ElementsAre("5|1"));
}

TEST_F(ProgramSubmissionTest, EncodesTheKeyOnlyOfAStatementOnOneRowAsSingle) {
  commit_query("INSERT INTO t VALUES (7, 'x')");
  const KeyPosition expected_position = requests.back().placement.rows[0];
  for (const char* query :
       {"INSERT INTO t VALUES (7)", "INSERT INTO t (c, b, a) VALUES (1, DEFAULT, 3 + 4)",
        "UPDATE t SET c = 1 WHERE a = 7 AND b = 'x'", "DELETE FROM t WHERE b = 'x' AND a = '7'",
        "SELECT c FROM t WHERE a = 7 AND b = 'x' AND c > 0"}) {
    commit_query(query);
    EXPECT_GE(get_block_kind(), sql::BlockKind::kSingleKey) << query;
    EXPECT_EQ(requests.back().placement.rows[0], expected_position) << query;
  }
  for (const char* query : {"INSERT INTO t VALUES (7), (8)", "UPDATE t SET c = 1 WHERE b = 'x' AND a >= 7",
                            "SELECT c FROM t WHERE a IN (7, 8) AND b = 'x'"}) {
    commit_query(query);
    EXPECT_EQ(get_block_kind(), sql::BlockKind::kPrecomputed) << query;
    EXPECT_EQ(requests.back().placement.rows[0], expected_position) << query;
  }
  for (const char* query :
       {"INSERT INTO t DEFAULT VALUES", "INSERT INTO t VALUES (1 / 0)", "SELECT 1", "DROP TABLE t"}) {
    commit_query(query);
    EXPECT_EQ(get_block_kind(), sql::BlockKind::kParameters) << query;
  }
  EXPECT_TRUE(requests.back().placement.frees_space);
}

TEST_F(ProgramSubmissionTest, OnlyAnotherWriteKeepsATruncationFromAFullDisk) {
  commit_query("SELECT count(*) FROM t; TRUNCATE t");
  EXPECT_TRUE(requests.back().placement.frees_space);
  commit_query("TRUNCATE t; INSERT INTO t VALUES (1)");
  EXPECT_FALSE(requests.back().placement.frees_space);
}

TEST_F(ProgramSubmissionTest, DropConstraintIsAdmittedOnAFullDiskOnlyWithoutOtherCommands) {
  ASSERT_EQ(commit_query("ALTER TABLE t ADD CONSTRAINT first UNIQUE (c)"), "");
  ASSERT_EQ(commit_query("ALTER TABLE t DROP CONSTRAINT first, ADD CONSTRAINT second UNIQUE (c)"), "");
  EXPECT_FALSE(requests.back().placement.frees_space);
  ASSERT_EQ(commit_query("ALTER TABLE t DROP CONSTRAINT second"), "");
  EXPECT_TRUE(requests.back().placement.frees_space);
}

TEST_F(ProgramSubmissionTest, ReportsTheFirstErrorInStatementAndRowOrder) {
  commit_query("INSERT INTO t VALUES (1)");
  EXPECT_EQ(commit_query("INSERT INTO t (a, c) VALUES (1, 0), (2, -1)"), "23505");
  EXPECT_EQ(commit_query("INSERT INTO t (a, c) VALUES (2, -1), (1, 0)"), "23514");
  EXPECT_EQ(commit_query("INSERT INTO t VALUES (1); INSERT INTO t VALUES (NULL)"), "23505");
  EXPECT_EQ(commit_query("INSERT INTO t VALUES (2); INSERT INTO t VALUES (NULL)"), "23502");
  EXPECT_THAT(database.run_query("SELECT a FROM t"), ElementsAre("1"));
}

}  // namespace
}  // namespace redoguard
