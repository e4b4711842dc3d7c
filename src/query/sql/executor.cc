#include "query/sql/executor.h"

#include "query/sql/constant_folding.h"
#include "query/sql/execution.h"
#include "query/sql/index_entry.h"
#include "query/sql/row_codec.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

void load_slots(Execution& execution, ByteSpan parameters) {
  ExecutionBuffers& buffers = execution.buffers;
  std::vector<Value>& slots = buffers.slots;
  const size_t slot_count = execution.plan.parameter_types.size() + execution.body.invariants.size();
  if (slots.size() < slot_count) slots.resize(slot_count);
  size_t index = 0;
  for (const TypeId type : execution.plan.parameter_types) {
    if (parameters.empty())
      throw_error(sqlstate::kUndefinedParameter, "there is no parameter ${}", index + 1);
    slots[index++] = take_stored_value(type, parameters, buffers.statement_arena, &buffers.large_values);
  }
  const Evaluator evaluator{execution.context, buffers.statement_arena, slots};
  for (const Expression& invariant : execution.body.invariants)
    slots[index++] = fold_constants(evaluator, invariant).value_or(Value());
}

void load_transferred_slots(Execution& execution, ByteSpan values) {
  ExecutionBuffers& buffers = execution.buffers;
  for (const TransferredSlot& slot : execution.body.transferred_slots) {
    if (buffers.slots.size() <= slot.index)
      buffers.slots.resize(execution.body.transferred_slots.back().index + 1);
    buffers.slots[slot.index] =
        take_stored_value(slot.type, values, buffers.statement_arena, &buffers.large_values);
  }
}

// For all statements but INSERT and COPY FROM.
uint64_t execute_operation(Execution& execution) {
  const PlanBody& body = execution.body;
  if (const auto* modify = std::get_if<ModifyPlan>(&body.operation))
    return execute_modification(execution, *modify);
  if (const auto* select = std::get_if<SelectPlan>(&body.operation))
    return execute_select(execution, *select);
  return execute_schema_change(execution, std::get<SchemaPlan>(body.operation));
}

// A block is a sequence of byte strings: the transferred slots, and then the first key or the key, the
// value and any index entries of each inserted row.
class Precomputation final : public Execution, TimeZoneResolver {
 public:
  Precomputation(const Plan& executed_plan, ExecutionBuffers& reused_buffers,
                 ExecutionContext& execution_context, const PrecomputationOutput& output,
                 absl::FunctionRef<void()> check_for_interrupt)
      : Execution(executed_plan, reused_buffers, execution_context, nullptr, nullptr),
        output_(output),
        check_for_interrupt_(check_for_interrupt) {
    context.zone_resolver = this;
  }

  BlockKind append_block(ByteSpan parameters) {
    load_slots(*this, parameters);
    buffers.new_value.clear();
    for (const TransferredSlot& slot : body.transferred_slots) {
      append_stored_value(slot.type, buffers.slots[slot.index], buffers.new_value,
                          slot.is_stored ? output_.request_values : nullptr);
    }
    append_to_block(buffers.new_value);
    if (const auto* insert = std::get_if<InsertPlan>(&body.operation))
      return append_rows(*insert, parameters);
    const auto* modify = std::get_if<ModifyPlan>(&body.operation);
    const RowSource& source =
        modify != nullptr ? modify->source : std::get<SelectPlan>(body.operation).source;
    if (!encode_first_key(*this, source)) return BlockKind::kParameters;
    append_to_block(buffers.key);
    return source.is_single_key ? BlockKind::kSingleKey : BlockKind::kPrecomputed;
  }

 private:
  BlockKind append_rows(const InsertPlan& insert, ByteSpan copy_batch) {
    size_t row_count = 0;
    encode_proposed_rows(*this, insert, copy_batch, output_.request_values, [&](const ProposedRow& row) {
      append_to_block(row.key);
      append_to_block(row.value);
      if (!row.index_entries.empty()) append_to_block(row.index_entries);
      if (reads_csv()) append_to_block(csv_line_number);
      ++row_count;
    });
    if (row_count != 1 || reads_csv() || body.table->key_columns.empty()) return BlockKind::kPrecomputed;
    return body.table->indexes.empty() ? BlockKind::kSingleInsert : BlockKind::kIndexedInsert;
  }

  void append_to_block(ByteSpan bytes) {
    const size_t values_size = output_.request_values == nullptr ? 0 : output_.request_values->size();
    if (output_.blocks.size() + bytes.size() + values_size > output_.max_size)
      throw_error(sqlstate::kProgramLimitExceeded, "the precomputed blocks exceed max_size={}",
                  output_.max_size);
    append_byte_string(bytes, output_.blocks);
  }

  // Only an execution on a snapshot logs the rules of a zone for the statement's later executions.
  std::optional<TimeZone> resolve_time_zone(std::string_view /*name*/) override {
    throw_unsupported("a time zone name in a precomputed value");
  }

  void report_work(size_t /*unit_count*/) override { check_for_interrupt_(); }

  const PrecomputationOutput& output_;
  absl::FunctionRef<void()> check_for_interrupt_;
};

}  // namespace

Execution::Execution(const Plan& executed_plan, ExecutionBuffers& reused_buffers,
                     ExecutionContext& execution_context, const RunContext* run, RowSink* row_sink)
    : plan(executed_plan),
      body(*plan.body),
      buffers(reused_buffers),
      context(execution_context),
      sink(row_sink) {
  if (run != nullptr) buffers.store.attach_run(*run);
  buffers.large_values.attach_run(run, plan.tree, this, context.temporary_values);
  // ON CONFLICT DO UPDATE reads two rows.
  const size_t row_size = body.table ? 2 * body.table->columns.size() : 0;
  if (buffers.row.size() < row_size) buffers.row.resize(row_size);
  if (buffers.new_row.size() < row_size) buffers.new_row.resize(row_size);
  context.work_meter = this;
}

Execution::~Execution() {
  context.work_meter = nullptr;
  buffers.statement_arena.release_memory();
  buffers.row_arena.release_memory();
  buffers.large_values.release_buffers();
  release_large_buffers(buffers.key, buffers.proposed_value, buffers.new_key, buffers.new_value,
                        buffers.slots);
  if (body.table && !body.table->indexes.empty())
    release_large_buffers(buffers.proposed_entries, buffers.old_entries, buffers.new_entries,
                          buffers.entry_key);
}

std::span<const Value> Execution::evaluate_targets(const std::vector<Expression>& targets) const {
  buffers.results.clear();
  for (const Expression& target : targets) buffers.results.push_back(evaluate_expression(target));
  return buffers.results;
}

void Execution::load_row(const Table& table, ByteSpan key, ByteSpan value) const {
  buffers.row_value = value;
  decode_row_key(table, key, buffers.row_arena, buffers.row.data());
  decode_row_value(table, value, buffers.row_arena, buffers.large_values, buffers.row.data());
}

void Execution::report_work(size_t unit_count) {
  buffers.store.get_run().control.count_work(unit_count);
  if (context.session != nullptr) context.session->check_for_interrupt();
}

ByteSpan get_precomputed_key(ByteSpan block) {
  std::ignore = take_byte_string(block);
  return block.empty() ? block : take_byte_string(block);
}

void append_index_addresses(ByteSpan block, std::vector<RowAddress>& addresses) {
  // The slots, the key and the value precede them.
  for (size_t index = 0; index < 3; ++index) std::ignore = take_byte_string(block);
  append_entry_addresses(take_byte_string(block), addresses);
}

Executor::Executor() : buffers_(std::make_unique<ExecutionBuffers>()) {}
Executor::~Executor() = default;

uint64_t Executor::execute_plan(const Plan& plan, ByteSpan parameters, const RunContext& run,
                                ExecutionContext& context, RowSink& sink) {
  Execution execution(plan, *buffers_, context, &run, &sink);
  load_slots(execution, parameters);
  const auto* insert = std::get_if<InsertPlan>(&plan.body->operation);
  return insert != nullptr ? execute_insert(execution, *insert, parameters) : execute_operation(execution);
}

BlockKind Executor::precompute_block(const Plan& plan, ByteSpan parameters, ExecutionContext context,
                                     const PrecomputationOutput& output,
                                     absl::FunctionRef<void()> check_for_interrupt) {
  if (!can_precompute(plan)) return BlockKind::kParameters;
  const size_t blocks_size = output.blocks.size();
  const size_t values_size = output.request_values == nullptr ? 0 : output.request_values->size();
  try {
    const BlockKind kind =
        Precomputation(plan, *buffers_, context, output, check_for_interrupt).append_block(parameters);
    if (kind != BlockKind::kParameters) return kind;
  } catch (const SqlError& error) {
    if (error.code == sqlstate::kQueryCanceled) throw;
  }
  output.blocks.resize(blocks_size);
  if (output.request_values != nullptr) output.request_values->resize(values_size);
  return BlockKind::kParameters;
}

uint64_t Executor::execute_precomputed(const Plan& plan, ByteSpan block, const LeafHint& leaf_hint,
                                       const RunContext& run, ExecutionContext& context, RowSink& sink,
                                       std::span<const RowAddress> index_addresses) {
  Execution execution(plan, *buffers_, context, &run, &sink);
  execution.index_addresses = index_addresses;
  load_transferred_slots(execution, take_byte_string(block));
  buffers_->store.set_leaf_hint(leaf_hint);
  if (const auto* insert = std::get_if<InsertPlan>(&plan.body->operation))
    return execute_precomputed_insert(execution, *insert, block);
  execution.precomputed_key = take_byte_string(block);
  return execute_operation(execution);
}

}  // namespace redoguard::sql
