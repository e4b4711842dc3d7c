#include "query/tree/page_allocator.h"

#include <gtest/gtest.h>

#include <set>

#include "query/tree/testing/memory_pages.h"

namespace redoguard {
namespace {

// A ring holds 1,017 extents, so each commit overflows the first, and the second one wraps around.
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
      EXPECT_FALSE(list_free_extent_pages(pages.get_context()).empty());
      EXPECT_TRUE(list_deletable_pages(pages.get_context()).empty());
      for (size_t index = 0; index < kTreeCount; ++index)
        extents.insert(allocate_tree(pages.get_context()).value().root);
    });
  }
  EXPECT_EQ(extents.size(), 2 * kTreeCount);
  EXPECT_EQ(*extents.rbegin(), PageId{2 * kTreeCount * kExtentPageCount});
}

TEST(SpareExtentTest, FreedSpareExtentsAreDeletableAndReused) {
  struct RolledBack {};
  constexpr size_t kTreeCount = 1100;
  MemoryPages pages({.stream_count = 1, .is_sliced = true});
  const RunContext& run = pages.get_context();
  const auto allocate_extents = [&] {
    std::set<PageId> extents;
    for (size_t index = 0; index < kTreeCount; ++index) extents.insert(allocate_tree(run).value().root);
    return extents;
  };
  std::set<PageId> extents;
  const auto allocate_and_roll_back = [&] {
    extents = allocate_extents();
    throw RolledBack{};
  };
  EXPECT_THROW(pages.run_transaction(0, allocate_and_roll_back), RolledBack);
  for (size_t count = 0; count < kTreeCount; count += kMaxFreedSpareCount)
    pages.run_transaction(0, [&] { free_spare_extents(run, 0); });
  pages.run_transaction(0, [&] {
    EXPECT_TRUE(list_spare_extents(run, 0).empty());
    const std::vector<PageRange> ranges = list_deletable_pages(run);
    for (const PageId extent : extents) EXPECT_TRUE(contains_page(ranges, {extent.value + 1}));
    EXPECT_EQ(allocate_extents(), extents);
  });
}

// Both the tree's list of extents and the list of free ones exceed one stack, so each has a trunk.
TEST(UnusedPageTest, ListsEveryPageOfADroppedTreeExceptForTrunks) {
  constexpr size_t kPageCount = 502 * kExtentPageCount;
  MemoryPages pages({.stream_count = 1});
  const RunContext& run = pages.get_context();
  // Only the first pages of each extent are formatted, which keeps the test small.
  const auto fill_tree = [&](size_t page_count) {
    const TreeId tree = allocate_tree(run).value();
    format_tree_page(run.pages, tree.root, PageType::kNode, tree);
    PageAllocator allocator = PageAllocator::open_state(run, tree, 0).value();
    std::vector<PageId> page_ids;
    for (size_t index = 0; index < page_count; ++index) {
      const PageId page_id = allocator.allocate_page().value();
      if (page_id.value % kExtentPageCount < 4)
        format_tree_page(run.pages, page_ids.emplace_back(page_id), PageType::kNode, tree);
    }
    return std::pair(tree, page_ids);
  };
  pages.run_transaction(0, [&] {
    const auto [tree, page_ids] = fill_tree(kPageCount - 3);
    EXPECT_TRUE(list_free_extent_pages(run).empty());
    for (const PageId page_id : page_ids) ASSERT_FALSE(is_page_of_earlier_tree(run, page_id));
    free_tree(run, tree);
  });
  pages.run_transaction(0, [&] {
    const std::vector<PageRange> ranges = list_free_extent_pages(run);
    ASSERT_EQ(ranges.size(), 2);
    EXPECT_EQ(ranges[0].start, PageId{kExtentPageCount});
    EXPECT_EQ(ranges[0].end.value + 1, ranges[1].start.value);
    EXPECT_EQ(load_field<PageType>(*run.pages.read_page(ranges[0].end), 0), PageType::kUnused);
    EXPECT_EQ(ranges[1].end, PageId{kExtentPageCount + kPageCount});

    const PageId new_page_id = fill_tree(1).second.at(0);
    EXPECT_FALSE(contains_page(list_free_extent_pages(run), new_page_id));
    EXPECT_FALSE(is_page_of_earlier_tree(run, new_page_id));
    EXPECT_TRUE(is_page_of_earlier_tree(run, {new_page_id.value + 1}));
  });
}

// Its stamp and the numbers of its allocation pages would match the fixed pages of the catalog.
TEST(PageAllocatorTest, MissingTreeHasNoAllocationState) {
  MemoryPages pages({.stream_count = 4});
  pages.run_transaction(0, [&] {
    for (StreamIndex stream = 0; stream < 4; ++stream)
      EXPECT_FALSE(PageAllocator::open_state(pages.get_context(), kMissingTree, stream));
  });
}

TEST(UnusedPageTest, DeletedPageInAnExtentOfTheCatalogIsUnused) {
  MemoryPages pages({.stream_count = 1});
  const RunContext& run = pages.get_context();
  pages.run_transaction(0, [&] {
    for (const uint64_t index : {0, 1})
      format_tree_page(run.pages, {kExtentPageCount + index}, PageType::kNode, {.stamp = 0});
  });
  pages.run_transaction(0, [&] {
    EXPECT_FALSE(is_page_of_earlier_tree(run, {kExtentPageCount + 1}));
    EXPECT_TRUE(is_page_of_earlier_tree(run, {kExtentPageCount + 2}));
  });
}

// Extents 1 to 500 are listed in the trunk, which is the first page of extent 501.
TEST(UnusedPageTest, DropLeaksOnlyTheExtentsInADamagedTrunk) {
  MemoryPages pages({.stream_count = 1, .skipped_page_id = PageId{501 * kExtentPageCount}});
  const RunContext& run = pages.get_context();
  pages.run_transaction(0, [&] {
    const TreeId tree = allocate_tree(run).value();
    PageAllocator allocator = PageAllocator::open_state(run, tree, 0).value();
    for (size_t index = 0; index < 501 * kExtentPageCount; ++index) ASSERT_TRUE(allocator.allocate_page());
    free_tree(run, tree);
    const std::vector<PageRange> expected_ranges{{{kExtentPageCount}, {2 * kExtentPageCount}},
                                                 {{501 * kExtentPageCount}, {503 * kExtentPageCount}}};
    EXPECT_EQ(list_free_extent_pages(run), expected_ranges);
  });
}

}  // namespace
}  // namespace redoguard
