#include "query/collector/counter_comparison.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

class CounterComparisonTest : public testing::Test {
 protected:
  CounterComparisonTest() {
    for (const RowReference& row : rows_) add_value_usage(usage_, tree_, row.reference, 1);
    add_value_usage(usage_, {{256}, 5}, rows_[0].reference, 1);
  }

  const TreeId tree_{{128}, 3};
  const std::vector<RowReference> rows_{
      {"a", {{1, {100}}, 400}}, {"b", {{2, {kMinGranuleSize - 10}}, 500}}, {"c", {{1, {600}}, 300}}};
  ValueUsage usage_;
};

TEST_F(CounterComparisonTest, AcceptsEqualCountsInSeveralChunks) {
  CounterComparison comparison(usage_);
  EXPECT_FALSE(comparison.add_references(tree_, std::span(rows_).first(1)));
  EXPECT_FALSE(comparison.add_references(tree_, std::span(rows_).subspan(1)));
  EXPECT_FALSE(comparison.find_excess(tree_));
}

TEST_F(CounterComparisonTest, FindsACounterThatIsTooLowForTwoChunksTogether) {
  add_value_usage(usage_, tree_, rows_[2].reference, -1);
  CounterComparison comparison(usage_);
  EXPECT_FALSE(comparison.add_references(tree_, std::span(rows_).first(1)));
  const auto mismatch = comparison.add_references(tree_, std::span(rows_).subspan(1));
  ASSERT_TRUE(mismatch);
  EXPECT_EQ(mismatch->granule_start, (ValuePosition{1, {0}}));
  EXPECT_EQ(mismatch->excess_size, -300);
}

TEST_F(CounterComparisonTest, FindsACounterThatNoRowExplains) {
  CounterComparison comparison(usage_);
  EXPECT_FALSE(comparison.add_references(tree_, std::span(rows_).first(2)));
  const auto mismatch = comparison.find_excess(tree_);
  ASSERT_TRUE(mismatch);
  EXPECT_EQ(mismatch->excess_size, 300);
}

}  // namespace
}  // namespace redoguard
