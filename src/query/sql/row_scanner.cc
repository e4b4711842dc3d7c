#include <algorithm>

#include "query/sql/execution.h"
#include "query/sql/numeric.h"
#include "query/sql/row_codec.h"
#include "query/sql/value_prefetcher.h"

namespace redoguard::sql {
namespace {

// Returns false for NULL, which no key equals.
bool append_key_column(const Execution& execution, size_t position, const Expression& expression,
                       Bytes& key) {
  const Table& table = *execution.body.table;
  const Value value = execution.evaluate_expression(expression);
  if (!value.is_null()) append_key_value(table.columns[table.key_columns[position]].type.id, value, key);
  return !value.is_null();
}

// The scan_ and visit_ methods return false once the visitor has.
class RowScanner {
 public:
  RowScanner(Execution& execution, const RowSource& source, absl::FunctionRef<bool(ByteSpan)> visit_row)
      : execution_(execution),
        buffers_(execution.buffers),
        table_(*execution.body.table),
        source_(source),
        visit_row_(visit_row) {}

  void scan_table() {
    if (source_.is_single_key && execution_.precomputed_key) {
      visit_key(*execution_.precomputed_key);
    } else if (source_.is_single_key) {
      if (encode_first_key(execution_, source_)) visit_key(buffers_.key);
    } else if (!table_.key_columns.empty() && source_.key_values.size() == table_.key_columns.size()) {
      visit_keys(enumerate_prefixes());
    } else {
      ValuePrefetcher prefetcher(execution_, source_);
      for (const Bytes& prefix : enumerate_prefixes()) {
        if (!scan_prefix(prefix, prefetcher)) return;
      }
    }
  }

  void scan_replication_view() {
    if (execution_.context.session == nullptr)
      throw_unsupported("redoguard_replication in a transaction that writes");
    const auto make_scn = [](std::optional<Scn> scn) {
      return scn ? Value::make_integer(static_cast<int64_t>(scn->value)) : Value();
    };
    const auto make_milliseconds = [this](std::optional<Duration> lag) {
      return lag ? buffers_.row_arena.copy_bytes(make_numeric(*lag / 1us, 3)) : Value();
    };
    for (const ReplicationRow& row : execution_.context.session->fetch_replication_rows()) {
      execution_.start_row();
      const std::array values{Value::make_bytes(row.site),
                              Value::make_bytes(row.role),
                              Value::make_integer(row.stream),
                              row.shipper ? Value::make_integer(*row.shipper) : Value(),
                              make_scn(row.durable_scn),
                              make_scn(row.published_scn),
                              make_milliseconds(row.transport_lag),
                              make_milliseconds(row.apply_lag)};
      std::ranges::copy(values, buffers_.row.begin());
      if (!visit_loaded_row({})) return;
    }
  }

 private:
  // The distinct combinations of the leading key columns' values, in scan order.
  [[nodiscard]] std::vector<Bytes> enumerate_prefixes() const {
    std::vector<Bytes> prefixes(1);
    size_t memory_size = 0;
    for (size_t position = 0; position < source_.key_values.size(); ++position) {
      std::vector<Bytes> extended_prefixes;
      for (const Expression& value : source_.key_values[position]) {
        Bytes suffix;
        if (!append_key_column(execution_, position, value, suffix)) continue;
        for (const Bytes& prefix : prefixes) {
          memory_size += extended_prefixes.emplace_back(prefix + suffix).size();
          check_work_memory(memory_size, "a key lookup");
          execution_.add_cost(WorkMeter::kRowCost);
        }
      }
      prefixes = std::move(extended_prefixes);
    }
    std::ranges::sort(prefixes);
    prefixes.erase(std::unique(prefixes.begin(), prefixes.end()), prefixes.end());
    if (source_.is_reverse) std::ranges::reverse(prefixes);
    return prefixes;
  }

  // nullopt if no key can be in the range.
  [[nodiscard]] std::optional<KeyRange> compute_range(const Bytes& prefix) const {
    KeyRange range{prefix, get_prefix_end(prefix)};
    for (const KeyBound& bound : source_.bounds) {
      std::optional<Bytes> limit = prefix;
      if (!append_key_column(execution_, source_.key_values.size(), bound.value, *limit)) return std::nullopt;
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
    TreeCursor cursor(buffers_.store, table_.tree, *range,
                      source_.is_reverse ? ScanDirection::kReverse : ScanDirection::kForward);
    prefetcher.start_range(*range);
    while (cursor.advance_row()) {
      execution_.start_row();
      prefetcher.prepare_row(cursor.get_key());
      if (!load_read_columns(cursor)) continue;
      if (!visit_loaded_row(cursor.get_key())) return false;
      prefetcher.finish_row();
    }
    return true;
  }

  // Returns false if an overflow page is missing.
  bool load_read_columns(TreeCursor& cursor) {
    if (source_.reads_key) decode_row_key(table_, cursor.get_key(), buffers_.row_arena, buffers_.row.data());
    if (source_.value_column_count == 0) return true;
    const std::optional<ByteSpan> value = cursor.read_value();
    if (!value) return false;
    execution_.add_cost(value->size() / 2);
    buffers_.row_value = *value;
    decode_row_value(table_, *value, buffers_.row_arena, buffers_.large_values, buffers_.row.data(),
                     source_.value_column_count);
    return true;
  }

  void visit_keys(std::vector<Bytes> all_keys) {
    std::erase_if(all_keys, [](const Bytes& key) { return key.size() > kMaxKeySize; });
    ValuePrefetcher prefetcher(execution_, source_);
    prefetcher.start_keys(all_keys);
    std::vector<RowAddress>& rows = buffers_.row_addresses;
    for (std::span<const Bytes> keys = all_keys; !keys.empty(); keys = keys.subspan(rows.size())) {
      rows.clear();
      for (const Bytes& key : keys.first(std::min(keys.size(), kLeafRequestGroupSize)))
        rows.push_back({table_.tree, key});
      request_leaves(buffers_.store.get_run().pages, rows);
      for (const RowAddress& row : rows) {
        execution_.start_row();
        prefetcher.prepare_row(row.key);
        buffers_.store.set_leaf_hint(row.leaf);
        if (!load_row(row.key)) continue;
        if (!visit_loaded_row(row.key)) return;
        prefetcher.finish_row();
      }
    }
  }

  void visit_key(ByteSpan key) {
    execution_.start_row();
    if (load_row(key)) visit_loaded_row(key);
  }

  // Returns false if no row has `key`.
  bool load_row(ByteSpan key) {
    const std::optional<ByteSpan> value =
        key.size() <= kMaxKeySize ? buffers_.store.find_value(table_.tree, key) : std::nullopt;
    if (value) execution_.load_row(table_, key, *value);
    return value.has_value();
  }

  bool visit_loaded_row(ByteSpan key) {
    return !execution_.satisfies_condition(source_.filter) || visit_row_(key);
  }

  Execution& execution_;
  ExecutionBuffers& buffers_;
  const Table& table_;
  const RowSource& source_;
  absl::FunctionRef<bool(ByteSpan)> visit_row_;
};

}  // namespace

bool encode_first_key(Execution& execution, const RowSource& source) {
  execution.buffers.key.clear();
  for (size_t position = 0; position < source.key_values.size(); ++position) {
    if (!append_key_column(execution, position, source.key_values[position][0], execution.buffers.key))
      return false;
  }
  for (const KeyBound& bound : source.bounds) {
    if ((bound.comparison & kGreater) != 0)
      return append_key_column(execution, source.key_values.size(), bound.value, execution.buffers.key);
  }
  return true;
}

void scan_rows(Execution& execution, const RowSource& source,
               absl::FunctionRef<bool(ByteSpan key)> visit_row) {
  if (!execution.body.table) {
    if (execution.satisfies_condition(source.filter)) visit_row({});
  } else if (execution.body.table->is_replication_view) {
    RowScanner(execution, source, visit_row).scan_replication_view();
  } else if (!source.filter || !source.filter->is_invariant || execution.satisfies_condition(source.filter)) {
    RowScanner(execution, source, visit_row).scan_table();
  }
}

}  // namespace redoguard::sql
