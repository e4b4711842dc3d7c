#include <gtest/gtest.h>

#include <map>

#include "query/tree/annotation.h"
#include "query/tree/leaf_cache.h"
#include "query/tree/leaf_request.h"
#include "query/tree/stored_value.h"
#include "query/tree/subtransaction.h"
#include "query/tree/testing/memory_pages.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

using Rows = std::map<Bytes, Bytes>;
using RowList = std::vector<std::pair<Bytes, Bytes>>;

constexpr uint64_t kPlainSeedCount = 40;

enum class KeyShape { kInteger, kRandomBinary, kLongCommonPrefix, kMixedSize, kCount };

struct Operation {
  enum class Kind { kInsert, kPut, kErase, kFind, kScan, kEraseRange } kind;
  Bytes key;
  Bytes value;
  KeyRange range;
  ScanDirection direction;
  size_t limit;
};

class TreePropertyTest : public testing::TestWithParam<uint64_t> {
 protected:
  size_t draw_below(size_t limit) { return random_() % limit; }

  static bool has_buckets() { return GetParam() >= kPlainSeedCount; }

  Bytes draw_key() {
    const uint64_t number = draw_below(4) == 0 ? ++ascending_number_ : draw_below(3000);
    Bytes digits = fmt::format("{:08}", number);
    std::mt19937 key_random(number);
    switch (static_cast<KeyShape>(GetParam() % static_cast<uint64_t>(KeyShape::kCount))) {
      case KeyShape::kInteger:
        return digits;
      case KeyShape::kRandomBinary: {
        Bytes key(key_random() % 12, '\0');
        for (char& byte : key) byte = "\x00\x01\xFF"[key_random() % 3];
        return key;
      }
      case KeyShape::kLongCommonPrefix:
        return Bytes(kMaxKeySize - digits.size(), '\xFF') + digits;
      default:
        return Bytes(key_random() % 4 * 660, 'k') + digits + Bytes(key_random() % 12, 'z');
    }
  }

  Bytes draw_value() {
    constexpr std::array<size_t, 8> kSizeLimits{1, 9, 9, 200, 200, 1100, 1100, 9000};
    const size_t size = draw_below(500) == 0 ? draw_below(900'000) : draw_below(kSizeLimits[draw_below(8)]);
    Bytes value(draw_below(10) == 0 ? 4060 : size, static_cast<char>(random_()));
    if (has_buckets() && draw_below(4) != 0) value.resize(draw_below(kMaxInlineValueSize));
    for (size_t index = 0; index < value.size(); index += 61) value[index] = static_cast<char>(random_());
    return value;
  }

  Operation draw_operation(bool is_shrinking) {
    using enum Operation::Kind;
    constexpr std::array kGrowing{kInsert, kInsert, kInsert, kPut, kPut, kPut, kErase, kFind, kScan};
    constexpr std::array kShrinking{kInsert, kPut, kErase, kErase, kFind, kScan, kEraseRange};
    Operation operation{
        is_shrinking ? kShrinking[draw_below(kShrinking.size())] : kGrowing[draw_below(kGrowing.size())],
        draw_key(), draw_value()};
    if (draw_below(4) != 0) operation.range.lower = draw_key();
    if (draw_below(4) != 0) operation.range.upper = draw_key();
    operation.direction = draw_below(2) == 0 ? ScanDirection::kForward : ScanDirection::kReverse;
    operation.limit = draw_below(60);
    return operation;
  }

  RowList scan_tree(const Operation& operation) {
    RowList rows;
    TreeCursor cursor(store_, tree_, operation.range, operation.direction);
    while (rows.size() < operation.limit && cursor.advance_row()) {
      rows.emplace_back(cursor.get_key(), cursor.read_value().value_or("missing"));
      if (operation.kind == Operation::Kind::kEraseRange) store_.erase_row(tree_, cursor.get_key());
    }
    return rows;
  }

  RowList scan_model(const Operation& operation) {
    const KeyRange& range = operation.range;
    if (range.upper && *range.upper <= range.lower) return {};
    auto begin = model_.lower_bound(range.lower);
    auto end = range.upper ? model_.lower_bound(*range.upper) : model_.end();
    RowList rows;
    while (begin != end && rows.size() < operation.limit) {
      rows.emplace_back(operation.direction == ScanDirection::kForward ? *begin++ : *--end);
    }
    if (operation.kind == Operation::Kind::kEraseRange) {
      for (const auto& row : rows) model_.erase(row.first);
    }
    return rows;
  }

  // The result is the rows that the operation saw.
  RowList apply_to_tree(const Operation& operation) {
    switch (operation.kind) {
      case Operation::Kind::kInsert:
        return RowList(store_.insert_row(tree_, operation.key, operation.value) ? 0 : 1);
      case Operation::Kind::kPut:
        store_.put_row(tree_, operation.key, operation.value);
        return {};
      case Operation::Kind::kErase:
        return RowList(store_.erase_row(tree_, operation.key) ? 1 : 0);
      case Operation::Kind::kFind: {
        const std::optional<ByteSpan> value = store_.find_value(tree_, operation.key);
        return value ? RowList{{operation.key, Bytes(*value)}} : RowList{};
      }
      default:
        return scan_tree(operation);
    }
  }

  RowList apply_to_model(const Operation& operation) {
    switch (operation.kind) {
      case Operation::Kind::kInsert:
        return RowList(model_.emplace(operation.key, operation.value).second ? 0 : 1);
      case Operation::Kind::kPut:
        model_[operation.key] = operation.value;
        return {};
      case Operation::Kind::kErase:
        return RowList(model_.erase(operation.key));
      case Operation::Kind::kFind: {
        const auto [begin, end] = model_.equal_range(operation.key);
        return {begin, end};
      }
      default:
        return scan_model(operation);
    }
  }

  // Commits each half of `operations` in a nested subtransaction, after a discarded one with all of them.
  void apply_in_subtransactions(std::span<const Operation> operations, std::vector<RowList>& results) {
    const RunContext& run = store_.get_run();
    {
      const Subtransaction discarded(run);
      store_.attach_run(discarded.get_context());
      for (const Operation& operation : operations) apply_to_tree(operation);
      if (operations.size() == 3 && tree_ != kCatalogTree) store_.drop_tree(tree_);
    }
    Subtransaction subtransaction(run);
    store_.attach_run(subtransaction.get_context());
    const size_t direct_count = (operations.size() + 1) / 2;
    for (const Operation& operation : operations.first(direct_count))
      results.push_back(apply_to_tree(operation));
    if (direct_count < operations.size()) apply_in_subtransactions(operations.subspan(direct_count), results);
    subtransaction.commit_changes();
    store_.attach_run(run);
  }

  void apply_annotation(ByteSpan records) {
    ASSERT_TRUE(validate_records(records));
    const auto changes = decode_row_changes(take_record(records));
    ASSERT_TRUE(changes) << changes.error().message;
    for (const RowChange& change : *changes) {
      ASSERT_EQ(change.tree_stamp, tree_.stamp);
      ASSERT_EQ(annotated_rows_.contains(change.key), change.operation != RowOperation::kInsert);
      annotated_rows_[change.key] = change.value.value_or("replaced");
      if (change.operation == RowOperation::kDelete) annotated_rows_.erase(change.key);
    }
  }

  void run_operations(const std::vector<Operation>& operations) {
    std::vector<RowList> actual_results;
    apply_annotation(pages_.run_transaction(draw_below(pages_.get_stream_count()), [&] {
      store_.attach_run(pages_.get_context());
      actual_results.clear();
      std::vector<RowAddress> rows;
      rows.reserve(operations.size());
      for (const Operation& operation : operations) rows.push_back({tree_, operation.key});
      if (operations.size() % 2 == 0 && request_leaves(pages_, rows) && pages_.is_incomplete()) return;
      if (uses_subtransactions_) return apply_in_subtransactions(operations, actual_results);
      for (const Operation& operation : operations) {
        store_.set_leaf_hint(rows[actual_results.size()].leaf);
        actual_results.push_back(apply_to_tree(operation));
      }
    }));
    for (size_t index = 0; index < operations.size(); ++index) {
      ASSERT_TRUE(actual_results[index] == apply_to_model(operations[index]))
          << "kind=" << static_cast<int>(operations[index].kind);
    }
  }

  void replace_tree() {
    const TreeId old_tree = tree_;
    pages_.run_transaction(draw_below(pages_.get_stream_count()), [&] {
      store_.attach_run(pages_.get_context());
      if (old_tree != kCatalogTree) store_.drop_tree(old_tree);
      tree_ = store_.create_tree();
      store_.put_row(tree_, "key", "value");
      store_.erase_row(tree_, "key");
    });
    model_.clear();
    annotated_rows_.clear();
  }

  void run_phases(int transaction_count) {
    for (int phase = 0; phase < 8; ++phase) {
      for (int transaction = 0; transaction < transaction_count; ++transaction) {
        std::vector<Operation> operations(1 + draw_below(12));
        for (Operation& operation : operations) operation = draw_operation(phase % 4 == 2);
        ASSERT_NO_FATAL_FAILURE(run_operations(operations));
      }
      ASSERT_NO_FATAL_FAILURE(run_operations({{.kind = Operation::Kind::kScan, .limit = SIZE_MAX}}));
      ASSERT_TRUE(annotated_rows_ == model_);
      if (phase == 3 || phase == 6) replace_tree();
    }
  }

  bool uses_subtransactions_ = false;
  std::mt19937_64 random_{GetParam()};
  MemoryPages pages_{{.stream_count = static_cast<StreamIndex>(1 + GetParam() % 5),
                      .has_outdated_hints = GetParam() % 3 != 0,
                      .missing_probability = GetParam() % 7 < 4 ? 0.3 : 0,
                      .random_seed = GetParam(),
                      .is_sliced = has_buckets() ? GetParam() >= 47 : GetParam() >= 24,
                      .max_plain_leaf_count = has_buckets() ? 2 : SIZE_MAX}};
  LeafCache leaf_cache_;
  TreeStore store_;
  TreeId tree_ = kCatalogTree;
  Rows model_;
  Rows annotated_rows_;
  uint64_t ascending_number_ = 3000;
};

TEST_P(TreePropertyTest, MatchesOrderedMap) { run_phases(250); }

TEST_P(TreePropertyTest, MatchesOrderedMapWithALeafCache) {
  pages_.get_settings().is_sliced = false;
  store_.set_leaf_cache(&leaf_cache_);
  run_phases(60);
}

TEST_P(TreePropertyTest, MatchesOrderedMapInSubtransactions) {
  uses_subtransactions_ = true;
  run_phases(25);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TreePropertyTest, testing::Range<uint64_t>(0, kPlainSeedCount));
INSTANTIATE_TEST_SUITE_P(SeedsWithBuckets, TreePropertyTest,
                         testing::Range<uint64_t>(kPlainSeedCount + 3, 50));

}  // namespace
}  // namespace redoguard
