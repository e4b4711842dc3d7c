#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

constexpr std::string_view kLookup = "SELECT balance FROM accounts WHERE id = 1";
constexpr std::string_view kLookupResponses = "T(balance) D(100) C(SELECT 1) Z(I)";

// A primary whose snapshots would wait for apply.
class ShortReadTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    engine_.set_behavior({.is_commit_point_behind = true});
  }
};

TEST_F(ShortReadTest, RepeatedLookupOpensNoSnapshot) {
  WireClient client = connect_client("user=reader");
  const Bytes messages = make_statement("SELECT balance FROM accounts WHERE id = $1", {"2"}) + make_sync();
  uint64_t snapshot_count = 0;
  for (int round = 0; round < 2; ++round) {
    snapshot_count = engine_.get_counters().snapshot_count;
    EXPECT_EQ(client.run_query(kLookup), kLookupResponses);
    EXPECT_EQ(client.exchange_messages(messages), "1 2 D(100) C(SELECT 1) Z(I)");
  }
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
}

TEST_F(ShortReadTest, RefusedLookupReadsSnapshot) {
  WireClient client = connect_client();
  ASSERT_EQ(client.run_query(kLookup), kLookupResponses);
  for (const CommitOutcome outcome : {CommitOutcome::kUnavailable, CommitOutcome::kUnknown}) {
    engine_.set_behavior({.commit_outcome = outcome, .is_commit_point_behind = true});
    const uint64_t submission_count = engine_.get_counters().submission_count;
    EXPECT_EQ(client.run_query(kLookup), kLookupResponses);
    EXPECT_GT(engine_.get_counters().submission_count, submission_count);
  }
}

TEST_F(ShortReadTest, LookupFollowsReplacedTable) {
  WireClient client = connect_client();
  for (int round = 0; round < 2; ++round) ASSERT_EQ(client.run_query(kLookup), kLookupResponses);
  ASSERT_EQ(client.run_query("DROP TABLE accounts"), "C(DROP TABLE) Z(I)");
  EXPECT_EQ(client.run_query(kLookup), "E(42P01) Z(I)");
  ASSERT_EQ(
      client.run_query("CREATE TABLE accounts (balance text, id int); INSERT INTO accounts VALUES ('x', 1)"),
      "C(CREATE TABLE) C(INSERT 0 1) Z(I)");
  EXPECT_EQ(client.run_query(kLookup), "T(balance) D(x) C(SELECT 1) Z(I)");
}

TEST_F(ShortReadTest, ScansAndBlocksSubmitNoProgram) {
  WireClient client = connect_client();
  const uint64_t submission_count = engine_.get_counters().submission_count;
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(client.run_query("SELECT count(*) FROM accounts"), "T(count) D(3) C(SELECT 1) Z(I)");
    EXPECT_EQ(client.run_query("BEGIN"), "C(BEGIN) Z(T)");
    EXPECT_EQ(client.run_query(kLookup), "T(balance) D(100) C(SELECT 1) Z(T)");
    EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
  }
  EXPECT_EQ(engine_.get_counters().submission_count, submission_count);
}

}  // namespace
}  // namespace redoguard
