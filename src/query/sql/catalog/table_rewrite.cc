#include "query/sql/catalog/table_rewrite.h"

#include "query/sql/access/plan_access.h"
#include "query/sql/catalog/pending_change.h"
#include "query/sql/functions/functions.h"
#include "query/sql/functions/sequence_source.h"
#include "query/sql/table/large_value_store.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/table/row_constraints.h"
#include "query/sql/types/value_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

// `batch` holds pairs of an encoded key and value.
void insert_copied_rows(TreeStore& store, const Table& table, ByteSpan batch, TimeZone time_zone) {
  while (!batch.empty()) {
    const ByteSpan key = take_byte_string(batch);
    if (store.insert_row(table.tree, key, take_byte_string(batch))) continue;
    Arena arena;
    std::vector<Value> row(table.columns.size());
    decode_row_key(table, key, arena, row.data());
    throw make_index_build_error(table,
                                 {.name = table.key_name, .columns = make_index_columns(table.key_columns)},
                                 row.data(), time_zone);
  }
}

void check_domains(const Table& table, const Evaluator& evaluator) {
  for (const CheckConstraint& check : table.checks) {
    if (!check.domain.empty() && evaluator.evaluate_expression(check.condition).is_false())
      throw make_check_violation(table, check);
  }
}

// Is the external evaluator of `context` during its lifetime, so that a new column's value can call lastval.
class RewriteEvaluator final : ExternalEvaluator {
 public:
  RewriteEvaluator(TreeStore& store, ExecutionContext& context)
      : store_(store), context_(context), outer_evaluator_(context.external_evaluator) {
    context.external_evaluator = this;
  }
  RewriteEvaluator(const RewriteEvaluator&) = delete;
  RewriteEvaluator& operator=(const RewriteEvaluator&) = delete;
  ~RewriteEvaluator() override { context_.external_evaluator = outer_evaluator_; }

 private:
  Value evaluate_external(const Expression& /*expression*/, const Evaluator& /*evaluator*/) override {
    throw_unsupported("a subquery or a catalog function in the rewrite of a table");
  }

  void authorize_last_value() override {
    const uint64_t sequence_id = context_.sequences->get_last_sequence_id();
    if (sequence_id == authorized_sequence_id_) return;
    authorize_sequence_read(store_, sequence_id, context_.role_id);
    authorized_sequence_id_ = sequence_id;
  }

  TreeStore& store_;
  ExecutionContext& context_;
  ExternalEvaluator* outer_evaluator_;
  std::optional<uint64_t> authorized_sequence_id_;
};

}  // namespace

bool has_all_pages(TreeStore& store, const TreeId& tree) {
  for (TreeCursor cursor(store, tree); cursor.advance_row();) {
    add_current_cost(WorkMeter::kRowCost);
    std::ignore = cursor.read_value();
  }
  return !store.get_run().control.is_incomplete();
}

void copy_table_rows(TreeStore& store, const Table& source, const Table& target,
                     std::span<const TableChange::ColumnSource> columns, ExecutionContext& context) {
  // Alternating between the two trees for each row would cost a descent of each.
  constexpr size_t kBatchSize = 64 * kKibibyte;
  std::vector<Expression> expressions;
  uint32_t random_call_count = 0;
  for (const TableChange::ColumnSource& column : columns)
    number_random_calls(expressions.emplace_back(column.value), random_call_count);
  RewriteEvaluator rewrite_evaluator(store, context);
  LargeValueStore large_values;
  large_values.attach_run(&store.get_run(), source.tree, context.work_meter);
  Arena arena;
  std::vector<Value> old_row(source.columns.size());
  std::vector<Value> row(target.columns.size());
  const Column* null_column = nullptr;
  Bytes key;
  Bytes value;
  Bytes batch;
  for (TreeCursor cursor(store, source.tree); cursor.advance_row();) {
    arena.release_memory();
    context.add_cost(WorkMeter::kRowCost + row.size() * WorkMeter::kOperandCost);
    const std::optional<ByteSpan> old_value = cursor.read_value();
    if (!old_value) continue;
    const Bytes old_key(cursor.get_key());
    key = old_key;
    decode_row_key(source, old_key, arena, old_row.data());
    decode_row_value(source, *old_value, arena, large_values, old_row.data());
    for (size_t index = 0; index < row.size(); ++index)
      row[index] = Evaluator{context, arena, {}, old_row}.evaluate_expression(expressions[index]);
    compute_generated_columns(target, row.data(), context, arena);
    check_domains(target, {context, arena, {}, row});
    // As in PostgreSQL, a duplicate key is reported in preference to a NULL.
    const auto null = std::ranges::find_if(target.columns, [&](const Column& column) {
      return column.is_not_null && row[&column - target.columns.data()].is_null();
    });
    if (null != target.columns.end()) {
      null_column = &*null;
      continue;
    }
    if (!target.key_columns.empty()) {
      encode_row_key(target, row.data(), key);
    } else if (!source.key_columns.empty()) {
      encode_hidden_key(context, key);
      ++context.row_sequence;
    }
    encode_row_value(target, row.data(), value);
    append_byte_string(key, batch);
    append_byte_string(large_values.replace_values(target, {}, value), batch);
    if (batch.size() >= kBatchSize)
      insert_copied_rows(store, target, std::exchange(batch, {}), context.time_zone);
  }
  insert_copied_rows(store, target, batch, context.time_zone);
  if (null_column != nullptr) throw make_null_rows_error(target, null_column->name);
}

}  // namespace redoguard::sql
