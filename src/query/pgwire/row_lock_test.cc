#include <random>

#include "query/pgwire/testing/server_fixture.h"
#include "query/program/row_lock_table.h"
#include "query/session/lock_owner.h"

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kCommitted = "C(COMMIT) Z(I)";
constexpr std::string_view kUpdated = "C(UPDATE 1) Z(I)";

std::string format_locking_read(int account_id) {
  return fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE", account_id);
}

std::string format_increment(int account_id) {
  return fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id = {}", account_id);
}

class RowLockTest : public ServerFixture {
 protected:
  WireClient lock_account(int account_id) {
    WireClient client = connect_client();
    EXPECT_THAT(client.run_query("BEGIN; " + format_locking_read(account_id)), EndsWith("C(SELECT 1) Z(T)"));
    return client;
  }
  // Returns when the query waits for a lock.
  void send_blocked_query(WireClient& client, std::string_view query) {
    const uint64_t suspension_count = engine_.get_counters().suspension_count;
    client.send_bytes(make_query(query));
    wait_until([&] { return engine_.get_counters().suspension_count > suspension_count; });
  }
  // Ends each wait at once, so the query needs a lock_timeout.
  std::string run_until_lock_timeout(WireClient& client, std::string_view query) {
    const std::jthread writer_timer([this](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(1ms))
        engine_.answer_suspended_programs();
    });
    return client.run_query(query);
  }
  // Those of `account_ids` for which a write waits.
  std::vector<int> list_locked_accounts(std::vector<int> account_ids = {1, 2, 3}) {
    WireClient client = connect_client();
    client.run_query("SET lock_timeout = 1");
    std::erase_if(account_ids, [&](int account_id) {
      return run_until_lock_timeout(client, fmt::format("UPDATE accounts SET balance = balance WHERE id = {}",
                                                        account_id)) != "E(55P03) Z(I)";
    });
    return account_ids;
  }
  void change_balance(int account_id) {
    ASSERT_EQ(connect_client().run_query(format_increment(account_id)), kUpdated);
  }
};

TEST_F(RowLockTest, LockingReadsRunInArrivalOrderWithoutSnapshotOrConflict) {
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  WireClient first = lock_account(1);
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

TEST_F(RowLockTest, WriterWaitsOnlyForItsRowAndPrecedesQueuedReads) {
  WireClient holder = lock_account(1);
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

TEST_F(RowLockTest, EveryEndOfTransactionReleasesItsRows) {
  for (const std::string_view query : {"COMMIT", "ROLLBACK", "SELECT 1 / 0", ""}) {
    std::optional<WireClient> holder = lock_account(1);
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

TEST_F(RowLockTest, IdleClientLosesItsLockAndCannotCommit) {
  settings_.session.row_lock_idle_timeout = 1s;
  restart_server();
  WireClient holder = lock_account(1);
  WireClient writer = connect_client();
  send_blocked_query(writer, format_increment(1));
  engine_.advance_time(1100ms);
  EXPECT_EQ(writer.read_responses(), kUpdated);
  EXPECT_EQ(holder.run_query("UPDATE accounts SET balance = 0 WHERE id = 1"), "E(40001) Z(E)");
  EXPECT_EQ(holder.run_query("COMMIT"), "C(ROLLBACK) Z(I)");
  EXPECT_EQ(read_balances(), "D(101) D(100) D(100)");
}

TEST_F(RowLockTest, DeadlockFailsTheYoungerTransaction) {
  WireClient older = lock_account(1);
  WireClient younger = lock_account(2);
  send_blocked_query(younger, format_locking_read(1));
  EXPECT_THAT(older.run_query(format_locking_read(2)), EndsWith("D(100) C(SELECT 1) Z(T)"));
  EXPECT_THAT(older.run_query(format_increment(2) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_EQ(younger.read_responses(), "E(40001) Z(E)");
}

TEST_F(RowLockTest, CancelEndsTheWaitAndLeavesTheQueue) {
  WireClient holder = lock_account(1);
  WireClient waiter = connect_client();
  waiter.run_query("BEGIN");
  send_blocked_query(waiter, format_locking_read(1));
  waiter.cancel_statement();
  EXPECT_EQ(waiter.read_responses(), "E(57014) Z(E)");
  holder.run_query("ROLLBACK");
  lock_account(1);
}

TEST_F(RowLockTest, LockingReadSeesOwnWritesAndFinishesItsPortals) {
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

TEST_F(RowLockTest, LockingReadRepeatsAllEarlierWrites) {
  WireClient client = lock_account(1);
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

TEST_F(RowLockTest, StatementsOnAccessedRowsNeedNoProgramAndAreVerifiedAtCommit) {
  WireClient client = connect_client();
  const auto run_statement = [&](std::string_view query) {
    return client.exchange_messages(make_statement(query) + make_sync());
  };
  for (const bool loses_lock : {true, false}) {
    client.run_query("UPDATE accounts SET balance = 100");
    client.run_query("BEGIN; " + format_locking_read(1));
    const uint64_t submission_count = engine_.get_counters().submission_count;
    EXPECT_EQ(run_statement(format_increment(1) + " RETURNING balance"), "1 2 D(101) C(UPDATE 1) Z(T)");
    EXPECT_EQ(run_statement("DELETE FROM accounts WHERE id = 1 AND balance = 100"), "1 2 C(DELETE 0) Z(T)");
    EXPECT_EQ(run_statement("DELETE FROM accounts WHERE id = 1"), "1 2 C(DELETE 1) Z(T)");
    EXPECT_EQ(run_statement("SELECT count(*) FROM accounts WHERE id = 1"), "1 2 D(0) C(SELECT 1) Z(T)");
    EXPECT_EQ(run_statement("INSERT INTO accounts VALUES (1, 7)"), "1 2 C(INSERT 0 1) Z(T)");
    EXPECT_EQ(engine_.get_counters().submission_count, submission_count);
    if (loses_lock) {
      engine_.release_all_locks();
      change_balance(1);
    }
    EXPECT_EQ(client.run_query("COMMIT"), loses_lock ? "E(40001) Z(I)" : kCommitted);
  }
  EXPECT_EQ(read_balances(), "D(7) D(100) D(100)");
}

TEST_F(RowLockTest, ResultsWithLocksEqualThoseOnSnapshot) {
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

TEST_F(RowLockTest, LockingReadReadsAndReplacesItsOwnLargeValues) {
  connect_client().run_query(
      "CREATE TABLE notes (id int PRIMARY KEY, note text, copy text);"
      "INSERT INTO notes VALUES (1, repeat('a', 5000))");
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  WireClient client = lock_account(1);
  client.run_query("INSERT INTO notes VALUES (2, repeat('b', 5000))");
  client.run_query("UPDATE notes SET copy = note, note = note || 'c'");
  constexpr std::string_view kQuery = "SELECT substr(note, 5000), substr(copy, 5000) FROM notes";
  EXPECT_THAT(client.run_query(kQuery), EndsWith("D(ac,a) D(bc,b) C(SELECT 2) Z(T)"));
  EXPECT_EQ(client.run_query("COMMIT"), kCommitted);
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
  EXPECT_THAT(client.run_query(kQuery), EndsWith("D(ac,a) D(bc,b) C(SELECT 2) Z(I)"));
}

TEST_F(RowLockTest, TransactionContinuesOnSnapshotAfterLockingRead) {
  connect_client().run_query("CREATE TABLE notes (note text)");
  WireClient client = lock_account(1);
  client.run_query(format_increment(1) + "; INSERT INTO notes VALUES ('a')");
  EXPECT_EQ(client.run_query("CREATE TABLE other (id int); INSERT INTO notes VALUES ('b')"),
            "C(CREATE TABLE) C(INSERT 0 1) Z(T)");
  EXPECT_EQ(client.run_query("SELECT count(*) FROM notes; " + format_locking_read(1)),
            "T(count) D(2) C(SELECT 1) T(balance) D(101) C(SELECT 1) Z(T)");
  EXPECT_EQ(client.run_query("COMMIT"), kCommitted);
  EXPECT_EQ(read_balances(), "D(101) D(100) D(100)");
}

TEST_F(RowLockTest, StaleSnapshotIsNotMixedWithCurrentRows) {
  WireClient client = connect_client();
  client.run_query("BEGIN; SELECT balance FROM accounts WHERE id = 1");
  connect_client().run_query("UPDATE accounts SET balance = 0");
  EXPECT_EQ(client.run_query(format_locking_read(2)), "E(40001) Z(E)");
}

class ReservationRetryTest : public RowLockTest {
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

TEST_F(ReservationRetryTest, RepeatedConflictsWithoutLockingReadReserveLeavesAtBegin) {
  expect_reservation_after_conflicts("BEGIN; SELECT current_user, balance FROM accounts WHERE id = 1",
                                     LockOwner::kConflictCountForLeafReservation);
}

// The retry holds a reservation that the holder needs and waits for the holder's row, so it loses the former.
TEST_F(ReservationRetryTest, RetryThatLosesToRowLocksReservesItsRowsAtBegin) {
  const std::string query = "BEGIN; SELECT current_user, balance FROM accounts WHERE id = 1";
  const std::string holder_commit = format_increment(1) + "; COMMIT";
  for (const std::string& statement :
       {format_increment(2), format_locking_read(2) + "; " + format_increment(3)}) {
    WireClient client = connect_client();
    for (uint32_t attempt = 0; attempt <= LockOwner::kConflictCountForLeafReservation; ++attempt) {
      WireClient holder = lock_account(2);
      client.run_query(query);
      holder.send_bytes(make_query(holder_commit));
      ASSERT_THAT(client.run_query(statement + "; COMMIT"), HasSubstr("E(40001)"));
      client.run_query("ROLLBACK");
      ASSERT_THAT(holder.read_responses(), EndsWith(kCommitted));
    }
    WireClient holder = lock_account(2);
    send_blocked_query(client, query);
    EXPECT_THAT(holder.run_query(holder_commit), EndsWith(kCommitted));
    EXPECT_THAT(client.read_responses(), EndsWith("C(SELECT 1) Z(T)"));
    EXPECT_THAT(client.run_query(statement + "; COMMIT"), EndsWith(kCommitted));
  }
}

class AbandonedRetryTest : public RowLockTest {
 protected:
  // Each attempt starts with `query`, which reads account 1, and also updates account 2.
  WireClient fail_four_attempts(const std::string& query) {
    WireClient client = connect_client();
    WireClient writer = connect_client();
    // A write ignores the reservations of the attempts after this time.
    writer.run_query("SET lock_timeout = 1");
    for (int attempt = 0; attempt < 4; ++attempt) {
      client.run_query("BEGIN; " + query);
      EXPECT_EQ(run_until_lock_timeout(writer, format_increment(1)), kUpdated);
      EXPECT_EQ(client.run_query(format_increment(2) + "; COMMIT"), "E(40001) Z(I)");
    }
    return client;
  }
  // A wait for the reservations of the failed attempts would take 5 s.
  std::string run_without_long_wait(WireClient& client, const std::string& query) {
    const auto start_time = std::chrono::steady_clock::now();
    std::string responses = run_until_lock_timeout(client, query);
    EXPECT_LT(std::chrono::steady_clock::now() - start_time, 4s);
    return responses;
  }
};

TEST_F(AbandonedRetryTest, OtherTransactionDoesNotWaitForTheRowsOfTheFailedOne) {
  WireClient client = fail_four_attempts("SELECT current_user, balance FROM accounts WHERE id = 1");
  const WireClient holder = lock_account(2);
  EXPECT_THAT(run_without_long_wait(client, "BEGIN; SELECT count(*) FROM accounts WHERE id = 3"),
              EndsWith("C(SELECT 1) Z(T)"));
}

TEST_F(AbandonedRetryTest, NoWaitDoesNotWaitForTheRowsOfTheFailedOne) {
  const std::string locking_read = format_locking_read(3) + " NOWAIT";
  WireClient client =
      fail_four_attempts("SELECT current_user, balance FROM accounts WHERE id = 1; " + locking_read);
  const WireClient holder = lock_account(2);
  EXPECT_THAT(
      run_without_long_wait(client, "BEGIN; SELECT current_user, balance FROM accounts WHERE id = 1; " +
                                        format_locking_read(2) + " NOWAIT"),
      EndsWith("E(55P03) Z(E)"));
}

TEST_F(RowLockTest, LockingReadLocksItsRowBeforeFlush) {
  WireClient holder = connect_client();
  holder.run_query("BEGIN; SELECT id FROM accounts");
  change_balance(1);
  ASSERT_EQ(holder.exchange_messages(make_statement(format_locking_read(1)) + make_message('H'), "C"),
            "1 2 D(101) C(SELECT 1)");
  WireClient writer = connect_client();
  send_blocked_query(writer, format_increment(1));
}

TEST_F(RowLockTest, RangeAndKeyReadsWaitOnlyForCommonRows) {
  WireClient key_reader = lock_account(1);
  WireClient other_key_reader = lock_account(3);
  WireClient range_reader = connect_client();
  send_blocked_query(range_reader, "BEGIN; SELECT balance FROM accounts WHERE id < 3 FOR UPDATE");
  EXPECT_THAT(key_reader.run_query(format_increment(1) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_THAT(range_reader.read_responses(), EndsWith("D(101) D(100) C(SELECT 2) Z(T)"));

  send_blocked_query(key_reader, "BEGIN; " + format_locking_read(1));
  send_blocked_query(other_key_reader, "SELECT balance FROM accounts WHERE id IN (3, 2) FOR UPDATE");
  EXPECT_THAT(range_reader.run_query(format_increment(1) + "; COMMIT"), EndsWith(kCommitted));
  EXPECT_THAT(key_reader.read_responses(), EndsWith("D(102) C(SELECT 1) Z(T)"));
  EXPECT_THAT(other_key_reader.read_responses(), EndsWith("D(100) D(100) C(SELECT 2) Z(T)"));
}

TEST_F(RowLockTest, EveryFormOfStatementLocksExactlyItsRows) {
  const std::string long_prefix = fmt::format("{}", fmt::join(std::vector(70, format_increment(1)), ";"));
  for (const char* prefix :
       {"SELECT 1", "SELECT current_scn()", "CREATE TABLE other (id int)", long_prefix.c_str()}) {
    for (const char* statement : {"SELECT id FROM accounts WHERE id < 3 ORDER BY -id LIMIT 1 FOR UPDATE",
                                  "SELECT id FROM accounts WHERE id % 2 = 0 AND current_user > '' FOR SHARE",
                                  "UPDATE accounts SET balance = 0 WHERE id = 2 RETURNING id",
                                  "DELETE FROM accounts WHERE id * id = 4 RETURNING id"}) {
      for (const Bytes& messages :
           {make_query(statement), make_statement(statement) + make_sync(),
            make_parse(statement) + make_bind() + make_execute("", 1) + make_sync()}) {
        WireClient holder = connect_client();
        holder.run_query(fmt::format("BEGIN; {}", prefix));
        ASSERT_THAT(holder.exchange_messages(messages), HasSubstr("D(2)")) << prefix << statement;
        ASSERT_THAT(list_locked_accounts(), ElementsAre(2)) << prefix << statement;
        holder.run_query("ROLLBACK");
      }
    }
  }
}

TEST_F(RowLockTest, ImplicitTransactionWaitsAndKeepsItsLocksUntilSync) {
  WireClient holder = connect_client();
  holder.exchange_messages(make_statement(format_increment(2) + " RETURNING id") + make_message('H'), "C");
  WireClient reader = connect_client();
  send_blocked_query(reader, format_locking_read(2));
  EXPECT_EQ(holder.exchange_messages(make_sync()), "Z(I)");
  EXPECT_EQ(reader.read_responses(), "T(balance) D(101) C(SELECT 1) Z(I)");
  EXPECT_THAT(list_locked_accounts(), IsEmpty());
}

TEST_F(RowLockTest, LockSurvivesAParseOnASnapshot) {
  WireClient holder = lock_account(1);
  WireClient writer = connect_client();
  send_blocked_query(writer, format_increment(1));
  engine_.advance_time(1s);
  EXPECT_EQ(holder.exchange_messages(make_parse(format_increment(1), "increment") + make_sync()), "1 Z(T)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
  EXPECT_EQ(holder.run_query("COMMIT"), kCommitted);
  EXPECT_EQ(writer.read_responses(), kUpdated);
}

// pgbench prepares each statement inside its first transaction, and does not repeat a failed Parse.
TEST_F(RowLockTest, ConflictIsReportedAfterParse) {
  WireClient holder = lock_account(1);
  holder.run_query("SELECT balance FROM accounts WHERE id = 2");
  change_balance(2);
  EXPECT_EQ(holder.exchange_messages(make_parse(format_increment(1), "increment") + make_sync()), "1 Z(T)");
  const Bytes increment = make_bind({}, "increment") + make_execute() + make_sync();
  EXPECT_EQ(holder.exchange_messages(increment), "2 C(UPDATE 1) Z(T)");
  EXPECT_EQ(holder.run_query("COMMIT"), "E(40001) Z(I)");
  EXPECT_EQ(holder.exchange_messages(increment), "2 C(UPDATE 1) Z(I)");
  EXPECT_EQ(read_balances(), "D(101) D(101) D(100)");
}

TEST_F(RowLockTest, WriteWithoutReturningTakesNoLock) {
  WireClient writer = connect_client();
  writer.run_query("BEGIN; " + format_increment(1));
  WireClient holder = lock_account(2);
  holder.run_query(format_increment(3));
  EXPECT_THAT(list_locked_accounts(), ElementsAre(2));
}

TEST_F(RowLockTest, WaiterEvaluatesItsStatementAgain) {
  for (const char* condition : {"true", "current_user > ''"}) {
    const std::string claim = fmt::format(
        "BEGIN; SELECT id FROM accounts WHERE balance = 100 AND {} ORDER BY id LIMIT 1 FOR UPDATE",
        condition);
    WireClient holder = connect_client();
    WireClient waiter = connect_client();
    holder.run_query("UPDATE accounts SET balance = 100");
    holder.run_query(claim);
    send_blocked_query(waiter, claim);
    holder.run_query(format_increment(1) + "; COMMIT");
    EXPECT_THAT(waiter.read_responses(), EndsWith("D(2) C(SELECT 1) Z(T)"));
    EXPECT_THAT(list_locked_accounts({2, 3}), ElementsAre(2));
    EXPECT_THAT(waiter.run_query(format_increment(2) + "; COMMIT"), EndsWith(kCommitted));
  }
}

TEST_F(RowLockTest, LostLockFailsTheTransactionEvenIfNothingHasChanged) {
  for (const std::string& query :
       {std::string("COMMIT"), format_increment(1) + "; COMMIT", format_locking_read(2)}) {
    WireClient holder = lock_account(1);
    engine_.release_all_locks();
    EXPECT_THAT(holder.run_query(query), testing::StartsWith("E(40001)")) << query;
    holder.run_query("ROLLBACK; BEGIN; " + format_locking_read(1));
    EXPECT_EQ(holder.run_query("COMMIT"), kCommitted);
  }
}

TEST_F(RowLockTest, RollbackToReleasesOnlyLaterLocksAndDoesNotHideALoss) {
  WireClient holder = lock_account(1);
  holder.run_query("SAVEPOINT a; " + format_locking_read(2) + "; RELEASE a");
  holder.run_query("SAVEPOINT b; SAVEPOINT c; SELECT id FROM accounts FOR UPDATE; RELEASE c");
  EXPECT_THAT(list_locked_accounts(), ElementsAre(1, 2, 3));
  holder.run_query("ROLLBACK TO b");
  EXPECT_THAT(list_locked_accounts(), ElementsAre(1, 2));
  engine_.release_all_locks();
  EXPECT_EQ(holder.run_query(format_locking_read(3)), "E(40001) Z(E)");
  EXPECT_EQ(holder.run_query("ROLLBACK TO b; COMMIT"), "C(ROLLBACK) E(40001) Z(I)");
}

TEST_F(RowLockTest, LockTimeoutInSavepointKeepsEarlierLocks) {
  WireClient holder = lock_account(1);
  WireClient waiter = lock_account(2);
  EXPECT_EQ(
      run_until_lock_timeout(waiter, "SET LOCAL lock_timeout = 1; SAVEPOINT s; " + format_locking_read(1)),
      "C(SET) C(SAVEPOINT) E(55P03) Z(E)");
  waiter.run_query("ROLLBACK TO s");
  EXPECT_THAT(list_locked_accounts(), ElementsAre(1, 2));
  EXPECT_EQ(waiter.run_query("COMMIT"), kCommitted);
}

TEST_F(RowLockTest, SharersThatBothWriteDeadlock) {
  WireClient older = connect_client();
  WireClient younger = connect_client();
  for (WireClient* client : {&older, &younger}) client->run_query("BEGIN; SELECT id FROM accounts FOR SHARE");
  send_blocked_query(older, format_increment(1) + "; COMMIT");
  EXPECT_EQ(younger.run_query(format_increment(1) + "; COMMIT"), "E(40001) Z(I)");
  EXPECT_THAT(older.read_responses(), EndsWith(kCommitted));
}

TEST_F(RowLockTest, TableLockReplacesRowLocksBeyondTheLimit) {
  constexpr int kRowCount = RowLockTable::kMaxRowLockCount + 1000;
  WireClient holder = connect_client();
  Bytes rows;
  for (int account_id = 4; account_id <= kRowCount; ++account_id) rows += fmt::format("{}\t0\n", account_id);
  holder.exchange_messages(make_query("COPY accounts FROM STDIN") + make_message('d', rows) +
                           make_message('c'));
  holder.run_query(fmt::format("BEGIN; SELECT id FROM accounts OFFSET {} FOR UPDATE", kRowCount));
  EXPECT_THAT(list_locked_accounts({1, kRowCount}), ElementsAre(1, kRowCount));
  EXPECT_EQ(holder.run_query("COMMIT"), kCommitted);

  holder.run_query("BEGIN; " + format_locking_read(kRowCount));
  WireClient writer = connect_client();
  send_blocked_query(writer, "DELETE FROM accounts");
  EXPECT_EQ(holder.run_query("COMMIT"), kCommitted);
  EXPECT_EQ(writer.read_responses(), fmt::format("C(DELETE {}) Z(I)", kRowCount));
}

TEST_F(RowLockTest, RowsOfATableThatTheTransactionHasRenamedAreLocked) {
  WireClient holder = connect_client();
  holder.run_query(
      "BEGIN; ALTER TABLE accounts RENAME TO other; SELECT id FROM other WHERE id = 2 FOR UPDATE");
  EXPECT_THAT(list_locked_accounts(), ElementsAre(2));
}

class UniqueKeyLockTest : public RowLockTest {
 protected:
  void SetUp() override {
    RowLockTest::SetUp();
    connect_client().run_query(
        "CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE, count int DEFAULT 0)");
  }
  void reset_codes() { connect_client().run_query("DELETE FROM codes; INSERT INTO codes VALUES (1, 1)"); }
};

TEST_F(UniqueKeyLockTest, UpsertWaitsForTheNewRowOfAnotherUpsert) {
  // A session function makes the transaction run on a snapshot.
  for (const char* column : {"1", "current_user"}) {
    const auto format_upsert = [&](int row_id) {
      return fmt::format(
          "BEGIN; SELECT {} FROM accounts; INSERT INTO codes VALUES ({}, 7) ON CONFLICT (code) "
          "DO UPDATE SET count = codes.count + 1 RETURNING count",
          column, row_id);
    };
    reset_codes();
    WireClient holder = connect_client();
    WireClient waiter = connect_client();
    ASSERT_THAT(holder.run_query(format_upsert(2)), HasSubstr("T(count) D(0)"));
    send_blocked_query(waiter, format_upsert(3));
    EXPECT_EQ(holder.run_query("COMMIT"), kCommitted);
    EXPECT_THAT(waiter.read_responses(), HasSubstr("T(count) D(1)"));
    EXPECT_EQ(waiter.run_query("COMMIT"), kCommitted);
  }
}

TEST_F(UniqueKeyLockTest, InsertWaitsForTheOutcomeOfADeletion) {
  for (const char* removal :
       {"DELETE FROM codes WHERE id = 1 RETURNING id",
        "SELECT current_user FROM accounts; UPDATE codes SET id = 5, code = 5 RETURNING id"}) {
    for (const char* prefix : {"", "BEGIN; INSERT INTO codes VALUES (9, 9); SAVEPOINT s;"}) {
      for (const char* row : {"(1, 2)", "(2, 1)"}) {
        for (const bool is_committed : {true, false}) {
          SCOPED_TRACE(fmt::format("{} {} {} {}", removal, prefix, row, is_committed));
          reset_codes();
          WireClient holder = connect_client();
          WireClient waiter = connect_client();
          holder.run_query(fmt::format("BEGIN; {}", removal));
          send_blocked_query(waiter,
                             fmt::format("{}INSERT INTO codes VALUES (8, 8), {} RETURNING id", prefix, row));
          holder.run_query(is_committed ? "COMMIT" : "ROLLBACK");
          EXPECT_THAT(
              waiter.read_responses(),
              testing::ContainsRegex(is_committed ? R"(T\(id\) D\(8\) D\(.\) C\(INSERT 0 2\))" : "23505"));
          if (is_committed) {
            EXPECT_THAT(waiter.run_query("COMMIT"), EndsWith(kCommitted));
          }
        }
      }
    }
  }
}

TEST_F(UniqueKeyLockTest, RepeatedInsertKeepsItsSequenceValue) {
  reset_codes();
  WireClient holder = connect_client();
  WireClient waiter = connect_client();
  holder.run_query("CREATE SEQUENCE ids START 5");
  holder.run_query("BEGIN; DELETE FROM codes RETURNING id");
  send_blocked_query(waiter, "BEGIN; INSERT INTO codes VALUES (nextval('ids'), 1) RETURNING id");
  holder.run_query("COMMIT");
  EXPECT_THAT(waiter.read_responses(), EndsWith("D(5) C(INSERT 0 1) Z(T)"));
  EXPECT_EQ(waiter.run_query("COMMIT"), kCommitted);
}

TEST_F(UniqueKeyLockTest, RepeatedInsertSurvivesAnUnrelatedSchemaChange) {
  reset_codes();
  WireClient holder = connect_client();
  WireClient waiter = connect_client();
  holder.run_query("CREATE SEQUENCE ids START 5");
  holder.run_query("BEGIN; DELETE FROM codes RETURNING id");
  waiter.run_query("BEGIN; SELECT current_user FROM accounts FOR UPDATE");
  send_blocked_query(waiter, "INSERT INTO codes VALUES (nextval('ids'), 1) RETURNING id");
  EXPECT_EQ(connect_client().run_query("CREATE TABLE unrelated (id int)"), "C(CREATE TABLE) Z(I)");
  holder.run_query("COMMIT");
  EXPECT_THAT(waiter.read_responses(), EndsWith("D(5) C(INSERT 0 1) Z(T)"));
  EXPECT_EQ(waiter.run_query("COMMIT"), kCommitted);
  EXPECT_THAT(holder.run_query("SELECT id FROM codes"), HasSubstr("T(id) D(5) C(SELECT 1)"));
}

TEST_F(UniqueKeyLockTest, DeletionOfAnAlreadyLockedRowLocksItsKey) {
  WireClient holder = lock_account(1);
  WireClient waiter = connect_client();
  EXPECT_EQ(waiter.run_query("INSERT INTO accounts VALUES (1, 0)"), "E(23505) Z(I)");
  holder.run_query("DELETE FROM accounts WHERE id = 1 RETURNING id");
  waiter.run_query("SET lock_timeout = 1");
  EXPECT_EQ(run_until_lock_timeout(waiter, "BEGIN; INSERT INTO accounts VALUES (1, 0)"),
            "C(BEGIN) E(55P03) Z(E)");
}

TEST_F(RowLockTest, AppendedRowsWaitForTheLockOnTheirKey) {
  WireClient holder = connect_client();
  WireClient waiter = connect_client();
  holder.run_query(
      "BEGIN; INSERT INTO accounts VALUES (6, 0) ON CONFLICT (id) DO UPDATE SET balance = 1 RETURNING "
      "balance");
  waiter.run_query("SET lock_timeout = 1");
  EXPECT_EQ(run_until_lock_timeout(waiter, "INSERT INTO accounts VALUES (4, 0), (5, 0), (6, 0), (7, 0)"),
            "E(55P03) Z(I)");
}

// The reader has seen the new row without the holder's write, so the holder cannot precede the insert.
TEST_F(RowLockTest, NewRowInTheResultOfALockingQueryFailsTheCommit) {
  WireClient holder = connect_client();
  holder.run_query("BEGIN; SELECT id FROM accounts WHERE id > 2 ORDER BY id LIMIT 5 FOR UPDATE");
  EXPECT_EQ(connect_client().run_query("INSERT INTO accounts VALUES (4, 0)"), "C(INSERT 0 1) Z(I)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100) D(0)");
  EXPECT_EQ(holder.run_query(format_increment(3) + "; COMMIT"), "E(40001) Z(I)");
}

TEST_F(RowLockTest, WriteSkewBetweenLockingQueriesFails) {
  connect_client().run_query("UPDATE accounts SET balance = id");
  WireClient first = connect_client();
  WireClient second = connect_client();
  first.run_query("BEGIN; SELECT id FROM accounts WHERE balance = 1 LIMIT 5 FOR UPDATE");
  second.run_query("BEGIN; SELECT id FROM accounts WHERE balance = 2 LIMIT 5 FOR UPDATE");
  EXPECT_THAT(first.run_query("UPDATE accounts SET balance = 2 WHERE id = 1; COMMIT"), EndsWith(kCommitted));
  EXPECT_EQ(second.run_query("UPDATE accounts SET balance = 1 WHERE id = 2; COMMIT"), "E(40001) Z(I)");
}

TEST_F(RowLockTest, UnsupportedLockingClausesAreRefused) {
  for (const char* query : {"COPY (SELECT id FROM accounts FOR UPDATE) TO STDOUT",
                            "COPY (DELETE FROM accounts RETURNING id) TO STDOUT"}) {
    EXPECT_EQ(connect_client().run_query(query), "E(0A000) Z(I)") << query;
  }
}

TEST_F(RowLockTest, LockOfAnotherCoordinatorIsNotReplacedByAnOutdatedOne) {
  WireClient holder = connect_client();
  holder.run_query("BEGIN; SAVEPOINT s; " + format_locking_read(1));
  engine_.switch_coordinator();
  holder.run_query("ROLLBACK TO s");
  EXPECT_THAT(holder.run_query(format_locking_read(2)), EndsWith("C(SELECT 1) Z(T)"));
  engine_.switch_coordinator();
  EXPECT_EQ(holder.run_query("COMMIT"), "E(40001) Z(I)");
  EXPECT_THAT(list_locked_accounts(), IsEmpty());
  engine_.switch_coordinator();
  EXPECT_THAT(list_locked_accounts(), IsEmpty());
}

TEST_F(RowLockTest, LocksEndAlthoughTheirReleaseReachesAnotherCoordinator) {
  for (const std::string& query :
       {std::string("ROLLBACK"), std::string("COMMIT"), std::string("ROLLBACK TO s; COMMIT"),
        "ROLLBACK TO s; " + format_increment(2) + "; COMMIT"}) {
    WireClient holder = connect_client();
    holder.run_query("BEGIN; SAVEPOINT s; " + format_locking_read(1));
    engine_.switch_coordinator();
    EXPECT_THAT(holder.run_query(query), EndsWith("Z(I)")) << query;
    engine_.switch_coordinator();
    EXPECT_THAT(list_locked_accounts(), IsEmpty()) << query;
  }
}

TEST_F(RowLockTest, LocksEndAlthoughTheirReleaseIsRefused) {
  WireClient holder = lock_account(1);
  engine_.set_behavior({.commit_outcome = CommitOutcome::kUnavailable});
  holder.run_query("ROLLBACK");
  engine_.set_behavior({});
  EXPECT_THAT(list_locked_accounts(), IsEmpty());
}

TEST_F(RowLockTest, RowsThatAStatementSkipsOrFiltersOutAreLocked) {
  WireClient holder = connect_client();
  const auto expect_locks = [&](std::string_view query, const std::vector<int>& account_ids) {
    EXPECT_THAT(holder.run_query(fmt::format("BEGIN; {}", query)), EndsWith("Z(T)")) << query;
    EXPECT_EQ(list_locked_accounts(), account_ids) << query;
    holder.run_query("ROLLBACK");
  };
  expect_locks(
      "INSERT INTO accounts VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE false RETURNING "
      "id",
      {2});
  expect_locks(
      "WITH locked AS (SELECT id FROM accounts WHERE id < 3 FOR UPDATE) SELECT id FROM locked WHERE id = 2",
      {1, 2});
  holder.run_query(R"(
      CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
      CREATE TRIGGER skip_row BEFORE UPDATE OR DELETE ON accounts FOR EACH ROW WHEN (OLD.id = 3)
      EXECUTE FUNCTION skip_row())");
  expect_locks("UPDATE accounts SET balance = 0 WHERE id = 3 RETURNING id", {3});
  expect_locks("DELETE FROM accounts WHERE id = 3 RETURNING id", {3});
}

TEST_F(RowLockTest, LockingClauseOfATriggerLocksItsRowsAndNoOthers) {
  WireClient holder = connect_client();
  holder.run_query(R"(
      CREATE TABLE holds (account bigint);
      CREATE TABLE requests (account bigint);
      CREATE FUNCTION lock_account() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          RAISE NOTICE 'locking';
          PERFORM FROM accounts WHERE id = NEW.account FOR UPDATE;
          UPDATE accounts SET balance = 0 WHERE id = 3;
          RETURN NEW; END $$;
      CREATE FUNCTION add_hold() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN INSERT INTO holds VALUES (NEW.account); RETURN NEW; END $$;
      CREATE TRIGGER lock_account BEFORE INSERT ON holds FOR EACH ROW EXECUTE FUNCTION lock_account();
      CREATE TRIGGER add_hold AFTER INSERT ON requests FOR EACH ROW EXECUTE FUNCTION add_hold())");
  for (const std::string_view table : {"holds", "requests"}) {
    // After a locking clause, the next round trip is a locking read.
    for (const std::string& start : {std::string("BEGIN"), "BEGIN; " + format_locking_read(2)}) {
      holder.run_query(start);
      EXPECT_EQ(holder.run_query(fmt::format("INSERT INTO {} VALUES (1)", table)),
                "N(00000) C(INSERT 0 1) Z(T)");
      EXPECT_THAT(list_locked_accounts({1, 3}), ElementsAre(1)) << table << ' ' << start;
      EXPECT_EQ(holder.run_query("COMMIT"), kCommitted);
    }
  }
}

TEST_F(RowLockTest, LookupAfterALockingReadFindsANewTableEarlierInTheSearchPath) {
  WireClient client = connect_client();
  client.run_query("CREATE SCHEMA tenant; SET search_path = tenant, public");
  const auto read_balance = [&] {
    client.run_query("BEGIN; SELECT balance FROM public.accounts WHERE id = 1 FOR UPDATE");
    std::string responses = client.run_query("SELECT balance FROM accounts WHERE id = 1");
    client.run_query("COMMIT");
    return responses;
  };
  for (int count = 0; count < 2; ++count) EXPECT_THAT(read_balance(), HasSubstr("D(100)"));
  client.run_query(
      "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint); INSERT INTO accounts VALUES (1, 7)");
  EXPECT_THAT(read_balance(), HasSubstr("D(7)"));
}

}  // namespace
}  // namespace redoguard
