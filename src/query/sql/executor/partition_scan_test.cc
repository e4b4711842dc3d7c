#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "query/sql/test_database.h"
#include "query/tree/snapshot_page_access.h"

namespace redoguard::sql {
namespace {

using testing::Contains;

void create_day_partitions(TestDatabase& database, int first_day, int end_day) {
  for (int day = first_day; day < end_day; ++day) {
    database.run_query(fmt::format("CREATE TABLE day{0} PARTITION OF payments FOR VALUES FROM ({0}) TO ({1})",
                                   day, day + 1));
  }
}

// With a cold page cache and cached plans.
size_t count_statement_pages(TestDatabase& database, std::string_view query) {
  size_t page_count = 0;
  const auto fetch_pages = [&](std::span<const PageId> page_ids) {
    page_count += page_ids.size();
    std::vector<SnapshotPagePointer> pages;
    for (const PageId page_id : page_ids) pages.push_back(database.pages.get_committed_page(page_id));
    return pages;
  };
  for (int run_index = 0; run_index < 2; ++run_index) {
    page_count = 0;
    SnapshotPageAccess snapshot(fetch_pages, database.pages.get_stream_count(), 1);
    ExecutionContext context;
    database.run_statement(database.parser.parse_simple_query(query).at(0), {}, snapshot.get_context(),
                           context);
  }
  return page_count;
}

TEST(PartitionScanTest, CostsDoNotGrowWithThePartitionCount) {
  TestDatabase database;
  database.run_query(
      "CREATE TABLE payments (day int, id int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)");
  const auto count_pages = [&] {
    return std::array{count_statement_pages(database, "INSERT INTO payments VALUES (1, 1)"),
                      count_statement_pages(database, "SELECT * FROM payments WHERE day = 1 AND id = 1")};
  };
  create_day_partitions(database, 0, 2);
  const auto expected_counts = count_pages();
  create_day_partitions(database, 2, 300);
  EXPECT_EQ(count_pages(), expected_counts);
  EXPECT_LT(database.last_record.size(), 2 * kPageSize);
  database.pages.run_transaction(0, [&] {
    EXPECT_TRUE(can_precompute(
        *database.plans.get_plan("INSERT INTO payments VALUES ($1, $2)", {}, database.pages.get_context())));
  });
}

TEST(PartitionScanTest, ReadsOnlyThePartitionsThatCanQualify) {
  TestDatabase database;
  database.run_query(
      "CREATE TABLE payments (day int, id int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)");
  create_day_partitions(database, 1, 6);
  database.run_query("INSERT INTO payments SELECT day, 1 FROM generate_series(1, 5) day");
  const auto expect_partitions = [&](std::string_view query, std::string_view names) {
    EXPECT_THAT(database.run_query(fmt::format("EXPLAIN ANALYZE {}", query)),
                Contains(testing::EndsWith(fmt::format("Partitions: {}", names))))
        << query;
  };
  expect_partitions("SELECT * FROM payments ORDER BY day DESC LIMIT 2", "day4, day5");
  expect_partitions("SELECT min(day) FROM payments", "day1");
  expect_partitions("SELECT * FROM payments WHERE day = 9", "none");
  database.run_query("CREATE TABLE other PARTITION OF payments DEFAULT");
  expect_partitions("SELECT * FROM payments WHERE day >= 2 AND day < 4", "day2, day3");
  expect_partitions("SELECT * FROM payments WHERE day >= 5", "day5, other");
  expect_partitions("SELECT * FROM payments WHERE day IN (1, 3)", "day1, day3");
  expect_partitions("DELETE FROM payments WHERE day = 7", "other");
  expect_partitions("SELECT * FROM (VALUES (2), (4)) v (d) JOIN payments ON day = d AND id = 1",
                    "day2, day4");
  EXPECT_THAT(database.run_query("EXPLAIN SELECT * FROM payments WHERE day = 2"),
              Contains("  Partitions: day2"));
}

// Each statement runs on a partitioned table and on a plain one.
class PartitionEquivalenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  int draw_number(int end) { return static_cast<int>(random_() % static_cast<uint64_t>(end)); }

  std::string draw_condition() {
    constexpr std::array kOperators{"=", "<", "<=", ">", ">=", "<>"};
    std::vector<std::string> conjuncts{"true"};
    for (const char* column : {"a", "b", "a", "c"}) {
      if (draw_number(3) != 0) continue;
      conjuncts.push_back(
          draw_number(4) == 0
              ? fmt::format("{} IN ({}, {})", column, draw_number(8), draw_number(8))
              : fmt::format("{} {} {}", column, kOperators.at(draw_number(6)), draw_number(8)));
    }
    return fmt::to_string(fmt::join(conjuncts, " AND "));
  }

  // "@" stands for the table.
  std::string draw_statement() {
    const std::string direction = draw_number(2) == 0 ? "" : " DESC";
    switch (draw_number(8)) {
      case 0:
      case 1:
        return fmt::format(
            "INSERT INTO @ SELECT g % 8, (g / 8 + {}) % 8, g % 5, (SELECT string_agg(md5(h::text || g), '') "
            "FROM "
            "generate_series(1, 40) h) FROM generate_series({}, 63, 5) g ON CONFLICT (a, b) DO UPDATE SET c "
            "= excluded.c",
            draw_number(8), draw_number(5));
      case 2:
        return fmt::format(
            "UPDATE @ SET a = 7 - a, b = -1 - b WHERE b >= 0 AND {}; UPDATE @ SET c = b WHERE b < 0",
            draw_condition());
      case 3:
        return fmt::format("DELETE FROM @ WHERE b < 0 OR c = {} AND {}", draw_number(5), draw_condition());
      case 4:
        return fmt::format("SELECT c, a, b FROM @ WHERE {0} ORDER BY c{1}, a{1}, b{1}", draw_condition(),
                           direction);
      case 5:
        return fmt::format("SELECT max(a) FROM @ WHERE {}", draw_condition());
      default:
        return fmt::format("SELECT a, b, md5(body) FROM @ WHERE {0} ORDER BY a{1}, b{1} LIMIT 30",
                           draw_condition(), direction);
    }
  }

  std::vector<std::string> run_on_table(const std::string& statement, std::string_view table) try {
    std::string text;
    for (const char character : statement) text += character == '@' ? table : std::string_view(&character, 1);
    return database_.run_query(text);
  } catch (const SqlError& error) {
    return {error.code};
  }

  std::mt19937_64 random_{GetParam()};
  TestDatabase database_{{.missing_probability = GetParam() % 2 == 0 ? 0.2 : 0, .random_seed = GetParam()}};
};

TEST_P(PartitionEquivalenceTest, GivesTheResultsOfAPlainTable) {
  constexpr std::string_view kColumns = "(a int, b int, c int, body text, PRIMARY KEY (a, b))";
  database_.run_query(
      fmt::format("CREATE TABLE plain {0}; CREATE TABLE parted {0} PARTITION BY RANGE (a, b)", kColumns));
  constexpr std::array kBounds{"MINVALUE, MINVALUE", "1, 4", "2, MINVALUE",       "2, 3",
                               "4, MAXVALUE",        "6, 0", "MAXVALUE, MAXVALUE"};
  const bool has_default = GetParam() % 4 < 2;
  if (has_default) database_.run_query("CREATE TABLE other PARTITION OF parted DEFAULT");
  for (size_t index = 0; index + 1 < kBounds.size(); ++index) {
    if (has_default && draw_number(3) == 0) continue;
    database_.run_query(fmt::format("CREATE TABLE part{} PARTITION OF parted FOR VALUES FROM ({}) TO ({})",
                                    index, kBounds.at(index), kBounds.at(index + 1)));
  }
  size_t row_count = 0;
  for (int step = 0; step < 200; ++step) {
    const std::string statement = step == 50    ? "CREATE INDEX ON @ (c)"
                                  : step == 100 ? "ALTER TABLE @ ADD extra int DEFAULT 1"
                                  : step == 150 ? "ALTER TABLE @ ALTER c TYPE bigint"
                                                : draw_statement();
    const std::vector<std::string> expected_rows = run_on_table(statement, "plain");
    ASSERT_EQ(run_on_table(statement, "parted"), expected_rows) << statement;
    row_count += expected_rows.size();
  }
  EXPECT_GT(row_count, 300);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionEquivalenceTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace redoguard::sql
