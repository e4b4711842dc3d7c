#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

class RoleTest : public ServerFixture {
 protected:
  void run_as_administrator(std::string_view query) const {
    ASSERT_THAT(connect_client().run_query(query), testing::Not(HasSubstr("E(")));
  }
  [[nodiscard]] WireClient connect_teller() const { return connect_client("user=teller password=first"); }
  void create_teller(std::string_view privileges) const {
    run_as_administrator(
        fmt::format("CREATE USER teller PASSWORD 'first'; GRANT {} ON accounts TO teller", privileges));
  }
};

TEST_F(RoleTest, LoginNeedsPasswordAttributeAndConnectPrivilege) {
  EXPECT_THAT(connect_teller().get_login_error(), HasSubstr("password authentication failed"));
  create_teller("SELECT");
  EXPECT_EQ(connect_teller().run_query("SELECT current_user"), "T(current_user) D(teller) C(SELECT 1) Z(I)");
  EXPECT_THAT(connect_client("user=teller password=second").get_login_error(),
              HasSubstr("password authentication failed"));
  run_as_administrator("ALTER ROLE teller NOLOGIN");
  EXPECT_THAT(connect_teller().get_login_error(), HasSubstr("not permitted to log in"));
  run_as_administrator("ALTER ROLE teller LOGIN VALID UNTIL '2001-01-01'");
  EXPECT_THAT(connect_teller().get_login_error(), HasSubstr("password authentication failed"));
  run_as_administrator(
      "ALTER ROLE teller VALID UNTIL 'infinity'; REVOKE CONNECT ON DATABASE redoguard FROM PUBLIC");
  EXPECT_THAT(connect_teller().get_login_error(), HasSubstr("permission denied for database"));
  run_as_administrator("GRANT CONNECT ON DATABASE redoguard TO teller");
  EXPECT_EQ(connect_teller().get_login_error(), "");
  run_as_administrator("ALTER ROLE teller PASSWORD NULL");
  EXPECT_THAT(connect_teller().get_login_error(), HasSubstr("password authentication failed"));
}

TEST_F(RoleTest, StartupOptionsOverrideTheSettingsOfTheRole) {
  create_teller("SELECT");
  run_as_administrator("ALTER ROLE teller SET statement_timeout = '50s'");
  EXPECT_THAT(connect_teller().run_query("RESET ALL; SHOW statement_timeout"), HasSubstr("D(50s)"));
  EXPECT_THAT(connect_client("user=teller password=first options='-c statement_timeout=70s'")
                  .run_query("SHOW statement_timeout"),
              HasSubstr("D(70s)"));
}

TEST_F(RoleTest, LoginFindsTheSchemaOfItsRole) {
  create_teller("SELECT");
  run_as_administrator(
      "CREATE SCHEMA teller AUTHORIZATION teller; CREATE TABLE teller.accounts (id int);"
      "GRANT SELECT ON teller.accounts TO teller");
  EXPECT_THAT(
      connect_teller().run_query("SET ROLE teller; RESET ROLE; RESET ALL; SELECT count(*) FROM accounts"),
      HasSubstr("D(0)"));
}

TEST_F(RoleTest, DroppedRoleCreatesNothing) {
  run_as_administrator("CREATE USER teller PASSWORD 'first'; GRANT CREATE ON SCHEMA public TO PUBLIC");
  WireClient teller = connect_teller();
  run_as_administrator("DROP ROLE teller");
  for (const char* query : {"CREATE TABLE notes (id int)", "CREATE SEQUENCE numbers",
                            "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC"})
    EXPECT_EQ(teller.run_query(query), "E(42704) Z(I)") << query;
}

TEST_F(RoleTest, OwnerIsARoleOrANameOfTheUsersFile) {
  create_teller("SELECT");
  EXPECT_EQ(connect_client().run_query("ALTER TABLE accounts OWNER TO misspelt"), "E(42704) Z(I)");
  for (const char* name : {"teller", "writer", "teller", "redoguard"}) {
    run_as_administrator(fmt::format("ALTER TABLE accounts OWNER TO {}", name));
    EXPECT_THAT(connect_client().run_query("SELECT tableowner FROM pg_tables WHERE tablename = 'accounts'"),
                HasSubstr(std::string_view(name) == "teller" ? "D(teller)" : "D(writer)"));
  }
}

TEST_F(RoleTest, RevocationAppliesToCachedPlansOfEveryPath) {
  create_teller("SELECT, UPDATE");
  WireClient teller = connect_teller();
  const auto run_prepared = [&](std::string_view name) {
    return teller.exchange_messages(make_bind({"1"}, name) + make_execute() + make_sync());
  };
  ASSERT_EQ(teller.exchange_messages(
                make_parse("UPDATE accounts SET balance = balance + 1 WHERE id = $1", "write") +
                make_parse("SELECT id FROM accounts WHERE id = $1", "lookup") +
                make_parse("SELECT id FROM accounts WHERE id <= $1", "scan") + make_sync()),
            "1 1 1 Z(I)");
  for (int repetition = 0; repetition < 3; ++repetition) {
    ASSERT_EQ(run_prepared("write"), "2 C(UPDATE 1) Z(I)");
    ASSERT_EQ(run_prepared("lookup"), "2 D(1) C(SELECT 1) Z(I)");
    ASSERT_EQ(run_prepared("scan"), "2 D(1) C(SELECT 1) Z(I)");
  }
  run_as_administrator("REVOKE ALL ON accounts FROM teller");
  for (const char* name : {"write", "lookup", "scan", "write", "lookup"})
    EXPECT_EQ(run_prepared(name), "2 E(42501) Z(I)") << name;
  EXPECT_THAT(teller.run_query("COPY accounts TO STDOUT"), testing::EndsWith("E(42501) Z(I)"));
  EXPECT_EQ(read_balances(), "D(103) D(100) D(100)");
}

TEST_F(RoleTest, LockedRowRevealsNoOtherColumn) {
  create_teller("SELECT (id), UPDATE (id)");
  const std::string read_balance = "SELECT balance FROM accounts WHERE id = 1";
  run_as_administrator(read_balance);
  WireClient teller = connect_teller();
  for (int repetition = 0; repetition < 3; ++repetition) {
    ASSERT_THAT(teller.run_query("BEGIN; SELECT id FROM accounts WHERE id = 1 FOR UPDATE"),
                HasSubstr("D(1)"));
    EXPECT_THAT(teller.run_query(read_balance), testing::EndsWith("E(42501) Z(E)"));
    teller.run_query("ROLLBACK");
  }
}

TEST_F(RoleTest, CommitAfterRevocationChangesNothing) {
  create_teller("SELECT, UPDATE");
  WireClient teller = connect_teller();
  ASSERT_EQ(teller.run_query("BEGIN; UPDATE accounts SET balance = 0"), "C(BEGIN) C(UPDATE 3) Z(T)");
  run_as_administrator("REVOKE UPDATE ON accounts FROM teller");
  EXPECT_EQ(teller.run_query("COMMIT"), "E(40001) Z(I)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

TEST_F(RoleTest, SessionOfDroppedRoleIsNotTheNextRoleOfThatName) {
  create_teller("SELECT");
  WireClient teller = connect_teller();
  run_as_administrator("DROP OWNED BY teller; DROP ROLE teller; CREATE ROLE teller SUPERUSER");
  EXPECT_THAT(teller.run_query("SELECT id FROM accounts"), testing::EndsWith("E(42501) Z(I)"));
}

TEST_F(RoleTest, OnlyMembersAndAdministratorsAssumeARole) {
  create_teller("SELECT");
  run_as_administrator("CREATE ROLE chief SUPERUSER");
  WireClient teller = connect_teller();
  EXPECT_EQ(teller.run_query("SET ROLE chief"), "E(42501) Z(I)");
  EXPECT_THAT(teller.run_query("SELECT set_config('role', 'chief', false)"), HasSubstr("E(55P02)"));
  EXPECT_NE(connect_client("user=teller password=first options='-c role=chief'").get_login_error(), "");
  EXPECT_EQ(connect_client("user=reader").run_query("SET ROLE chief"), "E(42501) Z(I)");
  run_as_administrator("GRANT chief TO teller");
  EXPECT_EQ(teller.run_query("SET LOCAL ROLE chief; DELETE FROM accounts WHERE id = 3"),
            "C(SET) C(DELETE 1) Z(I)");
  EXPECT_EQ(teller.run_query("DELETE FROM accounts WHERE id = 2"), "E(42501) Z(I)");
  EXPECT_THAT(teller.run_query("SET ROLE chief; SELECT current_user, session_user"),
              HasSubstr("D(chief,teller)"));
  teller.run_query("DISCARD ALL");
  EXPECT_EQ(teller.run_query("DELETE FROM accounts WHERE id = 2"), "E(42501) Z(I)");
}

TEST_F(RoleTest, MigratedUserKeepsItsPasswordAndRights) {
  ASSERT_TRUE(store_user(settings_.users_file, "Clerk", UserRole::kRowsOnly, "secret"));
  const std::vector<User> users = load_users(settings_.users_file).value();
  run_as_administrator(format_role_statement(*std::ranges::find(users, "Clerk", &User::name)));
  ASSERT_TRUE(remove_user(settings_.users_file, "Clerk"));
  WireClient clerk = connect_client("user=Clerk");
  EXPECT_EQ(clerk.run_query("UPDATE accounts SET balance = balance + 1"), "C(UPDATE 3) Z(I)");
  EXPECT_EQ(clerk.run_query("TRUNCATE accounts"), "E(42501) Z(I)");
}

TEST_F(RoleTest, ColumnPrivilegesLimitCopy) {
  create_teller("SELECT (id)");
  WireClient teller = connect_teller();
  EXPECT_THAT(teller.run_query("COPY accounts (id) TO STDOUT"), testing::EndsWith("C(COPY 3) Z(I)"));
  EXPECT_THAT(teller.run_query("COPY accounts TO STDOUT"), testing::EndsWith("E(42501) Z(I)"));
  EXPECT_THAT(teller.exchange_messages(make_query("COPY accounts FROM STDIN") + make_message('d', "4\t1\n") +
                                       make_message('c')),
              testing::EndsWith("E(42501) Z(I)"));
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

}  // namespace
}  // namespace redoguard
