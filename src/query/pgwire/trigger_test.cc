// Triggers on the paths that a session chooses by itself: precomputed statements, COPY and transaction
// blocks.

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

class TriggerTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    run_setup(R"(
        CREATE TABLE changes (id bigserial PRIMARY KEY, account_id bigint, total bigint, author text);
        CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO changes (account_id) VALUES (coalesce(NEW.id, OLD.id));
            RETURN NULL;
        END $$)");
  }

  void run_setup(std::string_view query) const {
    ASSERT_THAT(connect_client().run_query(query), testing::Not(HasSubstr("E(")));
  }
  void expect_value(std::string_view query, std::string_view value) const {
    EXPECT_THAT(connect_client().run_query(query), HasSubstr(fmt::format("D({})", value))) << query;
  }
};

TEST_F(TriggerTest, PreparedStatementsFollowTheTriggersOfAnotherSession) {
  WireClient client = connect_client();
  ASSERT_EQ(
      client.exchange_messages(make_parse("INSERT INTO accounts VALUES ($1, 0)", "insert") +
                               make_parse("UPDATE accounts SET balance = 1 WHERE id = $1", "update") +
                               make_parse("DELETE FROM accounts WHERE id = $1", "delete") + make_sync()),
      "1 1 1 Z(I)");
  const auto write_account = [&client](int account_id) {
    Bytes messages;
    for (const std::string_view name : {"insert", "update", "delete"})
      messages += make_bind({std::to_string(account_id)}, name) + make_execute();
    EXPECT_EQ(client.exchange_messages(messages + make_sync()),
              "2 C(INSERT 0 1) 2 C(UPDATE 1) 2 C(DELETE 1) Z(I)");
  };
  write_account(10);
  write_account(11);
  run_setup(
      "CREATE TRIGGER audit AFTER INSERT OR UPDATE OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION "
      "record_change()");
  write_account(12);
  write_account(13);
  run_setup("ALTER TABLE accounts DISABLE TRIGGER audit");
  write_account(14);
  run_setup("ALTER TABLE accounts ENABLE TRIGGER audit");
  write_account(15);
  run_setup("DROP TRIGGER audit ON accounts");
  write_account(16);
  expect_value("SELECT string_agg(account_id::text, ' ' ORDER BY id) FROM changes",
               "12 12 12 13 13 13 15 15 15");
}

TEST_F(TriggerTest, CommitFiresATriggerThatWasCreatedAfterTheWrite) {
  WireClient client = connect_client();
  ASSERT_EQ(client.run_query("BEGIN; INSERT INTO accounts VALUES (10, 0)"), "C(BEGIN) C(INSERT 0 1) Z(T)");
  run_setup(R"(
      CREATE FUNCTION reject_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''rejected''; END';
      CREATE TRIGGER guard BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION reject_row())");
  EXPECT_THAT(client.run_query("COMMIT"), HasSubstr("E("));
  expect_value("SELECT count(*) FROM accounts", "3");
}

TEST_F(TriggerTest, CopyIsOneStatement) {
  // The data exceeds the size of a batch of a table without triggers.
  constexpr int kRowCount = 30'000;
  run_setup(R"(
      CREATE FUNCTION count_accounts() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO changes (total) SELECT count(*) FROM accounts;
          RETURN NULL;
      END $$;
      CREATE TRIGGER first_row AFTER INSERT ON accounts FOR EACH ROW WHEN (NEW.id = 10)
          EXECUTE FUNCTION count_accounts();
      CREATE TRIGGER whole_statement BEFORE INSERT ON accounts EXECUTE FUNCTION count_accounts())");
  Bytes data;
  for (int account_id = 10; account_id < 10 + kRowCount; ++account_id)
    data += fmt::format("{}\t0\n", account_id);
  const std::string totals_query = "SELECT string_agg(total::text, ' ' ORDER BY id) FROM changes";
  const std::string expected_totals = fmt::format("3 {}", 3 + kRowCount);
  for (const bool is_in_block : {true, false}) {
    WireClient client = connect_client();
    client.exchange_messages(
        make_query(is_in_block ? "BEGIN; COPY accounts FROM STDIN" : "COPY accounts FROM STDIN"), "G");
    EXPECT_THAT(client.exchange_messages(make_message('d', data) + make_message('c')),
                HasSubstr(fmt::format("C(COPY {})", kRowCount)));
    EXPECT_THAT(client.run_query(totals_query), HasSubstr(expected_totals));
    if (is_in_block) {
      EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
    }
    expect_value(totals_query, expected_totals);
    run_setup("DELETE FROM changes; DELETE FROM accounts WHERE id >= 10");
  }
}

TEST_F(TriggerTest, PrecomputedDeleteFiresTheTriggersOfItsCascade) {
  run_setup(R"(
      CREATE TABLE cards (id bigint PRIMARY KEY REFERENCES accounts ON DELETE CASCADE);
      INSERT INTO cards VALUES (1), (2), (3))");
  WireClient client = connect_client();
  ASSERT_EQ(client.exchange_messages(make_parse("DELETE FROM accounts WHERE id = $1") + make_sync()),
            "1 Z(I)");
  const auto delete_account = [&client](int account_id) {
    EXPECT_EQ(
        client.exchange_messages(make_bind({std::to_string(account_id)}) + make_execute() + make_sync()),
        "2 C(DELETE 1) Z(I)");
  };
  delete_account(1);
  run_setup(R"(
      CREATE FUNCTION record_author() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO changes (account_id, author) VALUES (OLD.id, current_user);
          RETURN OLD;
      END $$;
      CREATE TRIGGER audit BEFORE DELETE ON cards FOR EACH ROW EXECUTE FUNCTION record_author())");
  delete_account(2);
  delete_account(3);
  expect_value("SELECT string_agg(account_id || author, ' ' ORDER BY id) FROM changes", "2writer 3writer");
}

}  // namespace
}  // namespace redoguard
