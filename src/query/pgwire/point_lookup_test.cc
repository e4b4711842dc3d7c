#include <random>

#include "query/pgwire/testing/server_fixture.h"
#include "query/program/lookup_policy.h"

namespace redoguard {
namespace {

constexpr std::string_view kLookup = "SELECT balance FROM accounts WHERE id = 1";
constexpr std::string_view kLookupResponses = "T(balance) D(100) C(SELECT 1) Z(I)";

// A primary whose snapshots would wait for apply.
class PointLookupTest : public ServerFixture {
 protected:
  void SetUp() override {
    ServerFixture::SetUp();
    engine_.set_behavior({.is_commit_point_behind = true});
  }
};

TEST_F(PointLookupTest, RepeatedLookupOpensNoSnapshot) {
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

TEST_F(PointLookupTest, RefusedLookupReadsSnapshot) {
  WireClient client = connect_client();
  ASSERT_EQ(client.run_query(kLookup), kLookupResponses);
  for (const CommitOutcome outcome : {CommitOutcome::kUnavailable, CommitOutcome::kUnknown}) {
    engine_.set_behavior({.commit_outcome = outcome, .is_commit_point_behind = true});
    const uint64_t submission_count = engine_.get_counters().submission_count;
    EXPECT_EQ(client.run_query(kLookup), kLookupResponses);
    EXPECT_GT(engine_.get_counters().submission_count, submission_count);
  }
}

TEST_F(PointLookupTest, LookupFollowsReplacedTable) {
  WireClient client = connect_client();
  for (int round = 0; round < 2; ++round) ASSERT_EQ(client.run_query(kLookup), kLookupResponses);
  ASSERT_EQ(client.run_query("DROP TABLE accounts"), "C(DROP TABLE) Z(I)");
  EXPECT_EQ(client.run_query(kLookup), "E(42P01) Z(I)");
  ASSERT_EQ(
      client.run_query("CREATE TABLE accounts (balance text, id int); INSERT INTO accounts VALUES ('x', 1)"),
      "C(CREATE TABLE) C(INSERT 0 1) Z(I)");
  EXPECT_EQ(client.run_query(kLookup), "T(balance) D(x) C(SELECT 1) Z(I)");
}

class LargeValueLookupTest : public PointLookupTest {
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

class CachedLookupTest : public LargeValueLookupTest {
 protected:
  // Runs `messages` twice, and returns the responses of the second run, which must use only cached pages.
  std::string run_on_cache(WireClient& client, const Bytes& messages) {
    client.exchange_messages(messages);
    const MemoryEngine::Counters counters = engine_.get_counters();
    std::string responses = client.exchange_messages(messages);
    EXPECT_EQ(engine_.get_counters().snapshot_count, counters.snapshot_count) << responses;
    EXPECT_EQ(engine_.get_counters().submission_count, counters.submission_count) << responses;
    return responses;
  }
};

TEST_F(CachedLookupTest, LookupsByUniqueKeysNeedNoSnapshotAndNoProgram) {
  create_document(0).run_query(
      "CREATE TABLE codes (id int PRIMARY KEY, code int UNIQUE); INSERT INTO codes VALUES (1, 7)");
  for (const AccessMode mode : {AccessMode::kReadWrite, AccessMode::kReadOnly}) {
    engine_.set_behavior({.access = {.mode = mode, .stream_count = 4}, .has_cached_pages = true});
    WireClient client = connect_client();
    EXPECT_EQ(run_on_cache(client, make_query(kLookup)), kLookupResponses);
    EXPECT_EQ(run_on_cache(client, make_query(kQuery)), format_responses());
    EXPECT_EQ(
        run_on_cache(client, make_statement("SELECT id FROM codes WHERE code = $1", {"7"}) + make_sync()),
        "1 2 D(1) C(SELECT 1) Z(I)");
    EXPECT_EQ(run_on_cache(client, make_query("SELECT id FROM accounts WHERE id IN (1, 3, 9)")),
              "T(id) D(1) D(3) C(SELECT 2) Z(I)");
  }
}

TEST_F(CachedLookupTest, OnlyAChangeOfItsPagesMakesALookupRunElsewhere) {
  for (const bool is_behind : {false, true}) {
    WireClient client = connect_client();
    client.run_query("UPDATE accounts SET balance = 100; CREATE TABLE IF NOT EXISTS other (id int)");
    client.run_query("INSERT INTO other VALUES (1)");
    engine_.set_behavior(
        {.is_commit_point_behind = is_behind, .has_cached_pages = true, .commit_point_lag = 1});
    EXPECT_EQ(run_on_cache(client, make_query(kLookup)), kLookupResponses);
    client.run_query("UPDATE accounts SET balance = 5");
    EXPECT_EQ(client.run_query(kLookup), "T(balance) D(5) C(SELECT 1) Z(I)");
  }
  connect_client().run_query("DROP TABLE accounts");
  EXPECT_EQ(connect_client().run_query(kLookup), "E(42P01) Z(I)");
}

TEST_F(CachedLookupTest, StatementSkipsTheCacheWhileItsAttemptsFail) {
  WireClient client = connect_client();
  client.exchange_messages(make_parse(kLookup, "failing") +
                           make_parse("SELECT balance FROM accounts WHERE id = 2", "other") + make_sync());
  // Returns how many of the lookups the writer has answered.
  const auto run_lookups = [&](std::string_view name, uint32_t lookup_count) {
    const uint64_t submission_count = engine_.get_counters().submission_count;
    for (uint32_t index = 0; index < lookup_count; ++index) {
      EXPECT_EQ(client.exchange_messages(make_bind({}, name) + make_execute() + make_sync()),
                "2 D(100) C(SELECT 1) Z(I)");
    }
    return engine_.get_counters().submission_count - submission_count;
  };
  engine_.set_behavior({.is_commit_point_behind = true});
  EXPECT_GE(run_lookups("failing", LookupPolicy::kMaxMissCount), LookupPolicy::kMaxMissCount);
  engine_.set_behavior({.is_commit_point_behind = true, .has_cached_pages = true});
  EXPECT_EQ(run_lookups("other", 100), 0);
  EXPECT_EQ(run_lookups("failing", 100), LookupPolicy::kProbeInterval - 1);
}

TEST_F(CachedLookupTest, PreparedLookupFollowsSchemaChanges) {
  engine_.set_behavior({.has_cached_pages = true});
  WireClient client = connect_client();
  client.exchange_messages(make_parse("SELECT * FROM accounts WHERE id = 1", "lookup") + make_sync());
  const Bytes messages = make_bind({}, "lookup") + make_execute() + make_sync();
  client.run_query("CREATE TABLE other (id int)");
  EXPECT_EQ(run_on_cache(client, messages), "2 D(1,100) C(SELECT 1) Z(I)");
  client.run_query("ALTER TABLE accounts ADD note text");
  EXPECT_EQ(client.exchange_messages(messages), "E(0A000) Z(I)");
}

TEST_F(CachedLookupTest, LookupRespectsTheLimitsOfASnapshot) {
  WireClient client = connect_client();
  client.run_query(kLookup);
  engine_.set_behavior({.has_cached_pages = true, .holds_validations = true});
  EXPECT_EQ(client.run_query(kLookup), kLookupResponses);
  engine_.set_behavior({.confirmation_error = ErrorCode::kUnavailable, .has_cached_pages = true});
  EXPECT_EQ(client.run_query(kLookup), "E(57P03) Z(I)");
  engine_.set_behavior(
      {.access = {.mode = AccessMode::kReadOnly, .stream_count = 4}, .lag = 1h, .has_cached_pages = true});
  client.run_query("SET max_standby_lag = '1s'");
  EXPECT_EQ(client.run_query(kLookup), "E(55000) Z(I)");
}

TEST_F(PointLookupTest, ScansAndBlocksSubmitNoProgram) {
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
