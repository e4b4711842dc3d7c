// Calls of functions that run only on the writer, also if they take sequence values or store large arguments.

#include <random>

#include "query/pgwire/testing/server_fixture.h"

namespace redoguard {
namespace {

class StoredCallTest : public ServerFixture {
 protected:
  static constexpr std::string_view kBody = R"(
      DECLARE last_id bigint := 0;
      BEGIN
          UPDATE accounts SET balance = balance + 1 WHERE id = 1;
          FOR number IN 1 .. abs(row_count) LOOP
              INSERT INTO entries (note, digest) VALUES (p_note, md5(p_note)) RETURNING id INTO last_id;
          END LOOP;
          IF row_count < 0 THEN RAISE EXCEPTION 'rejected' USING ERRCODE = 'LC001'; END IF;
          RETURN last_id;
      END)";

  void SetUp() override {
    ServerFixture::SetUp();
    client_.emplace(connect_client());
    ASSERT_EQ(client_->run_query(fmt::format(
                  "CREATE TABLE entries (id bigserial PRIMARY KEY, account_id bigint DEFAULT 1 REFERENCES "
                  "accounts, note text, digest text);"
                  "CREATE FUNCTION post(row_count int, p_note text DEFAULT 'first') RETURNS bigint "
                  "LANGUAGE plpgsql AS $${}$$",
                  kBody)),
              "C(CREATE TABLE) C(CREATE FUNCTION) Z(I)");
    ASSERT_EQ(client_->exchange_messages(make_parse("SELECT post($1)", "post") + make_sync()), "1 Z(I)");
  }

  [[nodiscard]] static Bytes make_call(int row_count) {
    return make_bind({std::to_string(row_count)}, "post") + make_execute();
  }
  [[nodiscard]] static std::string format_result(int64_t last_id) {
    return fmt::format("2 D({}) C(SELECT 1)", last_id);
  }
  void expect_call(int row_count, int64_t last_id) {
    EXPECT_EQ(client_->exchange_messages(make_call(row_count) + make_sync()),
              format_result(last_id) + " Z(I)");
  }
  // The first value of the first row.
  [[nodiscard]] std::string fetch_value(std::string_view query) {
    std::string responses = client_->run_query(query);
    const size_t offset = responses.find("D(");
    if (offset == std::string::npos) return responses;
    return responses.substr(offset + 2, responses.find(')', offset) - offset - 2);
  }

  std::optional<WireClient> client_;
};

TEST_F(StoredCallTest, CallWithNextvalNeedsNoSnapshotAndUsuallyOneProgram) {
  constexpr uint64_t kCallCount = 200;
  const MemoryEngine::Counters before = engine_.get_counters();
  for (int64_t index = 1; std::cmp_less_equal(index, kCallCount); ++index) expect_call(2, 2 * index);
  const MemoryEngine::Counters after = engine_.get_counters();
  EXPECT_EQ(after.snapshot_count, before.snapshot_count);
  // The others reserve values, or learn how many a call takes.
  EXPECT_LT(after.submission_count - before.submission_count, kCallCount * 3 / 2);
}

TEST_F(StoredCallTest, UnusedValuesLeaveNoGapInOneSession) {
  int64_t last_id = 0;
  for (const int row_count : {1, 3, 0, 0, 40, 1, 0, 2, 1100, 1, 0, 5}) {
    last_id += row_count;
    expect_call(row_count, row_count == 0 ? 0 : last_id);
  }
  EXPECT_EQ(fetch_value("SELECT nextval('entries_id_seq')"), std::to_string(last_id + 1));
}

TEST_F(StoredCallTest, FailedCallConsumesItsValuesAndSetsCurrval) {
  expect_call(3, 3);
  EXPECT_EQ(client_->exchange_messages(make_call(-2) + make_sync()), "2 E(LC001) Z(I)");
  EXPECT_EQ(fetch_value("SELECT currval('entries_id_seq')"), "5");
  expect_call(1, 6);
  EXPECT_EQ(fetch_value("SELECT lastval()"), "6");
  EXPECT_EQ(fetch_value("SELECT count(*) FROM entries"), "4");
}

TEST_F(StoredCallTest, ValuesAscendInTheOrderOfTheStatements) {
  const Bytes insert = make_statement("INSERT INTO entries DEFAULT VALUES RETURNING id");
  const Bytes current = make_statement("INSERT INTO accounts VALUES (1000 + lastval(), 0) RETURNING id");
  const Bytes messages = insert + make_call(2) + current + insert + make_sync();
  for (int64_t id = 0; id < 40; id += 4) {
    EXPECT_EQ(client_->exchange_messages(messages),
              fmt::format("1 2 D({}) C(INSERT 0 1) {} 1 2 D({}) C(INSERT 0 1) 1 2 D({}) C(INSERT 0 1) Z(I)",
                          id + 1, format_result(id + 3), 1000 + id + 3, id + 4));
  }
}

TEST_F(StoredCallTest, PipelineWithAFailureUsesEachValueOnce) {
  expect_call(2, 2);
  client_->send_bytes(make_call(1) + make_sync() + make_call(0) + make_sync() + make_call(-1) + make_sync() +
                      make_call(2) + make_sync());
  EXPECT_EQ(client_->read_responses(), format_result(3) + " Z(I)");
  EXPECT_EQ(client_->read_responses(), format_result(0) + " Z(I)");
  EXPECT_EQ(client_->read_responses(), "2 E(LC001) Z(I)");
  // The failed group may leave a gap.
  const std::string last_responses = client_->read_responses();
  const int64_t last_id = std::stoll(fetch_value("SELECT max(id) FROM entries"));
  EXPECT_EQ(last_responses, format_result(last_id) + " Z(I)");
  EXPECT_GE(last_id, 6);
  EXPECT_EQ(fetch_value("SELECT string_agg(id::text, ' ' ORDER BY id) FROM entries"),
            fmt::format("1 2 3 {} {}", last_id - 1, last_id));
}

TEST_F(StoredCallTest, ValuesOfAnUnknownOutcomeAreNotUsedAgain) {
  int64_t last_id = 0;
  // The next call must not need a reservation, which would get the unknown outcome instead.
  ASSERT_EQ(client_->run_query("ALTER SEQUENCE entries_id_seq CACHE 1000"), "C(ALTER SEQUENCE) Z(I)");
  expect_call(1, ++last_id);
  engine_.set_behavior({.hides_commits = true});
  EXPECT_THAT(client_->exchange_messages(make_call(1) + make_sync()), testing::HasSubstr("E(08007)"));
  engine_.set_behavior({});
  expect_call(1, last_id + 2);
}

TEST_F(StoredCallTest, RestartedSequenceGetsNoEarlierValues) {
  for (int64_t id = 1; id <= 30; ++id) expect_call(1, id);
  EXPECT_EQ(fetch_value("SELECT setval('entries_id_seq', 5000)"), "5000");
  expect_call(1, 5001);
  ASSERT_EQ(client_->run_query("ALTER SEQUENCE entries_id_seq MAXVALUE 9001 RESTART 9000"),
            "C(ALTER SEQUENCE) Z(I)");
  expect_call(2, 9001);
  EXPECT_EQ(client_->exchange_messages(make_call(1) + make_sync()), "2 E(2200H) Z(I)");
  expect_call(0, 0);
}

TEST_F(StoredCallTest, CallUsesTheNewDefaultOfAReplacedFunction) {
  expect_call(1, 1);
  EXPECT_EQ(fetch_value("SELECT post(1)"), "2");
  ASSERT_EQ(connect_client().run_query(
                fmt::format("CREATE OR REPLACE FUNCTION post(row_count int, p_note text DEFAULT 'second') "
                            "RETURNS bigint LANGUAGE plpgsql AS $${}$$",
                            kBody)),
            "C(CREATE FUNCTION) Z(I)");
  expect_call(1, 3);
  EXPECT_EQ(fetch_value("SELECT post(1)"), "4");
  const uint64_t snapshot_count = engine_.get_counters().snapshot_count;
  expect_call(1, 5);
  EXPECT_EQ(fetch_value("SELECT post(1)"), "6");
  EXPECT_EQ(engine_.get_counters().snapshot_count, snapshot_count);
  EXPECT_EQ(fetch_value("SELECT string_agg(note, ' ' ORDER BY id) FROM entries"),
            "first first second second second second");
}

TEST_F(StoredCallTest, ErrorOfAnArgumentChangesNothing) {
  EXPECT_EQ(client_->exchange_messages(make_statement("SELECT post(1 / $1::int)", {"0"}) + make_sync()),
            "1 2 E(22012) Z(I)");
  expect_call(1, 1);
}

TEST_F(StoredCallTest, LargeArgumentsAreStoredAndReadable) {
  ASSERT_EQ(client_->run_query(R"(
      CREATE FUNCTION keep(p_note text) RETURNS text LANGUAGE plpgsql AS $$
      DECLARE copy text := p_note; stored text;
      BEGIN
          PERFORM post(2, p_note);
          INSERT INTO entries (note, digest) SELECT p_note, md5(copy) FROM generate_series(1, 2);
          SELECT note INTO stored FROM (SELECT note FROM entries WHERE id = lastval() - 3 UNION SELECT p_note) AS notes;
          BEGIN
              INSERT INTO entries (note, account_id) VALUES (p_note, 99);
          EXCEPTION WHEN foreign_key_violation THEN NULL;
          END;
          DELETE FROM entries WHERE id = (SELECT max(id) - 3 FROM entries);
          RETURN stored;
      END $$)"),
            "C(CREATE FUNCTION) Z(I)");
  std::minstd_rand random(1);
  int row_count = 0;
  for (const size_t size : {10, 600, 3000, 70'000, 300'000}) {
    for (const unsigned alphabet_size : {1, 26}) {
      std::string note(size, ' ');
      for (char& character : note) character = static_cast<char>('a' + random() % alphabet_size);
      for (const std::string_view argument : {"$1", "lower($1)"}) {
        EXPECT_EQ(
            client_->exchange_messages(
                make_statement(fmt::format("SELECT result = $1 FROM keep({}) AS result", argument), {note}) +
                make_sync()),
            "1 2 D(t) C(SELECT 1) Z(I)");
        row_count += 3;
      }
    }
  }
  EXPECT_EQ(fetch_value("SELECT count(*) FROM entries WHERE md5(note) = digest"), std::to_string(row_count));
}

TEST_F(StoredCallTest, RowsThatAreNotFetchedCommitNoWrite) {
  const Bytes query = make_parse("SELECT post(1) > 0 FROM generate_series(1, 5)") + make_bind();
  EXPECT_EQ(client_->exchange_messages(query + make_execute("", 1) + make_sync()), "1 2 D(t) s Z(I)");
  EXPECT_EQ(fetch_value("SELECT count(*) FROM entries"), "1");
  ASSERT_EQ(client_->run_query("BEGIN"), "C(BEGIN) Z(T)");
  EXPECT_EQ(client_->exchange_messages(query + make_execute("", 1) + make_sync()), "1 2 D(t) s Z(T)");
  EXPECT_EQ(client_->exchange_messages(make_execute("", 1) + make_sync()), "D(t) s Z(T)");
  EXPECT_EQ(client_->run_query("COMMIT"), "C(COMMIT) Z(I)");
  EXPECT_EQ(fetch_value("SELECT count(*) FROM entries"), "3");
  EXPECT_EQ(client_->exchange_messages(query + make_execute("", 2) + make_execute("", 9) + make_sync()),
            "1 2 D(t) D(t) s D(t) D(t) D(t) C(SELECT 3) Z(I)");
  EXPECT_EQ(fetch_value("SELECT count(*) FROM entries"), "8");
}

}  // namespace
}  // namespace redoguard
