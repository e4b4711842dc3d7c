// The statement_timeout of a pipelined transaction block.

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

class SharedTimeoutTest : public ServerFixture {
 protected:
  // Sends BEGIN, statements whose planning takes much longer than the timeout, and `last_messages`.
  std::string run_block(const Bytes& last_messages) {
    WireClient client = connect_client();
    // Prepared without a timeout, so that no stall ends a step before the first write.
    client.exchange_messages(make_parse("BEGIN", "begin") + make_parse("DELETE FROM accounts", "delete") +
                             make_parse("COMMIT", "commit") + make_sync());
    client.run_query("SET statement_timeout = 20");
    Bytes messages = make_prepared_execution("begin") + make_prepared_execution("delete");
    for (int index = 0; index < 10'000; ++index)
      messages += make_statement(fmt::format("UPDATE accounts SET balance = {} WHERE id = 1", index));
    return client.exchange_messages(messages + last_messages + make_sync());
  }

  static Bytes make_prepared_execution(std::string_view name) { return make_bind({}, name) + make_execute(); }
};

TEST_F(SharedTimeoutTest, EndsTheBlockBeforeItsLaterStatementsArePlanned) {
  const Bytes later_statements =
      make_statement("SET application_name = a") + make_statement("DELETE FROM absent");
  for (const Bytes& commit : {make_statement("/* done */ end"), make_prepared_execution("commit")})
    EXPECT_EQ(run_block(later_statements + commit).substr(0, 100), "E(57014) Z(E)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100)");
}

// A stall can still end one statement, which leaves the block failed.
TEST_F(SharedTimeoutTest, DoesNotApplyWithoutAnExecutedCommit) {
  const std::string responses = run_block(make_parse("COMMIT") + make_bind() + make_statement("SELECT 1"));
  EXPECT_TRUE(responses.starts_with("2 C(BEGIN) "));
  EXPECT_TRUE(responses.ends_with("D(1) C(SELECT 1) Z(T)") || responses.ends_with("E(57014) Z(E)"));
}

}  // namespace
}  // namespace redoguard
