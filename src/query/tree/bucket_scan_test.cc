#include <fmt/format.h>
#include <gtest/gtest.h>

#include "query/tree/snapshot_page_access.h"
#include "query/tree/testing/memory_pages.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

TEST(BucketScanTest, LeavesBetweenBucketsAreReadInBatches) {
  constexpr uint64_t kOrderedRowCount = 120'000;
  constexpr uint64_t kKeyStride = 1'000'000;
  MemoryPages pages({.stream_count = 1, .max_plain_leaf_count = 64});
  TreeStore store;
  TreeId tree;
  size_t row_count = 0;
  const auto run_transaction = [&](const std::function<void()>& program) {
    pages.run_transaction(0, [&] {
      store.attach_run(pages.get_context());
      program();
    });
  };
  const auto insert_row = [&](uint64_t number) {
    bool is_inserted = false;
    run_transaction(
        [&] { is_inserted = store.insert_row(tree, fmt::format("{:016x}", number), Bytes(700, 'v')); });
    row_count += is_inserted ? 1 : 0;
  };
  run_transaction([&] { tree = store.create_tree(); });
  for (uint64_t index = 0; index < kOrderedRowCount; ++index) insert_row(index * kKeyStride);
  std::mt19937_64 random(1);
  for (int count = 0; count < 4000; ++count) insert_row(random() % (kOrderedRowCount * kKeyStride));

  for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kReverse}) {
    size_t fetch_count = 0;
    size_t row_page_count = 0;
    const auto fetch_pages = [&](std::span<const PageId> page_ids) {
      ++fetch_count;
      std::vector<SnapshotPagePointer> fetched_pages;
      for (const PageId page_id : page_ids) {
        fetched_pages.push_back(pages.get_committed_page(page_id));
        row_page_count += Node(fetched_pages.back()->page).is_row_page() ? 1 : 0;
      }
      return fetched_pages;
    };
    SnapshotPageAccess snapshot(fetch_pages, 1, 1);
    TreeStore snapshot_store(snapshot.get_context());
    size_t scanned_count = 0;
    for (TreeCursor cursor(snapshot_store, tree, {}, direction); cursor.advance_row();) ++scanned_count;
    EXPECT_EQ(scanned_count, row_count);
    EXPECT_GT(row_page_count, pages.get_committed_page_count() / 20);
    EXPECT_LT(fetch_count, pages.get_committed_page_count() / 10);
  }
}

}  // namespace
}  // namespace redoguard
