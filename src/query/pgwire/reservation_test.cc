#include <random>

#include "query/pgwire/testing/server_fixture.h"
#include "query/session/program_submitter.h"

namespace redoguard {
namespace {

using testing::EndsWith;

constexpr std::string_view kCommitted = "C(COMMIT) Z(I)";
constexpr std::string_view kUpdated = "C(UPDATE 1) Z(I)";

std::string format_locking_read(int account_id) {
  return fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE", account_id);
}

std::string format_increment(int account_id) {
  return fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id = {}", account_id);
}

class ReservationTest : public ServerFixture {
 protected:
  WireClient reserve_account(int account_id) {
    WireClient client = connect_client();
    EXPECT_THAT(client.run_query("BEGIN; " + format_locking_read(account_id)), EndsWith("C(SELECT 1) Z(T)"));
    return client;
  }
  // Returns when the query waits for a reservation.
  void send_blocked_query(WireClient& client, std::string_view query) {
    const uint64_t suspension_count = engine_.get_counters().suspension_count;
    client.send_bytes(make_query(query));
    wait_until([&] { return engine_.get_counters().suspension_count > suspension_count; });
  }
  void change_balance(int account_id) {
    ASSERT_EQ(connect_client().run_query(format_increment(account_id)), kUpdated);
  }
};

TEST_F(ReservationTest, LockingReadsRunInArrivalOrderWithoutSnapshotOrConflict) {
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  WireClient first = reserve_account(1);
  WireClient second = connect_client();
  WireClient third = connect_client();
  send_blocked_query(second, "BEGIN; " + format_locking_read(1));
  send_blocked_query(third, "BEGIN; " + format_locking_read(1));
  const uint64_t suspension_count = engine_.get_counters().suspension_count;
  engine_.answer_suspended_programs();
  wait_until([&] { return engine_.get_counters().suspension_count == suspension_count + 2; });
  EXPECT_EQ(first.run_query(format_increment(1)), "C(UPDATE 1) Z(T)");
  EXPECT_EQ(first.run_query("COMMIT"), kCommitted);
  EXPECT_EQ(second.read_responses(), "C(BEGIN) T(balance) D(101) C(SELECT 1) Z(T)");
  EXPECT_THAT(second.run_query(format_increment(1) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_EQ(third.read_responses(), "C(BEGIN) T(balance) D(102) C(SELECT 1) Z(T)");
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
}

TEST_F(ReservationTest, WriterWaitsOnlyForItsRowAndPrecedesQueuedReads) {
  WireClient holder = reserve_account(1);
  change_balance(2);
  WireClient reader = connect_client();
  WireClient writer = connect_client();
  send_blocked_query(reader, "BEGIN; " + format_locking_read(1));
  send_blocked_query(writer, format_increment(1));
  EXPECT_THAT(holder.run_query("UPDATE accounts SET balance = 200 WHERE id = 1; COMMIT"),
              EndsWith(kCommitted));
  EXPECT_EQ(writer.read_responses(), kUpdated);
  EXPECT_THAT(reader.read_responses(), EndsWith("D(201) C(SELECT 1) Z(T)"));
}

TEST_F(ReservationTest, EveryEndOfTransactionReleasesItsRows) {
  for (const std::string_view query : {"COMMIT", "ROLLBACK", "SELECT 1 / 0", ""}) {
    std::optional<WireClient> holder = reserve_account(1);
    WireClient writer = connect_client();
    send_blocked_query(writer, format_increment(1));
    if (query.empty()) {
      holder.reset();
    } else {
      holder->run_query(query);
    }
    EXPECT_EQ(writer.read_responses(), kUpdated);
  }
}

TEST_F(ReservationTest, StalledClientLosesItsReservationAndCannotCommit) {
  WireClient holder = reserve_account(1);
  WireClient writer = connect_client();
  send_blocked_query(writer, format_increment(1));
  engine_.advance_time(ProgramSubmitter::kMaxReservationDuration);
  EXPECT_EQ(writer.read_responses(), kUpdated);
  EXPECT_EQ(holder.run_query("UPDATE accounts SET balance = 0 WHERE id = 1"), "E(40001) Z(E)");
  EXPECT_EQ(holder.run_query("COMMIT"), "C(ROLLBACK) Z(I)");
  EXPECT_EQ(read_balances(), "D(101) D(100) D(100)");
}

TEST_F(ReservationTest, DeadlockFailsTheYoungerTransaction) {
  WireClient older = reserve_account(1);
  WireClient younger = reserve_account(2);
  send_blocked_query(younger, format_locking_read(1));
  EXPECT_THAT(older.run_query(format_locking_read(2)), EndsWith("D(100) C(SELECT 1) Z(T)"));
  EXPECT_THAT(older.run_query(format_increment(2) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_EQ(younger.read_responses(), "E(40001) Z(E)");
}

TEST_F(ReservationTest, CancelEndsTheWaitAndLeavesTheQueue) {
  WireClient holder = reserve_account(1);
  WireClient waiter = connect_client();
  waiter.run_query("BEGIN");
  send_blocked_query(waiter, format_locking_read(1));
  waiter.cancel_statement();
  EXPECT_EQ(waiter.read_responses(), "E(57014) Z(E)");
  holder.run_query("ROLLBACK");
  reserve_account(1);
}

TEST_F(ReservationTest, PreviewSeesOwnWritesAndFinishesItsPortals) {
  WireClient client = connect_client();
  client.run_query("BEGIN; " + format_increment(2));
  EXPECT_EQ(client.exchange_messages(make_parse(format_locking_read(2)) + make_bind({}, "", "rows") +
                                     make_execute("rows") + make_sync()),
            "1 2 D(101) C(SELECT 1) Z(T)");
  EXPECT_EQ(client.exchange_messages(make_execute("rows") + make_sync()), "C(SELECT 0) Z(T)");
  EXPECT_EQ(client.run_query(format_locking_read(9)), "T(balance) C(SELECT 0) Z(T)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
  EXPECT_EQ(client.run_query("COMMIT"), kCommitted);
  EXPECT_EQ(read_balances(), "D(100) D(101) D(100)");
}

TEST_F(ReservationTest, PreviewRepeatsAllEarlierWrites) {
  WireClient client = reserve_account(1);
  client.run_query(
      "INSERT INTO accounts VALUES (4, 4); INSERT INTO accounts VALUES (5, 5); DELETE FROM accounts WHERE id "
      "= 2");
  client.run_query("UPDATE accounts SET id = 6 WHERE id = 5");
  EXPECT_EQ(client.run_query("SELECT sum(balance) FROM accounts"), "T(sum) D(209) C(SELECT 1) Z(T)");
  client.run_query("ROLLBACK; BEGIN; " + format_locking_read(1));
  client.run_query("INSERT INTO accounts VALUES (6, 5)");
  client.run_query("INSERT INTO accounts VALUES (4, 4)");
  EXPECT_EQ(client.run_query(format_locking_read(6)), "T(balance) D(5) C(SELECT 1) Z(T)");
  connect_client().run_query("INSERT INTO accounts VALUES (4, 0)");
  EXPECT_EQ(client.run_query(format_locking_read(6)), "E(40001) Z(E)");
}

TEST_F(ReservationTest, StatementsOnPreviewedRowsNeedNoProgramAndAreVerifiedAtCommit) {
  WireClient client = connect_client();
  const auto run_statement = [&](std::string_view query) {
    return client.exchange_messages(make_statement(query) + make_sync());
  };
  for (const bool loses_reservation : {true, false}) {
    client.run_query("UPDATE accounts SET balance = 100");
    client.run_query("BEGIN; " + format_locking_read(1));
    const uint64_t submission_count = engine_.get_counters().submission_count;
    EXPECT_EQ(run_statement(format_increment(1) + " RETURNING balance"), "1 2 D(101) C(UPDATE 1) Z(T)");
    EXPECT_EQ(run_statement("DELETE FROM accounts WHERE id = 1 AND balance = 100"), "1 2 C(DELETE 0) Z(T)");
    EXPECT_EQ(run_statement("DELETE FROM accounts WHERE id = 1"), "1 2 C(DELETE 1) Z(T)");
    EXPECT_EQ(run_statement("SELECT count(*) FROM accounts WHERE id = 1"), "1 2 D(0) C(SELECT 1) Z(T)");
    EXPECT_EQ(run_statement("INSERT INTO accounts VALUES (1, 7)"), "1 2 C(INSERT 0 1) Z(T)");
    EXPECT_EQ(engine_.get_counters().submission_count, submission_count);
    if (loses_reservation) {
      engine_.advance_time(ProgramSubmitter::kMaxReservationDuration);
      change_balance(1);
    }
    EXPECT_EQ(client.run_query("COMMIT"), loses_reservation ? "E(40001) Z(I)" : kCommitted);
  }
  EXPECT_EQ(read_balances(), "D(7) D(100) D(100)");
}

TEST_F(ReservationTest, ResultsWithReservationsEqualThoseOnSnapshot) {
  static constexpr std::array kStatements{
      "SELECT * FROM notes WHERE id = {0}",
      "SELECT count FROM notes WHERE id = {0}",
      "SELECT sum(count) FROM notes",
      "INSERT INTO notes VALUES ({0}, {1}, repeat('{1}', {1} * 200)) ON CONFLICT DO NOTHING",
      "INSERT INTO notes VALUES ({0}, 1, 'a') ON CONFLICT (id) DO UPDATE SET count = notes.count + {1}",
      "UPDATE notes SET count = count + 1 WHERE id = {0} AND count < 4",
      "UPDATE notes SET count = {1} WHERE id = {0} RETURNING note",
      "UPDATE notes SET note = repeat('{1}', {1} * 200) WHERE id = {0}",
      "UPDATE notes SET id = {1} WHERE id = {0} AND count = 1",
      "DELETE FROM notes WHERE id = {0}"};
  const auto run_transactions = [this](std::string_view locking_clause) {
    WireClient client = connect_client();
    client.run_query(
        "DROP TABLE IF EXISTS notes; CREATE TABLE notes (id int PRIMARY KEY, count int CHECK (count < 7), "
        "note text)");
    std::mt19937 random(kStatements.size());
    std::vector<std::string> responses;
    for (int transaction_index = 0; transaction_index < 150; ++transaction_index) {
      client.run_query(fmt::format("BEGIN; SELECT * FROM accounts WHERE id = 1 {}", locking_clause));
      for (int index = 0; index < 8; ++index) {
        const std::array numbers{random() % kStatements.size(), random() % 3, random() % 4};
        responses.push_back(
            client.run_query(fmt::format(fmt::runtime(kStatements[numbers[0]]), numbers[1], numbers[2])));
      }
      responses.push_back(client.run_query("COMMIT"));
    }
    return responses;
  };
  const std::vector<std::string> expected_responses = run_transactions("");
  EXPECT_GT(std::ranges::count(expected_responses, kCommitted), 75);
  EXPECT_EQ(run_transactions("FOR UPDATE"), expected_responses);
}

TEST_F(ReservationTest, PreviewReadsAndReplacesItsOwnLargeValues) {
  connect_client().run_query(
      "CREATE TABLE notes (id int PRIMARY KEY, note text, copy text);"
      "INSERT INTO notes VALUES (1, repeat('a', 5000))");
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  WireClient client = reserve_account(1);
  client.run_query("INSERT INTO notes VALUES (2, repeat('b', 5000))");
  client.run_query("UPDATE notes SET copy = note, note = note || 'c'");
  constexpr std::string_view kQuery = "SELECT substr(note, 5000), substr(copy, 5000) FROM notes";
  EXPECT_THAT(client.run_query(kQuery), EndsWith("D(ac,a) D(bc,b) C(SELECT 2) Z(T)"));
  EXPECT_EQ(client.run_query("COMMIT"), kCommitted);
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
  EXPECT_THAT(client.run_query(kQuery), EndsWith("D(ac,a) D(bc,b) C(SELECT 2) Z(I)"));
}

TEST_F(ReservationTest, TransactionContinuesOnSnapshotAfterPreview) {
  connect_client().run_query("CREATE TABLE notes (note text)");
  WireClient client = reserve_account(1);
  client.run_query(format_increment(1) + "; INSERT INTO notes VALUES ('a')");
  EXPECT_EQ(client.run_query("CREATE TABLE other (id int); INSERT INTO notes VALUES ('b')"),
            "C(CREATE TABLE) C(INSERT 0 1) Z(T)");
  EXPECT_EQ(client.run_query("SELECT count(*) FROM notes; " + format_locking_read(1)),
            "T(count) D(2) C(SELECT 1) T(balance) D(101) C(SELECT 1) Z(T)");
  EXPECT_EQ(client.run_query("COMMIT"), kCommitted);
  EXPECT_EQ(read_balances(), "D(101) D(100) D(100)");
}

TEST_F(ReservationTest, StaleSnapshotIsNotMixedWithCurrentRows) {
  WireClient client = connect_client();
  client.run_query("BEGIN; SELECT balance FROM accounts WHERE id = 1");
  connect_client().run_query("UPDATE accounts SET balance = 0");
  EXPECT_THAT(client.run_query(format_locking_read(2)), EndsWith("D(100) C(SELECT 1) Z(T)"));
  EXPECT_EQ(client.run_query(format_increment(2) + "; COMMIT"), "E(40001) Z(I)");
}

class ReservationRetryTest : public ReservationTest {
 protected:
  // `query` begins a transaction and reads account 1.
  void expect_reservation_after_conflicts(const std::string& query, uint32_t conflict_count) {
    WireClient client = connect_client();
    for (uint32_t attempt = 0; attempt < conflict_count; ++attempt) {
      client.run_query(query);
      change_balance(1);
      ASSERT_EQ(client.run_query(format_increment(2) + "; COMMIT"), "E(40001) Z(I)");
    }
    client.run_query(query);
    WireClient writer = connect_client();
    send_blocked_query(writer, format_increment(1));
    EXPECT_THAT(client.run_query(format_increment(2) + "; COMMIT"), EndsWith(kCommitted));
    EXPECT_EQ(writer.read_responses(), kUpdated);
  }
};

TEST_F(ReservationRetryTest, RetryReservesTheRowsOfTheFailedStatement) {
  expect_reservation_after_conflicts("BEGIN; SELECT balance FROM accounts WHERE id = 1", 1);
  expect_reservation_after_conflicts("BEGIN; SELECT sum(balance) FROM accounts", 1);
}

TEST_F(ReservationRetryTest, RepeatedConflictsWithoutPreviewReserveLeavesAtBegin) {
  expect_reservation_after_conflicts("BEGIN; SELECT current_user, balance FROM accounts WHERE id = 1",
                                     ProgramSubmitter::kConflictCountForLeafReservation);
}

TEST_F(ReservationTest, LockingReadReservesItsRowBeforeFlush) {
  WireClient holder = connect_client();
  holder.run_query("BEGIN; SELECT id FROM accounts");
  change_balance(1);
  ASSERT_EQ(holder.exchange_messages(make_statement(format_locking_read(1)) + make_message('H'), "C"),
            "1 2 D(101) C(SELECT 1)");
  WireClient writer = connect_client();
  send_blocked_query(writer, format_increment(1));
}

TEST_F(ReservationTest, RangeIsReservedAlthoughItsRowsAreReadByKey) {
  WireClient holder = connect_client();
  holder.run_query(
      "CREATE TABLE notes (id int PRIMARY KEY, rank int, a text, b text, c text, d text, e text);"
      "CREATE INDEX ON notes (rank)");
  holder.run_query(
      fmt::format("INSERT INTO notes VALUES (1, 1, {0}, {0}, {0}, {0}, {0})", "repeat('x', 220)"));
  for (const std::string_view column : {"id", "rank"}) {
    ASSERT_THAT(holder.run_query(fmt::format("BEGIN; SELECT e FROM notes WHERE {} < 5 FOR UPDATE", column)),
                EndsWith("Z(T)"));
    EXPECT_EQ(connect_client().run_query("SET statement_timeout = 100; INSERT INTO notes VALUES (2, 2)"),
              "E(57014) Z(I)");
    holder.run_query("ROLLBACK");
  }
}

TEST_F(ReservationTest, RangeAndKeyReadsWaitForEachOther) {
  WireClient key_reader = reserve_account(1);
  WireClient range_reader = connect_client();
  send_blocked_query(range_reader, "BEGIN; SELECT balance FROM accounts WHERE id < 3 FOR UPDATE");
  EXPECT_THAT(key_reader.run_query(format_increment(1) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_THAT(range_reader.read_responses(), EndsWith("D(101) D(100) C(SELECT 2) Z(T)"));

  WireClient other_key_reader = connect_client();
  send_blocked_query(key_reader, "BEGIN; " + format_locking_read(1));
  send_blocked_query(other_key_reader, "BEGIN; " + format_locking_read(2));
  EXPECT_THAT(range_reader.run_query(format_increment(1) + "; COMMIT"), EndsWith(kCommitted));
  // Neither keeps the leaf for which it has waited.
  EXPECT_THAT(key_reader.read_responses(), EndsWith("D(102) C(SELECT 1) Z(T)"));
  EXPECT_THAT(other_key_reader.read_responses(), EndsWith("D(100) C(SELECT 1) Z(T)"));
  change_balance(3);
}

TEST_F(ReservationTest, WaitingRangeTakesNoRowFromTheHoldersOnItsLeaf) {
  WireClient first = reserve_account(1);
  WireClient range_reader = connect_client();
  send_blocked_query(
      range_reader,
      "BEGIN; SELECT sum(balance) FROM accounts; SELECT id FROM accounts WHERE id > 5 FOR UPDATE");
  WireClient second = reserve_account(2);
  const uint64_t suspension_count = engine_.get_counters().suspension_count;
  first.run_query("COMMIT");
  wait_until([&] { return engine_.get_counters().suspension_count > suspension_count; });
  second.run_query(format_locking_read(3));
  ASSERT_EQ(engine_.get_counters().suspension_count, suspension_count + 1);
  EXPECT_THAT(second.run_query(format_increment(2) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_THAT(range_reader.read_responses(), testing::HasSubstr("D(301)"));
}

TEST_F(ReservationTest, KeyAndThenRangeReservationsOfDisjointRowsDoNotConflict) {
  connect_client().run_query("INSERT INTO accounts VALUES (4, 100)");
  WireClient older = reserve_account(1);
  WireClient younger = reserve_account(3);
  WireClient writer = connect_client();
  send_blocked_query(writer, format_increment(3));
  const uint64_t suspension_count = engine_.get_counters().suspension_count;
  older.run_query("SELECT balance FROM accounts WHERE id < 3 FOR UPDATE");
  ASSERT_EQ(engine_.get_counters().suspension_count, suspension_count);
  send_blocked_query(younger, "SELECT balance FROM accounts WHERE id > 3 FOR UPDATE");
  EXPECT_THAT(older.run_query(format_increment(1) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_THAT(younger.read_responses(), EndsWith("D(100) C(SELECT 1) Z(T)"));
  EXPECT_THAT(younger.run_query(format_increment(3) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_EQ(writer.read_responses(), kUpdated);
  EXPECT_EQ(read_balances(), "D(101) D(100) D(102) D(100)");
}

TEST_F(ReservationTest, SecondRangeOnAReservedLeafWaitsForARowWithinItsBounds) {
  WireClient range_reader = reserve_account(1);
  WireClient key_reader = reserve_account(3);
  range_reader.run_query("SELECT balance FROM accounts WHERE id < 3 FOR UPDATE");
  send_blocked_query(range_reader, "SELECT balance FROM accounts WHERE id > 2 FOR UPDATE");
  key_reader.run_query("ROLLBACK");
  EXPECT_THAT(range_reader.read_responses(), EndsWith("D(100) C(SELECT 1) Z(T)"));
}

TEST_F(ReservationTest, KeyListThatStartsWithAnOwnRowWaitsForAReservedRange) {
  WireClient key_reader = reserve_account(1);
  WireClient range_reader = reserve_account(3);
  range_reader.run_query("SELECT balance FROM accounts WHERE id > 1 FOR UPDATE");
  send_blocked_query(key_reader, "SELECT balance FROM accounts WHERE id IN (1, 2) FOR UPDATE");
  EXPECT_THAT(range_reader.run_query(format_increment(2) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_THAT(key_reader.read_responses(), EndsWith("D(100) D(101) C(SELECT 2) Z(T)"));
}

}  // namespace
}  // namespace redoguard
