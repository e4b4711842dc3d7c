#include <random>

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

constexpr std::string_view kAddToBalance = "UPDATE accounts SET balance = balance + $1 WHERE id = $2";

class TransactionTest : public ServerFixture {
 protected:
  static Bytes make_transfer() {
    return make_statement("BEGIN") + make_statement(kAddToBalance, {"-10", "1"}) +
           make_statement(kAddToBalance, {"10", "2"}) + make_statement("COMMIT") + make_sync();
  }
  void send_held_transfer(WireClient& client, MemoryEngine::Behavior behavior) {
    const uint64_t submission_count = engine_.get_counters().submission_count;
    behavior.holds_commits = true;
    engine_.set_behavior(behavior);
    client.send_bytes(make_transfer());
    wait_until([&] { return engine_.get_counters().submission_count > submission_count; });
  }
  void change_balance(int account_id) {
    ASSERT_EQ(connect_client().run_query(
                  fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id = {}", account_id)),
              "C(UPDATE 1) Z(I)");
  }

  static constexpr std::string_view kTransferResponses =
      "1 2 C(BEGIN) 1 2 C(UPDATE 1) 1 2 C(UPDATE 1) 1 2 C(COMMIT) Z(I)";
};

TEST_F(TransactionTest, PipelinedTransactionIsOneProgramAndOpensNoSnapshot) {
  WireClient client = connect_client();
  ASSERT_EQ(client.exchange_messages(make_transfer()), kTransferResponses);
  const MemoryEngine::Counters before = engine_.get_counters();
  for (const char byte : make_transfer()) client.send_bytes({&byte, 1});
  EXPECT_EQ(client.read_responses(), kTransferResponses);
  EXPECT_EQ(client.run_query("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 3 RETURNING id; COMMIT"),
            "C(BEGIN) T(id) D(3) C(UPDATE 1) C(COMMIT) Z(I)");
  EXPECT_EQ(engine_.get_counters().snapshot_count, before.snapshot_count);
  EXPECT_EQ(engine_.get_counters().submission_count, before.submission_count + 2);
  EXPECT_EQ(read_balances(), "D(80) D(120) D(0)");
}

TEST_F(TransactionTest, ReadOnlyTransactionSubmitsNoProgram) {
  const uint64_t submission_count = engine_.get_counters().submission_count;
  WireClient client = connect_client();
  EXPECT_EQ(
      client.exchange_messages(make_statement("BEGIN") + make_statement("SELECT count(*) FROM accounts") +
                               make_statement("COMMIT") + make_sync()),
      "1 2 C(BEGIN) 1 2 D(3) C(SELECT 1) 1 2 C(COMMIT) Z(I)");
  EXPECT_EQ(engine_.get_counters().submission_count, submission_count);
}

TEST_F(TransactionTest, FailedProgramStatementSkipsLaterMessagesAndAbortsBlock) {
  WireClient client = connect_client();
  EXPECT_EQ(
      client.exchange_messages(make_statement("BEGIN") + make_parse("SELECT 1", "kept") +
                               make_statement(kAddToBalance, {"5", "1"}) +
                               make_statement("INSERT INTO accounts VALUES (1, 0)") +
                               make_parse("SELECT 2", "skipped") + make_statement("COMMIT") + make_sync()),
      "1 2 C(BEGIN) 1 1 2 C(UPDATE 1) 1 2 E(23505) Z(E)");
  EXPECT_EQ(client.run_query("SELECT 1"), "E(25P02) Z(E)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(ROLLBACK) Z(I)");
  EXPECT_EQ(client.run_query("DEALLOCATE kept; DEALLOCATE skipped"), "C(DEALLOCATE) E(26000) Z(I)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

TEST_F(TransactionTest, ChangedResultGives40001AsErrorResponse) {
  WireClient client = connect_client();
  client.run_query("BEGIN; SELECT balance FROM accounts WHERE id = 1");
  change_balance(1);
  client.run_query("UPDATE accounts SET balance = 0 WHERE id = 2");
  EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
  EXPECT_EQ(read_balances(), "D(101) D(100) D(100)");
}

TEST_F(TransactionTest, ChangeAtEndOfHashedResultGives40001) {
  WireClient client = connect_client();
  client.run_query(fmt::format("BEGIN; SELECT '{}', balance FROM accounts", std::string(1000, 'x')));
  change_balance(3);
  EXPECT_EQ(client.run_query("DELETE FROM accounts WHERE id = 1; COMMIT"), "E(40001) Z(I)");
}

TEST_F(TransactionTest, RelativeUpdateAndUnsentResultDoNotConflict) {
  WireClient client = connect_client();
  client.run_query("BEGIN; UPDATE accounts SET balance = balance + 10 WHERE id = 1");
  change_balance(1);
  EXPECT_EQ(client.run_query("SELECT balance FROM accounts WHERE id = 1; COMMIT"),
            "T(balance) D(111) C(SELECT 1) C(COMMIT) Z(I)");
}

TEST_F(TransactionTest, OnlyFetchedRowsOfPortalAreValidated) {
  for (const auto& [changed_id, expected_responses] :
       {std::pair(3, "C(COMMIT) Z(I)"), {2, "E(40001) Z(I)"}}) {
    WireClient client = connect_client();
    client.run_query("BEGIN");
    EXPECT_THAT(client.exchange_messages(make_parse("SELECT * FROM accounts") + make_bind({}, "", "rows") +
                                         make_execute("rows", 1) + make_execute("rows", 1) + make_sync()),
                EndsWith("s D(2,100) s Z(T)"));
    client.run_query("UPDATE accounts SET balance = 100 WHERE id = 1");
    change_balance(changed_id);
    EXPECT_EQ(client.run_query("COMMIT"), expected_responses);
  }
}

TEST_F(TransactionTest, SuspendedPortalDoesNotSeeLaterWrites) {
  for (const char* first_statement : {"SELECT 1", "UPDATE accounts SET balance = 100"}) {
    WireClient client = connect_client();
    client.run_query(fmt::format("BEGIN; {}", first_statement));
    client.exchange_messages(make_parse("SELECT balance FROM accounts") + make_bind({}, "", "rows") +
                             make_execute("rows", 1) + make_sync());
    client.run_query("UPDATE accounts SET balance = 7");
    EXPECT_EQ(client.exchange_messages(make_execute("rows") + make_sync()), "D(100) D(100) C(SELECT 2) Z(T)");
    EXPECT_EQ(client.run_query("UPDATE accounts SET balance = 100; COMMIT"), "C(UPDATE 3) C(COMMIT) Z(I)");
  }
}

TEST_F(TransactionTest, TimeAndSessionFunctionsRepeatAtCommit) {
  WireClient client = connect_client();
  client.run_query("BEGIN; SET LOCAL TimeZone = 'Asia/Shanghai'");
  EXPECT_THAT(client.run_query("SELECT now(), current_scn(), last_commit_scn(), current_user FROM accounts"),
              HasSubstr("+08,"));
  change_balance(1);
  client.run_query("INSERT INTO accounts VALUES (4, 0)");
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) S(TimeZone,UTC) Z(I)");
}

TEST_F(TransactionTest, CachedPlanNeverHidesSchemaChange) {
  WireClient client = connect_client();
  const auto insert_row = [&](const std::string& value) {
    return client.exchange_messages(make_parse("INSERT INTO accounts VALUES (9, $1) RETURNING *") +
                                    make_describe('S') + make_bind({value}) + make_execute() + make_sync());
  };
  EXPECT_EQ(insert_row("1"), "1 t(20) T(id,balance) 2 D(9,1) C(INSERT 0 1) Z(I)");
  connect_client().run_query("DROP TABLE accounts; CREATE TABLE accounts (id int, name text)");
  EXPECT_EQ(insert_row("007"), "1 t(25) T(id,name) 2 D(9,007) C(INSERT 0 1) Z(I)");
  connect_client().run_query("DROP TABLE accounts");
  EXPECT_EQ(insert_row("1"), "E(42P01) Z(I)");
}

TEST_F(TransactionTest, FailedParseRemovesTheUnnamedStatement) {
  WireClient client = connect_client();
  client.exchange_messages(make_parse("DELETE FROM accounts") + make_sync());
  EXPECT_EQ(client.exchange_messages(make_parse("SELEC") + make_sync()), "E(42601) Z(I)");
  EXPECT_EQ(client.exchange_messages(make_bind() + make_execute() + make_sync()), "E(26000) Z(I)");
}

TEST_F(TransactionTest, ProgramReportsNoticesUnlessDisabled) {
  WireClient client = connect_client();
  EXPECT_EQ(client.run_query("DROP TABLE IF EXISTS notes"), "N(00000) C(DROP TABLE) Z(I)");
  EXPECT_EQ(client.run_query("SET client_min_messages = warning; DROP TABLE IF EXISTS notes"),
            "C(SET) C(DROP TABLE) Z(I)");
}

TEST_F(TransactionTest, DisabledNoticesOfAFunctionAreHiddenAndItsRowsAreNot) {
  WireClient client = connect_client();
  client.run_query(
      "CREATE TABLE notes (id int); CREATE SEQUENCE numbers; CREATE FUNCTION add_note() RETURNS int LANGUAGE "
      "plpgsql "
      "AS $$BEGIN RAISE NOTICE 'added'; INSERT INTO notes VALUES (1); RETURN 7; END$$");
  client.run_query("SET client_min_messages = warning");
  const std::string expected_output = client.run_query("SELECT 7 AS add_note");
  // The session knows from the second call on that the function writes.
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(client.run_query("SELECT add_note()"), expected_output);
    EXPECT_EQ(client.run_query("SELECT setval('numbers', 7)::int AS add_note"), expected_output);
  }
}

TEST_F(TransactionTest, PipelineMayUseTableThatItCreates) {
  EXPECT_EQ(connect_client().exchange_messages(make_statement("CREATE TABLE notes (note text)") +
                                               make_statement("INSERT INTO notes VALUES ($1)", {"a"}) +
                                               make_sync()),
            "1 2 C(CREATE TABLE) 1 2 C(INSERT 0 1) Z(I)");
}

TEST_F(TransactionTest, EachCommitOutcomeHasItsSqlstateAndNoSuccessTag) {
  WireClient client = connect_client();
  for (const auto& [outcome, code] : {std::pair(CommitOutcome::kUnavailable, "57P03"),
                                      {CommitOutcome::kNotPrimary, "25006"},
                                      {CommitOutcome::kTooLarge, "54000"},
                                      {CommitOutcome::kDamaged, "XX001"},
                                      {CommitOutcome::kUnknown, "08007"}}) {
    engine_.set_behavior({.commit_outcome = outcome});
    const std::string expected_responses = fmt::format("E({}) Z(I)", code);
    EXPECT_EQ(client.exchange_messages(make_transfer()), expected_responses);
    EXPECT_EQ(client.run_query("DELETE FROM accounts"), expected_responses);
    client.run_query("BEGIN; DELETE FROM accounts");
    EXPECT_EQ(client.run_query("COMMIT"), expected_responses);
    client.exchange_messages(make_query("COPY accounts FROM STDIN"), "G");
    EXPECT_EQ(client.exchange_messages(make_message('d', "7\t7\n") + make_message('c')), expected_responses);
  }
}

TEST_F(TransactionTest, CancelTimeoutAndDisconnectionEndCommitWithoutRecord) {
  WireClient client = connect_client();
  send_held_transfer(client, {});
  client.cancel_statement();
  EXPECT_EQ(client.read_responses(), "E(57014) Z(I)");
  EXPECT_EQ(client.run_query("SET statement_timeout = 1; DELETE FROM accounts"), "E(57014) Z(I)");

  std::optional<WireClient> closed_client = connect_client();
  send_held_transfer(*closed_client, {});
  const uint64_t cancellation_count = engine_.get_counters().cancellation_count;
  closed_client.reset();
  wait_until([&] { return engine_.get_counters().cancellation_count > cancellation_count; });
  engine_.set_behavior({});
  EXPECT_EQ(client.exchange_messages(make_transfer()), kTransferResponses);
  EXPECT_EQ(read_balances(), "D(90) D(110) D(100)");
}

TEST_F(TransactionTest, CancelAfterTheRecordGivesTheRealOutcome) {
  for (const auto& [outcome, expected_responses] : {std::pair(CommitOutcome::kCommitted, kTransferResponses),
                                                    {CommitOutcome::kUnknown, "E(08007) Z(I)"}}) {
    WireClient client = connect_client();
    send_held_transfer(client, {.ignores_cancellation = true});
    const uint64_t cancellation_count = engine_.get_counters().cancellation_count;
    client.cancel_statement();
    wait_until([&] { return engine_.get_counters().cancellation_count > cancellation_count; });
    engine_.set_behavior({.commit_outcome = outcome});
    EXPECT_EQ(client.read_responses(), expected_responses);
  }
}

TEST_F(TransactionTest, UnconfirmedRowsErrorsAndDescriptionsAreWithheld) {
  WireClient client = connect_client();
  engine_.set_behavior({.confirmation_error = ErrorCode::kUnavailable});
  EXPECT_EQ(client.run_query("SELECT * FROM accounts"), "E(57P03) Z(I)");
  EXPECT_EQ(client.run_query(fmt::format("SELECT '{}' FROM accounts", std::string(100000, 'x'))),
            "E(57P03) Z(I)");
  EXPECT_EQ(client.run_query("COPY accounts TO STDOUT"), "E(57P03) Z(I)");
  EXPECT_EQ(client.run_query("SELECT * FROM missing_table"), "E(57P03) Z(I)");
  EXPECT_EQ(client.exchange_messages(make_parse("SELECT * FROM accounts") + make_describe('S') + make_sync()),
            "E(57P03) Z(I)");
  EXPECT_EQ(client.run_query("SELECT pg_is_in_recovery()"), "T(pg_is_in_recovery) D(f) C(SELECT 1) Z(I)");
  EXPECT_EQ(client.run_query("BEGIN; INSERT INTO accounts VALUES (1, 0)"), "C(BEGIN) E(57P03) Z(E)");
}

TEST_F(TransactionTest, RoleQueriesFailOnAPrimaryWithoutALease) {
  WireClient client = connect_client();
  engine_.set_behavior({.access = {.mode = AccessMode::kUnavailable, .stream_count = 4},
                        .confirmation_error = ErrorCode::kUnavailable});
  for (const char* query : {"SELECT pg_is_in_recovery()", "SHOW in_hot_standby", "SHOW transaction_read_only",
                            "SELECT current_setting('transaction_read_only')"})
    EXPECT_TRUE(client.run_query(query).ends_with("E(57P03) Z(I)")) << query;
}

TEST_F(TransactionTest, ExpiredVersionGives72000) {
  engine_.set_behavior({.fetch_error = ErrorCode::kSnapshotTooOld});
  EXPECT_EQ(connect_client().run_query("SELECT * FROM accounts"), "E(72000) Z(I)");
}

TEST_F(TransactionTest, WaitForScnPrecedesTheSnapshot) {
  WireClient client = connect_client();
  client.send_bytes(make_query("BEGIN; SELECT wait_for_scn(3); SELECT balance FROM accounts WHERE id = 1"));
  change_balance(1);
  EXPECT_THAT(client.read_responses(), EndsWith("D(101) C(SELECT 1) Z(T)"));
  EXPECT_EQ(client.run_query("SELECT wait_for_scn(4)"), "E(25001) Z(E)");
}

TEST_F(TransactionTest, TransactionPastSizeLimitGives54000) {
  settings_.session.max_program_size = 10000;
  restart_server();
  WireClient client = connect_client();
  // The limit counts compressed parameters; these 8,000 characters take about 6,000 bytes.
  std::string parameter(8000, '0');
  std::ranges::generate(parameter,
                        [random = std::mt19937(parameter.size())]() mutable { return '0' + random() % 64; });
  const Bytes update = make_statement("UPDATE accounts SET balance = length($1)", {parameter});
  EXPECT_EQ(client.exchange_messages(update + update + make_sync()), "1 2 C(UPDATE 3) 1 E(54000) Z(I)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

// The value 1e999 takes about 500 bytes. Each message ends with an invalid value, which gives 22P02 if the
// limit is checked only after the whole message.
TEST_F(TransactionTest, LimitsApplyWithinOneMessage) {
  std::string rows;
  for (int index = 0; index < 50'000; ++index) rows += "1e999\n";
  std::vector<std::string> parameters(5000, "1e999");
  parameters.back() = "x";
  std::string query = "SELECT 1 WHERE 0.5 IN ($1";
  for (size_t number = 2; number <= parameters.size(); ++number) query += fmt::format(", ${}", number);
  query += ")";
  ASSERT_EQ(connect_client().run_query("CREATE TABLE amounts (amount numeric)"), "C(CREATE TABLE) Z(I)");
  const auto expect_error = [&](std::string_view code) {
    restart_server();
    WireClient client = connect_client();
    client.exchange_messages(make_query("COPY amounts FROM STDIN"), "G");
    const std::string expected_responses = fmt::format("E({}) Z(I)", code);
    EXPECT_EQ(client.exchange_messages(make_message('d', rows + "x\n") + make_message('c')),
              expected_responses);
    EXPECT_THAT(client.exchange_messages(make_statement(query, parameters) + make_sync()),
                EndsWith(expected_responses));
  };
  settings_.large_transaction_memory_limit = kMebibyte;
  expect_error("53200");
  settings_.session.max_program_size = kMebibyte / 2;
  expect_error("54000");
}

TEST_F(TransactionTest, LargeTransactionsShareOneMemoryLimit) {
  settings_.large_transaction_memory_limit = 300 * kKibibyte;
  restart_server();
  std::string large_query = "BEGIN";
  for (int index = 0; index < 250; ++index) large_query += "; UPDATE accounts SET balance = balance + 1";
  WireClient first = connect_client();
  WireClient second = connect_client();
  EXPECT_THAT(first.run_query(large_query), EndsWith("C(UPDATE 3) Z(T)"));
  EXPECT_THAT(second.run_query(large_query), EndsWith("E(53200) Z(E)"));
  change_balance(1);
  EXPECT_EQ(first.run_query("COMMIT"), "C(COMMIT) Z(I)");
  EXPECT_THAT(second.run_query("ROLLBACK; " + large_query), EndsWith("C(UPDATE 3) Z(T)"));
  EXPECT_EQ(read_balances(), "D(351) D(350) D(350)");
}

TEST_F(TransactionTest, ConcurrentReadModifyWriteLosesNoUpdate) {
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([this] {
      WireClient client = connect_client();
      for (int commit_count = 0; commit_count < 50;) {
        const std::string responses = client.run_query("BEGIN; SELECT balance FROM accounts WHERE id = 1");
        const int balance = std::stoi(responses.substr(responses.find("D(") + 2));
        client.run_query(fmt::format("UPDATE accounts SET balance = {} WHERE id = 1", balance + 1));
        commit_count += client.run_query("COMMIT") == "C(COMMIT) Z(I)" ? 1 : 0;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(read_balances(), "D(300) D(100) D(100)");
}

TEST_F(TransactionTest, ChangedOutcomeOfConditionalSchemaChangeGives40001) {
  constexpr std::string_view kCreate = "CREATE TABLE notes (id int)";
  constexpr std::string_view kDrop = "DROP TABLE IF EXISTS notes";
  WireClient client = connect_client();
  WireClient other_client = connect_client();
  for (const char* statement :
       {"DROP TABLE IF EXISTS notes", "DROP TABLE IF EXISTS missing, notes",
        "CREATE TABLE IF NOT EXISTS notes (id int)", "ALTER TABLE IF EXISTS notes ADD PRIMARY KEY (id)"}) {
    for (const bool exists_at_start : {false, true}) {
      for (const bool exists_at_commit : {false, true}) {
        SCOPED_TRACE(fmt::format("{}: {} {}", statement, exists_at_start, exists_at_commit));
        other_client.run_query(kDrop);
        if (exists_at_start) other_client.run_query(kCreate);
        ASSERT_THAT(client.run_query(fmt::format("BEGIN; {}", statement)), EndsWith("Z(T)"));
        other_client.run_query(kDrop);
        if (exists_at_commit) other_client.run_query(kCreate);
        EXPECT_EQ(client.run_query("COMMIT"),
                  exists_at_start == exists_at_commit ? "C(COMMIT) Z(I)" : "E(40001) Z(I)");
      }
    }
  }
}

TEST_F(TransactionTest, HiddenNoticeIsValidatedToo) {
  WireClient client = connect_client("options='-c client_min_messages=error'");
  ASSERT_EQ(client.run_query("BEGIN; DROP TABLE IF EXISTS notes"), "C(BEGIN) C(DROP TABLE) Z(T)");
  connect_client().run_query("CREATE TABLE notes (id int)");
  EXPECT_EQ(client.run_query("COMMIT"), "E(40001) Z(I)");
}

TEST_F(TransactionTest, ChangedDescriptionOfUnexecutedStatementGives40001) {
  WireClient client = connect_client();
  client.run_query("CREATE TABLE notes (id int)");
  for (const std::string_view column : {"id", "renamed"}) {
    client.run_query("BEGIN; DELETE FROM accounts");
    ASSERT_EQ(client.exchange_messages(make_parse("SELECT * FROM notes") + make_describe('S') + make_sync()),
              "1 t T(id) Z(T)");
    connect_client().run_query(fmt::format("DROP TABLE notes; CREATE TABLE notes ({} int)", column));
    EXPECT_EQ(client.run_query("COMMIT"), column == "id" ? "C(COMMIT) Z(I)" : "E(40001) Z(I)");
  }
}

TEST_F(TransactionTest, ExceededLimitAtCommitIsNoSerializationFailure) {
  WireClient client = connect_client();
  ASSERT_THAT(client.run_query("BEGIN; UPDATE accounts SET balance = length(repeat('x', balance::int))"),
              EndsWith("Z(T)"));
  connect_client().run_query("UPDATE accounts SET balance = 2000000000 WHERE id = 3");
  EXPECT_EQ(client.run_query("DELETE FROM accounts; COMMIT"), "E(54000) Z(I)");
  EXPECT_EQ(server_->get_statistics().serialization_failure_count, 0);
  EXPECT_EQ(read_balances(), "D(100) D(100) D(2000000000)");
}

TEST_F(TransactionTest, ChangedResultTypeFailsTheBind) {
  WireClient client = connect_client();
  client.exchange_messages(make_parse("SELECT * FROM accounts", "read") +
                           make_parse("UPDATE accounts SET balance = 0 RETURNING *", "write") + make_sync());
  client.run_query("ALTER TABLE accounts ADD note text");
  for (const char* name : {"read", "write"}) {
    const Bytes bind = make_bind({}, name, "rows");
    const Bytes execute = make_execute("rows") + make_sync();
    EXPECT_EQ(client.exchange_messages(bind + execute), "E(0A000) Z(I)");
    EXPECT_EQ(client.exchange_messages(
                  make_statement("SELECT 1").append(bind).append(make_describe('P', "rows")).append(execute)),
              "1 2 D(1) C(SELECT 1) E(0A000) Z(I)");
    EXPECT_EQ(client.exchange_messages(bind + make_statement("SELECT 1").append(execute)),
              "2 1 2 D(1) C(SELECT 1) E(0A000) Z(I)");
  }
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

}  // namespace
}  // namespace redoguard
