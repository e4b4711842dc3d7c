// The locks of a sliced commit, between the end of its program and its record.

#include <gtest/gtest.h>

#include "query/program/row_lock_table.h"
#include "query/program/test_client.h"

namespace redoguard {
namespace {

constexpr std::string_view kLockingQuery = "SELECT a FROM t WHERE a = 1 FOR UPDATE";

class SlicedCommitTest : public testing::Test {
 protected:
  SlicedCommitTest() { client_.commit_query("CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t VALUES (1)"); }

  static SharedBytes build_program(const LockRequest& request, std::string_view query = kLockingQuery) {
    ProgramBuilder builder(kMebibyte);
    sql::QueryParser parser;
    add_query(parser, query, builder);
    return builder.build_program({}, 0, request);
  }
  bool try_lock_row(uint64_t owner_id) {
    const LockRequest request{.kind = ProgramKind::kLockingRead,
                              .needs_coordinator = true,
                              .owner_id = owner_id,
                              .wait_timeout = 0s};
    return has_status(client_.run_request({build_program(request)}), ProgramStatus::kCompleted);
  }
  void run_sliced_program(const LockRequest& request, std::string_view query = kLockingQuery) {
    MemoryPages& pages = client_.database.pages;
    pages.get_settings().is_sliced = true;
    pages.run_transaction(0, [&] {
      output_.clear();
      outcome_ = client_.executor->execute_program(build_program(request, query).get_span(), {},
                                                   pages.get_context(), output_);
    });
    pages.get_settings().is_sliced = false;
    ASSERT_TRUE(outcome_.should_commit);
  }
  ProgramStatus confirm_commit() {
    client_.executor->confirm_sliced_commit(outcome_, output_);
    const auto status = static_cast<ProgramStatus>(output_.at(0));
    EXPECT_EQ(outcome_.should_commit, status == ProgramStatus::kCompleted);
    return status;
  }

  TestClient client_;
  ProgramOutcome outcome_;
  Bytes output_;
};

TEST_F(SlicedCommitTest, KeepsItsLocksUntilTheWriterReleasesThem) {
  ASSERT_TRUE(try_lock_row(1));
  run_sliced_program({.needs_coordinator = true, .has_locks = true, .owner_id = 1});
  EXPECT_FALSE(try_lock_row(2));
  EXPECT_EQ(confirm_commit(), ProgramStatus::kCompleted);
  client_.executor->release_locks(outcome_.lock_owner_id);
  EXPECT_TRUE(try_lock_row(2));
}

TEST_F(SlicedCommitTest, FailsIfItHasLostItsLocks) {
  ASSERT_TRUE(try_lock_row(1));
  run_sliced_program({.needs_coordinator = true, .has_locks = true, .owner_id = 1});
  client_.executor->release_all_locks();
  EXPECT_EQ(confirm_commit(), ProgramStatus::kLockLost);
}

TEST_F(SlicedCommitTest, WaitsForALockThatWasFreeAtTheEndOfItsProgramAndThenKeepsItsGrant) {
  run_sliced_program({.owner_id = 1});
  ASSERT_TRUE(try_lock_row(2));
  EXPECT_EQ(confirm_commit(), ProgramStatus::kQueued);
  EXPECT_EQ(outcome_.wait_id, 1);
  client_.executor->release_locks(2);
  run_sliced_program({.needs_coordinator = true, .owner_id = 1});
  EXPECT_FALSE(try_lock_row(3));
  EXPECT_EQ(confirm_commit(), ProgramStatus::kCompleted);
}

TEST_F(SlicedCommitTest, ChecksALockThatFollowsMoreThanTheMaximumNumberOfRows) {
  client_.commit_query("CREATE TABLE u (a int PRIMARY KEY)");
  for (const std::string& first_statement :
       {fmt::format("INSERT INTO u SELECT generate_series(0, {})", RowLockTable::kMaxRowLockCount),
        std::string("SELECT count(*) FROM (SELECT a FROM u FOR UPDATE) locked")}) {
    run_sliced_program({.owner_id = 1}, fmt::format("{}; {}", first_statement, kLockingQuery));
    ASSERT_TRUE(try_lock_row(2));
    EXPECT_EQ(confirm_commit(), ProgramStatus::kQueued) << first_statement;
    client_.executor->release_all_locks();
  }
}

}  // namespace
}  // namespace redoguard
