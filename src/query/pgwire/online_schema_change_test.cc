// Online schema changes whose steps are delayed by an outage. No collector runs here.

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

constexpr std::string_view kAddCheck = "ALTER TABLE accounts ADD CHECK (balance < 1000)";

class OnlineSchemaChangeTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    std::string insert = "INSERT INTO accounts VALUES (4, 0)";
    for (int id = 5; id < 5000; ++id) insert += fmt::format(", ({}, 0)", id);
    ASSERT_EQ(connect_client().run_query(insert), "C(INSERT 0 4996) Z(I)");
  }

  static std::string violate_check(WireClient& client) {
    return client.run_query(
        "UPDATE accounts SET balance = 1000 WHERE id = 1; UPDATE accounts SET balance = 0 WHERE id = 1");
  }

  void expect_abort_after_outage(WireClient& writer) {
    EXPECT_EQ(violate_check(writer), "E(23514) Z(I)");
    engine_.set_behavior({});
    wait_until([&] { return violate_check(writer) == "C(UPDATE 1) C(UPDATE 1) Z(I)"; });
  }
};

TEST_F(OnlineSchemaChangeTest, RefusedAbortIsRepeated) {
  WireClient writer = connect_client();
  engine_.set_behavior({.refuses_change_steps = true});
  {
    WireClient migration = connect_client();
    migration.send_bytes(make_query(kAddCheck));
    wait_until([&] { return violate_check(writer) == "E(23514) Z(I)"; });
    migration.cancel_statement();
    EXPECT_EQ(migration.read_responses(), "E(57014) Z(I)");
  }
  expect_abort_after_outage(writer);
}

TEST_F(OnlineSchemaChangeTest, StartWithAnUnknownOutcomeIsAborted) {
  WireClient writer = connect_client();
  engine_.set_behavior({.refuses_change_steps = true, .hides_commits = true});
  EXPECT_EQ(connect_client().run_query(kAddCheck), "E(08007) Z(I)");
  expect_abort_after_outage(writer);
}

TEST_F(OnlineSchemaChangeTest, CheckOnNowAcceptsRowsFromAfterTheStart) {
  WireClient writer = connect_client();
  ASSERT_EQ(writer.run_query("ALTER TABLE accounts ADD updated_at timestamptz"), "C(ALTER TABLE) Z(I)");
  const Bytes add_check =
      make_query("ALTER TABLE accounts ADD CHECK (balance < 1000 AND updated_at <= now())");
  WireClient migration = connect_client();
  writer.run_query("UPDATE accounts SET updated_at = now() + interval '1 day' WHERE id = 4999");
  EXPECT_EQ(migration.exchange_messages(add_check), "E(23514) Z(I)");

  engine_.set_behavior({.refuses_change_steps = true});
  migration.send_bytes(add_check);
  wait_until([&] { return violate_check(writer) == "E(23514) Z(I)"; });
  ASSERT_EQ(writer.run_query("UPDATE accounts SET updated_at = now() WHERE id = 4999"), "C(UPDATE 1) Z(I)");
  engine_.set_behavior({});
  EXPECT_EQ(migration.read_responses(), "C(ALTER TABLE) Z(I)");
}

TEST_F(OnlineSchemaChangeTest, CheckOnNowAcceptsLaterRowsInItsFirstBatch) {
  WireClient writer = connect_client();
  ASSERT_EQ(writer.run_query("ALTER TABLE accounts ADD updated_at timestamptz"), "C(ALTER TABLE) Z(I)");
  WireClient migration = connect_client();
  // Parse starts the transaction.
  migration.exchange_messages(
      make_parse("ALTER TABLE accounts ADD CHECK (updated_at <= now())") + make_message('H'), "1");
  ASSERT_EQ(writer.run_query("UPDATE accounts SET updated_at = now() WHERE id = 1"), "C(UPDATE 1) Z(I)");
  EXPECT_EQ(migration.exchange_messages(make_bind() + make_execute() + make_sync()), "2 C(ALTER TABLE) Z(I)");
}

}  // namespace
}  // namespace redoguard
