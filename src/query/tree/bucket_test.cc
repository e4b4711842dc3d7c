#include <gtest/gtest.h>

#include <map>

#include "query/tree/annotation.h"
#include "query/tree/bucket_directory.h"
#include "query/tree/page_allocator.h"
#include "query/tree/testing/memory_pages.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

struct TreeShape {
  size_t plain_leaf_count = 0;
  size_t bucket_count = 0;
  size_t section_count = 0;
  size_t max_section_count = 0;  // Of one bucket.
  size_t row_page_count = 0;
  size_t row_count = 0;
  std::set<PageId> page_ids;
};

// Counts the row pages that a run reads.
class RowPageCounter final : public PageAccess {
 public:
  explicit RowPageCounter(const RunContext& run)
      : pages_(run.pages), context_{*this,       run.values, run.changes,
                                    run.control, run.stream, run.stream_count} {}

  [[nodiscard]] const RunContext& get_context() const { return context_; }
  [[nodiscard]] size_t get_count() const { return count_; }
  // Of the heads and directories that it has read exactly.
  [[nodiscard]] size_t get_shared_page_count() const { return shared_page_count_; }

  const Page* read_page(PageId page_id) override {
    const Page* page = pages_.read_page(page_id);
    count_ += page != nullptr && Node(*page).is_row_page() ? 1 : 0;
    const auto type = page != nullptr ? load_field<PageType>(*page, 0) : PageType::kUnused;
    if (type == PageType::kDirectory || (type == PageType::kNode && Node(*page).is_bucket_head()))
      ++shared_page_count_;
    return page;
  }
  const Page* read_hint(PageId page_id) override { return pages_.read_hint(page_id); }
  const Page* open_page_for_write(PageId page_id) override { return pages_.open_page_for_write(page_id); }
  const Page* format_page(PageId page_id) override { return pages_.format_page(page_id); }
  void write_bytes(PageId page_id, size_t offset, ByteSpan bytes) override {
    pages_.write_bytes(page_id, offset, bytes);
  }
  void prefetch_pages(std::span<const PageId> /*page_ids*/) override {}

 private:
  PageAccess& pages_;
  RunContext context_;
  size_t count_ = 0;
  size_t shared_page_count_ = 0;
};

class BucketTest : public testing::Test {
 protected:
  using Model = std::map<Bytes, Bytes>;

  BucketTest() {
    run_transaction([&] { tree_ = store_.create_tree(); });
  }

  Bytes run_transaction(const std::function<void()>& program) {
    return pages_.run_transaction(random_() % pages_.get_stream_count(), [&] {
      store_.attach_run(pages_.get_context());
      program();
    });
  }

  Bytes draw_key() { return fmt::format("{:016x}", random_()); }
  Bytes draw_value(size_t size) {
    Bytes value = std::to_string(random_());
    value.resize(size, '.');
    return value;
  }

  // Also checks that the annotation has every inserted row, wherever the transaction has moved it.
  void insert_rows(size_t row_count, size_t value_size, const std::function<Bytes()>& make_key,
                   size_t transaction_row_count = 50) {
    for (size_t inserted_count = 0; inserted_count < row_count; inserted_count += transaction_row_count) {
      std::vector<std::pair<Bytes, Bytes>> rows(transaction_row_count);
      for (auto& row : rows) row = {make_key(), draw_value(value_size)};
      const Bytes record = run_transaction([&] {
        for (const auto& [key, value] : rows) EXPECT_TRUE(store_.insert_row(tree_, key, value));
      });
      max_record_size_ = std::max(max_record_size_, record.size());
      ByteSpan records = record;
      const auto changes = decode_row_changes(take_record(records));
      ASSERT_TRUE(changes) << changes.error().message;
      ASSERT_EQ(changes->size(), rows.size());
      for (size_t index = 0; index < rows.size(); ++index)
        ASSERT_EQ((*changes)[index].value, rows[index].second);
      model_.insert(rows.begin(), rows.end());
    }
  }

  void insert_random_rows(size_t row_count, size_t value_size, size_t transaction_row_count = 50) {
    insert_rows(
        row_count, value_size, [this] { return draw_key(); }, transaction_row_count);
  }

  std::vector<Bytes> list_shuffled_keys() {
    std::vector<Bytes> keys;
    for (const auto& [key, value] : model_) keys.push_back(key);
    std::ranges::shuffle(keys, random_);
    return keys;
  }

  void visit_directory(PageId page_id, TreeShape& shape) {
    EXPECT_TRUE(shape.page_ids.insert(page_id).second);
    const BucketDirectory directory =
        DirectoryPage(pages_.get_committed_page(page_id)->page).decode_directory();
    EXPECT_FALSE(directory.sections.empty() && directory.sorted_runs.empty());
    shape.section_count += directory.sections.size();
    shape.max_section_count = std::max(shape.max_section_count, directory.sections.size());
    for (const PageLink& section : directory.sections) visit_directory(section.page_id, shape);
    for (const SortedRun& sorted_run : directory.sorted_runs) {
      for (const PageLink& link : sorted_run.pages) {
        const Node node(pages_.get_committed_page(link.page_id)->page);
        EXPECT_TRUE(node.is_row_page() && node.get_entry_count() > 0 &&
                    shape.page_ids.insert(link.page_id).second);
        ++shape.row_page_count;
        shape.row_count += node.get_entry_count();
      }
    }
  }

  void visit_node(PageId page_id, TreeShape& shape) {
    EXPECT_TRUE(shape.page_ids.insert(page_id).second);
    const Node node(pages_.get_committed_page(page_id)->page);
    if (node.get_level() != 0) {
      for (size_t index = 0; index < node.get_entry_count(); ++index)
        visit_node(node.get_child(index), shape);
      return;
    }
    shape.row_count += node.get_entry_count();
    ++(node.is_bucket_head() ? shape.bucket_count : shape.plain_leaf_count);
    if (node.is_bucket_head()) visit_directory(node.get_directory_id(), shape);
  }

  // Checks the rows in both directions, and that the tree has leaked no page.
  TreeShape check_tree() {
    for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kReverse}) {
      std::vector<std::pair<const Bytes, Bytes>> rows;
      run_transaction([&] {
        rows.clear();
        for (TreeCursor cursor(store_, tree_, {}, direction); cursor.advance_row();)
          rows.emplace_back(cursor.get_key(), cursor.read_value().value_or(""));
      });
      EXPECT_TRUE(direction == ScanDirection::kForward
                      ? std::equal(rows.begin(), rows.end(), model_.begin(), model_.end())
                      : std::equal(rows.rbegin(), rows.rend(), model_.begin(), model_.end()));
    }
    TreeShape shape;
    visit_node(tree_.root, shape);
    EXPECT_EQ(shape.row_count, model_.size());
    const uint64_t last_page = shape.page_ids.rbegin()->value + 8 * kExtentPageCount;
    for (PageId page_id; page_id.value <= last_page; ++page_id.value) {
      const auto type = load_field<PageType>(pages_.get_committed_page(page_id)->page, 0);
      const bool is_in_use =
          type == PageType::kNode || type == PageType::kRows || type == PageType::kDirectory;
      EXPECT_EQ(is_in_use, shape.page_ids.contains(page_id)) << "page_id=" << page_id.value;
    }
    return shape;
  }

  // The row pages that `operation` reads for each of `keys`, on average.
  double measure_row_page_reads(std::span<const Bytes> keys,
                                const std::function<void(TreeStore&, ByteSpan)>& operation) {
    size_t count = 0;
    run_transaction([&] {
      RowPageCounter counter(pages_.get_context());
      for (const Bytes& key : keys) {
        TreeStore store(counter.get_context());
        operation(store, key);
      }
      count = counter.get_count();
    });
    return static_cast<double>(count) / static_cast<double>(keys.size());
  }

  std::mt19937_64 random_{1};
  MemoryPages pages_{{.stream_count = 2, .max_plain_leaf_count = 64}};
  TreeStore store_;
  TreeId tree_;
  Model model_;
  size_t max_record_size_ = 0;
};

TEST_F(BucketTest, NewKeysRarelyReadRowPages) {
  insert_random_rows(100'000, 130);
  const TreeShape shape = check_tree();
  EXPECT_GT(shape.bucket_count, 1);
  // What an insert needs is a small share of the pages.
  EXPECT_LT(shape.page_ids.size() - shape.row_page_count, shape.row_page_count / 15);

  std::vector<Bytes> keys(5000);
  for (Bytes& key : keys) key = draw_key();
  EXPECT_LT(measure_row_page_reads(
                keys, [&](TreeStore& store, ByteSpan key) { EXPECT_FALSE(store.find_value(tree_, key)); }),
            0.12);
  keys = list_shuffled_keys();
  EXPECT_LT(measure_row_page_reads(keys,
                                   [&](TreeStore& store, ByteSpan key) {
                                     EXPECT_FALSE(store.insert_row(tree_, key, "duplicate"));
                                   }),
            1.1);
}

TEST_F(BucketTest, OneInsertWritesAtMostOneSection) {
  insert_random_rows(15'000, 1000, 1);
  EXPECT_GT(check_tree().section_count, 20);
  EXPECT_LT(max_record_size_, 160 * kPageSize);
}

TEST_F(BucketTest, ExistingLeavesAreCombined) {
  pages_.get_settings().max_plain_leaf_count = SIZE_MAX;
  insert_random_rows(20'000, 400);
  const TreeShape plain_shape = check_tree();
  ASSERT_EQ(plain_shape.bucket_count, 0);
  pages_.get_settings().max_plain_leaf_count = 64;
  insert_random_rows(2000, 400);
  const TreeShape shape = check_tree();
  EXPECT_LT(shape.plain_leaf_count + shape.bucket_count, plain_shape.plain_leaf_count / 8);
  EXPECT_LT(shape.page_ids.size(), plain_shape.page_ids.size());
}

TEST_F(BucketTest, IncreasingKeysStayInPlainLeaves) {
  uint64_t number = 0;
  insert_rows(20'000, 200, [&] {
    ++number;
    return fmt::format("{:02}{:08}", number % 16, number);
  });
  // Timestamps of concurrent sessions are out of order by several leaves.
  insert_rows(40'000, 200, [&] { return fmt::format("t{:08}{}", ++number + random_() % 200, draw_key()); });
  EXPECT_EQ(check_tree().bucket_count, 0);
}

TEST_F(BucketTest, NewAscendingRangesInALargeTreeStayInPlainLeaves) {
  pages_.get_settings().max_plain_leaf_count = 4096;
  uint64_t number = 0;
  insert_rows(
      48'000, 1000, [&] { return fmt::format("{:08}", ++number); }, 500);
  insert_rows(20'000, 100, [&] { return fmt::format("00020000-{:03}-{:08}", random_() % 128, ++number); });
  EXPECT_EQ(check_tree().bucket_count, 0);
  insert_rows(4000, 1000, [&] { return fmt::format("{:08}+{}", random_() % 48'000, draw_key()); });
  EXPECT_GT(check_tree().bucket_count, 10);
}

TEST_F(BucketTest, IncreasingKeysLeaveTheirBucket) {
  insert_random_rows(10'000, 400);
  const TreeShape random_shape = check_tree();
  uint64_t number = 0;
  insert_rows(20'000, 400, [&] { return fmt::format("4{:016}", ++number); });
  const TreeShape shape = check_tree();
  EXPECT_LT(shape.row_page_count, random_shape.row_page_count + 50);
  EXPECT_GT(shape.plain_leaf_count, 1000);
}

TEST_F(BucketTest, AscendingBulkInsertLocksNoRowOfItsBucket) {
  insert_random_rows(10'000, 400);
  const TreeShape shape = check_tree();
  pages_.get_settings().is_sliced = true;
  run_transaction([&] { store_.prepare_bulk_insert(tree_, "4g", "6g"); });
  EXPECT_EQ(check_tree().page_ids, shape.page_ids) << "scattered keys must divide no bucket";

  for (const Bytes& prefix : {Bytes("+"), std::next(model_.begin(), 4000)->first, Bytes("g")}) {
    run_transaction([&] {
      RowPageCounter counter(pages_.get_context());
      TreeStore store(counter.get_context());
      store.prepare_bulk_insert(tree_, prefix + "-1000", prefix + "-1001");
      for (int number = 1000; number < 3000; ++number) {
        const Bytes key = fmt::format("{}-{}", prefix, number);
        EXPECT_TRUE(store.insert_row(tree_, key, model_[key] = draw_value(400)));
      }
      EXPECT_EQ(counter.get_count() + counter.get_shared_page_count(), 0) << prefix;
    });
  }
  check_tree();
}

TEST_F(BucketTest, LongSeparatorsAndNarrowRowsFitTheDirectories) {
  insert_random_rows(60'000, 0, 500);
  const Bytes prefix = "7" + Bytes(kMaxKeySize - 17, 'p');
  insert_rows(3000, 1000, [&] { return prefix + draw_key(); });
  insert_random_rows(30'000, 0, 500);
  EXPECT_GT(check_tree().bucket_count, 10);
}

TEST_F(BucketTest, SlicedRunReadsNoHeadOrDirectoryExactlyForRowsInRuns) {
  insert_random_rows(20'000, 100);
  const std::vector<Bytes> old_keys = list_shuffled_keys();
  insert_random_rows(20'000, 100);
  pages_.get_settings().is_sliced = true;
  run_transaction([&] {
    RowPageCounter counter(pages_.get_context());
    TreeStore store(counter.get_context());
    for (const Bytes& key : std::span(old_keys).first(500)) {
      EXPECT_EQ(store.find_value(tree_, key), model_.at(key));
      EXPECT_TRUE(store.erase_row(tree_, key));
    }
    EXPECT_GE(counter.get_count(), 450);
    EXPECT_EQ(counter.get_shared_page_count(), 0);
    EXPECT_EQ(store.find_value(tree_, old_keys[0]), std::nullopt);
  });
}

// The parameter selects outdated hints, missing pages and sliced runs.
class BucketRunTest : public BucketTest, public testing::WithParamInterface<int> {};

TEST_P(BucketRunTest, GrowsAndShrinksLikeAnOrderedMap) {
  MemoryPages::Settings& settings = pages_.get_settings();
  settings.has_outdated_hints = (GetParam() & 1) != 0;
  settings.missing_probability = (GetParam() & 2) != 0 ? 0.1 : 0;
  settings.is_sliced = (GetParam() & 4) != 0;
  settings.max_plain_leaf_count = 8;
  ASSERT_NO_FATAL_FAILURE(insert_random_rows(12'000, 900, 20));
  ASSERT_NO_FATAL_FAILURE(insert_random_rows(1000, 900, settings.missing_probability == 0 ? 1000 : 50));
  settings.missing_probability /= 100;
  EXPECT_GT(check_tree().section_count, 12);

  constexpr size_t kTransactionRowCount = 20;
  const std::vector<Bytes> keys = list_shuffled_keys();
  for (size_t begin = 0; begin < 4000; begin += kTransactionRowCount) {
    const auto changed_keys = std::span(keys).subspan(begin, kTransactionRowCount);
    for (const Bytes& key : changed_keys)
      model_[key] = draw_value(880 + random_() % 3 * 20 + random_() % 2 * 100);
    run_transaction([&] {
      for (const Bytes& key : changed_keys) store_.put_row(tree_, key, model_[key]);
    });
  }
  check_tree();

  run_transaction([&] {
    for (TreeCursor cursor(store_, tree_, {"3", "6"}); cursor.advance_row();)
      store_.erase_row(tree_, cursor.get_key());
  });
  model_.erase(model_.lower_bound("3"), model_.lower_bound("6"));
  ASSERT_NO_FATAL_FAILURE(insert_random_rows(1000, 900, 20));
  check_tree();

  const std::vector<Bytes> remaining_keys = list_shuffled_keys();
  for (size_t begin = 0; begin < remaining_keys.size(); begin += kTransactionRowCount) {
    run_transaction([&] {
      for (size_t index = begin; index < std::min(begin + kTransactionRowCount, remaining_keys.size());
           ++index)
        EXPECT_TRUE(store_.erase_row(tree_, remaining_keys[index]) || pages_.is_incomplete());
    });
  }
  model_.clear();
  EXPECT_LE(check_tree().page_ids.size(), 3);
}

INSTANTIATE_TEST_SUITE_P(Runs, BucketRunTest, testing::Range(0, 8));

}  // namespace
}  // namespace redoguard
