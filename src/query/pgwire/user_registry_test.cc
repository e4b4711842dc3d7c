#include "query/pgwire/user_registry.h"

#include <fstream>

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;

using UserRegistryTest = ServerFixture;

TEST_F(UserRegistryTest, RemovalEndsSessionsInEveryState) {
  WireClient reader = connect_client("user=reader");
  WireClient idle_client = connect_client();
  WireClient writing_client = connect_client();
  writing_client.run_query("BEGIN; DELETE FROM accounts");
  WireClient pipelining_client = connect_client();
  pipelining_client.send_bytes(make_statement("DROP TABLE accounts"));
  WireClient copying_client = connect_client();
  copying_client.exchange_messages(make_query("COPY accounts FROM STDIN") + make_message('d', "4\t0\n"), "G");
  WireClient waiting_client = connect_client();
  waiting_client.send_bytes(make_query("SELECT wait_for_scn(1000)"));

  ASSERT_TRUE(remove_user(settings_.users_file, "writer"));
  writing_client.send_bytes(make_query("COMMIT"));
  pipelining_client.send_bytes(make_sync());
  copying_client.send_bytes(make_message('c'));
  for (WireClient* client :
       {&idle_client, &writing_client, &pipelining_client, &copying_client, &waiting_client})
    EXPECT_EQ(client->read_responses(), "E(57P01) EOF");
  EXPECT_EQ(reader.run_query("SELECT count(*) FROM accounts"), "T(count) D(3) C(SELECT 1) Z(I)");

  ASSERT_TRUE(remove_user(settings_.users_file, "reader"));
  EXPECT_EQ(reader.run_query("SELECT 1"), "E(57P01) EOF");
}

TEST_F(UserRegistryTest, DemotionEndsSessionsThatCanWrite) {
  WireClient client = connect_client();
  client.run_query("BEGIN; DELETE FROM accounts");
  ASSERT_TRUE(store_user(settings_.users_file, "writer", UserRole::kReadOnly, "secret"));
  EXPECT_EQ(client.run_query("COMMIT"), "E(57P01) EOF");
  EXPECT_EQ(connect_client().run_query("DELETE FROM accounts"), "E(25006) Z(I)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

TEST_F(UserRegistryTest, NewPasswordAndPromotionKeepSessions) {
  WireClient client = connect_client("user=reader");
  ASSERT_TRUE(store_user(settings_.users_file, "reader", UserRole::kReadWrite, "changed"));
  ASSERT_EQ(connect_client("user=reader password=changed").get_login_error(), "");
  EXPECT_THAT(client.run_query("SELECT 1"), EndsWith("C(SELECT 1) Z(I)"));
}

TEST_F(UserRegistryTest, NewPasswordWithoutARoleKeepsTheRole) {
  ASSERT_TRUE(store_user(settings_.users_file, "clerk", std::nullopt, "secret"));
  EXPECT_EQ(load_users(settings_.users_file).value().back().role, UserRole::kReadWrite);
  for (const UserRole role : {UserRole::kReadOnly, UserRole::kRowsOnly, UserRole::kReadWrite}) {
    ASSERT_TRUE(store_user(settings_.users_file, "clerk", role, "secret"));
    ASSERT_TRUE(store_user(settings_.users_file, "clerk", std::nullopt, "changed"));
    EXPECT_EQ(load_users(settings_.users_file).value().back().role, role);
  }
}

// As on a machine that receives the file only after both commands.
TEST_F(UserRegistryTest, RevokesLoginAlthoughItsRightsReturnBeforeTheNextReload) {
  UserRegistry registry(settings_.users_file);
  const UserRegistry::Login removed_login = registry.find_login("reader").value().value();
  const UserRegistry::Login demoted_login = registry.find_login("writer").value().value();
  ASSERT_TRUE(remove_user(settings_.users_file, "reader"));
  ASSERT_TRUE(store_user(settings_.users_file, "reader", UserRole::kReadOnly, "changed"));
  ASSERT_TRUE(store_user(settings_.users_file, "writer", UserRole::kRowsOnly, "changed"));
  ASSERT_TRUE(store_user(settings_.users_file, "writer", UserRole::kReadWrite, "changed"));
  EXPECT_FALSE(*registry.find_login("reader").value().value().is_revoked);
  EXPECT_TRUE(*removed_login.is_revoked);
  EXPECT_TRUE(*demoted_login.is_revoked);
}

TEST_F(UserRegistryTest, PartlyCopiedFileRevokesNothing) {
  UserRegistry registry(settings_.users_file, [] { return TimePoint(1h); });
  const UserRegistry::Login login = registry.find_login("writer").value().value();
  for (const char* content : {"", "writer read-wr"}) {
    std::ofstream(settings_.users_file) << content;
    EXPECT_FALSE(registry.find_login("writer").value_or(std::nullopt));
    EXPECT_FALSE(*login.is_revoked);
  }
}

TEST_F(UserRegistryTest, ReadsFileWithByteOrderMarkTabsAndCrlf) {
  const User user = load_users(settings_.users_file).value().front();
  std::ofstream(settings_.users_file) << "\uFEFFwriter\tread-write " << user.verifier << "\r\n\r\n";
  EXPECT_EQ(connect_client().get_login_error(), "");
}

}  // namespace
}  // namespace redoguard
