#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;

constexpr std::string_view kBeginWithLockingRead = "BEGIN; SELECT id FROM accounts WHERE id = 3 FOR UPDATE";
constexpr std::string_view kReadFirstAccount = "SELECT balance FROM accounts WHERE id = 1";
constexpr std::string_view kReadSecondAccount = "SELECT balance FROM accounts WHERE id = 2";

class IsolationTest : public ServerFixture {
 protected:
  void commit_query(std::string_view query) {
    ASSERT_THAT(connect_client().run_query(query), testing::Not(testing::HasSubstr("E(")));
  }
  void commit_transfer() {
    commit_query("UPDATE accounts SET balance = balance + 20 * id - 30 WHERE id < 3");
  }
  static Bytes make_portal(std::string_view query, std::string_view name) {
    return make_parse(query) + make_bind({}, "", name);
  }
};

TEST_F(IsolationTest, ReadOnlyModeKeepsResultsOfLockingReadForVerification) {
  WireClient client = connect_client();
  client.exchange_messages(make_parse(kReadSecondAccount, "read") + make_sync());
  client.run_query(kBeginWithLockingRead);
  client.run_query(kReadFirstAccount);
  client.run_query("SET TRANSACTION READ ONLY");
  commit_transfer();
  EXPECT_EQ(client.exchange_messages(make_bind({}, "read") + make_execute() + make_sync()),
            "2 E(40001) Z(E)");
}

TEST_F(IsolationTest, AccessedRowIsNotReturnedUnderOutdatedDescription) {
  settings_.thread_count = 1;
  restart_server();
  WireClient client = connect_client();
  const Bytes read = make_bind({}, "read") + make_execute() + make_sync();
  client.exchange_messages(make_parse("SELECT * FROM accounts WHERE id = 3", "read") +
                           make_parse("DELETE FROM accounts WHERE id = 9", "delete") + make_sync());
  commit_query(
      "DROP TABLE accounts; CREATE TABLE accounts (balance bigint, id bigint PRIMARY KEY);"
      "INSERT INTO accounts VALUES (100, 3)");
  ASSERT_THAT(client.exchange_messages(make_bind({}, "delete") + make_execute() + read),
              EndsWith("E(0A000) Z(I)"));
  client.run_query(kBeginWithLockingRead);
  EXPECT_EQ(client.exchange_messages(read), "E(0A000) Z(E)");
}

TEST_F(IsolationTest, ParseAfterLockingReadDoesNotRevealLaterSchema) {
  for (const char* change : {"ALTER TABLE accounts RENAME id TO code", "DROP TABLE accounts"}) {
    WireClient client = connect_client();
    client.run_query("BEGIN; SELECT * FROM accounts FOR UPDATE");
    engine_.release_all_locks();
    commit_query(change);
    // ParseComplete may precede the error, but no description may.
    EXPECT_THAT(client.exchange_messages(make_parse(fmt::format("SELECT *, '{}' FROM accounts", change)) +
                                         make_describe('S') + make_sync()),
                testing::AnyOf("1 E(40001) Z(E)", "E(40001) Z(E)"));
  }
}

TEST_F(IsolationTest, LockingReadSeesOwnInsertAfterTruncate) {
  constexpr std::string_view kLockingRead = "SELECT balance FROM accounts WHERE id = 7 FOR UPDATE";
  settings_.thread_count = 1;
  restart_server();
  WireClient client = connect_client();
  client.run_query("BEGIN; INSERT INTO accounts VALUES (7, 70)");
  commit_query("TRUNCATE accounts");
  commit_query("BEGIN; SELECT balance FROM accounts WHERE id = 8 FOR UPDATE");
  EXPECT_EQ(client.run_query(kLockingRead), "T(balance) D(70) C(SELECT 1) Z(T)");
}

TEST_F(IsolationTest, LockingReadVerifiesRowCountsOfEarlierWrites) {
  WireClient client = connect_client();
  client.run_query(kBeginWithLockingRead);
  ASSERT_EQ(client.run_query("DELETE FROM accounts WHERE id = 1 AND balance = 100"), "C(DELETE 1) Z(T)");
  commit_transfer();
  EXPECT_EQ(client.run_query(kReadSecondAccount), "E(40001) Z(E)");
}

TEST_F(IsolationTest, RevealedScnHoldsForLockingReadsAndTheLastRound) {
  WireClient client = connect_client();
  client.run_query("BEGIN");
  const std::string scn_responses = client.run_query("SELECT current_scn()");
  commit_transfer();
  EXPECT_THAT(client.run_query("SELECT balance FROM accounts WHERE id = 3 FOR UPDATE"),
              EndsWith("D(100) C(SELECT 1) Z(T)"));
  EXPECT_EQ(client.run_query("SELECT current_scn()"), scn_responses);
  EXPECT_EQ(client.run_query(fmt::format("{} FOR UPDATE", kReadFirstAccount)), "E(40001) Z(E)");

  client.run_query("ROLLBACK; BEGIN; SELECT current_scn()");
  commit_transfer();
  EXPECT_THAT(client.run_query("DELETE FROM accounts WHERE id = 1 RETURNING balance; COMMIT"),
              EndsWith("E(40001) Z(E)"));
}

TEST_F(IsolationTest, RepeatedReadAndCommitRequireLease) {
  for (const std::string_view locking_clause : {"", "FOR UPDATE"}) {
    WireClient reader = connect_client();
    WireClient committer = connect_client();
    reader.run_query(fmt::format("BEGIN; {} {}", kReadFirstAccount, locking_clause));
    reader.run_query(kReadFirstAccount);
    committer.run_query(fmt::format("BEGIN; {} {}", kReadSecondAccount, locking_clause));
    engine_.set_behavior(
        {.commit_outcome = CommitOutcome::kUnavailable, .confirmation_error = ErrorCode::kUnavailable});
    EXPECT_EQ(reader.run_query(kReadFirstAccount), "E(57P03) Z(E)");
    EXPECT_EQ(committer.run_query("COMMIT"), "E(57P03) Z(I)");
    engine_.set_behavior({});
  }
}

TEST_F(IsolationTest, PortalDoesNotSeeOwnWritesAfterItsBind) {
  for (const char* first_statement :
       {"SELECT 1", "UPDATE accounts SET balance = 100", "SELECT id FROM accounts WHERE id = 1 FOR UPDATE"}) {
    WireClient client = connect_client();
    client.run_query(fmt::format("BEGIN; {}", first_statement));
    client.exchange_messages(make_portal("SELECT balance FROM accounts", "first") +
                             make_bind({}, "", "second") + make_bind({}, "", "unused") + make_sync());
    client.run_query("UPDATE accounts SET balance = 7");
    EXPECT_EQ(client.exchange_messages(make_execute("first") + make_execute("second", 1) + make_sync()),
              "D(100) D(100) D(100) C(SELECT 3) D(100) s Z(T)");
    EXPECT_EQ(client.run_query("UPDATE accounts SET balance = 100; COMMIT"), "C(UPDATE 3) C(COMMIT) Z(I)");
  }
  EXPECT_EQ(connect_client().exchange_messages(make_portal(kReadFirstAccount, "rows") +
                                               make_statement("DELETE FROM accounts") + make_execute("rows") +
                                               make_sync()),
            "1 2 1 2 C(DELETE 3) D(100) C(SELECT 1) Z(I)");
}

TEST_F(IsolationTest, PortalDoesNotSeeCommitsAfterItsBind) {
  WireClient client = connect_client();
  client.run_query("BEGIN");
  client.exchange_messages(make_portal(kReadFirstAccount, "rows") + make_sync());
  commit_transfer();
  EXPECT_EQ(client.exchange_messages(make_execute("rows") + make_sync()), "D(100) C(SELECT 1) Z(T)");
}

TEST_F(IsolationTest, ShowPortalReturnsItsRowOnce) {
  WireClient client = connect_client();
  client.run_query("BEGIN; SET application_name = 'a'");
  client.exchange_messages(make_parse("SHOW application_name") + make_bind({}, "", "show") + make_sync());
  // The SELECT rewinds the round.
  EXPECT_EQ(client.exchange_messages(make_execute("show") + make_execute("show") +
                                     make_statement("SELECT count(*) FROM accounts") + make_sync()),
            "D(a) C(SHOW) C(SHOW) 1 2 D(3) C(SELECT 1) Z(T)");
  EXPECT_EQ(client.exchange_messages(make_execute("show") + make_sync()), "C(SHOW) Z(T)");
}

TEST_F(IsolationTest, ErrorOfBoundPortalAnswersItsExecute) {
  WireClient client = connect_client();
  client.run_query("BEGIN; UPDATE accounts SET balance = 0");
  client.exchange_messages(make_portal("SELECT 1 / balance FROM accounts", "rows") + make_sync());
  EXPECT_EQ(client.run_query("UPDATE accounts SET balance = 1; SAVEPOINT s"),
            "C(UPDATE 3) C(SAVEPOINT) Z(T)");
  EXPECT_EQ(client.exchange_messages(make_execute("rows") + make_sync()), "E(22012) Z(E)");
  EXPECT_EQ(client.run_query("ROLLBACK TO s; COMMIT"), "C(ROLLBACK) C(COMMIT) Z(I)");
}

TEST_F(IsolationTest, WritesOfSuspendedUpdateAreVisible) {
  WireClient client = connect_client();
  client.run_query("BEGIN");
  EXPECT_EQ(client.exchange_messages(
                make_portal("UPDATE accounts SET balance = balance + 1 RETURNING balance", "rows") +
                make_execute("rows", 1) + make_bind() + make_execute() + make_execute("rows") + make_sync()),
            "1 2 D(101) s 2 D(102) D(102) D(102) C(UPDATE 3) D(101) D(101) C(UPDATE 2) Z(T)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
}

}  // namespace
}  // namespace redoguard
