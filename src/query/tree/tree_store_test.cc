#include "query/tree/tree_store.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "query/tree/annotation.h"
#include "query/tree/descent.h"
#include "query/tree/leaf_cache.h"
#include "query/tree/leaf_request.h"
#include "query/tree/page_allocator.h"
#include "query/tree/snapshot_page_access.h"
#include "query/tree/testing/memory_pages.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

constexpr StreamIndex kStreamCount = 4;

Bytes make_key(uint64_t number) { return Bytes(get_object_bytes(__builtin_bswap64(number))); }

size_t get_changes_size(ByteSpan record) { return take_record(record).changes.size(); }

class TreeStoreTest : public testing::Test {
 protected:
  TreeStoreTest() {
    run_transaction([&] { tree_ = store_.create_tree(); });
  }

  Bytes run_transaction(const std::function<void()>& program, StreamIndex stream = 0) {
    return pages_.run_transaction(stream, [&] {
      store_.attach_run(pages_.get_context());
      program();
    });
  }

  Bytes insert_rows(uint64_t first, uint64_t count, size_t value_size, StreamIndex stream = 0) {
    return run_transaction(
        [&] {
          for (uint64_t number = first; number < first + count; ++number) {
            EXPECT_TRUE(store_.insert_row(tree_, make_key(number), Bytes(value_size, 'v')));
          }
        },
        stream);
  }

  SnapshotPageAccess open_snapshot() {
    const auto fetch_pages = [this](std::span<const PageId> page_ids) {
      ++fetch_count_;
      std::vector<SnapshotPagePointer> pages;
      for (const PageId page_id : page_ids) {
        // A copy, so that the sanitizers see a use after its release.
        auto page = std::make_shared<SnapshotPage>(*pages_.get_committed_page(page_id));
        pages.push_back(filter_page_(page_id, *page) ? page : nullptr);
      }
      return pages;
    };
    return {fetch_pages, kStreamCount, 1};
  }

  size_t count_rows(const RunContext& run, KeyRange range = {}) {
    TreeStore store(run);
    TreeCursor cursor(store, tree_, std::move(range));
    size_t row_count = 0;
    while (cursor.advance_row()) ++row_count;
    return row_count;
  }

  MemoryPages pages_{{.stream_count = kStreamCount}};
  TreeStore store_;
  TreeId tree_;
  std::function<bool(PageId, SnapshotPage&)> filter_page_ = [](PageId, SnapshotPage&) { return true; };
  size_t fetch_count_ = 0;
};

TEST_F(TreeStoreTest, LogsOnlyTheChangedBytesOfAValue) {
  insert_rows(0, 1000, 100);
  const Bytes value = Bytes(40, 'v') + "balance!" + Bytes(52, 'v');
  const Bytes record = run_transaction([&] { store_.put_row(tree_, make_key(500), value); });
  EXPECT_EQ(get_changes_size(record), sizeof(PageChangeHeader) + sizeof(ByteRangeHeader) + 8);
}

TEST(CompareKeysTest, OrdersLikeMemcmp) {
  std::vector<Bytes> keys;
  for (size_t size = 0; size <= 42; size += size < 18 ? 1 : 7) {
    keys.emplace_back(size, 'k');
    for (size_t index = 0; index < size; ++index) {
      for (const char byte : {'\0', '\xFF'}) keys.emplace_back(size, 'k')[index] = byte;
    }
  }
  for (const Bytes& first : keys) {
    for (const Bytes& second : keys) ASSERT_EQ(compare_keys(first, second) <=> 0, first <=> second);
  }
}

TEST_F(TreeStoreTest, RequestedLeavesMatchDescentsForEvenAndSkewedKeys) {
  std::vector<Bytes> keys;
  keys.reserve(40'000);
  for (uint64_t index = 0; index < 30'000; ++index)
    keys.push_back(make_key(index < 10'000 ? 3 * index : index * index * (uint64_t{1} << index % 7 * 4)));
  run_transaction([&] {
    for (const Bytes& key : keys) store_.put_row(tree_, key, Bytes(200, 'v'));
  });
  for (uint64_t index = 0; index < 10'000; ++index) keys.push_back(make_key(3 * index + 1));
  run_transaction([&] {
    std::vector<RowAddress> rows;
    rows.reserve(keys.size());
    for (const Bytes& key : keys) rows.push_back({tree_, key});
    request_leaves(pages_, rows);
    for (const RowAddress& row : rows)
      ASSERT_EQ(row.leaf.page_id, find_node(pages_.get_context(), tree_, {row.key}).page_id);
  });
}

TEST_F(TreeStoreTest, LeafCacheHasTheLastTwoLeavesOfATree) {
  insert_rows(0, 1000, 100);
  LeafCache cache;
  store_.set_leaf_cache(&cache);
  run_transaction([&] {
    for (const uint64_t number : {100, 500, 999}) EXPECT_TRUE(store_.find_value(tree_, make_key(number)));
    const auto find_leaf = [&](uint64_t number) {
      return find_node(pages_.get_context(), tree_, {make_key(number)}).page_id;
    };
    EXPECT_EQ(cache.find_leaf(tree_, make_key(100)), PageId{});
    EXPECT_EQ(cache.find_leaf(kCatalogTree, make_key(500)), PageId{});
    EXPECT_EQ(cache.find_leaf(tree_, make_key(500)), find_leaf(500));
    cache.remove_leaf(tree_, find_leaf(500));
    EXPECT_EQ(cache.find_leaf(tree_, make_key(500)), PageId{});
    EXPECT_EQ(cache.find_leaf(tree_, make_key(1000)), find_leaf(999));
  });
}

TEST_F(TreeStoreTest, LeafCacheOmitsALeafThatTheRunHasFormatted) {
  LeafCache cache;
  store_.set_leaf_cache(&cache);
  run_transaction([&] {
    const TreeId tree = store_.create_tree();
    EXPECT_TRUE(store_.insert_row(tree, make_key(1), "value"));
    store_.attach_run(pages_.get_context());
    EXPECT_TRUE(store_.find_value(tree, make_key(1)));
    EXPECT_EQ(cache.find_leaf(tree, make_key(1)), PageId{});
  });
}

TEST_F(TreeStoreTest, RowsAreFoundAfterOtherStoresHaveSplitAndFreedACachedLeaf) {
  insert_rows(0, 1000, 100);
  LeafCache cache;
  TreeStore cached_store;
  cached_store.set_leaf_cache(&cache);
  const auto has_row = [&](uint64_t number) {
    bool is_found = false;
    run_transaction([&] {
      cached_store.attach_run(pages_.get_context());
      is_found = cached_store.find_value(tree_, make_key(number)).has_value();
    });
    return is_found;
  };
  EXPECT_TRUE(has_row(999));
  insert_rows(1000, 1000, 100, 1);
  EXPECT_TRUE(has_row(1999));
  EXPECT_TRUE(has_row(500));
  run_transaction([&] {
    for (uint64_t number = 300; number < 700; ++number)
      EXPECT_TRUE(store_.erase_row(tree_, make_key(number)));
  });
  insert_rows(500, 1, 100, 2);
  EXPECT_TRUE(has_row(500));
  EXPECT_FALSE(has_row(501));
}

TEST_F(TreeStoreTest, InterleavedAscendingRangesFillTheirLeavesAndLogLittle) {
  constexpr uint64_t kClientCount = 40;
  constexpr uint64_t kRowCount = 80'000;
  constexpr size_t kRowSize = sizeof(Slot) + sizeof(EntryHeader) + 8 + 1 + 40;
  size_t redo_size = 0;
  for (uint64_t index = 0; index < kRowCount; ++index) {
    const uint64_t client = index % kClientCount;
    redo_size +=
        get_changes_size(insert_rows(client << 40 | index / kClientCount, 1, 40, client % kStreamCount));
  }
  EXPECT_LT(pages_.get_committed_page_count(), kRowCount * kRowSize / kPageBodySize * 115 / 100);
  EXPECT_LT(redo_size / kRowCount, 2 * kRowSize + 10);
}

TEST_F(TreeStoreTest, RandomInsertsLogFewSlotsAndEachValueOnce) {
  constexpr size_t kRowCount = 20'000;
  size_t redo_size = 0;
  size_t annotation_size = 0;
  for (uint64_t index = 0; index < kRowCount; ++index) {
    const Bytes record = insert_rows(index * 0x9E3779B97F4A7C15, 1, 40);
    redo_size += get_changes_size(record);
    annotation_size += load_unaligned<RecordHeader>(record.data()).annotation_size;
  }
  // Half of the slots of an average leaf alone are 370 bytes.
  EXPECT_LT(redo_size / kRowCount, 370);
  EXPECT_LT(annotation_size / kRowCount, 40);
}

TEST_F(TreeStoreTest, AppendedRowsEqualSingleInserts) {
  constexpr size_t kRejectedValueSize = 7;
  std::mt19937_64 random(1);
  std::map<Bytes, Bytes> expected_rows;
  size_t appended_count = 0;
  for (int round = 0; round < 60; ++round) {
    pages_.get_settings().is_sliced = round % 2 == 0;
    // Ascending keys with duplicates and with jumps past the prefix or the fence of a leaf.
    std::vector<std::pair<Bytes, Bytes>> rows(400);
    std::vector<Entry> entries;
    const size_t previous_count = expected_rows.size();
    for (uint64_t number = random() % 30'000; auto& [key, value] : rows) {
      number += random() % 200 == 0 ? uint64_t{1} << 50 : std::min<uint64_t>(random() % 30, 1);
      key = make_key(number);
      value.assign(random() % (random() % 50 == 0 ? 3000 : 60), static_cast<char>('A' + round));
      entries.push_back({key, value});
      expected_rows.emplace(key, value);
    }
    const Bytes record = run_transaction([&] {
      for (size_t index = 0; index < entries.size(); ++index) {
        std::ignore = store_.insert_row(tree_, entries[index].key, entries[index].value);
        size_t count = store_.append_rows(tree_, std::span(entries).subspan(index + 1),
                                          [](ByteSpan value) { return value.size() != kRejectedValueSize; });
        for (appended_count += count; count > 0; --count)
          EXPECT_NE(entries[++index].value.size(), kRejectedValueSize);
      }
    });
    ByteSpan records = record;
    const std::vector<RowChange> changes = decode_row_changes(take_record(records)).value();
    ASSERT_EQ(changes.size(), expected_rows.size() - previous_count);
    for (const RowChange& change : changes) ASSERT_EQ(change.value, expected_rows.at(change.key));
  }
  EXPECT_GT(appended_count, expected_rows.size() / 2);
  run_transaction([&] {
    EXPECT_EQ(count_rows(pages_.get_context()), expected_rows.size());
    for (const auto& [key, value] : expected_rows) ASSERT_EQ(store_.find_value(tree_, key), value);
  });
}

TEST_F(TreeStoreTest, FindsARowWithAnyLeafHint) {
  insert_rows(0, 1000, 1500);
  run_transaction([&] {
    for (uint64_t page_number = 0; page_number < tree_.root.value + kExtentPageCount; ++page_number) {
      store_.set_leaf_hint({PageId{page_number}});
      EXPECT_EQ(store_.find_value(tree_, make_key(page_number)), Bytes(1500, 'v'));
    }
  });
}

TEST_F(TreeStoreTest, ValuesOfAnySizeFillTheirOverflowPages) {
  constexpr size_t kRowCount = 40;
  uint64_t number = 0;
  for (const size_t value_size : {3080, 4060, 4200, 9000}) {
    const size_t initial_page_count = pages_.get_committed_page_count();
    for (size_t index = 0; index < kRowCount; ++index) insert_rows(number++, 1, value_size);
    EXPECT_LE(pages_.get_committed_page_count() - initial_page_count, kRowCount * value_size / 8000 + 2)
        << "value_size=" << value_size;
  }
}

TEST_F(TreeStoreTest, OverwritesAValueOfSeveralChunksInPlace) {
  insert_rows(0, 3, 5000);
  const size_t initial_page_count = pages_.get_committed_page_count();
  const Bytes value = Bytes(2500, 'a') + Bytes(2500, 'b');
  run_transaction([&] { store_.put_row(tree_, make_key(1), value); });
  EXPECT_EQ(pages_.get_committed_page_count(), initial_page_count);
  run_transaction([&] {
    EXPECT_EQ(store_.find_value(tree_, make_key(0)), Bytes(5000, 'v'));
    EXPECT_EQ(store_.find_value(tree_, make_key(1)), value);
    EXPECT_EQ(store_.find_value(tree_, make_key(2)), Bytes(5000, 'v'));
  });
}

TEST_F(TreeStoreTest, StoresAndFreesAValueWithIndirectReferences) {
  Bytes value(16 * kMebibyte + 1, '\0');
  for (size_t index = 0; index < value.size(); ++index) value[index] = static_cast<char>(index % 251);
  std::set<size_t> page_counts;
  for (int round = 0; round < 2; ++round) {
    const Bytes encoded_record = run_transaction([&] { store_.put_row(tree_, "key", value); });
    ByteSpan records = encoded_record;
    EXPECT_TRUE(decode_row_changes(take_record(records)).value().at(0).value == value);
    run_transaction([&] { EXPECT_TRUE(store_.find_value(tree_, "key") == value); });
    run_transaction([&] { EXPECT_TRUE(store_.erase_row(tree_, "key")); }, 1);
    page_counts.insert(pages_.get_committed_page_count());
  }
  EXPECT_EQ(page_counts.size(), 1);
}

TEST_F(TreeStoreTest, ScanPrefetchesBothPagesOfAValueThatSpansTwo) {
  constexpr size_t kRowCount = 2000;
  insert_rows(0, kRowCount, 8000);
  // Without every second row, no row starts in the page where the previous one ends.
  run_transaction([&] {
    for (uint64_t number = 0; number < kRowCount; number += 2) store_.erase_row(tree_, make_key(number));
  });
  SnapshotPageAccess snapshot = open_snapshot();
  TreeStore store(snapshot.get_context());
  size_t total_size = 0;
  for (TreeCursor cursor(store, tree_, {}); cursor.advance_row();)
    total_size += cursor.read_value().value_or("").size();
  EXPECT_EQ(total_size, kRowCount / 2 * 8000);
  EXPECT_LT(fetch_count_, kRowCount / 20);
}

TEST_F(TreeStoreTest, QueueReusesPagesThatAnotherStreamFrees) {
  constexpr uint64_t kBatchSize = 3000;
  size_t settled_page_count = 0;
  for (uint64_t batch = 0; batch < 40; ++batch) {
    insert_rows(batch * kBatchSize, kBatchSize, batch % 2 == 0 ? 1000 : 1500, 1);
    run_transaction([&] {
      TreeCursor cursor(store_, tree_, {.upper = make_key(batch * kBatchSize)});
      while (cursor.advance_row()) store_.erase_row(tree_, cursor.get_key());
    });
    if (batch == 3) settled_page_count = pages_.get_committed_page_count();
  }
  EXPECT_LE(pages_.get_committed_page_count(), settled_page_count + 5);
}

TEST_F(TreeStoreTest, DroppedExtentsReturnToTheirHomeStreams) {
  // More extents than one allocation page lists.
  constexpr size_t kPageCount = 1200 * kExtentPageCount;
  const auto allocate_pages = [&](StreamIndex stream) {
    std::set<uint64_t> page_numbers;
    run_transaction(
        [&] {
          auto allocator = PageAllocator::open_state(pages_.get_context(), tree_, stream);
          for (size_t index = 0; index < kPageCount; ++index) {
            const PageId page_id = allocator->allocate_page().value();
            ASSERT_EQ(get_home_stream(page_id, kStreamCount), stream);
            ASSERT_TRUE(page_numbers.insert(page_id.value).second);
          }
        },
        stream);
    return *page_numbers.rbegin() / kExtentPageCount;
  };
  const uint64_t last_extent = allocate_pages(1);
  for (int round = 0; round < 2; ++round) {
    const Bytes record = run_transaction([&] { store_.drop_tree(tree_); }, 2);
    EXPECT_LT(get_changes_size(record), 32 * kPageCount / kExtentPageCount);
    run_transaction([&] { tree_ = store_.create_tree(); });
    EXPECT_EQ(allocate_pages(1), last_extent);
  }
}

TEST_F(TreeStoreTest, SchemaChangeReachesTheGuardOfEveryStream) {
  run_transaction([&] { EXPECT_EQ(store_.get_catalog_version_id(), 0); });
  run_transaction([&] { store_.bump_catalog_version_id(); });
  std::set<uint64_t> stamps;
  for (StreamIndex index = 0; index < kStreamCount; ++index) {
    run_transaction([&] { stamps.insert(store_.get_catalog_version_id().value()); }, index);
  }
  ASSERT_EQ(stamps.size(), 1);
  EXPECT_NE(*stamps.begin(), 0);
}

TEST_F(TreeStoreTest, RejectsAnOversizedKey) {
  run_transaction([&] { EXPECT_THROW(store_.put_row(tree_, Bytes(kMaxKeySize + 1, 'k'), ""), TreeError); });
}

TEST_F(TreeStoreTest, ReportsALostLeafInsteadOfAMissingRow) {
  insert_rows(0, 1000, 100);
  const PageId leaf_id = find_node(pages_.get_context(), tree_, {make_key(500)}).page_id;
  filter_page_ = [&](PageId page_id, SnapshotPage& page) {
    if (page_id == leaf_id) page = {};
    return true;
  };
  SnapshotPageAccess snapshot = open_snapshot();
  EXPECT_THROW(std::ignore = TreeStore(snapshot.get_context()).find_value(tree_, make_key(500)), TreeError);
  EXPECT_THROW(count_rows(snapshot.get_context()), TreeError);
}

TEST_F(TreeStoreTest, ScanSkipsMissingLeavesAndRequestsThemAll) {
  insert_rows(0, 1000, 100);
  filter_page_ = [&](PageId page_id, SnapshotPage&) { return page_id == tree_.root; };
  SnapshotPageAccess snapshot = open_snapshot();
  EXPECT_EQ(count_rows(snapshot.get_context(), {make_key(100), make_key(400)}), 0);
  std::vector<PageId> expected_pages;
  for (uint64_t number = 100; number < 400; ++number) {
    const PageId page_id = find_node(pages_.get_context(), tree_, {make_key(number)}).page_id;
    if (expected_pages.empty() || expected_pages.back() != page_id) expected_pages.push_back(page_id);
  }
  EXPECT_EQ(snapshot.get_missing_pages(), expected_pages);
}

TEST_F(TreeStoreTest, RangeDeleteFindsItsMissingLeavesInFewExecutions) {
  insert_rows(0, 30'000, 100);
  pages_.get_settings().missing_probability = 1;
  const size_t initial_execution_count = pages_.get_execution_count();
  run_transaction([&] {
    TreeCursor cursor(store_, tree_, {});
    while (cursor.advance_row()) store_.erase_row(tree_, cursor.get_key());
  });
  // The rows fill about 450 leaves.
  EXPECT_LE(pages_.get_execution_count() - initial_execution_count, 15);
  SnapshotPageAccess snapshot = open_snapshot();
  EXPECT_EQ(count_rows(snapshot.get_context()), 0);
}

TEST_F(TreeStoreTest, LeafRequestFindsEveryMissingLeaf) {
  insert_rows(0, 20'000, 100);
  filter_page_ = [](PageId, SnapshotPage& page) { return Node(page.page).get_level() != 0; };
  const std::array keys{make_key(0), make_key(9'000), make_key(19'999)};
  std::vector<RowAddress> rows;
  std::vector<PageId> expected_pages;
  for (const Bytes& key : keys) {
    rows.push_back({tree_, key});
    expected_pages.push_back(find_node(pages_.get_context(), tree_, {key}).page_id);
  }
  SnapshotPageAccess snapshot = open_snapshot();
  EXPECT_TRUE(request_leaves(snapshot, rows));
  EXPECT_EQ(snapshot.get_missing_pages(), expected_pages);
}

TEST_F(TreeStoreTest, LeafRequestPredictsEverySplit) {
  insert_rows(0, 1, 20);
  size_t prediction_count = 0;
  for (uint64_t number = 1; number < 2000; ++number) {
    const Bytes key = make_key(number);
    std::array rows{RowAddress{tree_, key, true}};
    const bool is_split_predicted = !request_leaves(pages_, rows);
    const size_t page_count = pages_.get_committed_page_count();
    insert_rows(number, 1, 20);
    EXPECT_TRUE(is_split_predicted || pages_.get_committed_page_count() == page_count) << "number=" << number;
    prediction_count += is_split_predicted ? 1 : 0;
  }
  EXPECT_LT(prediction_count, 40);
}

TEST_F(TreeStoreTest, SnapshotDependsOnlyOnTheLeavesThatItReads) {
  insert_rows(0, 1000, 100);
  run_transaction([&] { store_.put_row(tree_, make_key(0), "first"); }, 1);
  run_transaction([&] { store_.put_row(tree_, make_key(999), "last"); }, 2);
  SnapshotPageAccess snapshot = open_snapshot();
  EXPECT_EQ(TreeStore(snapshot.get_context()).find_value(tree_, make_key(0)), "first");
  EXPECT_EQ(snapshot.get_dependencies(), (ScnVector{{Scn{}, Scn{3}}}));
}

TEST_F(TreeStoreTest, SnapshotKeepsItsWritesPrivate) {
  insert_rows(0, 10, 100);
  SnapshotPageAccess snapshot = open_snapshot();
  TreeStore store(snapshot.get_context());
  for (uint64_t number = 10; number < 1000; ++number)
    store.put_row(tree_, make_key(number), Bytes(number * 2, 'v'));
  EXPECT_EQ(count_rows(snapshot.get_context()), 1000);
  SnapshotPageAccess other_snapshot = open_snapshot();
  EXPECT_EQ(count_rows(other_snapshot.get_context()), 10);
}

TEST_F(TreeStoreTest, LongSnapshotScanPrefetchesWithBoundedMemory) {
  insert_rows(0, 20'000, 1000);
  insert_rows(20'000, 5000, 4060);
  for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kReverse}) {
    fetch_count_ = 0;
    SnapshotPageAccess snapshot = open_snapshot();
    TreeStore store(snapshot.get_context());
    size_t total_size = 0;
    for (TreeCursor cursor(store, tree_, {}, direction); cursor.advance_row();) {
      total_size += std::ranges::count(cursor.read_value().value(), 'v');
      ASSERT_LT(snapshot.get_shared_page_count(), 4 * SnapshotPageAccess::kGenerationPageCount);
    }
    EXPECT_EQ(total_size, 20'000 * 1000 + 5000 * 4060);
    EXPECT_LT(fetch_count_, pages_.get_committed_page_count() / 20);
  }
}

TEST(AnnotationTest, RejectsTruncatedInput) {
  MemoryPages pages({});
  const Bytes encoded_record = pages.run_transaction(
      0, [&] { TreeStore(pages.get_context()).put_row(kCatalogTree, "key", Bytes(2000, 'v')); });
  ByteSpan records = encoded_record;
  const Record record = take_record(records);
  EXPECT_FALSE(decode_row_changes({record.header, {}, record.annotation}));
  for (size_t size = 1; size < record.annotation.size(); ++size) {
    EXPECT_FALSE(decode_row_changes({record.header, record.changes, record.annotation.substr(0, size)}));
  }
}

}  // namespace
}  // namespace redoguard
