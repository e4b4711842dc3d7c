// Large deletes that find their rows without locks.

#include "cluster/writer/test_writers.h"
#include "query/tree/page_layout.h"

namespace redoguard::writer_test {
namespace {

class PreparedDeleteTest : public PrimaryWriterTest {
 protected:
  // The keys are scattered, and `created` ascends.
  void create_payments(uint32_t row_count) {
    run_query(
        "CREATE TABLE p (id int PRIMARY KEY, created int, debtor int, reference int UNIQUE, note text);"
        "CREATE INDEX ON p (created); CREATE INDEX ON p (debtor) WHERE debtor > 10");
    for (uint32_t start = 0; start < row_count; start += 500) {
      run_query(
          fmt::format("INSERT INTO p SELECT i * 61803 % 100003, i, i * 7 % 1000, i, repeat('n', 200) "
                      "FROM generate_series({}, {}) i",
                      start, start + 499));
    }
  }

  [[nodiscard]] bool has_result(const TransactionId& id) const {
    return submissions_[id.number].result.has_value();
  }

  [[nodiscard]] size_t count_stored_pages(PageType type) const {
    return std::ranges::count_if(
        stored_pages_, [type](const auto& entry) { return load_field<PageType>(entry.second, 0) == type; });
  }

  // Returns the share of the duration of `query` that the slowest of a series of payments has waited.
  double measure_longest_delay(const std::string& query) {
    const TransactionId delete_id = submit_query(query);
    size_t event_count = 0;
    size_t max_delay = 0;
    for (uint32_t number = 0; !has_result(delete_id); ++number) {
      const TransactionId payment_id = submit_query(
          fmt::format("INSERT INTO p VALUES ({}, {}, {}, NULL, 'new') ON CONFLICT DO NOTHING;"
                      "UPDATE p SET note = 'paid' WHERE reference = {}",
                      random_() % 100'000, 1'000'000 + number, random_() % 1000, 10'000 + random_() % 2000));
      const size_t start_count = event_count;
      for (; !has_result(payment_id); ++event_count) run_event();
      max_delay = std::max(max_delay, event_count - start_count);
      for (int count = 0; count < 20; ++count, ++event_count) run_event();
    }
    max_delay_event_count_ = max_delay;
    return static_cast<double>(max_delay) / static_cast<double>(event_count);
  }

  void expect_serial_payments() {
    finish_queries();
    expect_pages_to_match_redo();
    // The writes give these an SCN, so that they are compared.
    run_query(make_insert('u', 1'000'000, 1) + "SELECT * FROM p");
    for (const char* column : {"created", "debtor", "reference"}) {
      const std::string query = "SELECT count(*), sum(id) FROM p WHERE " + std::string(column);
      const Bytes scan_output = run_query(query + " + 0 > 10").output;
      EXPECT_EQ(run_query(query + " > 10").output, scan_output) << column;
    }
    expect_serial_results();
  }

  size_t max_delay_event_count_ = 0;  // Of the last measure_longest_delay.
};

TEST_F(PreparedDeleteTest, DelayOfPaymentsDoesNotGrowWithTheDeletedRows) {
  start_writers(1);
  create_payments(12'000);
  measure_longest_delay("DELETE FROM p WHERE created < 1000");
  const size_t small_delete_delay = max_delay_event_count_;
  measure_longest_delay("DELETE FROM p WHERE created < 10000");
  ASSERT_GT(max_delay_event_count_, 2 * small_delete_delay) << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: a payment waits for " << max_delay_event_count_
               << " events beside 9,000 "
               << "deleted rows, and for " << small_delete_delay << " beside 1,000";
}

TEST_F(PreparedDeleteTest, PaymentsOnItsPagesWaitOnlyForItsEnd) {
  start_writers(1);
  create_payments(12'000);
  EXPECT_LT(measure_longest_delay("DELETE FROM p WHERE created < 5000"), 0.5);
  EXPECT_LT(measure_longest_delay("DELETE FROM p WHERE created + 0 < 10000"), 0.5);
  expect_serial_payments();
}

TEST_F(PreparedDeleteTest, RaisesErrorsAndRunsReferentialActions) {
  start_writers(1);
  create_payments(2000);
  EXPECT_EQ(run_query("DELETE FROM p WHERE 1 / (created - 1500) < 1").result->outcome,
            CommitOutcome::kRolledBack);
  run_query(
      "CREATE TABLE child (id int PRIMARY KEY REFERENCES p ON DELETE CASCADE);"
      "INSERT INTO child SELECT id FROM p WHERE created % 100 = 0");
  EXPECT_EQ(run_query("DELETE FROM p WHERE created < 1000; SELECT count(*) FROM child").output, "10\n");
  expect_serial_payments();
}

class RandomPreparedDeleteTest : public PreparedDeleteTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr uint32_t kRowCount = 3000;

  std::string make_small_write() {
    const uint32_t number = random_() % kRowCount;
    const uint32_t other = random_() % kRowCount;
    const std::string row = fmt::format("WHERE id = {}", number * 61803 % 100003);
    switch (random_() % 9) {
      case 0:
        return fmt::format("UPDATE p SET created = {} {};", other, row);
      case 1:
        return fmt::format("UPDATE p SET debtor = {} {};", other % 20, row);
      case 2:
        return fmt::format("UPDATE p SET reference = NULL {};", row);
      case 3:
        return fmt::format("UPDATE p SET note = {} {};", make_literal(), row);
      case 4:
        return fmt::format("DELETE FROM p {};", row);
      default:
        return fmt::format(
            "INSERT INTO p SELECT ({0} + i) * 61803 % 100003, {1} + i, i * {0} % 1000, {1} + i, repeat('n', "
            "200) "
            "FROM generate_series(1, 8) i ON CONFLICT DO NOTHING;",
            random_() % 2 == 0 ? number : random_() % 30'000, other);
    }
  }

  std::string make_delete() {
    const uint32_t number = random_() % kRowCount;
    const std::array conditions{
        fmt::format("created BETWEEN {} AND {}", number, number + 400),
        fmt::format("id BETWEEN {} AND {}", number * 30, number * 30 + 15'000),
        fmt::format("reference BETWEEN {} AND {} AND debtor > 300", number, number + 600),
        fmt::format("debtor > 10 AND debtor BETWEEN {} AND {}", number % 1000, number % 1000 + 150),
        fmt::format("created % 8 = {}", number % 8),
        fmt::format("created > {} AND note < 'n'", number / 2),
        fmt::format("id = ANY (ARRAY[{}])", make_key_list(number))};
    return "DELETE FROM p WHERE " + conditions[random_() % conditions.size()] + ";";
  }

  static std::string make_key_list(uint32_t first_number) {
    std::vector<uint32_t> keys(300);
    for (uint32_t& key : keys) key = first_number++ * 61803 % 100003;
    return fmt::format("{}", fmt::join(keys, ","));
  }
};

TEST_P(RandomPreparedDeleteTest, MatchesSerialExecutionInScnOrder) {
  random_.seed(GetParam());
  const bool has_buckets = GetParam() % 2 == 0;
  if (has_buckets) {
    settings_.cache_size = 16 * kPageSize;
    settings_.max_plain_leaf_count = 4;
  }
  start_writers(1 + GetParam() % 3);
  create_payments(kRowCount);
  EXPECT_EQ(count_stored_pages(PageType::kRows) > 0, has_buckets);
  for (uint32_t round = 0; round < 12; ++round) {
    std::string query = make_insert('u', round, 1);
    if (random_() % 3 == 0) query += make_small_write() + make_small_write();
    query += make_delete();
    if (random_() % 3 == 0) query += make_delete();
    const TransactionId delete_id = submit_query(query + "SELECT count(*), sum(id) FROM p");
    const uint32_t interruption_count = random_() % 4 == 0 ? random_() % 300 : UINT32_MAX;
    for (uint32_t event_count = 0; !has_result(delete_id); ++event_count) {
      ASSERT_LT(event_count, 1'000'000);
      if (pending_count_ < 4 && random_() % 8 == 0)
        submit_query(make_small_write(), random_() % writers_.size());
      if (event_count == interruption_count)
        writers_.size() == 1 ? send_new_membership() : cancel_query(delete_id);
      run_event();
    }
  }
  expect_serial_payments();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomPreparedDeleteTest, testing::Range<uint32_t>(0, 6));

}  // namespace
}  // namespace redoguard::writer_test
