#include <sys/socket.h>

#include <deque>
#include <thread>

#include "query/pgwire/client_connection.h"
#include "query/pgwire/testing/server_fixture.h"
#include "query/program/backend_messages.h"

namespace redoguard {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

using ConnectionTest = ServerFixture;

constexpr Engine::Access kStandbyAccess{.mode = AccessMode::kReadOnly, .stream_count = 4};

Bytes make_header(char type, uint32_t length) {
  Bytes header(1, type);
  append_int32(length, header);
  return header;
}

TEST_F(ConnectionTest, RejectsWrongPasswordUnknownUserAndUnknownDatabase) {
  EXPECT_THAT(connect_client("password=wrong").get_login_error(),
              HasSubstr("password authentication failed"));
  EXPECT_THAT(connect_client("user=nobody").get_login_error(), HasSubstr("password authentication failed"));
  EXPECT_THAT(connect_client("dbname=other").get_login_error(),
              HasSubstr(R"(database "other" does not exist)"));
  EXPECT_EQ(server_->get_statistics().authentication_failure_count, 2);
}

TEST_F(ConnectionTest, UsersFileChangesApplyToTheNextLogin) {
  ASSERT_TRUE(store_user(settings_.users_file, "writer", UserRole::kReadWrite, "changed"));
  ASSERT_TRUE(remove_user(settings_.users_file, "reader"));
  EXPECT_NE(connect_client().get_login_error(), "");
  EXPECT_NE(connect_client("user=reader").get_login_error(), "");
  EXPECT_EQ(connect_client("password=changed").get_login_error(), "");
}

TEST_F(ConnectionTest, RefusesUsersFileThatOthersCanRead) {
  std::filesystem::permissions(settings_.users_file, std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_THAT(PgwireServer::start_server(settings_, engine_).error().message, HasSubstr("mode=100604"));
}

TEST_F(ConnectionTest, ReadOnlyUserCannotWrite) {
  WireClient client = connect_client("user=reader");
  EXPECT_EQ(client.run_query("DELETE FROM accounts"), "E(25006) Z(I)");
  EXPECT_EQ(client.run_query("BEGIN READ WRITE"), "E(42501) Z(I)");
  EXPECT_EQ(client.run_query("SET default_transaction_read_only = off"), "E(42501) Z(I)");
  EXPECT_EQ(client.run_query("SET transaction_read_only = off"), "E(42501) Z(I)");
  EXPECT_EQ(client.run_query("DISCARD ALL; DROP TABLE accounts"), "C(DISCARD ALL) E(25006) Z(I)");
  EXPECT_NE(connect_client("user=reader options='-c default_transaction_read_only=off'").get_login_error(),
            "");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

TEST_F(ConnectionTest, RemoteClientWithoutTlsIsRefusedBeforeAuthentication) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  WireClient client{OwnedDescriptor(descriptors[0])};
  client.send_bytes(make_startup_packet());
  ServerState server{settings_, engine_};
  SessionEnvironment environment{engine_, settings_.session, server.transaction_budget,
                                 server.portal_stack_budget};
  FiberScheduler scheduler;
  scheduler.post_fiber([&] {
    serve_connection(server, environment, OwnedDescriptor(descriptors[1]),
                     {.host = "remote", .is_loopback = false});
    scheduler.request_stop();
  });
  scheduler.run_loop();
  EXPECT_EQ(client.read_responses(), "E(28000) EOF");
}

TEST_F(ConnectionTest, UnavailableInstanceRefusesWith57P03) {
  engine_.set_behavior({.access = {}});
  EXPECT_EQ(WireClient(server_->get_port()).exchange_messages(make_startup_packet()), "E(57P03) EOF");
}

TEST_F(ConnectionTest, LoginWaitsWhileALeaseRenewalIsExpected) {
  for (const auto& [mode, expected_response] :
       {std::pair(AccessMode::kReadWrite, "R"), {AccessMode::kUnavailable, "E(57P03) EOF"}}) {
    engine_.set_behavior({.access = {.expects_lease_renewal = true}});
    WireClient client(server_->get_port());
    client.send_bytes(make_startup_packet());
    std::this_thread::sleep_for(100ms);  // The duration of the lapse.
    engine_.set_behavior({.access = {.mode = mode}});
    EXPECT_EQ(client.read_responses("R"), expected_response);
  }
}

TEST_F(ConnectionTest, StandbySessionBecomesWritableAfterPromotion) {
  engine_.set_behavior({.access = kStandbyAccess});
  EXPECT_NE(connect_client("target_session_attrs=read-write").get_login_error(), "");
  WireClient client = connect_client();
  EXPECT_EQ(client.run_query("DELETE FROM accounts"), "E(25006) Z(I)");
  engine_.set_behavior({});
  EXPECT_EQ(client.run_query("DELETE FROM accounts"), "C(DELETE 3) S(in_hot_standby,off) Z(I)");
}

TEST_F(ConnectionTest, StandbyPastMaxLagGives55000) {
  engine_.set_behavior({.access = kStandbyAccess, .lag = 1h});
  WireClient client = connect_client();
  EXPECT_EQ(client.run_query("SET max_standby_lag = '1s'; SELECT * FROM accounts"), "C(SET) E(55000) Z(I)");
  EXPECT_THAT(client.run_query("SET max_standby_lag = '2h'; SELECT * FROM accounts"),
              EndsWith("C(SELECT 3) Z(I)"));
}

TEST_F(ConnectionTest, CommitPointFromTheFutureExceedsEveryMaxLag) {
  engine_.set_behavior({.access = kStandbyAccess, .lag = -1h});
  WireClient client = connect_client();
  EXPECT_THAT(client.run_query("SELECT * FROM accounts"), EndsWith("C(SELECT 3) Z(I)"));
  EXPECT_EQ(client.run_query("SET max_standby_lag = '2h'; SELECT * FROM accounts"), "C(SET) E(55000) Z(I)");
}

TEST_F(ConnectionTest, NewGenerationClosesIdleSession) {
  WireClient client = connect_client();
  engine_.set_behavior({.access = {.mode = AccessMode::kReadOnly, .generation = 1, .stream_count = 4}});
  EXPECT_EQ(client.read_responses(), "E(57P01) EOF");
}

TEST_F(ConnectionTest, DrainLetsOpenTransactionCommit) {
  WireClient idle_client = connect_client();
  WireClient client = connect_client();
  client.run_query("BEGIN; DELETE FROM accounts");
  const std::jthread drain([this] { server_->drain_connections(120s); });
  EXPECT_EQ(idle_client.read_responses(), "E(57P01) EOF");
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
  EXPECT_EQ(client.read_responses(), "E(57P01) EOF");
}

TEST_F(ConnectionTest, CommitCallbackMayOutliveTheServer) {
  WireClient client = connect_client();
  engine_.set_behavior({.holds_commits = true});
  client.send_bytes(make_query("DELETE FROM accounts"));
  wait_until([&] { return engine_.get_counters().submission_count == 2; });
  server_.reset();
  engine_.set_behavior({});
  EXPECT_EQ(client.read_responses(), "EOF");
}

TEST_F(ConnectionTest, CancelRequestAndTimeoutStopWaitingStatement) {
  settings_.thread_count = 1;
  restart_server();
  WireClient client = connect_client();
  client.exchange_messages(make_parse("SELECT wait_for_scn(1000)") + make_bind() + make_message('H'), "2");
  client.send_bytes(make_execute() + make_sync());
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
  client.cancel_statement();
  EXPECT_EQ(client.read_responses(), "E(57014) Z(I)");
  client.cancel_statement();
  EXPECT_EQ(client.run_query("SELECT count(*) FROM accounts"), "T(count) D(3) C(SELECT 1) Z(I)");
  EXPECT_EQ(client.run_query("SET statement_timeout = 5; SELECT wait_for_scn(1000)"), "C(SET) E(57014) Z(I)");
}

TEST_F(ConnectionTest, InvalidFramingEndsTheConnection) {
  EXPECT_EQ(connect_client().exchange_messages(make_header('Q', 3)), "E(08P01) EOF");
  EXPECT_EQ(connect_client().exchange_messages(make_header('Q', 0x7fffffff)), "E(54000) EOF");
  EXPECT_EQ(connect_client().exchange_messages(make_header('S', 1000000)), "E(08P01) EOF");
  EXPECT_EQ(connect_client().exchange_messages(make_message('?')), "E(08P01) EOF");
  EXPECT_EQ(WireClient(server_->get_port()).exchange_messages("GET "), "E(08P01) EOF");
}

TEST_F(ConnectionTest, MalformedBodyIsAnErrorAndCommitsNothing) {
  WireClient client = connect_client();
  EXPECT_EQ(
      client.exchange_messages(make_statement("DELETE FROM accounts") + make_message('B', "x") + make_sync()),
      "1 2 C(DELETE 3) E(08P01) Z(I)");
  EXPECT_EQ(client.exchange_messages(make_message('Q', "SELECT 1")), "E(08P01) Z(I)");
  client.send_bytes(make_statement("DELETE FROM accounts") + make_message('?'));
  EXPECT_EQ(client.read_responses(), "E(08P01) EOF");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

TEST_F(ConnectionTest, StalledClientTimesOut) {
  settings_.transfer_timeout = 20ms;
  restart_server();
  EXPECT_EQ(connect_client().exchange_messages(make_header('Q', 100)), "E(08P01) EOF");
  settings_.startup_timeout = 20ms;
  restart_server();
  EXPECT_EQ(WireClient(server_->get_port()).read_responses(), "E(08P01) EOF");
}

TEST_F(ConnectionTest, LargeMessagesShareOneMemoryLimit) {
  settings_.large_input_memory_limit = 256 * kKibibyte;
  restart_server();
  const auto make_length_query = [](size_t size) {
    return make_statement("SELECT length($1)", {std::string(size, 'x')}) + make_sync();
  };
  WireClient client = connect_client();
  for (int repetition = 0; repetition < 4; ++repetition) {
    EXPECT_EQ(client.exchange_messages(make_length_query(200000)), "1 2 D(200000) C(SELECT 1) Z(I)");
  }
  EXPECT_EQ(client.exchange_messages(make_length_query(300000).substr(0, 256 * kKibibyte)), "E(53200) EOF");
}

TEST_F(ConnectionTest, SmallMessagesDoNotUseTheLimitForLargeOnes) {
  settings_.large_input_memory_limit = 256 * kKibibyte;
  for (const uint64_t transaction_memory_limit : {kGibibyte, 256 * kKibibyte}) {
    settings_.large_transaction_memory_limit = transaction_memory_limit;
    restart_server();
    Bytes messages = make_parse("UPDATE accounts SET balance = length($1) WHERE id = 1");
    for (int index = 0; index < 100; ++index)
      messages += make_bind({std::string(8000, 'x')}) + make_execute();
    EXPECT_TRUE(connect_client().exchange_messages(messages + make_sync()).ends_with("C(UPDATE 1) Z(I)"));
  }
}

TEST_F(ConnectionTest, RefusesConnectionsPastTheLimit) {
  settings_.max_connection_count = 1;
  restart_server();
  const WireClient client = connect_client();
  EXPECT_THAT(connect_client().get_login_error(), HasSubstr("too many connections"));
}

TEST_F(ConnectionTest, ConnectionsFarPastTheLimitGet53300) {
  settings_.max_connection_count = 1;
  restart_server();
  WireClient admitted_client = connect_client();
  std::deque<WireClient> silent_clients;
  while (silent_clients.size() < kMaxExcessConnectionCount + 20)
    silent_clients.emplace_back(server_->get_port());
  EXPECT_EQ(WireClient(server_->get_port()).exchange_messages(make_startup_packet()), "E(53300) EOF");
  for (WireClient& client : silent_clients) EXPECT_EQ(client.read_responses(), "E(53300) EOF");
  EXPECT_EQ(admitted_client.run_query("DELETE FROM accounts"), "C(DELETE 3) Z(I)");
}

TEST_F(ConnectionTest, NormalizesEncodingNames) {
  WireClient client = connect_client();
  EXPECT_EQ(client.run_query("SET client_encoding = 'sql-ascii'"),
            "C(SET) S(client_encoding,SQL_ASCII) Z(I)");
  EXPECT_EQ(client.run_query("SET client_encoding = $$'utf-8'$$"), "C(SET) S(client_encoding,UTF8) Z(I)");
  EXPECT_EQ(client.run_query("SET client_encoding = 'utf-16'"), "E(0A000) Z(I)");
}

TEST_F(ConnectionTest, AcceptsResetStatementsOfConnectionPools) {
  WireClient client = connect_client();
  EXPECT_EQ(client.run_query("SET SESSION AUTHORIZATION DEFAULT; RESET ALL; CLOSE ALL; UNLISTEN *;"
                             "SELECT pg_advisory_unlock_all(); DISCARD SEQUENCES; DISCARD TEMP"),
            "C(SET) C(RESET) C(CLOSE CURSOR ALL) C(UNLISTEN) T(pg_advisory_unlock_all) D() C(SELECT 1) "
            "C(DISCARD SEQUENCES) C(DISCARD TEMP) Z(I)");
  EXPECT_EQ(client.run_query("SET SESSION AUTHORIZATION reader"), "E(55P02) Z(I)");
  EXPECT_EQ(client.exchange_messages(make_parse("SELECT 1") + make_bind({}, "", "open") +
                                     make_statement("CLOSE ALL") + make_execute("open") + make_sync()),
            "1 2 1 2 C(CLOSE CURSOR ALL) E(34000) Z(I)");
}

TEST_F(ConnectionTest, SuspendedPortalsShareTheStacksThatConnectionsDoNotNeed) {
  settings_.max_stack_count = settings_.max_connection_count + kMaxExcessConnectionCount + 100;
  restart_server();
  const auto open_portal = [](WireClient& client, int index) {
    const std::string name = std::to_string(index);
    return client.exchange_messages(make_parse("SELECT id FROM accounts") + make_bind({}, "", name) +
                                    make_execute(name, 1) + make_sync());
  };
  WireClient client = connect_client();
  client.run_query("BEGIN");
  for (int index = 0; index < 100; ++index) ASSERT_EQ(open_portal(client, index), "1 2 D(1) s Z(T)");
  WireClient other_client = connect_client();
  EXPECT_EQ(open_portal(other_client, 0), "1 2 E(53200) Z(I)");
  client.run_query("COMMIT");
  EXPECT_EQ(open_portal(other_client, 0), "1 2 D(1) s Z(I)");
}

TEST_F(ConnectionTest, RefusesConnectionLimitAboveStackLimit) {
  settings_.max_stack_count = settings_.max_connection_count;
  EXPECT_THAT(PgwireServer::start_server(settings_, engine_).error().message, HasSubstr("vm.max_map_count"));
}

}  // namespace
}  // namespace redoguard
