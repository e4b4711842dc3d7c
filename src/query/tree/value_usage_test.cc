#include "query/tree/value_usage.h"

#include <endian.h>
#include <gtest/gtest.h>

#include "query/tree/descent.h"
#include "query/tree/page_allocator.h"
#include "query/tree/restructuring.h"
#include "query/tree/subtransaction.h"
#include "query/tree/testing/memory_pages.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

class ValueUsageTest : public testing::Test {
 protected:
  TreeId create_tree() {
    TreeId tree;
    pages_.run_transaction(1, [&] { tree = TreeStore(run_).create_tree(); });
    return tree;
  }

  // Joins windows of one leaf.
  UsageWindow read_all_windows() {
    UsageWindow total;
    while (total.end != kEndOfStreams) {
      UsageWindow window;
      pages_.run_transaction(0, [&] { window = read_value_usage(run_, total.end, 1); });
      EXPECT_GT(window.end, total.end);
      total.usage.merge(window.usage);
      std::ranges::copy(window.obsolete_keys, std::back_inserter(total.obsolete_keys));
      total.end = window.end;
    }
    return total;
  }

  void count_references(StreamIndex stream, const TreeId& tree, std::span<const ValueReference> references,
                        int delta) {
    pages_.run_transaction(stream, [&] {
      for (const ValueReference& reference : references) count_value_usage(run_, tree, reference, delta);
    });
    for (const ValueReference& reference : references) add_value_usage(expected_, tree, reference, delta);
  }

  std::vector<ValueReference> generate_references(size_t count) {
    std::vector<ValueReference> references(count);
    for (ValueReference& reference : references) {
      reference = {{static_cast<StreamIndex>(random_() % 4), {random_() % (1000 * kGibibyte)}}, 4000};
    }
    return references;
  }

  TreeId get_counter_tree(StreamIndex stream) {
    return load_field<TreeId>(pages_.get_committed_page({get_guard_page(stream).value + 32})->page, 16);
  }

  // Adds a counter to the tree of `stream` as release 0.7.0 did, unless the leaf has one for that key.
  void insert_counter_with_buckets(StreamIndex stream, const TreeId& tree, const ValueReference& reference) {
    const StreamRange granule = get_granule(reference.position);
    const std::array<uint64_t, 3> words{htobe64(uint64_t{granule.stream} << 56 | granule.start.value),
                                        htobe64(tree.stamp), htobe64(tree.root.value)};
    const int64_t size = reference.size;
    const Entry entry{get_object_bytes(words), get_object_bytes(size)};
    const TreeId counter_tree = get_counter_tree(stream);
    bool is_inserted = false;
    pages_.run_transaction(stream, [&] {
      is_inserted = !find_node(run_, counter_tree, {entry.key}).position.is_found;
      if (is_inserted) insert_with_splits(run_, counter_tree, entry, /*forms_buckets=*/true);
    });
    if (is_inserted) add_value_usage(expected_, tree, reference, 1);
  }

  size_t count_bucket_heads(StreamIndex stream) {
    size_t head_count = 0;
    pages_.run_transaction(stream, [&] {
      head_count = 0;
      for (std::optional<ByteSpan> key = ByteSpan(); key;) {
        const Page* page = find_node(run_, get_counter_tree(stream), {*key}).page;
        if (page == nullptr) return;
        head_count += Node(*page).is_bucket_head() ? 1 : 0;
        key = Node(*page).get_upper_fence();
      }
    });
    return head_count;
  }

  MemoryPages pages_{{.has_outdated_hints = true, .missing_probability = 0.2}};
  const RunContext& run_ = pages_.get_context();
  std::mt19937_64 random_{1};
  ValueUsage expected_;
};

TEST(GranuleTest, GranulesPartitionAStream) {
  size_t granule_count = 0;
  for (RedoOffset offset; offset.value < 1024 * kGibibyte; ++granule_count) {
    const StreamRange granule = get_granule({0, offset});
    ASSERT_EQ(granule.start, offset);
    ASSERT_EQ(get_granule({0, {granule.end.value - 1}}), granule);
    offset = granule.end;
  }
  EXPECT_LT(granule_count, 40'000);
}

TEST_F(ValueUsageTest, SlicedRunCountsOnlyCommittedSubtransactions) {
  pages_.get_settings().is_sliced = true;
  const TreeId tree = create_tree();
  const std::vector<ValueReference> references = generate_references(9);
  pages_.run_transaction(0, [&] {
    for (size_t index = 0; index < references.size(); ++index) {
      std::optional<Subtransaction> subtransaction;
      if (index % 3 != 0) subtransaction.emplace(run_);
      count_value_usage(subtransaction ? subtransaction->get_context() : run_, tree, references[index], 1);
      if (index % 3 == 1) subtransaction->commit_changes();
    }
  });
  for (size_t index = 0; index < references.size(); ++index) {
    if (index % 3 != 2) add_value_usage(expected_, tree, references[index], 1);
  }
  EXPECT_EQ(read_all_windows().usage, expected_);
}

TEST_F(ValueUsageTest, CountsAValueInEachGranuleThatItSpans) {
  const TreeId tree = create_tree();
  const ValueReference reference{{2, {kMinGranuleSize - 10}}, kMinGranuleSize + 30};
  count_references(0, tree, {&reference, 1}, 2);
  const ValueUsage expected{{{{2, {0}}, tree.stamp, tree.root}, 20},
                            {{{2, {kMinGranuleSize}}, tree.stamp, tree.root}, 2 * kMinGranuleSize},
                            {{{2, {2 * kMinGranuleSize}}, tree.stamp, tree.root}, 40}};
  EXPECT_EQ(read_all_windows().usage, expected);
}

TEST_F(ValueUsageTest, AnotherValueInTheSameGranuleChangesOneCounter) {
  const TreeId tree = create_tree();
  const auto count_value = [&] { count_value_usage(run_, tree, {{1, {100}}, 4000}, 1); };
  pages_.run_transaction(0, count_value);
  EXPECT_LE(pages_.run_transaction(0, count_value).size(), sizeof(RecordHeader) + 40);
}

TEST_F(ValueUsageTest, SumsTheCountersOfAllStreamsAndErasesObsoleteOnes) {
  const std::array trees{create_tree(), create_tree(), create_tree()};
  for (size_t round = 0; round < 24; ++round) {
    pages_.get_settings().is_sliced = round % 5 == 0;
    const std::vector<ValueReference> references = generate_references(1000);
    count_references(random_() % 4, trees[round % 3], references, 1);
    count_references(random_() % 4, trees[round % 3], std::span(references).first(600), -1);
  }
  EXPECT_EQ(read_all_windows().usage, expected_);

  pages_.run_transaction(2, [&] { TreeStore(run_).drop_tree(trees[0]); });
  absl::erase_if(expected_, [&](const auto& entry) { return entry.first.get_tree() == trees[0]; });
  EXPECT_EQ(read_all_windows().usage, expected_);
  const TreeId successor = create_tree();
  ASSERT_EQ(successor.root, trees[0].root);
  count_references(3, successor, generate_references(10), 1);

  const UsageWindow before = read_all_windows();
  ASSERT_FALSE(before.obsolete_keys.empty());
  pages_.run_transaction(3, [&] {
    for (const UsageKey& key : before.obsolete_keys) erase_obsolete_counters(run_, key);
    for (const auto& [live_key, size] : before.usage) erase_obsolete_counters(run_, live_key);
  });
  const UsageWindow after = read_all_windows();
  EXPECT_EQ(after.usage, expected_);
  EXPECT_TRUE(after.obsolete_keys.empty());
}

TEST_F(ValueUsageTest, ScatteredCountersFormNoBucketsAndStayVisible) {
  pages_.get_settings().max_plain_leaf_count = 8;
  pages_.get_settings().missing_probability = 0;
  const TreeId tree = create_tree();
  for (size_t round = 0; round < 400; ++round) count_references(0, tree, generate_references(100), 1);
  EXPECT_EQ(count_bucket_heads(0), 0);
  const PageId directory_id{get_guard_page(0).value + 32};
  EXPECT_EQ(find_counter_tree_stamp(directory_id, pages_.get_committed_page(directory_id)->page),
            get_counter_tree(0).stamp);
  EXPECT_TRUE(read_all_windows().usage == expected_);
}

TEST_F(ValueUsageTest, SumsRepeatedKeysInTheBucketsOfAnEarlierRelease) {
  pages_.get_settings().max_plain_leaf_count = 8;
  pages_.get_settings().missing_probability = 0;
  const std::array trees{create_tree(), create_tree()};
  count_references(0, trees[0], generate_references(2000), 1);
  std::vector<ValueReference> references = generate_references(8000);
  for (ValueReference& reference : references)
    reference.position.offset = get_granule(reference.position).start;
  for (size_t round = 0; round < 5; ++round) {
    for (const ValueReference& reference : references) insert_counter_with_buckets(0, trees[1], reference);
  }
  ASSERT_GT(count_bucket_heads(0), 0);
  pages_.get_settings().missing_probability = 0.2;
  EXPECT_TRUE(read_all_windows().usage == expected_);

  count_references(0, trees[1], std::span(references).first(2000), -1);
  count_references(1, trees[1], std::span(references).last(2000), -1);
  EXPECT_TRUE(read_all_windows().usage == expected_);
  pages_.run_transaction(2, [&] { TreeStore(run_).drop_tree(trees[1]); });
  absl::erase_if(expected_, [&](const auto& entry) { return entry.first.get_tree() == trees[1]; });
  const std::vector<UsageKey> obsolete_keys = read_all_windows().obsolete_keys;
  pages_.run_transaction(3, [&] {
    for (const UsageKey& key : obsolete_keys) erase_obsolete_counters(run_, key);
  });
  const UsageWindow after = read_all_windows();
  EXPECT_TRUE(after.usage == expected_);
  EXPECT_TRUE(after.obsolete_keys.empty());
}

TEST_F(ValueUsageTest, ASlicedRunChangesCountersOnlyAtItsCommit) {
  struct RolledBack {};
  const TreeId tree = create_tree();
  pages_.get_settings().is_sliced = true;
  const auto count_and_roll_back = [&] {
    count_value_usage(run_, tree, {{1, {100}}, 4000}, 1);
    EXPECT_TRUE(read_value_usage(run_).usage.empty());
    throw RolledBack{};
  };
  EXPECT_THROW(pages_.run_transaction(0, count_and_roll_back), RolledBack);
  count_references(0, tree, generate_references(3), 1);
  EXPECT_EQ(read_all_windows().usage, expected_);
}

}  // namespace
}  // namespace redoguard
