#include "query/tree/page_allocator.h"

#include <gtest/gtest.h>

#include <set>

#include "query/tree/testing/memory_pages.h"

namespace redoguard {
namespace {

// The ring holds 1,017 extents, so each commit overflows it, and the second one wraps around.
TEST(SpareExtentTest, SlicedTransactionsNeitherLeakNorShareExtents) {
  struct RolledBack {};
  constexpr size_t kTreeCount = 1100;
  MemoryPages pages({.stream_count = 1, .is_sliced = true});
  const auto allocate_and_roll_back = [&] {
    for (size_t index = 0; index < kTreeCount / 2; ++index) ASSERT_TRUE(allocate_tree(pages.get_context()));
    throw RolledBack{};
  };
  std::set<PageId> extents;
  for (int round = 0; round < 2; ++round) {
    EXPECT_THROW(pages.run_transaction(0, allocate_and_roll_back), RolledBack);
    pages.run_transaction(0, [&] {
      for (size_t index = 0; index < kTreeCount; ++index)
        extents.insert(allocate_tree(pages.get_context()).value().root);
    });
  }
  EXPECT_EQ(extents.size(), 2 * kTreeCount);
  EXPECT_EQ(*extents.rbegin(), PageId{2 * kTreeCount * kExtentPageCount});
}

}  // namespace
}  // namespace redoguard
