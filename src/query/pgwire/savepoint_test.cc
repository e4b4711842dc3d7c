#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class SavepointTest : public ServerFixture {
 protected:
  // Runs `statement` in a savepoint that is rolled back, then `concurrent_statement` in another session, and
  // returns the responses to a COMMIT that writes account 3.
  std::string commit_after_rollback(std::string_view statement, std::string_view concurrent_statement) {
    WireClient client = connect_client();
    client.run_query("BEGIN; SAVEPOINT first");
    client.run_query(statement);
    EXPECT_EQ(client.run_query("ROLLBACK TO first; UPDATE accounts SET balance = balance + 1 WHERE id = 3"),
              "C(ROLLBACK) C(UPDATE 1) Z(T)");
    EXPECT_THAT(connect_client().run_query(concurrent_statement), testing::Not(HasSubstr("E(")));
    return client.run_query("COMMIT");
  }

  static constexpr std::string_view kCommitted = "C(COMMIT) Z(I)";
  static constexpr std::string_view kConflict = "E(40001) Z(I)";
  static constexpr std::string_view kChangeFirstAccount =
      "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
};

TEST_F(SavepointTest, RolledBackReadIsVerifiedAndRolledBackWriteIsNotStored) {
  constexpr std::string_view kStatements =
      "UPDATE accounts SET balance = balance * 2; SELECT balance FROM accounts WHERE id = 1";
  EXPECT_EQ(commit_after_rollback(kStatements, "UPDATE accounts SET balance = 7 WHERE id = 2"), kCommitted);
  EXPECT_EQ(commit_after_rollback(kStatements, kChangeFirstAccount), kConflict);
  EXPECT_EQ(read_balances(), "D(101) D(7) D(101)");
}

TEST_F(SavepointTest, ExecutionErrorIsVerified) {
  constexpr std::string_view kInsert = "INSERT INTO accounts VALUES (4, 0), (1, 0), (2, 0)";
  EXPECT_EQ(commit_after_rollback(kInsert, kChangeFirstAccount), kCommitted);
  // The error now names another key, and then there is none.
  EXPECT_EQ(commit_after_rollback(kInsert, "DELETE FROM accounts WHERE id = 1"), kConflict);
  EXPECT_EQ(commit_after_rollback(kInsert, "DELETE FROM accounts WHERE id = 2"), kConflict);
  EXPECT_EQ(read_balances(), "D(101)");
}

TEST_F(SavepointTest, ErrorOfStatementWithRowLimitIsReproduced) {
  WireClient client = connect_client();
  client.run_query(fmt::format("BEGIN; {}; SAVEPOINT first", kChangeFirstAccount));
  EXPECT_EQ(client.exchange_messages(make_parse("INSERT INTO accounts VALUES (1, 0) RETURNING id") +
                                     make_bind() + make_execute("", 1) + make_sync()),
            "1 2 E(23505) Z(E)");
  EXPECT_THAT(client.run_query("ROLLBACK TO first; COMMIT"), EndsWith(kCommitted));
}

TEST_F(SavepointTest, PlanningErrorIsVerified) {
  EXPECT_EQ(commit_after_rollback("DELETE FROM notes WHERE id = 1", kChangeFirstAccount), kCommitted);
  EXPECT_EQ(commit_after_rollback("DELETE FROM notes WHERE id = 1", "CREATE TABLE notes (id int)"),
            kConflict);
}

TEST_F(SavepointTest, CopyInputErrorIsVerified) {
  WireClient client = connect_client();
  const auto commit_after_copy = [&](const Bytes& copy_request, const Bytes& sync,
                                     std::string_view concurrent_statement) {
    client.run_query("DROP TABLE IF EXISTS notes; CREATE TABLE notes (body varchar(4)); DEALLOCATE ALL");
    EXPECT_EQ(client.exchange_messages(make_parse("COPY notes FROM STDIN", "copy") + make_sync()), "1 Z(I)");
    client.run_query("BEGIN; SAVEPOINT first");
    client.exchange_messages(copy_request, "G");
    EXPECT_EQ(client.exchange_messages(make_message('d', "abcdef\n") + make_message('c') + sync),
              "E(22001) Z(E)");
    client.run_query(fmt::format("ROLLBACK TO first; {}", kChangeFirstAccount));
    EXPECT_THAT(connect_client().run_query(concurrent_statement), testing::Not(HasSubstr("E(")));
    return client.run_query("COMMIT");
  };
  const std::vector<std::pair<Bytes, Bytes>> cases = {{make_query("COPY notes FROM STDIN"), ""},
                                                      {make_bind({}, "copy") + make_execute(), make_sync()}};
  for (const auto& [copy_request, sync] : cases) {
    SCOPED_TRACE(copy_request[0]);
    EXPECT_EQ(commit_after_copy(copy_request, sync, "INSERT INTO notes VALUES ('a')"), kCommitted);
    EXPECT_EQ(commit_after_copy(copy_request, sync, "ALTER TABLE notes ALTER body TYPE varchar(8)"),
              kConflict);
    EXPECT_EQ(commit_after_copy(copy_request, sync, "DROP TABLE notes"), kConflict);
  }
  EXPECT_EQ(read_balances(), "D(102) D(100) D(100)");
}

TEST_F(SavepointTest, ErrorsOfStatementInputsDoNotPreventCommit) {
  EXPECT_EQ(commit_after_rollback("SELECT current_setting('missing') FROM accounts", ""), kCommitted);
  EXPECT_EQ(commit_after_rollback("SELECT '2024-01-01 1:00 No/Zone'::timestamptz FROM accounts", ""),
            kCommitted);
}

TEST_F(SavepointTest, RowsSentBeforeAnErrorAreVerified) {
  // The first row exceeds the flush threshold. The second raises 22012, or 54000, which is not verified.
  for (const std::string_view failure : {"1 / (2 - id)", "repeat('xx', (id::int - 1) * 16000000)"}) {
    const std::string query = fmt::format("SELECT balance, repeat('x', 70000), {} FROM accounts", failure);
    EXPECT_EQ(commit_after_rollback(query, "UPDATE accounts SET balance = balance + 1 WHERE id = 2"),
              kCommitted);
    EXPECT_EQ(commit_after_rollback(query, kChangeFirstAccount), kConflict);
  }
}

TEST_F(SavepointTest, RolledBackSchemaChangeLeavesNoTrace) {
  EXPECT_EQ(commit_after_rollback("DROP TABLE accounts; CREATE TABLE accounts (note text);"
                                  "INSERT INTO accounts VALUES (repeat('x', 50000)); SELECT * FROM accounts",
                                  kChangeFirstAccount),
            kCommitted);
  EXPECT_EQ(read_balances(), "D(101) D(100) D(101)");
}

TEST_F(SavepointTest, ReleasedSavepointKeepsTransactionInOneProgram) {
  WireClient client = connect_client();
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  EXPECT_THAT(
      client.run_query(fmt::format("BEGIN; SAVEPOINT first; {}; RELEASE first; COMMIT", kChangeFirstAccount)),
      EndsWith(kCommitted));
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
}

TEST_F(SavepointTest, RollbackUndoesWritesOfLockingRead) {
  WireClient client = connect_client();
  for (const std::string_view read : {"SELECT 1", "COPY accounts TO STDOUT"}) {
    client.run_query("BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE");
    client.run_query("SAVEPOINT first; UPDATE accounts SET balance = 0 WHERE id = 1");
    client.run_query(read);
    client.run_query("ROLLBACK TO first");
    EXPECT_THAT(client.run_query("SELECT balance FROM accounts WHERE id = 1"), HasSubstr("D(100)"));
    EXPECT_THAT(client.run_query("UPDATE accounts SET balance = balance + 1 WHERE id = 2; COMMIT"),
                EndsWith(kCommitted));
  }
  EXPECT_EQ(read_balances(), "D(100) D(102) D(100)");
}

TEST_F(SavepointTest, ReadInReadOnlySavepointIsVerified) {
  EXPECT_EQ(commit_after_rollback("SET TRANSACTION READ ONLY; SELECT * FROM accounts; SELECT 1",
                                  kChangeFirstAccount),
            kConflict);
}

TEST_F(SavepointTest, RollbackClosesOnlyLaterPortals) {
  WireClient client = connect_client();
  client.exchange_messages(make_statement("BEGIN") + make_parse("SELECT id FROM accounts", "ids") +
                           make_bind({}, "ids", "outer") + make_execute("outer", 1) +
                           make_statement("SAVEPOINT first") + make_bind({}, "ids", "inner") +
                           make_statement("SELECT 1 / 0") + make_sync());
  client.run_query("ROLLBACK TO first");
  EXPECT_EQ(client.exchange_messages(make_execute("outer") + make_execute("inner") + make_sync()),
            "D(2) D(3) C(SELECT 2) E(34000) Z(E)");
}

TEST_F(SavepointTest, FailedBindClosesThePreviousUnnamedPortal) {
  WireClient client = connect_client();
  client.run_query("BEGIN READ ONLY; SELECT id FROM accounts");
  EXPECT_EQ(
      client.exchange_messages(make_parse("SELECT $1::int, $2::int", "pair") + make_bind({"1", "2"}, "pair") +
                               make_parse("SAVEPOINT first") + make_bind({}, "", "command") +
                               make_execute("command") + make_message('C', Bytes("Pcommand") + '\0') +
                               make_bind({"3", "invalid"}, "pair") + make_sync()),
      "1 2 1 2 C(SAVEPOINT) 3 E(22P02) Z(E)");
  EXPECT_EQ(client.exchange_messages(make_parse("ROLLBACK TO first") + make_bind({}, "", "command") +
                                     make_execute("command") + make_execute() + make_sync()),
            "1 2 C(ROLLBACK) E(34000) Z(E)");
}

TEST_F(SavepointTest, DeepStackRollsBackToEachLevel) {
  WireClient client = connect_client();
  std::string savepoints;
  for (int count = 0; count < 50'000; ++count) savepoints += "SAVEPOINT nested;";
  client.run_query(fmt::format("BEGIN; {0}; SAVEPOINT first; {0}; {1} {0}", kChangeFirstAccount, savepoints));
  EXPECT_THAT(client.run_query("ROLLBACK TO nested; SELECT balance FROM accounts"), HasSubstr("D(102)"));
  EXPECT_THAT(client.run_query("ROLLBACK TO first; COMMIT"), EndsWith(kCommitted));
  EXPECT_EQ(read_balances(), "D(101) D(100) D(100)");
}

}  // namespace
}  // namespace redoguard
