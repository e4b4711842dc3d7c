#include <algorithm>

#include "query/sql/execution.h"
#include "query/sql/numeric.h"
#include "query/sql/row_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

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
    if (source_.is_single_key) {
      buffers_.key.clear();
      for (size_t position = 0; position < source_.key_values.size(); ++position) {
        if (!append_key_column(position, source_.key_values[position][0], buffers_.key)) return;
      }
      visit_key(buffers_.key);
      return;
    }
    const bool has_whole_keys =
        !table_.key_columns.empty() && source_.key_values.size() == table_.key_columns.size();
    for (const Bytes& prefix : enumerate_prefixes()) {
      if (!(has_whole_keys ? visit_key(prefix) : scan_prefix(prefix))) return;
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
  // Returns false for NULL, which no key equals.
  bool append_key_column(size_t position, const Expression& expression, Bytes& key) const {
    const Value value = execution_.evaluate_expression(expression);
    if (!value.is_null()) append_key_value(table_.columns[table_.key_columns[position]].type.id, value, key);
    return !value.is_null();
  }

  // The distinct combinations of the leading key columns' values, in scan order.
  [[nodiscard]] std::vector<Bytes> enumerate_prefixes() const {
    std::vector<Bytes> prefixes(1);
    size_t memory_size = 0;
    for (size_t position = 0; position < source_.key_values.size(); ++position) {
      std::vector<Bytes> extended_prefixes;
      for (const Expression& value : source_.key_values[position]) {
        Bytes suffix;
        if (!append_key_column(position, value, suffix)) continue;
        for (const Bytes& prefix : prefixes) {
          memory_size += extended_prefixes.emplace_back(prefix + suffix).size();
          check_work_memory(memory_size, "a key lookup");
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
      if (!append_key_column(source_.key_values.size(), bound.value, *limit)) return std::nullopt;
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

  bool scan_prefix(const Bytes& prefix) {
    execution_.start_row();
    std::optional<KeyRange> range = compute_range(prefix);
    if (!range) return true;
    TreeCursor cursor(buffers_.store, table_.tree, std::move(*range),
                      source_.is_reverse ? ScanDirection::kReverse : ScanDirection::kForward);
    while (cursor.advance_row()) {
      execution_.start_row();
      if (!source_.reads_values) {
        decode_row_key(table_, cursor.get_key(), buffers_.row_arena, buffers_.row.data());
      } else if (const std::optional<ByteSpan> value = cursor.read_value()) {
        execution_.load_row(table_, cursor.get_key(), *value);
      } else {
        continue;
      }
      if (!visit_loaded_row(cursor.get_key())) return false;
    }
    return true;
  }

  bool visit_key(ByteSpan key) {
    execution_.start_row();
    const std::optional<ByteSpan> value =
        key.size() <= kMaxKeySize ? buffers_.store.find_value(table_.tree, key) : std::nullopt;
    if (!value) return true;
    execution_.load_row(table_, key, *value);
    return visit_loaded_row(key);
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
