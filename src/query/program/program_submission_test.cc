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

TEST_F(ProgramSubmissionTest, InsertIntoPartitionedTableIsPrecomputedAndNamesItsLeaves) {
  database.run_query(
      "CREATE TABLE payments (day int PRIMARY KEY) PARTITION BY RANGE (day);"
      "CREATE TABLE first_days PARTITION OF payments FOR VALUES FROM (0) TO (10)");
  EXPECT_EQ(commit_query("INSERT INTO payments VALUES (1)"), "");
  database.run_query("CREATE TABLE next_days PARTITION OF payments FOR VALUES FROM (10) TO (20)");
  EXPECT_EQ(commit_query("INSERT INTO payments VALUES (11)"), "");
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(get_block_kind(), sql::BlockKind::kPrecomputed);
  EXPECT_THAT(database.run_query("SELECT * FROM next_days"), ElementsAre("11"));
  database.pages.run_transaction(0, [&] {
    const RunContext& run = database.pages.get_context();
    const Page& leaf = *run.pages.read_page(database.plans.find_table("next_days", run)->tree.root);
    EXPECT_EQ(executor->locate_leaf(leaf).value().tree_stamp, requests[0].placement.rows[0].tree_stamp);
  });
  EXPECT_EQ(commit_query("INSERT INTO payments VALUES (20)"), "23514");
}

TEST_F(ProgramSubmissionTest, RequestOfManyStatementsCanBeInterrupted) {
  commit_query("INSERT INTO t VALUES (1)");
  ProgramBuilder builder(kGibibyte);
  add_query(database.parser, "INSERT INTO t VALUES (2)", builder);
  while (builder.get_size() <= ProgramSubmission::kMaxPrecomputedSize)
    builder.add_statement(builder.get_statement(0));
  size_t check_count = 0;
  std::ignore = ProgramSubmission(cache, builder, {}, 0).build_request({}, [&] { ++check_count; });
  // One loop looks the statements up, and another encodes them.
  EXPECT_GE(check_count, 2 * (builder.get_statement_count() / 64));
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

TEST_F(ProgramSubmissionTest, LateResultOfAnOutdatedPlanKeepsTheNewPlan) {
  commit_query("INSERT INTO t VALUES (1)");
  ProgramBuilder builder(kGibibyte);
  add_query(database.parser, "INSERT INTO t VALUES (2)", builder);
  ProgramSubmission late_submission(cache, builder, {}, 0);
  const CommitRequest outdated_request = late_submission.build_request({}, [] {});
  database.run_query("TRUNCATE t");
  EXPECT_EQ(commit_query("INSERT INTO t VALUES (3)"), "");
  EXPECT_EQ(requests.size(), 3);

  CommitResult result = run_request(outdated_request);
  ASSERT_TRUE(has_status(result, ProgramStatus::kOutdatedPlan));
  ASSERT_TRUE(late_submission.handle_result(result));
  result = run_request(late_submission.build_request({}, [] {}));
  ASSERT_FALSE(late_submission.handle_result(result));
  EXPECT_EQ(get_block_kind(), sql::BlockKind::kSingleInsert);
  EXPECT_THAT(database.run_query("SELECT a FROM t"), ElementsAre("2", "3"));
}

TEST_F(ProgramSubmissionTest, ConcurrentCatalogReadsDecodeTheTableOnce) {
  std::array builders{ProgramBuilder(kGibibyte), ProgramBuilder(kGibibyte)};
  std::vector<ProgramSubmission> submissions;
  std::vector<CommitResult> catalog_results;
  for (ProgramBuilder& builder : builders) {
    add_query(database.parser, fmt::format("INSERT INTO t VALUES ({})", submissions.size()), builder);
    catalog_results.push_back(
        run_request(submissions.emplace_back(cache, builder, WallTime{}, 0).build_request({}, [] {})));
  }
  const uint64_t initial_version = cache.get_table_version();
  for (size_t index = 0; index < submissions.size(); ++index) {
    ASSERT_TRUE(submissions[index].handle_result(catalog_results[index]));
    EXPECT_TRUE(
        has_status(run_request(submissions[index].build_request({}, [] {})), ProgramStatus::kCompleted));
    EXPECT_EQ(get_block_kind(), sql::BlockKind::kSingleInsert);
  }
  EXPECT_EQ(cache.get_table_version(), initial_version + 1);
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

TEST_F(ProgramSubmissionTest, TruncationDoesNotRouteTheNewTree) {
  commit_query("TRUNCATE t");
  EXPECT_TRUE(requests.back().placement.is_background);
  commit_query("INSERT INTO t VALUES (1)");
  EXPECT_FALSE(requests.back().placement.is_background);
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
