#include "query/session/page_fetch_budget.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

int count_fetches(PageFetchBudget& budget, int miss_count) {
  int fetch_count = 0;
  for (int index = 0; index < miss_count; ++index) fetch_count += budget.record_miss() ? 1 : 0;
  return fetch_count;
}

TEST(PageFetchBudgetTest, FetchesRarelyWithoutHits) {
  PageFetchBudget budget;
  EXPECT_EQ(count_fetches(budget, 4000), 4000);
  count_fetches(budget, 1000);
  EXPECT_EQ(count_fetches(budget, 6400), 100);
  for (int index = 0; index < 400; ++index) budget.record_hit();
  EXPECT_EQ(count_fetches(budget, 100), 100);
}

}  // namespace
}  // namespace redoguard
