#include <random>

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

constexpr std::string_view kLookup = "SELECT balance FROM accounts WHERE id = 1";
constexpr std::string_view kLookupResponses = "T(balance) D(100) C(SELECT 1) Z(I)";

// A primary whose snapshots would wait for apply.
class ShortReadTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    engine_.set_behavior({.is_commit_point_behind = true});
  }
};

TEST_F(ShortReadTest, RepeatedLookupOpensNoSnapshot) {
  WireClient client = connect_client("user=reader");
  const Bytes messages = make_statement("SELECT balance FROM accounts WHERE id = $1", {"2"}) + make_sync();
  uint64_t snapshot_count = 0;
  for (int round = 0; round < 2; ++round) {
    snapshot_count = engine_.get_counters().snapshot_count;
    EXPECT_EQ(client.run_query(kLookup), kLookupResponses);
    EXPECT_EQ(client.exchange_messages(messages), "1 2 D(100) C(SELECT 1) Z(I)");
  }
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
}

TEST_F(ShortReadTest, RefusedLookupReadsSnapshot) {
  WireClient client = connect_client();
  ASSERT_EQ(client.run_query(kLookup), kLookupResponses);
  for (const CommitOutcome outcome : {CommitOutcome::kUnavailable, CommitOutcome::kUnknown}) {
    engine_.set_behavior({.commit_outcome = outcome, .is_commit_point_behind = true});
    const uint64_t submission_count = engine_.get_counters().submission_count;
    EXPECT_EQ(client.run_query(kLookup), kLookupResponses);
    EXPECT_GT(engine_.get_counters().submission_count, submission_count);
  }
}

TEST_F(ShortReadTest, LookupFollowsReplacedTable) {
  WireClient client = connect_client();
  for (int round = 0; round < 2; ++round) ASSERT_EQ(client.run_query(kLookup), kLookupResponses);
  ASSERT_EQ(client.run_query("DROP TABLE accounts"), "C(DROP TABLE) Z(I)");
  EXPECT_EQ(client.run_query(kLookup), "E(42P01) Z(I)");
  ASSERT_EQ(
      client.run_query("CREATE TABLE accounts (balance text, id int); INSERT INTO accounts VALUES ('x', 1)"),
      "C(CREATE TABLE) C(INSERT 0 1) Z(I)");
  EXPECT_EQ(client.run_query(kLookup), "T(balance) D(x) C(SELECT 1) Z(I)");
}

class LargeValueLookupTest : public ShortReadTest {
 protected:
  static constexpr std::string_view kQuery = "SELECT body FROM documents WHERE id = 1";

  // Returns a client that has run kQuery once.
  WireClient create_document(size_t small_column_count) {
    std::mt19937 random;
    for (char& character : body_) character = static_cast<char>('a' + random() % 26);
    std::string columns;
    for (size_t index = 0; index < small_column_count; ++index)
      columns += fmt::format(", c{} text DEFAULT '{}'", index, body_.substr(0, 200));
    WireClient client = connect_client();
    EXPECT_EQ(
        client.run_query(fmt::format("CREATE TABLE documents (id int PRIMARY KEY, body text{})", columns)),
        "C(CREATE TABLE) Z(I)");
    EXPECT_EQ(client.run_query(fmt::format("INSERT INTO documents VALUES (1, '{}')", body_)),
              "C(INSERT 0 1) Z(I)");
    EXPECT_EQ(client.run_query(kQuery), format_responses());
    return client;
  }

  [[nodiscard]] std::string format_responses() const { return "T(body) D(" + body_ + ") C(SELECT 1) Z(I)"; }

  std::string body_ = std::string(3000, ' ');
};

TEST_F(LargeValueLookupTest, SessionReadsTheValueWithoutSnapshot) {
  WireClient client = create_document(0);
  // On the writer the value reads as empty, which gives an error or another answer.
  const std::string pattern = body_.substr(0, 9) + "%";
  const Bytes messages =
      make_statement("SELECT 1 / length(substr(body, 5, 1)) FROM documents WHERE id = $1", {"1"}) +
      make_sync();
  uint64_t snapshot_count = 0;
  for (int round = 0; round < 2; ++round) {
    snapshot_count = engine_.get_counters().snapshot_count;
    EXPECT_EQ(client.run_query(kQuery), format_responses());
    EXPECT_EQ(client.exchange_messages(messages), "1 2 D(1) C(SELECT 1) Z(I)");
    EXPECT_EQ(
        client.run_query(fmt::format("SELECT id FROM documents WHERE id = 1 AND body LIKE '{}'", pattern)),
        "T(id) D(1) C(SELECT 1) Z(I)");
  }
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
}

TEST_F(LargeValueLookupTest, UnreadableValueIsReadAgainOnSnapshot) {
  WireClient client = create_document(0);
  engine_.set_behavior({.fetch_error = ErrorCode::kCorruption, .is_commit_point_behind = true});
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  EXPECT_EQ(client.run_query(kQuery), "E(XX001) Z(I)");
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count + 1);
}

TEST_F(LargeValueLookupTest, WriterReadsTheValueOfWideRow) {
  WireClient client = create_document(10);
  engine_.set_behavior({.fetch_error = ErrorCode::kCorruption, .is_commit_point_behind = true});
  EXPECT_EQ(client.run_query(kQuery), format_responses());
}

TEST_F(ShortReadTest, ScansAndBlocksSubmitNoProgram) {
  WireClient client = connect_client();
  const uint64_t submission_count = engine_.get_counters().submission_count;
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(client.run_query("SELECT count(*) FROM accounts"), "T(count) D(3) C(SELECT 1) Z(I)");
    EXPECT_EQ(client.run_query("BEGIN"), "C(BEGIN) Z(T)");
    EXPECT_EQ(client.run_query(kLookup), "T(balance) D(100) C(SELECT 1) Z(T)");
    EXPECT_EQ(client.run_query("COMMIT"), "C(COMMIT) Z(I)");
  }
  EXPECT_EQ(engine_.get_counters().submission_count, submission_count);
}

}  // namespace
}  // namespace redoguard
