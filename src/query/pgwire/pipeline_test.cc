// Transactions that a client sends without waiting for the earlier ones.

#include <absl/strings/str_split.h>

#include <random>

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

using testing::EndsWith;

class PipelineTest : public ServerFixture {
 protected:
  static Bytes make_insert(int account_id) {
    return make_statement("INSERT INTO accounts VALUES ($1, 0)", {std::to_string(account_id)}) + make_sync();
  }

  // Sends all round trips in one write, and returns the responses to each.
  static std::vector<std::string> run_pipeline(WireClient& client, const std::vector<Bytes>& requests) {
    client.send_bytes(fmt::format("{}", fmt::join(requests, "")));
    std::vector<std::string> responses(requests.size());
    for (std::string& response : responses) response = client.read_responses();
    return responses;
  }

  static Bytes generate_request(std::mt19937& random) {
    const auto generate_statement = [&]() -> std::string {
      static constexpr std::array kRareStatements{"BEGIN",
                                                  "COMMIT",
                                                  "ROLLBACK",
                                                  "ROLLBACK",
                                                  "SELECT sum(balance) FROM accounts",
                                                  "SELECT balance FROM accounts WHERE id = 1",
                                                  "SELECT * FROM accounts WHERE id = 1 FOR UPDATE",
                                                  "SELECT current_user FROM accounts WHERE id = 2",
                                                  "SET application_name = 'pipeline'",
                                                  "SET LOCAL application_name = 'local'",
                                                  "RESET ALL",
                                                  "SHOW application_name",
                                                  "CREATE TABLE notes (note text)",
                                                  "INSERT INTO notes VALUES ('a')",
                                                  "DROP TABLE notes",
                                                  "DEALLOCATE ALL",
                                                  "UPDATE accounts SET balance = 1 / (balance % 3)",
                                                  "SELEC",
                                                  ""};
      const uint64_t id = random() % 40;
      const uint64_t choice = random() % 16;
      if (choice < 2) return kRareStatements[random() % kRareStatements.size()];
      if (choice < 4) return fmt::format("INSERT INTO accounts VALUES ({0}, {0})", id);
      if (choice < 6) return fmt::format("DELETE FROM accounts WHERE id = {} RETURNING balance", id);
      return fmt::format("UPDATE accounts SET balance = (3 * balance + {}) % 1000 WHERE id < 6 RETURNING *",
                         id);
    };
    const std::string first = generate_statement();
    const std::string second = generate_statement();
    const uint64_t choice = random() % 32;
    if (choice < 1) return make_parse(first, "named") + make_statement(second) + make_sync();
    if (choice < 2) return make_bind({}, "named") + make_execute() + make_sync();
    if (choice < 3) return make_bind() + make_execute() + make_sync();
    if (choice < 4) return make_statement(first) + make_message('H') + make_sync();
    if (choice < 6) return make_query(fmt::format("BEGIN; {}; COMMIT; {}", first, second));
    if (choice < 10) return make_query(first);
    if (choice < 14) return make_query(fmt::format("BEGIN; {}; {}; COMMIT", first, second));
    if (choice < 20)
      return make_statement("BEGIN") + make_statement(first) + make_statement("COMMIT") + make_sync();
    if (choice < 24) return make_statement(first) + make_statement(second) + make_sync();
    return make_statement(first) + make_sync();
  }

  WireClient reset_database() {
    EXPECT_THAT(connect_client().run_query("DROP TABLE IF EXISTS notes; DELETE FROM accounts"),
                EndsWith(") Z(I)"));
    return connect_client();
  }
};

TEST_F(PipelineTest, TransactionsShareOneProgramAndKeepTheirOrderAndTimes) {
  WireClient client = connect_client();
  const Bytes request =
      make_statement("UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance, now()") +
      make_sync();
  client.exchange_messages(request);
  const uint64_t submission_count = engine_.get_counters().submission_count;
  const uint64_t commit_count = server_->get_statistics().commit_count;
  std::vector<std::string> times;
  for (const std::string& response : run_pipeline(client, std::vector(64, request))) {
    const std::vector<std::string> parts = absl::StrSplit(response, ',');
    EXPECT_EQ(parts.at(0), fmt::format("1 2 D({}", 102 + times.size()));
    times.push_back(parts.at(1));
  }
  EXPECT_TRUE(std::ranges::is_sorted(times));
  EXPECT_LT(times.front(), times.back());
  EXPECT_EQ(engine_.get_counters().submission_count, submission_count + 1);
  EXPECT_EQ(server_->get_statistics().commit_count, commit_count + 64);
}

TEST_F(PipelineTest, ResponsesAndRowsEqualThoseWithoutPipelining) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    engine_.set_behavior({.is_commit_point_behind = seed % 2 == 0});
    std::mt19937 random(seed);
    std::vector<Bytes> requests(150);
    for (Bytes& request : requests) request = generate_request(random);
    requests.push_back(make_query("ROLLBACK; SELECT * FROM accounts"));
    WireClient sequential_client = reset_database();
    std::vector<std::string> expected_responses;
    expected_responses.reserve(requests.size());
    for (const Bytes& request : requests)
      expected_responses.push_back(sequential_client.exchange_messages(request));
    WireClient client = reset_database();
    const std::vector<std::string> actual_responses = run_pipeline(client, requests);
    for (size_t index = 0; index < requests.size(); ++index)
      ASSERT_EQ(actual_responses[index], expected_responses[index]) << "seed=" << seed << " index=" << index;
  }
}

TEST_F(PipelineTest, EveryTransactionOfGroupGetsRefusalOrUnknownOutcome) {
  for (const auto& [outcome, code] : {std::pair(CommitOutcome::kUnknown, "08007"),
                                      {CommitOutcome::kNotPrimary, "25006"},
                                      {CommitOutcome::kUnavailable, "57P03"},
                                      {CommitOutcome::kDamaged, "XX001"}}) {
    WireClient client = connect_client();
    engine_.set_behavior({.commit_outcome = outcome});
    EXPECT_THAT(run_pipeline(client, {make_query("SET application_name = 'lost'; DELETE FROM accounts"),
                                      make_insert(4), make_insert(5)}),
                testing::Each(fmt::format("E({}) Z(I)", code)));
    EXPECT_EQ(client.run_query("SHOW application_name"), "T(application_name) D() C(SHOW) Z(I)");
  }
}

TEST_F(PipelineTest, TransactionsBeforeOneSyncAreNotGrouped) {
  // After 08007 the client would take the second transaction for skipped.
  WireClient client = connect_client();
  const Bytes transaction =
      make_statement("BEGIN") + make_statement("DELETE FROM accounts") + make_statement("COMMIT");
  const uint64_t submission_count = engine_.get_counters().submission_count;
  client.exchange_messages(transaction + transaction + make_sync());
  EXPECT_EQ(engine_.get_counters().submission_count, submission_count + 2);
}

TEST_F(PipelineTest, IncompleteOrInvalidRequestDoesNotHoldEarlierCommits) {
  int account_id = 3;
  for (const Bytes& tail :
       {make_statement("DELETE FROM accounts"), make_insert(99).substr(0, 9), make_message('X'),
        make_message('?'), make_message('E', Bytes(11'000, 'x')) + make_sync()}) {
    WireClient client = connect_client();
    account_id += 2;
    client.send_bytes(make_insert(account_id - 1) + make_insert(account_id) + tail);
    EXPECT_EQ(client.read_responses(), "1 2 C(INSERT 0 1) Z(I)");
    EXPECT_EQ(client.read_responses(), "1 2 C(INSERT 0 1) Z(I)");
  }
}

TEST_F(PipelineTest, BlockedTransactionHoldsOnlyLaterOnes) {
  WireClient holder = connect_client();
  holder.run_query("BEGIN; SELECT * FROM accounts WHERE id = 1 FOR UPDATE");
  WireClient client = connect_client();
  client.send_bytes(make_insert(4) + make_query("DELETE FROM accounts WHERE id = 1") + make_insert(5));
  EXPECT_EQ(client.read_responses(), "1 2 C(INSERT 0 1) Z(I)");
  EXPECT_EQ(read_balances(), "D(100) D(100) D(100) D(0)");
  client.cancel_statement();
  EXPECT_EQ(client.read_responses(), "E(57014) Z(I)");
  EXPECT_EQ(client.read_responses(), "1 2 C(INSERT 0 1) Z(I)");
}

}  // namespace
}  // namespace redoguard
