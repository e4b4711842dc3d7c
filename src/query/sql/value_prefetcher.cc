#include "query/sql/value_prefetcher.h"

#include "query/sql/row_codec.h"

namespace redoguard::sql {
namespace {

// The leaves with twice this much data stay in the cache of a snapshot until the scan reaches them.
constexpr size_t kMaxExaminedSize = 256 * kKibibyte;

// Evaluates a filter without following references.
class FilterProbe final : public ValueLoader {
 public:
  explicit FilterProbe(Execution& execution) : execution_(execution), context_(execution.context) {
    context_.session = nullptr;  // The answers of session functions are logged.
  }

  bool may_qualify(const std::optional<Expression>& filter, std::span<const Value> row, Arena& arena) try {
    needs_reference_ = false;
    return !filter ||
           Evaluator{context_, arena, execution_.buffers.slots, row}.evaluate_expression(*filter).is_true() ||
           needs_reference_;
  } catch (const SqlError& error) {
    // The scan raises any other error again if it reaches the row.
    if (error.code == sqlstate::kQueryCanceled) throw;
    return true;
  }

  std::optional<ByteSpan> load_stored_bytes(const LargeValue& value) override {
    needs_reference_ |= value.is_reference();
    return value.is_reference() ? std::nullopt : execution_.buffers.large_values.load_stored_bytes(value);
  }

 private:
  Execution& execution_;
  ExecutionContext context_;
  bool needs_reference_ = false;
};

}  // namespace

void ValuePrefetcher::record_loaded_columns() {
  const Table& table = *execution_.body.table;
  load_count_ = execution_.buffers.large_values.get_load_count();
  for (size_t index = 0; index < std::min(source_.value_column_count, table.columns.size()); ++index) {
    const LazyBytes* lazy =
        table.columns[index].is_in_value ? execution_.buffers.row[index].find_lazy_bytes() : nullptr;
    if (lazy == nullptr || lazy->data == nullptr || !lazy->value.is_reference()) continue;
    has_new_loads_ = true;
    if (std::ranges::count(loaded_columns_, index) == 0) loaded_columns_.push_back(index);
  }
}

void ValuePrefetcher::open_cursor(ByteSpan key) {
  KeyRange range = *range_;
  if (source_.is_reverse) {
    range.upper = Bytes(key) + '\0';
  } else {
    range.lower = key;
  }
  cursor_.emplace(execution_.buffers.store, execution_.plan.tree, std::move(range),
                  source_.is_reverse ? ScanDirection::kReverse : ScanDirection::kForward);
}

void ValuePrefetcher::prefetch_batch(ByteSpan key) {
  has_new_loads_ = false;
  batch_row_count_ = 0;
  if (covered_row_count_ == 0) open_cursor(key);
  TreeCursor& cursor = *cursor_;
  const Table& table = *execution_.body.table;
  LargeValueStore& large_values = execution_.buffers.large_values;
  FilterProbe probe(execution_);
  Arena arena;
  std::vector<Value> row(table.columns.size());
  for (size_t examined_size = 0;
       examined_size < kMaxExaminedSize && !large_values.is_prefetch_full() && cursor.advance_row();) {
    ++covered_row_count_;
    ++batch_row_count_;
    execution_.add_cost(WorkMeter::kRowCost);
    const std::optional<ByteSpan> value = cursor.read_value();
    if (!value) break;
    examined_size += cursor.get_key().size() + value->size();
    arena.release_memory();
    decode_row_key(table, cursor.get_key(), arena, row.data());
    decode_row_value(table, *value, arena, probe, row.data(), source_.value_column_count);
    if (!probe.may_qualify(source_.filter, row, arena)) continue;
    for (const size_t index : loaded_columns_) large_values.add_prefetched_value(row[index]);
  }
  large_values.prefetch_values();
}

}  // namespace redoguard::sql
