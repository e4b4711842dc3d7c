#include "query/sql/executor/key_combinations.h"

#include <gmock/gmock.h>

#include <numeric>

#include "query/sql/test_database.h"
#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

using testing::ElementsAre;

std::string format_numbers(int count) {
  std::vector<int> numbers(count);
  std::iota(numbers.rbegin(), numbers.rend(), 1);
  return fmt::format("{}", fmt::join(numbers, ","));
}

TEST(KeyCombinationsTest, LookupStoresTheValuesButNotTheirCombinations) {
  TestDatabase database;
  database.run_query("CREATE TABLE entries (ledger int, id int, PRIMARY KEY (ledger, id))");
  database.run_query("INSERT INTO entries VALUES (1, 0), (1, 5000), (2, 1), (199, 100000), (200, 7)");
  const std::string query =
      fmt::format("SELECT * FROM entries WHERE ledger IN ({}, 1) AND id = ANY ('{{{}, 1, NULL}}') ORDER BY ",
                  format_numbers(200), format_numbers(100'000));
  EXPECT_THAT(database.run_query(query + "ledger, id LIMIT 2"), ElementsAre("1|5000", "2|1"));
  EXPECT_THAT(database.run_query(query + "ledger DESC, id DESC LIMIT 2"), ElementsAre("200|7", "199|100000"));
}

TEST(KeyCombinationsTest, SortIsMetered) {
  struct CountingMeter final : WorkMeter {
    void report_work(size_t /*unit_count*/) override { ++report_count; }
    size_t report_count = 0;
  };
  KeyCombinations combinations(1, false);
  for (int number = 9999; number >= 1000; --number) combinations.add_value(0, std::to_string(number));
  CountingMeter meter;
  Bytes key;
  ASSERT_TRUE(combinations.take_next_key(key));
  EXPECT_EQ(key, "1000");
  EXPECT_GT(meter.report_count, 100);
}

}  // namespace
}  // namespace redoguard::sql
