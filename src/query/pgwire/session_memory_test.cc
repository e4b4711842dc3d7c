#include "query/session/session_memory.h"

#include "query/pgwire/testing/server_fixture.h"
#include "query/session/portal.h"
#include "query/session/response_slot.h"

namespace redoguard {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

// Exhausts the shared budget, so that each session has only SessionMemory::kUnchargedSize.
class SessionMemoryTest : public ServerFixture {
 protected:
  SessionMemoryTest() { EXPECT_TRUE(other_sessions_charge_.set_size(other_sessions_charge_.get_limit())); }

  // Each portal of the unnamed statement buffers 24 MB, and has a short first row.
  WireClient connect_with_write() {
    WireClient client = connect_client();
    client.run_query("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 1");
    client.send_bytes(make_parse("SELECT repeat('x', 120000 * balance::int) FROM accounts"));
    return client;
  }

  static Bytes make_first_fetch(std::string_view portal_name) {
    return make_bind({}, "", portal_name) + make_execute(portal_name, 1);
  }

  // The responses have 2 MB.
  static Bytes make_descriptions() {
    Bytes request = make_parse(fmt::format("SELECT {}", fmt::join(std::vector(1000, 1), ",")));
    for (int index = 0; index < 80; ++index) request += make_describe('S');
    return request;
  }

  // The server releases the memory of a round by sending its responses.
  void expect_response_before_sync(ByteSpan request) {
    WireClient client = connect_client();
    ASSERT_EQ(client.exchange_messages(request, "1"), "1");
    const std::string responses = client.exchange_messages(make_sync());
    EXPECT_EQ(responses.find(" E("), std::string::npos);
    EXPECT_TRUE(responses.ends_with("Z(I)") || responses.ends_with("Z(T)"));
  }

  MemoryCharge other_sessions_charge_{SessionMemory::get_budget()};
};

TEST_F(SessionMemoryTest, OpenPortalsAreCharged) {
  const Bytes request = make_first_fetch("a") + make_first_fetch("b") + make_first_fetch("c") + make_sync();
  EXPECT_EQ(connect_with_write().exchange_messages(request), "1 2 D() s 2 D() s 2 E(53200) Z(E)");
  other_sessions_charge_.release_memory();
  WireClient client = connect_with_write();
  EXPECT_THAT(client.exchange_messages(request), EndsWith("s Z(T)"));
  client.run_query("ROLLBACK");
  wait_until([] { return SessionMemory::get_budget().used_size == 0; });
}

TEST_F(SessionMemoryTest, ReplacedPortalsReleaseTheirRows) {
  Bytes request;
  for (int index = 0; index < 5; ++index) request += make_first_fetch("");
  EXPECT_THAT(connect_with_write().exchange_messages(request + make_sync()), EndsWith("s Z(T)"));
}

TEST_F(SessionMemoryTest, RecordedCallsOfOpenPortalsAreCharged) {
  WireClient client = connect_client();
  client.run_query("BEGIN");
  // Each portal records 16 MB.
  Bytes request = make_parse(fmt::format(
      "SELECT {}",
      fmt::join(std::vector<std::string>(200, "set_config('search_path', $1, true) IS NULL"), ",")));
  for (int index = 0; index < 6; ++index) {
    const std::string portal_name = std::to_string(index);
    request +=
        make_bind({fmt::format("{:<80000}", "public")}, "", portal_name) + make_execute(portal_name, 1);
  }
  EXPECT_THAT(client.exchange_messages(request + make_sync()), EndsWith("E(53200) Z(E)"));
}

TEST_F(SessionMemoryTest, WideRowIsCharged) {
  std::string query = "SELECT 1";
  for (int index = 0; index < 5; ++index) query += ", repeat('x', 16000000)";
  EXPECT_THAT(connect_client().run_query(query), EndsWith("E(53200) Z(I)"));
}

// Computes `value_count` values of 15 MB for one row.
std::string make_computing_select(size_t value_count) {
  return fmt::format(
      "SELECT {} FROM accounts WHERE id = 1",
      fmt::join(std::vector<std::string_view>(value_count, "length(repeat('x', 15000000 + id::int))"), "+"));
}

TEST_F(SessionMemoryTest, ComputedValuesOfARunningStatementAreCharged) {
  WireClient client = connect_client();
  client.run_query("BEGIN");
  EXPECT_THAT(client.run_query(make_computing_select(6)), EndsWith("D(90000006) C(SELECT 1) Z(T)"));
  EXPECT_EQ(get_work_memory_budget().used_size, 0);
  MemoryCharge other_statements_charge(get_work_memory_budget());
  ASSERT_TRUE(other_statements_charge.set_size(other_statements_charge.get_limit()));
  EXPECT_THAT(client.run_query(make_computing_select(2)), EndsWith("D(30000002) C(SELECT 1) Z(T)"));
  EXPECT_THAT(client.run_query(make_computing_select(6)), EndsWith("E(53200) Z(E)"));
}

TEST_F(SessionMemoryTest, ComputedValuesOfAFunctionAreCharged) {
  WireClient client = connect_client();
  client.run_query(fmt::format("CREATE FUNCTION sum_lengths() RETURNS int LANGUAGE sql AS $${}$$",
                               make_computing_select(6)));
  client.run_query("BEGIN");
  MemoryCharge other_statements_charge(get_work_memory_budget());
  ASSERT_TRUE(other_statements_charge.set_size(other_statements_charge.get_limit()));
  ASSERT_THAT(client.run_query("SELECT sum_lengths()"), EndsWith("D(90000006) C(SELECT 1) Z(T)"))
      << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: the statement does not get 53200";
}

TEST_F(SessionMemoryTest, HeldOutputIsChargedAndNeedsNoBudget) {
  const Bytes query = make_query(
      "BEGIN; SAVEPOINT s; ROLLBACK TO s; UPDATE accounts SET balance = balance + 1;"
      "SELECT repeat('x', 16000000), balance FROM accounts; COMMIT");
  WireClient client = connect_client();
  client.run_query("UPDATE accounts SET balance = 0");
  engine_.set_behavior({.snapshot_scn_lag = 1});
  EXPECT_TRUE(client.exchange_messages(query).ends_with("x,1) C(SELECT 3) C(COMMIT) Z(I)"));

  engine_.set_behavior({.holds_commits = true});
  other_sessions_charge_.release_memory();
  const uint64_t submission_count = engine_.get_counters().submission_count;
  client.send_bytes(query);
  wait_until([&] { return engine_.get_counters().submission_count > submission_count; });
  EXPECT_GE(SessionMemory::get_budget().used_size, 48'000'000);
  engine_.set_behavior({});
  EXPECT_TRUE(client.read_responses().ends_with("x,2) C(SELECT 3) C(COMMIT) Z(I)"));
  client.run_query("SELECT 1");
  EXPECT_EQ(SessionMemory::get_budget().used_size, 0);
}

// The 30 MB of the portal and the 45 MB of the UPDATE exceed SessionMemory::kUnchargedSize together.
TEST_F(SessionMemoryTest, BufferOfALateFetchIsEvictedForAWideRow) {
  std::string responses = connect_client().exchange_messages(
      make_parse("SELECT balance, repeat('x', 10000000) FROM accounts") + make_bind({}, "", "late") +
      make_statement("UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance, "
                     "repeat('x', 15000000), repeat('x', 15000000), repeat('x', 15000000)") +
      make_execute("late") + make_sync());
  std::erase(responses, 'x');
  EXPECT_EQ(responses, "1 2 1 2 D(101,,,) C(UPDATE 1) D(100,) D(100,) D(100,) C(SELECT 3) Z(I)");
  EXPECT_EQ(read_balances(), "D(101) D(100) D(100)");
}

TEST_F(SessionMemoryTest, DescriptionsWithoutBudgetAreSentBeforeSync) {
  expect_response_before_sync(make_descriptions());
}

TEST_F(SessionMemoryTest, HeldDescriptionsWithoutBudgetAreSentBeforeSync) {
  settings_.large_transaction_memory_limit = kMebibyte;
  restart_server();
  expect_response_before_sync(make_statement("BEGIN") + make_statement("SAVEPOINT s") +
                              make_statement("ROLLBACK TO s") + make_descriptions());
}

TEST_F(SessionMemoryTest, UndoLogAndUnsentFetchesAreCharged) {
  settings_.large_transaction_memory_limit = kMebibyte;
  restart_server();
  for (const Bytes& message : {make_parse(""), make_bind(), make_execute()}) {
    SCOPED_TRACE(message[0]);
    Bytes request = make_statement("UPDATE accounts SET balance = 0 RETURNING id");
    for (int index = 0; index < 12'000; ++index) request += message;
    expect_response_before_sync(request);
  }
}

// A round that exceeded the budget would send the rows of an outdated snapshot, and then get 40001.
TEST_F(SessionMemoryTest, UnusedCapacityOfARoundIsNotCharged) {
  other_sessions_charge_.release_memory();
  settings_.large_transaction_memory_limit = 2 * kMebibyte;
  restart_server();
  constexpr size_t kChangeSize = sizeof(std::string) + sizeof(std::shared_ptr<Portal>);
  const std::vector<std::pair<Bytes, size_t>> cases = {{make_execute(), sizeof(ReplaceableResult)},
                                                       {make_bind(), kChangeSize + sizeof(Portal)}};
  for (const auto& [message, state_size] : cases) {
    SCOPED_TRACE(message[0]);
    const size_t message_count =
        settings_.large_transaction_memory_limit * 9 / 10 / (2 * message.size() + state_size);
    Bytes request = make_statement("UPDATE accounts SET balance = balance + 1 RETURNING balance");
    for (size_t index = 0; index < message_count; ++index) request += message;
    WireClient client = connect_client();
    client.run_query("UPDATE accounts SET balance = balance + 1");
    engine_.set_behavior({.snapshot_scn_lag = 1});
    const std::string responses = client.exchange_messages(request + make_sync());
    EXPECT_EQ(responses.find("E("), std::string::npos) << responses.substr(responses.find("E("));
    EXPECT_NE(responses.find("C(UPDATE 3)"), std::string::npos);
  }
}

TEST_F(SessionMemoryTest, VariablesOfSavepointsAreCharged) {
  settings_.large_transaction_memory_limit = kMebibyte;
  restart_server();
  WireClient client = connect_client();
  client.run_query(fmt::format("BEGIN; SET search_path = '{:<100000}'", "public"));
  const auto run_repeatedly = [&](std::string_view statements) {
    return client.run_query(fmt::format("{}", fmt::join(std::vector(20, statements), ";")));
  };
  EXPECT_THAT(run_repeatedly("SET lock_timeout = 1; SAVEPOINT s"), EndsWith("C(SAVEPOINT) Z(T)"));
  EXPECT_THAT(
      run_repeatedly(
          "SELECT length(set_config('search_path', current_setting('search_path'), true)); SAVEPOINT s"),
      EndsWith("E(53200) Z(E)"));
}

TEST_F(SessionMemoryTest, LoggedVariablesAreCharged) {
  settings_.large_transaction_memory_limit = kMebibyte;
  restart_server();
  WireClient client = connect_client();
  client.run_query("CREATE TABLE samples (id int); INSERT INTO samples VALUES (1)");
  client.run_query(fmt::format("BEGIN; SET search_path = '{:<100000}'", "public"));
  const std::vector<std::string_view> statements(
      20, "SELECT current_setting('search_path') IS NULL FROM public.samples");
  EXPECT_THAT(client.run_query(fmt::format("{}", fmt::join(statements, ";"))), EndsWith("E(53200) Z(E)"));
}

TEST_F(SessionMemoryTest, DistinctPreparedStatementsAreChargedUntilTheyAreClosed) {
  WireClient client = connect_client();
  const auto prepare_statement = [&](int index) {
    const std::string query = fmt::format("SELECT {}, '{}'", index, std::string(5'000'000, 'x'));
    return client.exchange_messages(make_parse(query, fmt::format("s{}", index)) + make_sync());
  };
  EXPECT_EQ(prepare_statement(1), "1 Z(I)");
  EXPECT_EQ(prepare_statement(2), "1 Z(I)");
  EXPECT_EQ(prepare_statement(3), "E(53200) Z(I)");
  EXPECT_THAT(client.run_query("DEALLOCATE s1"), Not(HasSubstr("E(")));
  EXPECT_EQ(prepare_statement(3), "1 Z(I)");
}

}  // namespace
}  // namespace redoguard
