#include "query/sql/executor.h"

#include <absl/cleanup/cleanup.h>

#include "query/sql/compression.h"
#include "query/sql/constant_folding.h"
#include "query/sql/execution.h"
#include "query/sql/row_codec.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

void load_slots(const Plan& plan, ByteSpan parameters, const ExecutionContext& context,
                ExecutionBuffers& buffers) {
  std::vector<Value>& slots = buffers.slots;
  slots.resize(plan.parameter_types.size() + plan.body->invariants.size());
  size_t index = 0;
  for (const TypeId type : plan.parameter_types) {
    if (parameters.empty())
      throw_error(sqlstate::kUndefinedParameter, "there is no parameter ${}", index + 1);
    slots[index++] = take_stored_value(type, parameters, buffers.statement_arena);
  }
  const Evaluator evaluator{context, buffers.statement_arena, slots};
  for (const Expression& invariant : plan.body->invariants)
    slots[index++] = fold_constants(evaluator, invariant).value_or(Value());
}

// The value of the key column at `position`, if the statement accesses one row by its key; otherwise nullptr.
const Expression* find_key_expression(const PlanBody& body, size_t position) {
  if (const auto* insert = std::get_if<InsertPlan>(&body.operation)) {
    if (insert->rows.size() != 1) return nullptr;
    const size_t column = body.table->key_columns[position];
    const size_t index = std::ranges::find(insert->target_columns, column) - insert->target_columns.begin();
    if (index >= insert->rows[0].size()) return &insert->defaults[column];
    const std::optional<Expression>& value = insert->rows[0][index];
    return value ? &*value : &insert->defaults[column];
  }
  const RowSource* source = nullptr;
  if (const auto* modify = std::get_if<ModifyPlan>(&body.operation)) source = &modify->source;
  if (const auto* select = std::get_if<SelectPlan>(&body.operation)) source = &select->source;
  return source != nullptr && source->is_single_key ? source->key_values[position].data() : nullptr;
}

// An idle session keeps only small buffers.
void release_memory(ExecutionBuffers& buffers) {
  constexpr size_t kMaxRetainedSize = 64 * kKibibyte;
  buffers.statement_arena.release_memory();
  buffers.row_arena.release_memory();
  for (Bytes* bytes : {&buffers.key, &buffers.new_key, &buffers.new_value}) {
    if (bytes->capacity() > kMaxRetainedSize) Bytes().swap(*bytes);
  }
  if (buffers.slots.capacity() > kMaxRetainedSize / sizeof(Value)) buffers.slots = std::vector<Value>();
}

}  // namespace

std::span<const Value> Execution::evaluate_targets(const std::vector<Expression>& targets) const {
  buffers.results.clear();
  for (const Expression& target : targets) buffers.results.push_back(evaluate_expression(target));
  return buffers.results;
}

void Execution::load_row(const Table& table, ByteSpan key, ByteSpan value) const {
  decode_row_key(table, key, buffers.row_arena, buffers.row.data());
  decode_row_value(table, value, buffers.row_arena, buffers.row.data());
}

Executor::Executor() : buffers_(std::make_unique<ExecutionBuffers>()) {}
Executor::~Executor() = default;

uint64_t Executor::execute_plan(const Plan& plan, ByteSpan parameters, const RunContext& run,
                                ExecutionContext& context, RowSink& sink) {
  const absl::Cleanup cleanup = [this] { release_memory(*buffers_); };
  const PlanBody& body = *plan.body;
  Execution execution{plan, body, *buffers_, context, sink};
  buffers_->store.attach_run(run);
  // ON CONFLICT DO UPDATE reads two rows.
  const size_t row_size = body.table ? 2 * body.table->columns.size() : 0;
  if (buffers_->row.size() < row_size) buffers_->row.resize(row_size);
  if (buffers_->new_row.size() < row_size) buffers_->new_row.resize(row_size);
  load_slots(plan, parameters, context, *buffers_);
  if (const auto* modify = std::get_if<ModifyPlan>(&body.operation))
    return execute_modification(execution, *modify);
  if (const auto* select = std::get_if<SelectPlan>(&body.operation))
    return execute_select(execution, *select);
  if (const auto* insert = std::get_if<InsertPlan>(&body.operation)) {
    return plan.kind == StatementKind::kCopyFrom ? execute_copy_batch(execution, *insert, parameters)
                                                 : execute_insert(execution, *insert);
  }
  execute_schema_change(execution, std::get<SchemaPlan>(body.operation));
  return 0;
}

std::optional<TreeId> Executor::compute_row_key(const Plan& plan, ByteSpan parameters,
                                                const ExecutionContext& context, Bytes& key) try {
  const PlanBody& body = *plan.body;
  if (body.table && body.table->key_columns.empty() && plan.kind == StatementKind::kInsert) {
    encode_hidden_key(context, key);
    return body.table->tree;
  }
  if (!body.table || body.table->key_columns.empty() || plan.uses_session_functions ||
      find_key_expression(body, 0) == nullptr) {
    return std::nullopt;
  }
  const absl::Cleanup cleanup = [this] { release_memory(*buffers_); };
  load_slots(plan, parameters, context, *buffers_);
  const Evaluator evaluator{context, buffers_->row_arena, buffers_->slots};
  key.clear();
  for (size_t position = 0; position < body.table->key_columns.size(); ++position) {
    const Value value = evaluator.evaluate_expression(*find_key_expression(body, position));
    if (value.is_null() || value.get_size() > kMaxKeySize) return std::nullopt;
    append_key_value(body.table->columns[body.table->key_columns[position]].type.id, value, key);
  }
  return body.table->tree;
} catch (const SqlError&) {
  return std::nullopt;
}

}  // namespace redoguard::sql
