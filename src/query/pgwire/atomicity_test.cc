#include "query/pgwire/testing/server_fixture.h"
#include "query/session/lock_owner.h"

namespace redoguard {
namespace {

using testing::EndsWith;

using AtomicityTest = ServerFixture;

TEST_F(AtomicityTest, TimeoutOfLeafReservationFailsTheBlock) {
  WireClient client = connect_client();
  WireClient holder = connect_client();
  // Its retry reserves the leaf.
  constexpr std::string_view kScan = "BEGIN; SELECT sum(balance) FROM accounts";
  holder.run_query(kScan);
  for (uint32_t count = 0; count < LockOwner::kConflictCountForLeafReservation; ++count) {
    client.run_query("BEGIN; SELECT current_user, balance FROM accounts WHERE id = 3");
    connect_client().run_query("UPDATE accounts SET balance = balance + 1 WHERE id = 3");
    ASSERT_EQ(client.run_query("DELETE FROM accounts; COMMIT"), "E(40001) Z(I)");
  }
  ASSERT_EQ(holder.run_query("DELETE FROM accounts; COMMIT"), "E(40001) Z(I)");
  ASSERT_THAT(holder.run_query(kScan), EndsWith("Z(T)"));
  client.run_query("SET statement_timeout = 50");
  EXPECT_EQ(client.run_query("BEGIN"), "C(BEGIN) Z(T)");
  EXPECT_EQ(client.run_query("UPDATE accounts SET balance = 0 WHERE id = 1"), "E(57014) Z(E)");
  holder.run_query("ROLLBACK");
  EXPECT_EQ(client.run_query("UPDATE accounts SET balance = 200 WHERE id = 2"), "E(25P02) Z(E)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(ROLLBACK) Z(I)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(102)");
}

TEST_F(AtomicityTest, QueryRunsOnceIfItsParseStepRewindsTheGroup) {
  constexpr size_t kColumnCount = 1000;
  constexpr size_t kEmptyMessageSize = 5;
  const std::string column_name(63, 'c');
  // ParameterDescription and RowDescription.
  const size_t description_size = 7 + 7 + kColumnCount * (column_name.size() + 19);
  WireClient client = connect_client();
  const std::vector<std::string> columns(kColumnCount, "1 AS " + column_name);
  client.exchange_messages(make_parse(fmt::format("SELECT {}", fmt::join(columns, ",")), "w") +
                           make_parse("UPDATE accounts SET balance = balance + 1 WHERE id = 2", "update") +
                           make_sync());
  // The responses end just below kMaxProgramOutputSize, and ReadyForQuery exceeds it.
  Bytes messages = make_bind({}, "update") + make_execute();
  size_t remaining_size = kMaxProgramOutputSize - kEmptyMessageSize;
  for (; remaining_size >= description_size; remaining_size -= description_size)
    messages += make_describe('S', "w");
  for (; remaining_size >= kEmptyMessageSize; remaining_size -= kEmptyMessageSize)
    messages += make_message('C', Bytes("S\0", 2));
  const std::string responses = client.exchange_messages(
      messages + make_sync() + make_query("UPDATE accounts SET balance = balance + 1 WHERE id = 1"));
  EXPECT_EQ(responses.find("C(UPDATE 1)"), responses.rfind("C(UPDATE 1)"));
  EXPECT_EQ(client.read_responses(), "C(UPDATE 1) Z(I)");
  EXPECT_EQ(read_balances(), "D(101) D(101) D(100)");
}

TEST_F(AtomicityTest, SavepointAfterFailedStatementIsSkipped) {
  WireClient client = connect_client();
  ASSERT_EQ(client.run_query("BEGIN; INSERT INTO accounts VALUES (1, 0); SAVEPOINT s; COMMIT"),
            "C(BEGIN) E(23505) Z(E)");
  EXPECT_EQ(client.run_query("ROLLBACK TO s"), "E(3B001) Z(E)");
}

TEST_F(AtomicityTest, CancelledLockingReadKeepsTheStepsBeforeItsStatement) {
  WireClient client = connect_client();
  WireClient holder = connect_client();
  holder.run_query("BEGIN; SELECT id FROM accounts WHERE id = 2 FOR UPDATE");
  client.run_query("BEGIN; SAVEPOINT s; UPDATE accounts SET balance = 0 WHERE id = 1");
  client.send_bytes(
      make_query("UPDATE accounts SET balance = 200 WHERE id = 3; RELEASE s; SAVEPOINT s;"
                 "SELECT id FROM accounts WHERE id = 2 FOR UPDATE; RELEASE s"));
  wait_until([&] { return engine_.get_counters().suspension_count > 0; });
  client.cancel_statement();
  EXPECT_EQ(client.read_responses(), "C(UPDATE 1) C(RELEASE) C(SAVEPOINT) E(57014) Z(E)");
  EXPECT_EQ(client.run_query("ROLLBACK TO s; COMMIT"), "C(ROLLBACK) C(COMMIT) Z(I)");
  EXPECT_EQ(read_balances(), "D(0) D(100) D(200)");
}

}  // namespace
}  // namespace redoguard
