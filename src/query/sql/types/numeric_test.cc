#include "query/sql/types/numeric.h"

#include <gtest/gtest.h>

#include <functional>

#include "query/sql/types/work_meter.h"

namespace redoguard::sql {
namespace {

// Returns the mean reported cost of `operation` in a loop that itself adds no cost.
size_t measure_cost(const std::function<void()>& operation) {
  constexpr size_t kCallCount = 100;
  struct CountingMeter final : WorkMeter {
    void report_work(size_t unit_count) override { total_cost += unit_count * kUnitCost; }
    size_t total_cost = 0;
  } meter;
  for (size_t count = 0; count < kCallCount; ++count) {
    operation();
    meter.add_cost(0);
  }
  return meter.total_cost / kCallCount;
}

TEST(NumericCostTest, CostFollowsTheDigitsThatAreProcessed) {
  const Bytes long_value = parse_numeric("1" + std::string(999, '0') + "." + std::string(1000, '0'));
  const Bytes small_value = parse_numeric("1e-1000");
  const Bytes one = make_numeric(1);
  Bytes key;
  EXPECT_GE(measure_cost([&] { append_numeric_key(long_value, key); }), 50'000);
  EXPECT_GE(measure_cost([&] { EXPECT_LT(compare_numerics(small_value, one), 0); }), 3'000);
  EXPECT_GE(measure_cost([&] { std::ignore = parse_numeric("1e999"); }), 3'000);
  EXPECT_GE(measure_cost([&] { std::ignore = compute_numeric_remainder(long_value, long_value); }), 3'000);
  EXPECT_LT(measure_cost([&] { append_numeric_key(one, key); }), 100);
}

}  // namespace
}  // namespace redoguard::sql
