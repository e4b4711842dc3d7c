// Transactions of one round trip whose results an ordinary program cannot report.

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;

const std::string kIncrement = "UPDATE accounts SET balance = balance + 1";
// Three rows exceed kMaxProgramOutputSize.
const std::string kLargeColumns = "repeat('x', 12000000), repeat('x', 12000000)";

std::string remove_padding(std::string responses) {
  std::erase(responses, 'x');
  return responses;
}

// Every snapshot lacks the last commit, which has changed all balances.
class OneRoundTripTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    connect_client().run_query(kIncrement);
    engine_.set_behavior({.snapshot_scn_lag = 1});
  }
  std::string exchange_messages(ByteSpan messages) {
    return remove_padding(connect_client().exchange_messages(messages));
  }
  std::string run_query(std::string_view query) { return exchange_messages(make_query(query)); }
  std::string read_current_balances() {
    engine_.set_behavior({});
    return read_balances();
  }
};

TEST_F(OneRoundTripTest, SessionCommandKeepsLaterResultsReplaceable) {
  int balance = 101;
  for (const char* commands : {"BEGIN; SAVEPOINT s; DELETE FROM accounts; ROLLBACK TO s",
                               "DISCARD ALL; BEGIN", "BEGIN; ANALYZE accounts"}) {
    EXPECT_THAT(
        run_query(fmt::format("{}; {} RETURNING balance, repeat('x', 70000); COMMIT", commands, kIncrement)),
        EndsWith(fmt::format("D({},) C(UPDATE 3) C(COMMIT) Z(I)", ++balance)));
    EXPECT_THAT(run_query(fmt::format("{}; {}; SELECT balance, repeat('x', 70000) FROM accounts; COMMIT",
                                      commands, kIncrement)),
                EndsWith(fmt::format("D({},) C(SELECT 3) C(COMMIT) Z(I)", ++balance)));
  }
}

TEST_F(OneRoundTripTest, CatalogQueryKeepsLaterResultsReplaceable) {
  EXPECT_THAT(
      exchange_messages(make_statement("SELECT tableowner FROM pg_tables") +
                        make_statement(kIncrement + " RETURNING balance, repeat('x', 70000)") + make_sync()),
      EndsWith("D(102,) C(UPDATE 3) Z(I)"));
}

TEST_F(OneRoundTripTest, CurrentScnIsThatOfTheRowsWhichTheCommitReads) {
  WireClient client = connect_client();
  client.run_query(kIncrement);
  const std::string responses = client.run_query("SELECT last_commit_scn()");
  const int scn = std::stoi(responses.substr(responses.find("D(") + 2));
  EXPECT_EQ(run_query("SELECT current_scn(); SELECT sum(balance) FROM accounts;" + kIncrement),
            fmt::format("T(current_scn) D({}) C(SELECT 1) T(sum) D(306) C(SELECT 1) C(UPDATE 3) Z(I)", scn));
  EXPECT_EQ(read_current_balances(), "D(103) D(103) D(103)");
}

TEST_F(OneRoundTripTest, OtherSessionFunctionsKeepCurrentScnReplaceable) {
  for (const char* queries :
       {"SELECT wait_for_scn(1); SELECT current_scn()", "SELECT wait_for_scn(1), current_scn()",
        "SELECT wait_for_scn(1) FROM accounts WHERE id = 1", "SELECT current_scn(); SELECT wait_for_scn(1)",
        "SELECT set_config('application_name', 'a', true); SELECT current_scn()",
        "SELECT set_config('lock_timeout', '1', true), set_config('lock_timeout', '2', true), current_scn()",
        "SELECT count(*), current_scn() FROM redoguard_replication"}) {
    WireClient client = connect_client();
    client.run_query(kIncrement);
    const std::string responses = client.run_query("SELECT last_commit_scn()");
    const int scn = std::stoi(responses.substr(responses.find("D(") + 2));
    EXPECT_THAT(run_query(fmt::format("{}; SELECT sum(balance) FROM accounts; {}", queries, kIncrement)),
                testing::ContainsRegex(fmt::format(R"([(,]{}\) C.SELECT 1. T.sum.* C.UPDATE 3. Z.I.$)", scn)))
        << queries;
  }
}

TEST_F(OneRoundTripTest, ReplacedResultKeepsEachValueOfAVariable) {
  EXPECT_THAT(run_query("SELECT current_setting('lock_timeout'), set_config('lock_timeout', '1000', true), "
                        "current_setting('lock_timeout'), current_scn();" +
                        kIncrement + " RETURNING balance"),
              testing::AllOf(testing::HasSubstr("D(0,1s,1s,"), EndsWith("D(102) C(UPDATE 3) Z(I)")));
}

TEST_F(OneRoundTripTest, LargeResultsAreThoseOfTheCommit) {
  EXPECT_EQ(exchange_messages(make_statement("SELECT sum(balance) FROM accounts") +
                              make_statement(kIncrement + " RETURNING balance," + kLargeColumns) +
                              make_parse("SELECT balance FROM accounts") + make_bind() + make_execute("", 1) +
                              make_sync()),
            "1 2 D(303) C(SELECT 1) 1 2 D(102,,) D(102,,) D(102,,) C(UPDATE 3) 1 2 D(102) s Z(I)");
  EXPECT_EQ(read_current_balances(), "D(102) D(102) D(102)");
}

TEST_F(OneRoundTripTest, LargeResultPrecedesTheErrorOfALaterStatement) {
  EXPECT_THAT(
      run_query(fmt::format(
          "BEGIN; {} RETURNING gen_random_uuid(), balance, {}; INSERT INTO accounts VALUES (1, 0); COMMIT",
          kIncrement, kLargeColumns)),
      EndsWith(",102,,) C(UPDATE 3) E(23505) Z(E)"));
  EXPECT_EQ(read_current_balances(), "D(101) D(101) D(101)");
}

TEST_F(OneRoundTripTest, BulkWriteReadsItsLargeResultBeforeItCommits) {
  engine_.set_behavior({});
  std::string insert = "INSERT INTO accounts VALUES (0, 0)";
  for (int id = 4; id < 4000; ++id) insert += fmt::format(", ({}, 0)", id);
  for (const char* column : {"first", "second", "third"})
    run_query(fmt::format("ALTER TABLE accounts ADD {} text", column));
  run_query(insert);
  WireClient client = connect_client();
  client.exchange_messages(make_query("UPDATE accounts SET first = repeat('x', 250), second = repeat('x', "
                                      "250), third = repeat('x', 250) RETURNING repeat(first, 100)"),
                           "D");
  EXPECT_EQ(run_query("SELECT count(first) FROM accounts"), "T(count) D(0) C(SELECT 1) Z(I)");
  EXPECT_TRUE(client.read_responses().ends_with("C(UPDATE 4000) Z(I)"));
}

TEST_F(OneRoundTripTest, FailedReadOfLargeResultDoesNotDenyTheCommit) {
  engine_.set_behavior({.fetch_error = ErrorCode::kSnapshotTooOld});
  WireClient client = connect_client();
  EXPECT_EQ(client.run_query("SET lock_timeout = 7;" + kIncrement + " RETURNING " + kLargeColumns),
            "C(SET) E(08007) Z(I)");
  EXPECT_THAT(client.run_query("SHOW lock_timeout"), testing::HasSubstr("D(7ms)"));
  EXPECT_EQ(read_current_balances(), "D(102) D(102) D(102)");
}

TEST_F(OneRoundTripTest, LargeResultAfterRollbackToIsCompleteHoweverTheRoundEnds) {
  const std::string query = fmt::format(
      "BEGIN; SAVEPOINT s; DELETE FROM accounts; ROLLBACK TO s; {}; SELECT balance, {} FROM accounts;",
      kIncrement, kLargeColumns);
  const std::string snapshot_rows = "repeat) D(101,,) D(101,,) D(101,,) C(SELECT 3) ";
  EXPECT_THAT(run_query(query), EndsWith(snapshot_rows + "Z(T)"));
  EXPECT_THAT(run_query(query + "ROLLBACK"), EndsWith(snapshot_rows + "C(ROLLBACK) Z(I)"));
  EXPECT_THAT(run_query(query + "RELEASE t"), EndsWith(snapshot_rows + "E(3B001) Z(E)"));
  EXPECT_THAT(run_query(query + "ROLLBACK TO s; COMMIT"),
              EndsWith(snapshot_rows + "C(ROLLBACK) C(COMMIT) Z(I)"));
  EXPECT_THAT(run_query(query + "COMMIT"),
              EndsWith("repeat) D(102,,) D(102,,) D(102,,) C(SELECT 3) C(COMMIT) Z(I)"));
}

TEST_F(OneRoundTripTest, WriteBeforeALargeResultOfALaterRoundRunsOnce) {
  engine_.set_behavior({});
  WireClient client = connect_client();
  client.run_query("BEGIN");
  // Only the session resolves the zone, so the round is repeated on the snapshot.
  client.exchange_messages(
      make_parse(kIncrement + " WHERE date_trunc('day', now(), 'Asia/Shanghai') <= now()", "increment") +
      make_sync());
  const std::string large_query = fmt::format("SELECT balance, {} FROM accounts", kLargeColumns);
  EXPECT_EQ(remove_padding(client.exchange_messages(make_bind({}, "increment") + make_execute() +
                                                    make_statement(large_query) + make_statement("COMMIT") +
                                                    make_sync())),
            "2 C(UPDATE 3) 1 2 D(102,,) D(102,,) D(102,,) C(SELECT 3) 1 2 C(COMMIT) Z(I)");
  EXPECT_EQ(read_balances(), "D(102) D(102) D(102)");

  client.run_query("BEGIN");
  EXPECT_THAT(remove_padding(client.run_query(fmt::format(
                  "INSERT INTO accounts VALUES (4, 0); SELECT current_user; {}; COMMIT", large_query))),
              EndsWith("D(0,,) C(SELECT 4) C(COMMIT) Z(I)"));
}

TEST_F(OneRoundTripTest, CurrentRowsAreDividedAmongTheFetchesOfAPortal) {
  const Bytes parse = make_parse("SELECT id, balance FROM accounts WHERE balance > 100");
  // The snapshot has no such row.
  EXPECT_EQ(exchange_messages(parse + make_bind({}, "", "early") + make_bind({}, "", "late") +
                              make_execute("early", 1) + make_statement(kIncrement) +
                              make_execute("late", 2) + make_execute("early", 1) + make_execute("early", 5) +
                              make_execute("early") + make_sync()),
            "1 2 2 D(1,101) s 1 2 C(UPDATE 3) D(1,101) D(2,101) s D(2,101) s D(3,101) C(SELECT 1) C(SELECT "
            "0) Z(I)");
  EXPECT_EQ(read_current_balances(), "D(102) D(102) D(102)");
}

TEST_F(OneRoundTripTest, LargeResultIsDividedAmongTheFetchesOfAPortal) {
  EXPECT_EQ(exchange_messages(make_parse(fmt::format("SELECT id, balance, {} FROM accounts", kLargeColumns)) +
                              make_bind() + make_execute("", 1) + make_execute("", 2) + make_execute("", 1) +
                              make_execute() + make_statement(kIncrement) + make_sync()),
            "1 2 D(1,101,,) s D(2,101,,) D(3,101,,) s C(SELECT 0) C(SELECT 0) 1 2 C(UPDATE 3) Z(I)");
  EXPECT_EQ(read_current_balances(), "D(102) D(102) D(102)");
}

TEST_F(OneRoundTripTest, LargeResultOfAWriteThatIsFetchedInPartsCommitsOnce) {
  const Bytes large_query = make_statement(fmt::format("SELECT balance, {} FROM accounts", kLargeColumns));
  EXPECT_EQ(exchange_messages(large_query + make_parse(kIncrement + " RETURNING balance") + make_bind() +
                              make_execute("", 1) + make_execute("", 1) + make_sync()),
            "1 2 D(101,,) D(101,,) D(101,,) C(SELECT 3) 1 2 D(102) s D(102) s Z(I)");
  EXPECT_EQ(read_current_balances(), "D(102) D(102) D(102)");
}

TEST_F(OneRoundTripTest, LargeResultThatIsFetchedAfterALaterWriteKeepsItsOrder) {
  const Bytes parse = make_parse(fmt::format("SELECT id, balance, {} FROM accounts", kLargeColumns));
  EXPECT_EQ(exchange_messages(parse + make_bind({}, "", "early") + make_execute("early", 1) +
                              make_statement(kIncrement) + make_execute("early") + make_sync()),
            "1 2 D(1,101,,) s 1 2 C(UPDATE 3) D(2,101,,) D(3,101,,) C(SELECT 2) Z(I)");
  EXPECT_EQ(read_current_balances(), "D(102) D(102) D(102)");
}

// The rows of "first" and "second" exceed the buffers of one pass.
TEST_F(OneRoundTripTest, LargeResultsThatAreFetchedInReverseOrderCommitOnce) {
  const Bytes parse = make_parse(fmt::format("SELECT id, balance, {} FROM accounts", kLargeColumns));
  EXPECT_EQ(exchange_messages(parse + make_bind({}, "", "first") + make_bind({}, "", "second") +
                              make_execute("first", 1) + make_statement(kIncrement + " RETURNING balance") +
                              make_execute("second") + make_execute("first", 1) + make_execute("second") +
                              make_execute("first") + make_sync()),
            "1 2 2 D(1,101,,) s 1 2 D(102) D(102) D(102) C(UPDATE 3) D(1,101,,) D(2,101,,) D(3,101,,) "
            "C(SELECT 3) D(2,101,,) s C(SELECT 0) D(3,101,,) C(SELECT 1) Z(I)");
  EXPECT_EQ(read_current_balances(), "D(102) D(102) D(102)");
}

TEST_F(OneRoundTripTest, ErrorAfterDiscardedRowsRecursInTheRepetition) {
  WireClient client = connect_client();
  const Bytes parse = make_parse(fmt::format("SELECT balance, {} FROM accounts", kLargeColumns));
  // With a cached plan, only the second fetch opens a snapshot.
  client.exchange_messages(parse + make_sync());
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  client.send_bytes(parse + make_bind() + make_execute("", 1) + make_execute());
  wait_until([&] { return engine_.get_counters().snapshot_count > snapshot_count; });
  // Only the open snapshot has a divisor of 0. A new one would lack the next commit.
  run_query(kIncrement);
  EXPECT_EQ(remove_padding(client.exchange_messages(
                make_statement("UPDATE accounts SET balance = 1 / (balance - 100)") + make_sync())),
            "1 2 D(100,,) s D(100,,) D(100,,) C(SELECT 2) 1 2 E(22012) Z(I)");
  EXPECT_EQ(client.run_query("SELECT sum(balance) FROM accounts"), "T(sum) D(303) C(SELECT 1) Z(I)");
}

}  // namespace
}  // namespace redoguard
