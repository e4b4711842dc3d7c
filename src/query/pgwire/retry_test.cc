#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;

constexpr std::string_view kIncrementStatement = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
constexpr std::string_view kReadBalance = "SELECT balance FROM accounts WHERE id = 1";

class RetryTest : public ServerFixture {
 protected:
  // Ends all reservations first.
  void commit_query(std::string_view query) {
    engine_.advance_time(10s);
    ASSERT_THAT(connect_client().run_query(query), testing::Not(testing::HasSubstr("E(")));
  }
  WireClient connect_after_conflict() {
    WireClient client = connect_client();
    client.run_query(fmt::format("BEGIN; {}", kReadBalance));
    commit_query(kIncrementStatement);
    EXPECT_EQ(client.run_query("DELETE FROM accounts; COMMIT"), "E(40001) Z(I)");
    return client;
  }
};

TEST_F(RetryTest, PlainReadsAfterConflictStayOnOneSnapshot) {
  WireClient client = connect_after_conflict();
  client.run_query(fmt::format("BEGIN; {}", kReadBalance));
  commit_query(kIncrementStatement);
  EXPECT_EQ(client.run_query("SELECT sum(balance) FROM accounts"), "T(sum) D(301) C(SELECT 1) Z(T)");
  EXPECT_EQ(client.run_query(kReadBalance), "T(balance) D(101) C(SELECT 1) Z(T)");
}

TEST_F(RetryTest, RetryReadsCurrentValueOfEachRowThatItReserves) {
  WireClient client = connect_after_conflict();
  client.run_query("BEGIN; SELECT id FROM accounts");
  commit_query(kIncrementStatement);
  EXPECT_EQ(client.run_query(kReadBalance), "T(balance) D(102) C(SELECT 1) Z(T)");
  EXPECT_EQ(client.run_query("DELETE FROM accounts; COMMIT"), "C(DELETE 3) C(COMMIT) Z(I)");
}

TEST_F(RetryTest, DiscardAllForgetsConflictsAndLastCommit) {
  WireClient client = connect_after_conflict();
  client.run_query(kIncrementStatement);
  client.run_query("DISCARD ALL");
  const uint64_t submission_count = engine_.get_counters().submission_count;
  client.run_query(fmt::format("BEGIN; {}", kReadBalance));
  EXPECT_EQ(engine_.get_counters().submission_count, submission_count);
  EXPECT_THAT(client.run_query("SELECT last_commit_scn()"), EndsWith("D(NULL) C(SELECT 1) Z(T)"));
}

TEST_F(RetryTest, OneRoundTripCommitsAlthoughEverySnapshotIsOutdated) {
  WireClient client = connect_client();
  commit_query(kIncrementStatement);
  engine_.set_behavior({.snapshot_scn_lag = 1});
  EXPECT_EQ(client.run_query(fmt::format("SELECT current_user, balance FROM accounts WHERE id = 1; {}",
                                         kIncrementStatement)),
            "T(current_user,balance) D(writer,101) C(SELECT 1) C(UPDATE 1) Z(I)");
  EXPECT_EQ(
      client.run_query(fmt::format("COPY ({}) TO STDOUT (HEADER); {}", kReadBalance, kIncrementStatement)),
      "H d(balance\n) d(102\n) c C(COPY 1) C(UPDATE 1) Z(I)");
  const std::string update =
      fmt::format("{} AND now() > '2020-01-01 12:00 Asia/Shanghai'", kIncrementStatement);
  EXPECT_EQ(client.exchange_messages(make_parse(update + " RETURNING balance") + make_bind() +
                                     make_execute("", 1) + make_sync()),
            "1 2 D(104) s Z(I)");
  EXPECT_TRUE(client.run_query(update + " RETURNING repeat('x', 100000), balance")
                  .ends_with("x,105) C(UPDATE 1) Z(I)"));
  EXPECT_EQ(client.run_query(
                fmt::format("SELECT current_user; {} RETURNING 1 / (balance - 106)", kIncrementStatement)),
            "T(current_user) D(writer) C(SELECT 1) T(?column?) E(22012) Z(I)");
  engine_.set_behavior({});
  EXPECT_EQ(read_balances(), "D(105) D(100) D(100)");
}

TEST_F(RetryTest, ExtendedCopyReportsConcurrentDuplicateKey) {
  WireClient client = connect_client();
  client.exchange_messages(make_statement("COPY accounts FROM STDIN") + make_sync(), "G");
  commit_query("INSERT INTO accounts VALUES (7, 0)");
  EXPECT_EQ(client.exchange_messages(make_message('d', "7\t7\n") + make_message('c') + make_sync()),
            "E(23505) Z(I)");
}

TEST_F(RetryTest, CopyReportsConcurrentChangeOfItsTable) {
  WireClient client = connect_client();
  for (const auto& [change, expected_responses] :
       {std::pair("DROP TABLE accounts; CREATE TABLE accounts (id int, balance text)", "E(55000) Z(I)"),
        {"DROP TABLE accounts", "E(42P01) Z(I)"}}) {
    client.exchange_messages(make_query("COPY accounts FROM STDIN"), "G");
    commit_query(change);
    EXPECT_EQ(client.exchange_messages(make_message('d', "7\t007\n") + make_message('c')),
              expected_responses);
  }
}

TEST_F(RetryTest, StatementsOfRefusedCommitCanBeBoundOrParsedAgain) {
  constexpr std::string_view kInsert = "INSERT INTO accounts VALUES (7, $1) RETURNING balance";
  WireClient client = connect_client();
  engine_.set_behavior({.commit_outcome = CommitOutcome::kUnavailable});
  ASSERT_EQ(client.exchange_messages(make_parse(kInsert, "first") + make_bind({"1"}, "first") +
                                     make_execute() + make_parse(kInsert, "second") + make_sync()),
            "E(57P03) Z(I)");
  engine_.set_behavior({});
  commit_query("DROP TABLE accounts; CREATE TABLE accounts (id int, balance text)");
  EXPECT_EQ(client.exchange_messages(make_bind({"007"}, "first") + make_execute() + make_sync()),
            "2 D(007) C(INSERT 0 1) Z(I)");
  const Bytes parse = make_parse(kInsert, "second");
  EXPECT_EQ(client.exchange_messages(parse + parse + make_sync()), "1 E(42P05) Z(I)");
}

TEST_F(RetryTest, NameThatRefusedCommitHasRedefinedIsRemoved) {
  WireClient client = connect_client();
  const Bytes execution = make_bind({}, "s") + make_execute() + make_sync();
  client.exchange_messages(make_parse("DELETE FROM accounts", "s") + make_sync());
  engine_.set_behavior({.commit_outcome = CommitOutcome::kUnavailable});
  client.exchange_messages(make_message('C', Bytes("Ss\0", 3)) + make_parse(kIncrementStatement, "s") +
                           execution);
  engine_.set_behavior({});
  EXPECT_EQ(client.exchange_messages(execution), "E(26000) Z(I)");
}

TEST_F(RetryTest, NewRandomDefaultIsNoConflict) {
  commit_query("ALTER TABLE accounts ADD token uuid");
  WireClient client = connect_client();
  client.run_query("BEGIN; INSERT INTO accounts VALUES (4, 0)");
  commit_query("ALTER TABLE accounts ALTER token SET DEFAULT gen_random_uuid()");
  EXPECT_EQ(client.run_query("COMMIT; SELECT count(token) FROM accounts"),
            "C(COMMIT) T(count) D(1) C(SELECT 1) Z(I)");
}

TEST_F(RetryTest, NewCheckWithZoneNameIsNoConflict) {
  commit_query("CREATE TABLE events (time timestamptz)");
  WireClient client = connect_client();
  client.run_query("BEGIN; INSERT INTO events VALUES (now()); INSERT INTO events VALUES (now())");
  commit_query("ALTER TABLE events ADD CHECK (date_trunc('day', time, 'Asia/Shanghai') <= time)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
}

}  // namespace
}  // namespace redoguard
