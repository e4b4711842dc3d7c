#include <gmock/gmock.h>

#include <random>

#include "query/sql/executor/row_sorter.h"
#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

using ::testing::ElementsAre;

class SpillTest : public ::testing::Test {
 protected:
  // Records the largest size of the temporary files.
  struct FileSizeMeter final : WorkMeter {
    void report_work(size_t /*unit_count*/) override {
      max_size = std::max<uint64_t>(max_size, get_temporary_file_budget().used_size);
    }

    uint64_t max_size = 0;
  };

  ~SpillTest() override { configure_temporary_files({}); }

  static void enable_spilling(size_t threshold, uint64_t max_size = kGibibyte) {
    configure_temporary_files({::testing::TempDir(), max_size, threshold});
  }

  void create_payments() {
    database_.run_query("CREATE TABLE payments (id int PRIMARY KEY, debtor int, rate float8, memo text)");
    database_.run_query(
        "INSERT INTO payments SELECT n, nullif(n * 7919 % 4001, 7), 1.0::float8 / n, "
        "CASE WHEN n % 500 = 0 THEN repeat(n::text, 900) ELSE repeat('m', 30) || n * 31 % 5003 END "
        "FROM generate_series(1, 6000) n");
  }

  TestDatabase database_;
};

TEST_F(SpillTest, SorterIsStableThroughSeveralMergePasses) {
  enable_spilling(4 * kKibibyte);
  std::mt19937 random(1);
  for (const uint64_t retained_count : {UINT64_MAX, uint64_t{1}, uint64_t{20}, uint64_t{7000}}) {
    FileSizeMeter meter;
    RowSorter sorter(meter, "a test", retained_count);
    std::vector<std::pair<Bytes, Bytes>> expected;
    for (size_t index = 0; index < 20'000; ++index) {
      Bytes key(random() % 3 * 11, 'k');
      for (size_t count = random() % 6; count > 0; --count) key.push_back("\x01g\xFF"[random() % 3]);
      const auto& added = expected.emplace_back(key + '\0', fmt::format("{:05}", index));
      sorter.add_row(added.first, added.second);
    }
    std::ranges::sort(expected);
    expected.resize(std::min<uint64_t>(expected.size(), retained_count));
    sorter.sort_rows();
    std::vector<std::pair<Bytes, Bytes>> actual;
    while (const std::optional<KeyedRow> row = sorter.read_next_row())
      actual.emplace_back(row->key, row->row);
    EXPECT_TRUE(actual == expected) << "retained_count=" << retained_count;
    EXPECT_TRUE(meter.max_size > 0 || retained_count <= 20);
  }
  EXPECT_EQ(get_temporary_file_budget().used_size, 0);
}

TEST_F(SpillTest, RadixSortEqualsAStableSort) {
  std::mt19937 random(2);
  FileSizeMeter meter;
  for (const size_t count : {0, 1, 2, 33, 500, 30'000}) {
    std::vector<Bytes> keys(count);
    std::vector<SortEntry> entries;
    for (Bytes& key : keys) {
      key.assign(random() % 4 * 7, '\x80');
      for (size_t size = random() % 12; size > 0; --size) key.push_back("\x01\x02\x7F\xFF"[random() % 4]);
      key.push_back('\0');
      entries.push_back(
          {key.data(), static_cast<uint32_t>(key.size()), static_cast<uint32_t>(entries.size())});
    }
    std::vector<SortEntry> expected = entries;
    std::ranges::sort(expected, {},
                      [](const SortEntry& entry) { return std::pair(entry.get_key(), entry.payload); });
    sort_entries(entries, *std::pmr::new_delete_resource(), meter);
    EXPECT_TRUE(std::ranges::equal(entries, expected, {}, &SortEntry::payload, &SortEntry::payload)) << count;
  }
}

// COMMIT compares the results of two executions, of which only one may spill.
TEST_F(SpillTest, SpillingChangesNeitherRowsNorTheirOrder) {
  create_payments();
  for (const char* query : {
           "SELECT * FROM payments ORDER BY debtor DESC",
           "SELECT * FROM payments ORDER BY debtor % 5 OFFSET 3000 LIMIT 2500",
           "SELECT debtor, sum(rate), count(*) FILTER (WHERE id > 99), max(memo) FROM payments GROUP BY 1",
           "SELECT id, memo, count(*) FROM payments GROUP BY id",
           ("SELECT debtor, memo, avg(rate), count(DISTINCT id % 9) FROM payments "
            "GROUP BY ROLLUP (debtor, memo)"),
           "SELECT debtor % 50, string_agg(DISTINCT memo, ',' ORDER BY memo) FROM payments GROUP BY 1",
           "SELECT sum(DISTINCT rate), count(DISTINCT memo), array_agg(id ORDER BY memo) FROM payments",
           "SELECT DISTINCT memo FROM payments",
           "SELECT DISTINCT ON (memo) memo, id FROM payments ORDER BY memo, debtor",
           "SELECT memo FROM payments UNION SELECT id::text FROM payments",
           "SELECT memo FROM payments EXCEPT SELECT memo FROM payments WHERE id % 3 = 0",
           "SELECT memo FROM payments EXCEPT ALL SELECT memo FROM payments WHERE id % 3 > 0",
           "SELECT memo FROM payments INTERSECT SELECT memo FROM payments WHERE id % 3 > 0",
           "SELECT memo FROM payments INTERSECT ALL SELECT memo FROM payments WHERE id % 3 > 0",
           "SELECT a.id, b.memo FROM payments a LEFT JOIN payments b ON b.debtor = a.id + 1",
           "SELECT b.memo FROM payments a LEFT JOIN payments b ON b.id % 3 = a.id WHERE a.id < 3",
           "SELECT a.id, b.memo FROM payments a FULL JOIN payments b ON b.debtor = a.id * 2",
           ("SELECT id, (memo || 1, nullif(id % 1000, 0) + 0 * id) IN (SELECT memo || 1, id FROM payments) "
            "FROM payments"),
           "SELECT id, sum(rate) OVER (PARTITION BY debtor % 99 ORDER BY memo) FROM payments",
           "WITH p AS MATERIALIZED (SELECT * FROM payments) SELECT * FROM p UNION ALL SELECT * FROM p",
       }) {
    SCOPED_TRACE(query);
    configure_temporary_files({});
    const std::vector<std::string> expected = database_.run_query(query);
    ASSERT_FALSE(expected.empty());
    enable_spilling(16 * kKibibyte);
    EXPECT_TRUE(database_.run_query(query) == expected);
    EXPECT_EQ(get_temporary_file_budget().used_size, 0);
    // This proves that it has spilled.
    configure_temporary_files({"/nonexistent", kGibibyte, 16 * kKibibyte});
    EXPECT_EQ(database_.get_error_code(query), "58030");
  }
}

TEST_F(SpillTest, StatementThatWritesSpillsItsInput) {
  create_payments();
  enable_spilling(16 * kKibibyte);
  database_.run_query("INSERT INTO payments SELECT -id, debtor, rate, memo FROM payments");
  EXPECT_THAT(database_.run_query("SELECT count(*) FROM payments a JOIN payments b ON a.id = -b.id "
                                  "WHERE a.id > 0 AND a.memo = b.memo"),
              ElementsAre("6000"));
}

TEST_F(SpillTest, FilesAreBoundedAndReleasedAfterTheError) {
  create_payments();
  enable_spilling(16 * kKibibyte, 200 * kKibibyte);
  EXPECT_EQ(database_.get_error_code("SELECT * FROM payments ORDER BY memo"), "53400");
  EXPECT_EQ(get_temporary_file_budget().used_size, 0);
  EXPECT_EQ(get_work_memory_budget().used_size, 0);
}

TEST_F(SpillTest, FilesLeaveTheSpaceThatStorageNeedsOnASmallVolume) {
  EXPECT_EQ(compute_volume_reserve(5 * kGibibyte), 5 * kGibibyte / 2);
  EXPECT_EQ(compute_volume_reserve(10 * kGibibyte), 4 * kGibibyte);
  EXPECT_EQ(compute_volume_reserve(100 * kGibibyte), 10 * kGibibyte);
  EXPECT_EQ(compute_volume_reserve(1000 * kGibibyte), 16 * kGibibyte);
}

TEST_F(SpillTest, SortSpillsEarlierWhileOthersUseTheBudget) {
  enable_spilling(4 * kMebibyte);
  MemoryBudget& budget = get_work_memory_budget();
  MemoryCharge other_statements(budget);
  ASSERT_TRUE(other_statements.set_size(budget.limit - 2 * kMebibyte));
  EXPECT_THAT(database_.run_query("SELECT n FROM generate_series(1, 60000) n ORDER BY -n OFFSET 59999"),
              ElementsAre("1"));
}

}  // namespace
}  // namespace redoguard::sql
