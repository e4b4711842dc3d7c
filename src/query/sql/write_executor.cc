#include <absl/container/flat_hash_set.h>

#include "query/sql/execution.h"
#include "query/sql/row_codec.h"
#include "query/sql/text.h"
#include "query/sql/value_codec.h"
#include "query/tree/stored_value.h"

namespace redoguard::sql {
namespace {

// After a group of rows that share their leaves, this many groups are inserted without a leaf request.
constexpr size_t kUnrequestedGroupCount = 8;

void check_not_null(const Table& table, const Value* row, size_t index) {
  if (!row[index].is_null() || !table.columns[index].is_not_null) return;
  throw SqlError(sqlstate::kNotNullViolation,
                 fmt::format(R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                             table.columns[index].name, table.name),
                 {}, {.table = table.name, .column = table.columns[index].name});
}

void check_constraint(const Execution& execution, const Value* row, const CheckConstraint& check) {
  const Table& table = *execution.body.table;
  const Evaluator evaluator{execution.context, execution.buffers.row_arena, {}, {row, table.columns.size()}};
  if (!evaluator.evaluate_expression(check.condition).is_false()) return;
  throw SqlError(
      sqlstate::kCheckViolation,
      fmt::format(R"(new row for relation "{}" violates check constraint "{}")", table.name, check.name), {},
      {.table = table.name, .constraint = check.name});
}

// Stores the rows of one statement, and emits RETURNING.
class RowWriter {
 public:
  explicit RowWriter(Execution& execution)
      : execution_(execution), buffers_(execution.buffers), table_(*execution.body.table) {}

  // `key` and `value` are from encode_proposed_rows.
  void insert_row(const InsertPlan& insert, ByteSpan key, ByteSpan value) {
    ByteSpan stored_value = value;
    const auto make_value = [&] {
      return stored_value = buffers_.large_values.replace_values(table_, {}, value);
    };
    if (table_.key_columns.empty()) {
      // Another transaction may have the same origin and time.
      do {
        encode_hidden_key(execution_.context, buffers_.new_key);
        ++execution_.context.row_sequence;
        key = buffers_.new_key;
      } while (!buffers_.store.insert_row(table_.tree, key, make_value) &&
               !buffers_.store.get_run().control.is_incomplete());
    } else if (buffers_.store.insert_row(table_.tree, key, make_value)) {
      record_affected_key(insert, key);
    } else {
      return resolve_conflict(insert, key, value);
    }
    finish_row(key, stored_value);
  }

  // Changes the loaded row, which has the key `key`. Returns its new key.
  ByteSpan update_row(const RowUpdate& update, ByteSpan key) {
    Value* new_row = buffers_.new_row.data();
    std::copy_n(buffers_.row.data(), table_.columns.size(), new_row);
    for (const auto& [index, value] : update.assignments)
      new_row[index] = execution_.evaluate_expression(value);
    for (const auto& [index, value] : update.assignments) check_not_null(table_, new_row, index);
    for (const size_t index : update.check_indexes)
      check_constraint(execution_, new_row, table_.checks[index]);
    if (update.assigns_key) encode_row_key(table_, new_row, buffers_.new_key);
    const ByteSpan value = encode_updated_value(update, new_row);
    if (!update.assigns_key || buffers_.new_key == key) {
      buffers_.store.put_row(table_.tree, key, value);
    } else {
      buffers_.store.erase_row(table_.tree, key);
      key = buffers_.new_key;
      if (!buffers_.store.insert_row(table_.tree, key, value))
        throw make_duplicate_key_error(table_, key, execution_.context.time_zone);
    }
    finish_row(key, value);
    return key;
  }

  void delete_row(ByteSpan key) {
    if (execution_.plan.returns_rows) emit_loaded_row();
    buffers_.large_values.replace_values(table_, buffers_.row_value, {});
    buffers_.store.erase_row(table_.tree, key);
    ++row_count_;
  }

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

 private:
  ByteSpan encode_updated_value(const RowUpdate& update, const Value* new_row) {
    buffers_.new_value.clear();
    // A longer row may have format 1, and its large values should move out of it.
    if (!update.in_place_columns.empty() && buffers_.row_value.size() <= kMaxInlineValueSize &&
        overwrite_integer_columns(table_, update.in_place_columns, new_row,
                                  buffers_.new_value.append(buffers_.row_value))) {
      return buffers_.new_value;
    }
    encode_row_value(table_, new_row, buffers_.new_value);
    return buffers_.large_values.replace_values(table_, buffers_.row_value, buffers_.new_value);
  }

  void record_affected_key(const InsertPlan& insert, ByteSpan key) {
    if (insert.conflict_action == ConflictAction::kUpdate && insert.rows.size() > 1)
      affected_keys_.emplace(key);
  }

  void resolve_conflict(const InsertPlan& insert, ByteSpan key, ByteSpan proposed_value) {
    if (insert.conflict_action == ConflictAction::kSkip) return;
    if (insert.conflict_action == ConflictAction::kFail)
      throw make_duplicate_key_error(table_, key, execution_.context.time_zone);
    if (!affected_keys_.empty() && affected_keys_.contains(Bytes(key))) {
      throw_error(sqlstate::kCardinalityViolation,
                  "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    const std::optional<ByteSpan> value = buffers_.store.find_value(table_.tree, key);
    if (!value) return;  // An overflow page is missing.
    execution_.load_row(table_, key, *value);
    Value* proposed_row = buffers_.row.data() + table_.columns.size();
    decode_row_key(table_, key, buffers_.row_arena, proposed_row);
    decode_row_value(table_, proposed_value, buffers_.row_arena, buffers_.large_values, proposed_row);
    if (execution_.satisfies_condition(insert.conflict_filter))
      record_affected_key(insert, update_row(insert.conflict_update, key));
  }

  // The write has invalidated values that borrow from a page, so RETURNING decodes the row again.
  void finish_row(ByteSpan key, ByteSpan value) {
    ++row_count_;
    if (!execution_.plan.returns_rows) return;
    execution_.load_row(table_, key, value);
    emit_loaded_row();
  }

  void emit_loaded_row() {
    execution_.sink->write_row(execution_.evaluate_targets(execution_.body.returning));
  }

  Execution& execution_;
  ExecutionBuffers& buffers_;
  const Table& table_;
  absl::flat_hash_set<Bytes> affected_keys_;
  uint64_t row_count_ = 0;
};

void read_copied_columns(Execution& execution, const InsertPlan& insert, ByteSpan& batch, Value* row) {
  const Table& table = *execution.body.table;
  ExecutionBuffers& buffers = execution.buffers;
  for (const size_t index : insert.target_columns) {
    const Type type = table.columns[index].type;
    row[index] = take_stored_value(type.id, batch, buffers.row_arena, &buffers.large_values);
    // A batch omits the padding of char(n), which only a CHECK can observe.
    if (type.id == TypeId::kChar && !table.checks.empty() && !row[index].is_null())
      row[index] = pad_characters(row[index].get_bytes(), type.modifier, buffers.row_arena);
  }
}

void evaluate_columns(Execution& execution, const InsertPlan& insert, size_t row_index, Value* row) {
  const std::vector<std::optional<Expression>>& values = insert.rows[row_index];
  for (size_t position = 0; position < values.size(); ++position) {
    if (values[position])
      row[insert.target_columns[position]] = execution.evaluate_expression(*values[position]);
  }
}

// A row that moves could be met again by the scan, so the keys are collected first.
void update_keys(Execution& execution, const ModifyPlan& modify, RowWriter& writer) {
  const Table& table = *execution.body.table;
  Bytes keys;
  scan_rows(execution, modify.source, [&keys](ByteSpan key) {
    append_byte_string(key, keys);
    check_work_memory(keys.size(), "an UPDATE of the primary key");
    return true;
  });
  for (ByteSpan remaining_keys = keys; !remaining_keys.empty();) {
    execution.start_row();
    const ByteSpan key = take_byte_string(remaining_keys);
    if (const std::optional<ByteSpan> value = execution.buffers.store.find_value(table.tree, key)) {
      execution.load_row(table, key, *value);
      writer.update_row(*modify.update, key);
    }
  }
}

}  // namespace

SqlError make_duplicate_key_error(const Table& table, ByteSpan key, TimeZone time_zone) {
  Arena arena;
  std::vector<Value> row(table.columns.size());
  decode_row_key(table, key, arena, row.data());
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const size_t index : table.key_columns) {
    names.push_back(table.columns[index].name);
    values.push_back(format_value(table.columns[index].type.id, row[index], time_zone));
  }
  return {sqlstate::kUniqueViolation,
          fmt::format("duplicate key value violates unique constraint \"{}\"", table.key_name),
          fmt::format("Key ({})=({}) already exists.", fmt::join(names, ", "), fmt::join(values, ", ")),
          {.table = table.name, .constraint = table.key_name}};
}

void encode_proposed_rows(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch,
                          Bytes* request_values,
                          absl::FunctionRef<void(ByteSpan key, ByteSpan value)> consume_row) {
  const Table& table = *execution.body.table;
  ExecutionBuffers& buffers = execution.buffers;
  const bool is_copy = execution.plan.kind == StatementKind::kCopyFrom;
  const size_t column_count = table.columns.size();
  for (size_t row_index = 0; is_copy ? !copy_batch.empty() : row_index < insert.rows.size(); ++row_index) {
    execution.start_row();
    execution.add_cost(column_count * WorkMeter::kOperandCost);
    Value* row = buffers.new_row.data();
    for (size_t index = 0; index < column_count; ++index)
      row[index] = execution.evaluate_expression(insert.defaults[index]);
    if (is_copy) {
      read_copied_columns(execution, insert, copy_batch, row);
    } else {
      evaluate_columns(execution, insert, row_index, row);
    }
    for (size_t index = 0; index < column_count; ++index) check_not_null(table, row, index);
    for (const CheckConstraint& check : table.checks) check_constraint(execution, row, check);
    encode_row_value(table, row, buffers.proposed_value, request_values);
    encode_row_key(table, row, buffers.key);
    consume_row(buffers.key, buffers.proposed_value);
  }
}

uint64_t execute_insert(Execution& execution, const InsertPlan& insert, ByteSpan copy_batch) {
  RowWriter writer(execution);
  encode_proposed_rows(execution, insert, copy_batch, nullptr,
                       [&](ByteSpan key, ByteSpan value) { writer.insert_row(insert, key, value); });
  return writer.get_row_count();
}

uint64_t execute_precomputed_insert(Execution& execution, const InsertPlan& insert, ByteSpan rows) {
  const Table& table = *execution.body.table;
  TreeStore& store = execution.buffers.store;
  std::vector<RowAddress>& group = execution.buffers.row_addresses;
  RowWriter writer(execution);
  for (size_t group_index = 0, next_request_index = 0; !rows.empty(); ++group_index) {
    group.clear();
    for (ByteSpan input = rows; !input.empty() && group.size() < kLeafRequestGroupSize;) {
      group.push_back({table.tree, take_byte_string(input), true});
      std::ignore = take_byte_string(input);
    }
    const bool requests_leaves =
        group.size() > 1 && !table.key_columns.empty() && group_index >= next_request_index;
    if (requests_leaves) {
      request_leaves(store.get_run().pages, group);
      if (group.front().leaf.page_id == group.back().leaf.page_id && group.front().leaf.page_id != PageId{})
        next_request_index = group_index + 1 + kUnrequestedGroupCount;
    }
    PageId previous_leaf;
    for (const RowAddress& row : group) {
      // Once that leaf has split, the leaf of the previous row is the better hint.
      if (std::exchange(previous_leaf, row.leaf.page_id) != row.leaf.page_id) store.set_leaf_hint(row.leaf);
      execution.start_row();
      const ByteSpan key = take_byte_string(rows);
      writer.insert_row(insert, key, take_byte_string(rows));
    }
  }
  return writer.get_row_count();
}

uint64_t execute_modification(Execution& execution, const ModifyPlan& modify) {
  RowWriter writer(execution);
  if (modify.update && modify.update->assigns_key) {
    update_keys(execution, modify, writer);
  } else {
    scan_rows(execution, modify.source, [&](ByteSpan key) {
      if (modify.update) {
        writer.update_row(*modify.update, key);
      } else {
        writer.delete_row(key);
      }
      return true;
    });
  }
  return writer.get_row_count();
}

}  // namespace redoguard::sql
