#include <absl/container/flat_hash_set.h>

#include "query/sql/compression.h"
#include "query/sql/execution.h"
#include "query/sql/row_codec.h"
#include "query/sql/text.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

// Checks, encodes and stores the rows of one statement, and emits RETURNING.
class RowWriter {
 public:
  explicit RowWriter(Execution& execution)
      : execution_(execution), buffers_(execution.buffers), table_(*execution.body.table) {}

  // Starts the next row of an INSERT or COPY. It follows the existing row in `buffers.row`.
  Value* start_proposed_row(const InsertPlan& insert) {
    execution_.start_row();
    Value* row = buffers_.row.data() + table_.columns.size();
    for (size_t index = 0; index < table_.columns.size(); ++index)
      row[index] = execution_.evaluate_expression(insert.defaults[index]);
    return row;
  }

  void insert_row(const InsertPlan& insert, const Value* row) {
    encode_checked_value(row);
    if (table_.key_columns.empty()) {
      insert_with_hidden_key();
    } else {
      encode_row_key(table_, row, buffers_.key);
      if (!buffers_.store.insert_row(table_.tree, buffers_.key, buffers_.new_value))
        return resolve_conflict(insert);
      record_affected_key(insert, buffers_.key);
    }
    finish_row(buffers_.key);
  }

  // Changes the loaded row, which has the key `key`. Returns its new key.
  ByteSpan update_row(const RowUpdate& update, ByteSpan key) {
    Value* new_row = buffers_.new_row.data();
    std::copy_n(buffers_.row.data(), table_.columns.size(), new_row);
    for (const auto& [index, value] : update.assignments)
      new_row[index] = execution_.evaluate_expression(value);
    encode_checked_value(new_row);
    if (update.assigns_key) encode_row_key(table_, new_row, buffers_.new_key);
    if (!update.assigns_key || buffers_.new_key == key) {
      buffers_.store.put_row(table_.tree, key, buffers_.new_value);
    } else {
      buffers_.store.erase_row(table_.tree, key);
      key = buffers_.new_key;
      if (!buffers_.store.insert_row(table_.tree, key, buffers_.new_value))
        throw make_duplicate_key_error(table_, key, execution_.context.time_zone);
    }
    finish_row(key);
    return key;
  }

  void delete_row(ByteSpan key) {
    if (execution_.plan.returns_rows) emit_loaded_row();
    buffers_.store.erase_row(table_.tree, key);
    ++row_count_;
  }

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }

 private:
  void encode_checked_value(const Value* row) {
    for (size_t index = 0; index < table_.columns.size(); ++index) {
      if (!row[index].is_null() || !table_.columns[index].is_not_null) continue;
      throw SqlError(sqlstate::kNotNullViolation,
                     fmt::format(R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                                 table_.columns[index].name, table_.name),
                     {}, {.table = table_.name, .column = table_.columns[index].name});
    }
    for (const CheckConstraint& check : table_.checks) {
      if (!Evaluator{execution_.context, buffers_.row_arena, {}, {row, table_.columns.size()}}
               .evaluate_expression(check.condition)
               .is_false())
        continue;
      throw SqlError(
          sqlstate::kCheckViolation,
          fmt::format(R"(new row for relation "{}" violates check constraint "{}")", table_.name, check.name),
          {}, {.table = table_.name, .constraint = check.name});
    }
    encode_row_value(table_, row, buffers_.new_value);
  }

  // Another transaction may have the same origin and time.
  void insert_with_hidden_key() {
    do {
      encode_hidden_key(execution_.context, buffers_.key);
      ++execution_.context.row_sequence;
    } while (!buffers_.store.insert_row(table_.tree, buffers_.key, buffers_.new_value) &&
             !buffers_.store.get_run().control.is_incomplete());
  }

  void record_affected_key(const InsertPlan& insert, ByteSpan key) {
    if (insert.conflict_action == ConflictAction::kUpdate && insert.rows.size() > 1)
      affected_keys_.emplace(key);
  }

  void resolve_conflict(const InsertPlan& insert) {
    if (insert.conflict_action == ConflictAction::kSkip) return;
    if (insert.conflict_action == ConflictAction::kFail)
      throw make_duplicate_key_error(table_, buffers_.key, execution_.context.time_zone);
    if (affected_keys_.contains(buffers_.key)) {
      throw_error(sqlstate::kCardinalityViolation,
                  "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    const std::optional<ByteSpan> value = buffers_.store.find_value(table_.tree, buffers_.key);
    if (!value) return;  // An overflow page is missing.
    execution_.load_row(table_, buffers_.key, *value);
    if (execution_.satisfies_condition(insert.conflict_filter))
      record_affected_key(insert, update_row(insert.conflict_update, buffers_.key));
  }

  // The write has invalidated values that borrow from a page, so RETURNING decodes the row again.
  void finish_row(ByteSpan key) {
    ++row_count_;
    if (!execution_.plan.returns_rows) return;
    execution_.load_row(table_, key, buffers_.new_value);
    emit_loaded_row();
  }

  void emit_loaded_row() {
    execution_.sink.write_row(execution_.evaluate_targets(execution_.body.returning));
  }

  Execution& execution_;
  ExecutionBuffers& buffers_;
  const Table& table_;
  absl::flat_hash_set<Bytes> affected_keys_;
  uint64_t row_count_ = 0;
};

// A row that moves could be met again by the scan, so the keys are collected first.
void update_keys(Execution& execution, const ModifyPlan& modify, RowWriter& writer) {
  const Table& table = *execution.body.table;
  Bytes keys;
  scan_rows(execution, modify.source, [&keys](ByteSpan key) {
    append_encoded_value(TypeId::kBytea, Value::make_bytes(key), keys);
    check_work_memory(keys.size(), "an UPDATE of the primary key");
    return true;
  });
  for (ByteSpan remaining_keys = keys; !remaining_keys.empty();) {
    execution.start_row();
    const ByteSpan key = take_encoded_value(TypeId::kBytea, remaining_keys).get_bytes();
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

uint64_t execute_insert(Execution& execution, const InsertPlan& insert) {
  RowWriter writer(execution);
  for (const std::vector<std::optional<Expression>>& values : insert.rows) {
    Value* row = writer.start_proposed_row(insert);
    for (size_t position = 0; position < values.size(); ++position) {
      if (values[position])
        row[insert.target_columns[position]] = execution.evaluate_expression(*values[position]);
    }
    writer.insert_row(insert, row);
  }
  return writer.get_row_count();
}

uint64_t execute_copy_batch(Execution& execution, const InsertPlan& insert, ByteSpan batch) {
  const Table& table = *execution.body.table;
  RowWriter writer(execution);
  while (!batch.empty()) {
    Value* row = writer.start_proposed_row(insert);
    for (const size_t index : insert.target_columns) {
      const Type type = table.columns[index].type;
      row[index] = take_stored_value(type.id, batch, execution.buffers.row_arena);
      // A batch omits the padding of char(n), which only a CHECK can observe.
      if (type.id == TypeId::kChar && !table.checks.empty() && !row[index].is_null()) {
        row[index] = pad_characters(row[index].get_bytes(), type.modifier, execution.buffers.row_arena);
      }
    }
    writer.insert_row(insert, row);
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
