#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;

class CancellationTest : public ServerFixture {
 protected:
  // Returns when the engine holds a program of `query`.
  void send_held_query(WireClient& client, std::string_view query) {
    const uint64_t submission_count = engine_.get_counters().submission_count;
    engine_.set_behavior({.holds_commits = true});
    client.send_bytes(make_query(query));
    wait_until([&] { return engine_.get_counters().submission_count > submission_count; });
  }
};

TEST_F(CancellationTest, DemotionOfUserCancelsSubmittedCommit) {
  WireClient client = connect_client();
  send_held_query(client, "BEGIN; DELETE FROM accounts; COMMIT");
  ASSERT_TRUE(store_user(settings_.users_file, "writer", UserRole::kReadOnly, "secret"));
  EXPECT_EQ(client.read_responses(), "E(57P01) EOF");
  engine_.set_behavior({});
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

TEST_F(CancellationTest, LaterSetDoesNotShortenTimeoutOfDeferredStatement) {
  WireClient client = connect_client();
  send_held_query(client, "DELETE FROM accounts; SET statement_timeout = 1");
  std::this_thread::sleep_for(20ms);
  engine_.set_behavior({});
  EXPECT_EQ(client.read_responses(), "C(DELETE 3) C(SET) Z(I)");
}

TEST_F(CancellationTest, LaterResetDoesNotRemoveTimeoutOfDeferredStatement) {
  WireClient client = connect_client();
  engine_.set_behavior({.holds_commits = true});
  EXPECT_EQ(client.run_query("SET statement_timeout = 1; DELETE FROM accounts; RESET statement_timeout"),
            "E(57014) Z(I)");
  EXPECT_EQ(
      client.run_query(
          "BEGIN; SET statement_timeout = 1; SELECT id FROM accounts FOR UPDATE; RESET statement_timeout"),
      "E(57014) Z(E)");
}

TEST_F(CancellationTest, StatementsWithDifferentTimeoutsKeepTheirOwn) {
  EXPECT_EQ(connect_client().run_query(
                "SET statement_timeout = 1; UPDATE accounts SET balance = length(upper(repeat('x', 8000000 + "
                "id::int))); RESET statement_timeout; DELETE FROM accounts"),
            "C(SET) E(57014) Z(I)");
}

TEST_F(CancellationTest, LaterSetDoesNotHideNoticeOfDeferredStatement) {
  EXPECT_EQ(connect_client().run_query("DROP TABLE IF EXISTS notes; SET client_min_messages = error"),
            "N(00000) C(DROP TABLE) C(SET) Z(I)");
}

TEST_F(CancellationTest, CancelRequestAfterFailedCopyOrFlushHasNoEffect) {
  WireClient client = connect_client();
  client.exchange_messages(make_query("COPY accounts FROM STDIN"), "G");
  ASSERT_EQ(client.exchange_messages(make_message('d', "x\tx\n") + make_message('c')), "E(22P02) Z(I)");
  client.cancel_statement();
  EXPECT_EQ(client.run_query("DELETE FROM accounts WHERE id = 1"), "C(DELETE 1) Z(I)");

  client.exchange_messages(make_parse("DELETE FROM accounts") + make_message('H'), "1");
  client.cancel_statement();
  EXPECT_EQ(client.exchange_messages(make_bind() + make_execute() + make_sync()), "2 C(DELETE 2) Z(I)");
}

TEST_F(CancellationTest, InternalRetriesShareOneTimeout) {
  WireClient client = connect_client("options='-c statement_timeout=100'");
  // Every attempt takes at least 1 ms, so the timeout precedes the limit of 1,000 retries.
  engine_.set_behavior({.conflict_delay = 1ms});
  EXPECT_THAT(client.run_query("SELECT current_scn(); DELETE FROM accounts"), EndsWith("E(57014) Z(I)"));
}

TEST_F(CancellationTest, TimeoutOfLockingReadDoesNotEndLaterStatementWithoutTimeout) {
  engine_.set_behavior({.holds_commits = true});
  WireClient client = connect_client();
  client.send_bytes(
      make_query("BEGIN; SET statement_timeout = '2s'; SELECT id FROM accounts FOR UPDATE;"
                 "SET statement_timeout = 0; SELECT count(*) FROM accounts"));
  wait_until([&] { return engine_.get_counters().cancellation_count > 0; });
  engine_.set_behavior({});
  EXPECT_THAT(client.read_responses(), EndsWith("D(3) C(SELECT 1) Z(T)"));
}

TEST_F(CancellationTest, SyncAfterBindDoesNotUseAnExpiredTimer) {
  WireClient client = connect_client();
  client.exchange_messages(make_parse("SELECT count(*) FROM accounts", "count") + make_sync());
  // The locking read closes the snapshot, so the Sync must open one. RESET still runs with the timeout.
  ASSERT_THAT(client.run_query("BEGIN; SELECT id FROM accounts WHERE id = 1 FOR UPDATE"), EndsWith("Z(T)"));
  ASSERT_THAT(client.run_query("SET statement_timeout = 200; RESET statement_timeout"), EndsWith("Z(T)"));
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(client.exchange_messages(make_bind({}, "count") + make_sync()), "2 Z(T)");
  EXPECT_EQ(client.exchange_messages(make_execute() + make_sync()), "D(3) C(SELECT 1) Z(T)");
}

TEST_F(CancellationTest, PlanningCountsTowardsTheTimeoutOfOneRoundTrip) {
  WireClient client = connect_client("options='-c statement_timeout=50'");
  Bytes messages;
  for (int index = 0; index < 20'000; ++index)
    messages += make_statement(fmt::format("UPDATE accounts SET balance = {} WHERE id = 1", index));
  const uint64_t submission_count = engine_.get_counters().submission_count;
  EXPECT_TRUE(client.exchange_messages(messages + make_sync()).ends_with("E(57014) Z(I)"));
  EXPECT_EQ(engine_.get_counters().submission_count, submission_count);
}

}  // namespace
}  // namespace redoguard
