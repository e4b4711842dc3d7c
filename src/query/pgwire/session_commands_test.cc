#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using SessionCommandsTest = ServerFixture;

TEST_F(SessionCommandsTest, EveryRequestedIsolationLevelIsReportedAsSerializable) {
  for (const char* request :
       {"BEGIN ISOLATION LEVEL READ COMMITTED", "BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
        "BEGIN; SET transaction_isolation = 'read uncommitted'",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED; BEGIN",
        "SET default_transaction_isolation = 'read committed'; BEGIN"}) {
    WireClient client = connect_client();
    client.run_query(request);
    EXPECT_EQ(client.exchange_messages(
                  make_statement("SHOW transaction_isolation") +
                  make_statement("SELECT current_setting('default_transaction_isolation')") + make_sync()),
              "1 2 D(serializable) C(SHOW) 1 2 D(serializable) C(SELECT 1) Z(T)")
        << request;
  }
  EXPECT_EQ(
      connect_client().exchange_messages(
          make_statement("SELECT set_config('default_transaction_isolation', 'read committed', false)") +
          make_sync()),
      "1 2 D(serializable) C(SELECT 1) Z(I)");
}

TEST_F(SessionCommandsTest, RequestedIsolationLevelIsFixedByTheFirstQuery) {
  WireClient client = connect_client();
  client.run_query("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1");
  EXPECT_EQ(client.run_query("SET TRANSACTION ISOLATION LEVEL READ COMMITTED"), "C(SET) Z(T)");
  EXPECT_EQ(client.run_query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"), "C(SET) Z(T)");
  EXPECT_EQ(client.run_query("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"), "E(25001) Z(E)");
}

TEST_F(SessionCommandsTest, PortalOfACommandRunsOnce) {
  for (const char* command : {"SET extra_float_digits = 2", "SAVEPOINT s", "RELEASE s"}) {
    WireClient client = connect_client();
    client.run_query("BEGIN; SAVEPOINT s; SAVEPOINT s");
    EXPECT_TRUE(client
                    .exchange_messages(make_parse(command) + make_bind({}, "", "command") +
                                       make_execute("command") + make_sync())
                    .ends_with("Z(T)"));
    EXPECT_EQ(client.exchange_messages(make_execute("command") + make_sync()), "E(55000) Z(E)") << command;
  }
}

TEST_F(SessionCommandsTest, RestartOfABatchUndoesTheExecutionOfACommandPortal) {
  WireClient client = connect_client();
  client.run_query("BEGIN");
  client.exchange_messages(make_parse("SET extra_float_digits = 2") + make_bind({}, "", "set") + make_sync());
  EXPECT_EQ(client.exchange_messages(make_execute("set") + make_statement("SELECT 1") +
                                     make_statement("SELECT count(*) FROM accounts") + make_sync()),
            "C(SET) 1 2 D(1) C(SELECT 1) 1 2 D(3) C(SELECT 1) Z(T)");
}

TEST_F(SessionCommandsTest, ShowIsSuspendedAtItsRowLimit) {
  EXPECT_EQ(connect_client().exchange_messages(make_parse("SHOW jit") + make_bind() + make_execute("", 1) +
                                               make_execute("", 1) + make_sync()),
            "1 2 D(off) s C(SHOW) Z(I)");
}

TEST_F(SessionCommandsTest, TruncatedIdentifierGetsANotice) {
  WireClient client = connect_client();
  const std::string name(63, 'n');
  EXPECT_EQ(client.run_query(fmt::format("CREATE TABLE {}x (id integer)", name)),
            "N(42622) C(CREATE TABLE) Z(I)");
  EXPECT_EQ(client.run_query(fmt::format(R"(INSERT INTO "{}" VALUES (1))", name)), "C(INSERT 0 1) Z(I)");
  const std::string statement = fmt::format(R"(DELETE FROM "{}y")", name);
  EXPECT_EQ(client.exchange_messages(make_statement(statement) + make_sync()),
            "N(42622) 1 2 C(DELETE 1) Z(I)");
  client.run_query("SET client_min_messages = warning");
  EXPECT_EQ(client.run_query(statement), "C(DELETE 0) Z(I)");
}

}  // namespace
}  // namespace redoguard
