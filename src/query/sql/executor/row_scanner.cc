#include <algorithm>

#include "query/sql/executor/hidden_changes.h"
#include "query/sql/executor/key_combinations.h"
#include "query/sql/executor/lock_decisions.h"
#include "query/sql/executor/value_prefetcher.h"
#include "query/sql/table/index_entry.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/types/array.h"
#include "query/tree/bucket_hints.h"

namespace redoguard::sql {
namespace {

// An index scan looks up its rows in batches that grow, because the statement may stop at any row.
constexpr size_t kMinRowBatchSize = 2;
constexpr size_t kMaxRowBatchSize = 512;
constexpr size_t kMaxKeyBatchSize = 4096;

using KeyList = absl::InlinedVector<Bytes, 2>;

// Returns false for a NULL that no key matches.
bool append_key_part(const RowSource& source, size_t position, Value value, Bytes& key) {
  if (value.is_null() && !source.is_null_key[position]) return false;
  const IndexColumn& column = source.key_columns[position];
  const TypeId type = source.table->columns[column.column_index].type.id;
  if (source.is_index_column(position)) {
    append_sort_key(type, value, column.order, key);
  } else {
    append_key_value(type, value, key);
  }
  return true;
}

// Of an array it uses the first element.
bool append_key_column(const Execution& execution, const RowSource& source, size_t position,
                       const Expression& expression, Bytes& key) {
  Value value = execution.evaluate_expression(expression);
  if (is_array_type(expression.type.id)) {
    ByteSpan elements = value.get_bytes();
    value = elements.empty() ? Value() : take_encoded_value(get_element_type(expression.type.id), elements);
  }
  return append_key_part(source, position, value, key);
}

// The scan_ and visit_ methods return false once the visitor has.
class RowScanner {
 public:
  RowScanner(Execution& execution, const RowSource& source, absl::FunctionRef<bool(ByteSpan)> visit_row)
      : execution_(execution),
        buffers_(execution.buffers),
        table_(*source.table),
        source_(source),
        visit_row_(visit_row),
        row_(buffers_.row.data() + source.first_register),
        changes_(execution.query != nullptr ? execution.query->find_changed_rows(source.table_index)
                                            : nullptr) {}

  void scan_table() {
    if (source_.is_single_key && execution_.precomputed_key) {
      visit_key(*execution_.precomputed_key);
    } else if (source_.is_single_key) {
      if (encode_first_key(execution_, source_)) visit_key(execution_.get_key_buffer());
    } else if (source_.has_unique_keys) {
      scan_unique_keys();
    } else if (source_.index != nullptr) {
      scan_index();
    } else {
      ValuePrefetcher prefetcher(execution_, source_);
      visit_prefixes([&](const Bytes& prefix) { return scan_prefix(prefix, prefetcher); });
    }
  }

  bool visit_ranges(absl::FunctionRef<bool(const KeyRange&)> visit_range) const {
    return visit_prefixes([&](const Bytes& prefix) {
      const std::optional<KeyRange> range = compute_range(prefix);
      return !range || visit_range(*range);
    });
  }

 private:
  // Calls `visit_prefix` for the distinct combinations of the leading key columns' values, in scan order.
  bool visit_prefixes(absl::FunctionRef<bool(const Bytes&)> visit_prefix) const {
    KeyCombinations combinations(source_.key_values.size(), source_.is_reverse);
    Bytes key;
    for (size_t position = 0; position < source_.key_values.size(); ++position) {
      const auto add_value = [&](Value value) {
        execution_.add_cost(WorkMeter::kRowCost);
        key.clear();
        if (append_key_part(source_, position, value, key)) combinations.add_value(position, key);
      };
      for (const Expression& expression : source_.key_values[position]) {
        const Value value = execution_.evaluate_expression(expression);
        if (!is_array_type(expression.type.id)) {
          add_value(value);
          continue;
        }
        for (ByteSpan elements = value.get_bytes(); !elements.empty();)
          add_value(take_encoded_value(get_element_type(expression.type.id), elements));
      }
    }
    while (combinations.take_next_key(key)) {
      if (!visit_prefix(key)) return false;
    }
    return true;
  }

  // nullopt if no key can be in the range.
  [[nodiscard]] std::optional<KeyRange> compute_range(const Bytes& prefix) const {
    KeyRange range{prefix};
    if (source_.excludes_nulls)
      range.lower += get_null_marker(false, source_.key_columns[source_.key_values.size()].order);
    range.upper = get_prefix_end(range.lower);
    for (const KeyBound& bound : source_.bounds) {
      execution_.add_cost(WorkMeter::kRowCost + prefix.size());
      std::optional<Bytes> limit = prefix;
      if (!append_key_column(execution_, source_, source_.key_values.size(), bound.value, *limit))
        return std::nullopt;
      if (bound.comparison == kGreater || bound.comparison == (kLess | kEqual))
        limit = get_prefix_end(std::move(*limit));
      if ((bound.comparison & kGreater) != 0) {
        if (!limit) return std::nullopt;
        range.lower = std::max(range.lower, *limit);
      } else if ((bound.comparison & kLess) != 0 && limit && (!range.upper || *limit < *range.upper)) {
        range.upper = std::move(limit);
      }
    }
    if (range.upper && range.lower >= *range.upper) return std::nullopt;
    return range;
  }

  bool scan_prefix(const Bytes& prefix, ValuePrefetcher& prefetcher) {
    execution_.start_row();
    const std::optional<KeyRange> range = compute_range(prefix);
    if (!range) return true;
    TreeCursor cursor(buffers_.store, table_.tree, *range, get_direction());
    prefetcher.start_range(*range);
    while (cursor.advance_row()) {
      execution_.start_row();
      prefetcher.prepare_row(cursor.get_key());
      if (is_skipped_by_lock(cursor.get_key()) || !load_read_columns(cursor)) continue;
      if (!visit_loaded_row(cursor.get_key())) return false;
      prefetcher.finish_row();
    }
    return true;
  }

  [[nodiscard]] bool is_skipped_by_lock(ByteSpan key) const {
    const ExecutionContext& context = execution_.context;
    return source_.skip_locked_strength && context.lock_decisions != nullptr &&
           context.lock_decisions->is_row_skipped(
               source_.omits_unavailable_rows ? context.lock_observer : nullptr, table_, key,
               *source_.skip_locked_strength);
  }

  // Returns false if an overflow page is missing.
  bool load_read_columns(TreeCursor& cursor) {
    if (source_.reads_key) decode_row_key(table_, cursor.get_key(), *execution_.row_arena, row_);
    if (source_.value_column_count == 0) return true;
    const std::optional<ByteSpan> value = cursor.read_value();
    if (!value) return false;
    execution_.add_cost(value->size() / 2);
    decode_value(*value);
    return true;
  }

  void decode_value(ByteSpan value) {
    if (execution_.frame == nullptr) {
      buffers_.row_value = value;
    } else {
      value = execution_.frame->value.assign(value);
    }
    decode_row_value(table_, value, *execution_.row_arena, execution_.get_loader(source_.table_index), row_,
                     source_.value_column_count);
  }

  // Calls `visit_address` for each of `keys`, with the hint for its leaf in `tree`.
  bool locate_keys(const TreeId& tree, std::span<const Bytes> keys,
                   absl::FunctionRef<bool(const RowAddress&)> visit_address) {
    std::vector<RowAddress>& rows =
        execution_.frame != nullptr ? execution_.frame->addresses : buffers_.row_addresses;
    for (; !keys.empty(); keys = keys.subspan(rows.size())) {
      rows.clear();
      for (const Bytes& key : keys.first(std::min(keys.size(), kLeafRequestGroupSize)))
        rows.push_back({tree, key});
      request_existing_rows(buffers_.store.get_run(), rows);
      for (const RowAddress& row : rows) {
        execution_.start_row();
        if (!visit_address(row)) return false;
      }
    }
    return true;
  }

  bool visit_keys(std::span<const Bytes> keys) {
    ValuePrefetcher prefetcher(execution_, source_);
    prefetcher.start_keys(keys);
    return locate_keys(table_.tree, keys, [&](const RowAddress& row) {
      prefetcher.prepare_row(row.key);
      buffers_.store.set_leaf_hint(row.leaf);
      if (!load_row(row.key)) {
        if (source_.index != nullptr) report_index_mismatch(buffers_.store.get_run(), *source_.index);
        return true;
      }
      // A range scan of an index has already asked.
      if (!(source_.has_unique_keys && is_skipped_by_lock(row.key)) && !visit_loaded_row(row.key))
        return false;
      prefetcher.finish_row();
      return true;
    });
  }

  void scan_unique_keys() {
    KeyList keys;
    const auto add_key = [&](const Bytes& key) {
      if (key.size() <= kMaxKeySize) keys.push_back(key);
      return keys.size() < kMaxKeyBatchSize || visit_unique_keys(std::exchange(keys, {}));
    };
    if (visit_prefixes(add_key)) visit_unique_keys(std::move(keys));
  }

  bool visit_unique_keys(KeyList keys) {
    if (source_.index != nullptr) {
      locate_keys(source_.index->tree, std::exchange(keys, {}), [&](const RowAddress& entry) {
        buffers_.store.set_leaf_hint(entry.leaf);
        if (const std::optional<ByteSpan> key = find_indexed_row_key(buffers_.store, entry.tree, entry.key))
          keys.emplace_back(*key);
        return true;
      });
    }
    return visit_keys(keys);
  }

  void scan_index() {
    std::vector<Bytes> keys;
    size_t batch_size = kMinRowBatchSize;
    const auto scan_entries = [&](const Bytes& prefix) {
      execution_.start_row();
      const std::optional<KeyRange> range = compute_range(prefix);
      if (!range) return true;
      for (TreeCursor cursor(buffers_.store, source_.index->tree, *range, get_direction());
           cursor.advance_row();) {
        const std::optional<ByteSpan> value = cursor.read_value();
        if (!value) continue;
        const ByteSpan key = get_indexed_row_key(cursor.get_key(), *value);
        if (is_skipped_by_lock(key)) {
          execution_.add_cost(WorkMeter::kRowCost);
          continue;
        }
        keys.emplace_back(key);
        if (keys.size() < batch_size) continue;
        if (!visit_keys(keys)) return false;
        keys.clear();
        batch_size = std::min(4 * batch_size, kMaxRowBatchSize);
      }
      return true;
    };
    if (visit_prefixes(scan_entries)) visit_keys(keys);
  }

  [[nodiscard]] ScanDirection get_direction() const {
    return source_.is_reverse ? ScanDirection::kReverse : ScanDirection::kForward;
  }

  void visit_key(ByteSpan key) {
    execution_.start_row();
    if (load_row(key) && !is_skipped_by_lock(key)) visit_loaded_row(key);
  }

  // Returns false if no row has `key`.
  bool load_row(ByteSpan key) {
    const std::optional<ByteSpan> value =
        key.size() <= kMaxKeySize ? buffers_.store.find_value(table_.tree, key) : std::nullopt;
    if (!value) return false;
    if (source_.reads_key) decode_row_key(table_, key, *execution_.row_arena, row_);
    if (source_.value_column_count > 0) decode_value(*value);
    return true;
  }

  bool visit_loaded_row(ByteSpan key) {
    if (changes_ != nullptr && changes_->get_rows().contains(key)) return true;
    // The evaluation of a key may have made the first change.
    const HiddenChanges* hidden = find_hidden_changes(execution_, table_);
    if (hidden != nullptr && !hidden->restore_row(execution_, source_, key)) return true;
    if (LockDecisions* decisions = execution_.context.lock_decisions;
        source_.effect_site && source_.skip_locked_strength && decisions != nullptr &&
        !decisions->visit_row(execution_, *source_.effect_site, table_, key, *source_.skip_locked_strength))
      return true;
    return !execution_.satisfies_condition(source_.filter) || visit_row_(key);
  }

  Execution& execution_;
  ExecutionBuffers& buffers_;
  const Table& table_;
  const RowSource& source_;
  absl::FunctionRef<bool(ByteSpan)> visit_row_;
  Value* row_;
  const ChangedRows* changes_;  // The scan skips these rows.
};

}  // namespace

bool satisfies_invariant_conjuncts(const Execution& execution, const Expression& condition) {
  if (condition.is_invariant) return execution.evaluate_expression(condition).is_true();
  return condition.kind != ExpressionKind::kAnd ||
         std::ranges::all_of(condition.arguments, [&](const Expression& argument) {
           return satisfies_invariant_conjuncts(execution, argument);
         });
}

bool visit_key_ranges(Execution& execution, const RowSource& source,
                      absl::FunctionRef<bool(const KeyRange&)> visit_range) {
  const auto ignore_row = [](ByteSpan /*key*/) { return true; };
  return RowScanner(execution, source, ignore_row).visit_ranges(visit_range);
}

bool encode_first_key(Execution& execution, const RowSource& source) {
  Bytes& key = execution.get_key_buffer();
  key.clear();
  for (size_t position = 0; position < source.key_values.size(); ++position) {
    if (!append_key_column(execution, source, position, source.key_values[position][0], key)) return false;
  }
  for (const KeyBound& bound : source.bounds) {
    if ((bound.comparison & kGreater) != 0)
      return append_key_column(execution, source, source.key_values.size(), bound.value, key);
  }
  return true;
}

void scan_rows(Execution& execution, const RowSource& source,
               absl::FunctionRef<bool(ByteSpan key)> visit_row) {
  if (!source.filter || satisfies_invariant_conjuncts(execution, *source.filter)) {
    RowScanner(execution, source, visit_row).scan_table();
  }
}

}  // namespace redoguard::sql
