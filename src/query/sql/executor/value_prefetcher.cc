#include "query/sql/executor/value_prefetcher.h"

#include "query/sql/functions/functions.h"
#include "query/sql/table/row_codec.h"

namespace redoguard::sql {
namespace {

// Per batch. It bounds the leaves that a selective filter makes the prefetcher read ahead of the scan.
constexpr size_t kMaxExaminedSize = 256 * kKibibyte;
// Of the requested batches that the scan has not used. A snapshot's read-ahead holds these and one more.
constexpr size_t kMaxUnusedBatchCount = 4;
constexpr size_t kMaxUnusedSize = 5 * kMebibyte;

// Evaluates a filter without following references.
class FilterProbe final : public ValueLoader {
 public:
  explicit FilterProbe(Execution& execution) : execution_(execution), context_(execution.context) {
    context_.session = nullptr;  // The answers of session functions are logged.
  }

  bool may_qualify(const std::optional<Expression>& filter, std::span<const Value> row, Arena& arena) try {
    needs_reference_ = false;
    return !filter || contains_kind(*filter, ExpressionKind::kExternal) || has_side_effects(*filter) ||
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
  const Table& table = *source_.table;
  load_count_ = execution_.buffers.large_values.get_load_count();
  for (size_t index = 0; index < std::min(source_.value_column_count, table.columns.size()); ++index) {
    const LazyBytes* lazy = table.columns[index].is_in_value
                                ? execution_.buffers.row[source_.first_register + index].find_lazy_bytes()
                                : nullptr;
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
  cursor_.emplace(execution_.buffers.store, source_.table->tree, std::move(range),
                  source_.is_reverse ? ScanDirection::kReverse : ScanDirection::kForward);
}

std::optional<ByteSpan> ValuePrefetcher::cover_next_row() {
  const size_t row_index = visited_row_count_ + covered_row_count_;
  if (cursor_ ? !cursor_->advance_row() : row_index == keys_.size()) return std::nullopt;
  ++covered_row_count_;
  ++batch_row_count_;
  execution_.add_cost(WorkMeter::kRowCost);
  return cursor_ ? cursor_->get_key() : ByteSpan(keys_[row_index]);
}

void ValuePrefetcher::prefetch_batch(ByteSpan key) {
  has_new_loads_ = false;
  batch_row_count_ = 0;
  if (range_ && covered_row_count_ == 0) open_cursor(key);
  const Table& table = *source_.table;
  LargeValueStore& large_values = execution_.buffers.large_values;
  FilterProbe probe(execution_);
  Arena arena;
  // The filter also reads the registers of outer rows.
  std::vector<Value> registers = execution_.buffers.row;
  const std::span row = std::span(registers).subspan(source_.first_register);
  for (size_t examined_size = 0; examined_size < kMaxExaminedSize && !large_values.is_prefetch_full();) {
    const std::optional<ByteSpan> row_key = cover_next_row();
    if (!row_key) break;
    const std::optional<ByteSpan> value =
        cursor_ ? cursor_->read_value() : execution_.buffers.store.find_value(table.tree, *row_key);
    if (!value && cursor_) break;  // An overflow page is missing.
    examined_size += row_key->size() + value.value_or("").size();
    if (!value) continue;
    arena.release_memory();
    decode_row_key(table, *row_key, arena, row.data());
    decode_row_value(table, *value, arena, probe, row.data(), source_.value_column_count);
    if (!probe.may_qualify(source_.filter, registers, arena)) continue;
    for (const size_t index : loaded_columns_) large_values.add_prefetched_value(row[index]);
  }
  max_batch_count_ =
      std::clamp<size_t>(kMaxUnusedSize / (large_values.get_prefetch_size() + 1), 1, kMaxUnusedBatchCount);
  large_values.prefetch_values();
}

}  // namespace redoguard::sql
