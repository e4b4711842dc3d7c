// What a commit must check again because the schema or the rows have changed since its snapshot.

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

using CommitVerificationTest = ServerFixture;

TEST_F(CommitVerificationTest, CopyStoresTheCurrentPositionsOfEnumLabels) {
  WireClient client = connect_client();
  client.run_query(
      "CREATE TYPE state AS ENUM ('draft', 'open'); CREATE TABLE totals (state state PRIMARY KEY, states "
      "state[])");
  client.run_query("BEGIN; ALTER TYPE state ADD VALUE 'settled'");
  client.exchange_messages(make_query("COPY totals FROM STDIN"), "G");
  ASSERT_EQ(
      client.exchange_messages(make_message('d', "settled\t{open,NULL,settled}\n") + make_message('c', "")),
      "C(COPY 1) Z(T)");
  connect_client().run_query("ALTER TYPE state ADD VALUE 'returned'");
  EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
  EXPECT_THAT(client.run_query("SELECT count(*) FROM totals WHERE state = 'settled' AND states[3] = state"),
              HasSubstr("D(1)"));
}

TEST_F(CommitVerificationTest, OutcomeOfSetConstraintsInASavepointIsVerified) {
  WireClient client = connect_client();
  client.run_query("CREATE TABLE holds (account bigint REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)");
  const auto run_probe = [&](std::string_view expected_outcome, std::string_view concurrent_query) {
    client.run_query("BEGIN; SAVEPOINT s; INSERT INTO holds VALUES (9)");
    EXPECT_THAT(client.run_query("SET CONSTRAINTS ALL IMMEDIATE"), HasSubstr(expected_outcome));
    client.run_query("ROLLBACK TO s; UPDATE accounts SET balance = 0 WHERE id = 1");
    connect_client().run_query(concurrent_query);
    return client.run_query("COMMIT");
  };
  EXPECT_EQ(run_probe("E(23503)", ""), "C(COMMIT) Z(I)");
  EXPECT_EQ(run_probe("E(23503)", "INSERT INTO accounts VALUES (9, 0)"), "E(40001) Z(I)");
  EXPECT_EQ(run_probe("C(SET CONSTRAINTS)", ""), "C(COMMIT) Z(I)");
  EXPECT_EQ(run_probe("C(SET CONSTRAINTS)", "DELETE FROM accounts WHERE id = 9"), "E(40001) Z(I)");
}

TEST_F(CommitVerificationTest, RoundTripWithACursorIsRepeatedAfterAConflict) {
  WireClient client = connect_client();
  connect_client().run_query("UPDATE accounts SET balance = 7 WHERE id = 1");
  engine_.set_behavior({.holds_commits = true, .snapshot_scn_lag = 1});
  const uint64_t submission_count = engine_.get_counters().submission_count;
  client.send_bytes(
      make_query("BEGIN; DECLARE c CURSOR FOR SELECT balance FROM accounts WHERE id = 1; FETCH c;"
                 "UPDATE accounts SET balance = 0 WHERE id = 2; COMMIT"));
  wait_until([&] { return engine_.get_counters().submission_count > submission_count; });
  engine_.set_behavior({});
  EXPECT_EQ(client.read_responses(),
            "C(BEGIN) C(DECLARE CURSOR) T(balance) D(7) C(FETCH 1) C(UPDATE 1) C(COMMIT) Z(I)");
}

TEST_F(CommitVerificationTest, CallFollowsAFunctionThatStartsToChangeTheSchema) {
  WireClient client = connect_client();
  for (const std::string_view body : {"UPDATE accounts SET balance = 0", "CREATE TABLE today (id int)"}) {
    client.run_query(fmt::format(
        "CREATE OR REPLACE FUNCTION run_job() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {}; END $$", body));
    EXPECT_THAT(client.run_query("SELECT run_job()"), EndsWith("C(SELECT 1) Z(I)")) << body;
  }
}

}  // namespace
}  // namespace redoguard
