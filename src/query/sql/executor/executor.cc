#include "query/sql/executor/executor.h"

#include <absl/cleanup/cleanup.h>

#include "query/sql/access/access_list.h"
#include "query/sql/access/plan_access.h"
#include "query/sql/catalog/schema_statement.h"
#include "query/sql/executor/query_state.h"
#include "query/sql/executor/reference_enforcer.h"
#include "query/sql/executor/trigger_executor.h"
#include "query/sql/functions/constant_folding.h"
#include "query/sql/table/index_entry.h"
#include "query/sql/table/row_codec.h"
#include "query/sql/types/key_codec.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

// Returns `function()`. The detail of its error shows only what `role_id` may read.
template <typename Function>
auto run_with_restricted_errors(RoleId role_id, const RunContext& run, const Function& function) {
  std::unique_ptr<SqlError> violation;
  try {
    return function();
  } catch (const SqlError& error) {
    if (error.shown_columns == nullptr) throw;
    violation = std::make_unique<SqlError>(error);
  }
  // It can wait for a page, which no code may do inside a catch block.
  restrict_error_detail(*violation, role_id, run);
  throw SqlError(std::move(*violation));
}

// Follows the parameters.
void load_invariants(Execution& execution) {
  std::vector<Value>& slots = execution.buffers.slots;
  size_t index = execution.plan.parameter_types.size();
  const Evaluator evaluator{execution.context, execution.buffers.statement_arena, slots};
  for (const Expression& invariant : execution.body.invariants)
    slots[index++] = fold_constants(evaluator, invariant).value_or(Value());
  for (const Expression& argument : execution.body.call_arguments)
    slots[index++] = evaluator.evaluate_expression(argument);
}

void load_slots(Execution& execution, ByteSpan parameters) {
  ExecutionBuffers& buffers = execution.buffers;
  std::vector<Value>& slots = buffers.slots;
  const size_t slot_count = execution.plan.parameter_types.size() + execution.body.invariants.size() +
                            execution.body.call_arguments.size();
  if (slots.size() < slot_count) slots.resize(slot_count);
  size_t index = 0;
  for (const TypeId type : execution.plan.parameter_types) {
    if (parameters.empty())
      throw_error(sqlstate::kUndefinedParameter, "there is no parameter ${}", index + 1);
    slots[index++] = take_stored_value(type, parameters, buffers.statement_arena, &buffers.large_values);
  }
  load_invariants(execution);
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

// A large call argument is in the block twice: as a reference to the request's values, which a row can store
// without a copy, and uncompressed in `contents`, which the function can read without I/O.
void preload_call_arguments(Execution& execution, ByteSpan contents) {
  for (const TransferredSlot& slot : execution.body.transferred_slots) {
    const Value value = execution.buffers.slots[slot.index];
    LazyBytes* lazy = value.find_lazy_bytes();
    if (lazy == nullptr || !lazy->value.is_reference()) continue;
    lazy->data = take_bytes(contents, value.get_size()).data();
    lazy->is_preloaded = true;
  }
}

uint64_t execute_with_sequence_assignments(Execution& execution, RowSink& sink) {
  std::vector<SequenceAssignment> assignments;
  execution.context.sequence_assignments = &assignments;
  const absl::Cleanup reset_context = [&execution] { execution.context.sequence_assignments = nullptr; };
  uint64_t row_count = 0;
  std::optional<SqlError> failure;
  try {
    row_count = execution.plan.is_simple ? execute_operation(execution, {}, sink)
                                         : execute_compound_statement(execution, {}, sink);
  } catch (SqlError& error) {
    if (!error.is_data_dependent()) throw;
    failure = std::move(error);
  }
  // After a failure the writes are discarded, but the session learns the values that its rollback must skip.
  for (const SequenceAssignment& assignment : assignments)
    assign_sequence(execution.buffers.store, assignment, execution.context);
  if (failure) throw std::move(*failure);
  return row_count;
}

// A block is a sequence of byte strings: the transferred slots, and then the first key or the key, the
// value and any index entries of each inserted row. For a stored call, the slots are followed by the contents
// of preload_call_arguments.
class Precomputation final : public Execution, TimeZoneResolver {
 public:
  Precomputation(const Plan& executed_plan, ExecutionBuffers& reused_buffers,
                 ExecutionContext& execution_context, const PrecomputationOutput& output,
                 absl::FunctionRef<void()> check_for_interrupt)
      : Execution(executed_plan, reused_buffers, execution_context, nullptr),
        output_(output),
        check_for_interrupt_(check_for_interrupt) {
    context.zone_resolver = this;
  }

  BlockKind append_block(ByteSpan parameters) {
    load_slots(*this, parameters);
    buffers.new_value.clear();
    if (plan.has_call_arguments) return append_call_arguments();
    for (const TransferredSlot& slot : body.transferred_slots) {
      append_stored_value(slot.type, buffers.slots[slot.index], buffers.new_value,
                          slot.is_stored ? output_.request_values : nullptr);
    }
    append_to_block(buffers.new_value);
    if (const auto* insert = std::get_if<InsertPlan>(&body.operation))
      return append_rows(*insert, parameters);
    const RowSource& source = *find_only_source(body);
    if (!encode_first_key(*this, source)) return BlockKind::kParameters;
    append_to_block(buffers.key);
    return source.is_single_key ? BlockKind::kSingleKey : BlockKind::kPrecomputed;
  }

 private:
  BlockKind append_call_arguments() {
    // A longer value would cost more in the program than on the writer.
    constexpr size_t kMaxPreloadedSize = 256 * kKibibyte;
    buffers.proposed_value.clear();
    for (const TransferredSlot& slot : body.transferred_slots) {
      const Value value = buffers.slots[slot.index];
      const bool is_preloaded = slot.is_stored && output_.request_values != nullptr &&
                                can_be_large(slot.type) && value.get_size() >= kMinLargeValueSize &&
                                value.get_size() <= kMaxPreloadedSize;
      if (!is_preloaded) {
        append_stored_value(slot.type, value, buffers.new_value);
        continue;
      }
      const size_t values_size = output_.request_values->size();
      append_stored_value(slot.type, compress_argument(slot.type, value), buffers.new_value,
                          output_.request_values);
      if (output_.request_values->size() > values_size) buffers.proposed_value.append(value.get_bytes());
    }
    append_to_block(buffers.new_value);
    append_to_block(buffers.proposed_value);
    if (output_.argument_keys != nullptr) append_argument_keys(*output_.argument_keys);
    return BlockKind::kPrecomputed;
  }

  // The result is valid until the next call.
  Value compress_argument(TypeId type, Value value) {
    if (value.find_lazy_bytes() != nullptr) return value;
    buffers.new_key.clear();
    compress_and_append_value(type, value, buffers.new_key);
    ByteSpan encoding = buffers.new_key;
    return take_stored_value(type, encoding, buffers.statement_arena);
  }

  void append_argument_keys(Bytes& keys) {
    constexpr size_t kMaxKeyArgumentSize = 128;
    size_t index = plan.parameter_types.size() + body.invariants.size();
    for (const Expression& argument : body.call_arguments) {
      const TypeId type = argument.type.id;
      const Value value = buffers.slots[index++];
      buffers.key.clear();
      if (!value.is_null() && value.get_size() <= kMaxKeyArgumentSize && !is_json_type(type) &&
          !is_array_type(type))
        append_key_value(type, value, buffers.key);
      append_byte_string(buffers.key, keys);
    }
  }

  BlockKind append_rows(const InsertPlan& insert, ByteSpan copy_batch) {
    size_t row_count = 0;
    encode_proposed_rows(*this, insert, copy_batch, output_.request_values, [&](const ProposedRow& row) {
      append_to_block(row.key);
      append_to_block(row.value);
      if (!row.index_entries.empty()) append_to_block(row.index_entries);
      if (reads_csv()) append_to_block(csv_line_number);
      ++row_count;
    });
    if (row_count != 1 || reads_csv() || insert.target.table->key_columns.empty() ||
        insert.target.table->partition_key)
      return BlockKind::kPrecomputed;
    return insert.target.table->indexes.empty() ? BlockKind::kSingleInsert : BlockKind::kIndexedInsert;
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
                     ExecutionContext& execution_context, const RunContext* run)
    : plan(executed_plan), body(*plan.body), buffers(reused_buffers), context(execution_context) {
  if (run != nullptr) buffers.store.attach_run(*run);
  buffers.store.set_leaf_cache(context.leaf_cache);
  buffers.large_values.attach_run(run, plan.tree, this, context.temporary_values);
  if (buffers.row.size() < body.register_count) buffers.row.resize(body.register_count);
  if (buffers.new_row.size() < body.register_count) buffers.new_row.resize(body.register_count);
  context.work_meter = this;
}

Execution::~Execution() {
  context.work_meter = nullptr;
  buffers.statement_arena.release_memory();
  buffers.row_arena.release_memory();
  buffers.large_values.release_buffers();
  release_large_buffers(buffers.key, buffers.proposed_value, buffers.new_key, buffers.new_value,
                        buffers.slots);
  if (!plan.is_simple) release_large_buffers(buffers.row, buffers.new_row, buffers.old_value);
  if (!plan.is_simple || (!body.tables.empty() && !body.tables[0].table->indexes.empty()))
    release_large_buffers(buffers.proposed_entries, buffers.old_entries, buffers.new_entries,
                          buffers.entry_key);
}

std::span<const Value> Execution::evaluate_targets(const std::vector<Expression>& targets) const {
  context.add_cost(targets.size() * WorkMeter::kOperandCost);
  buffers.results.clear();
  for (const Expression& target : targets) buffers.results.push_back(evaluate_expression(target));
  return buffers.results;
}

void Execution::load_row(const Table& table, ByteSpan key, ByteSpan value) const {
  buffers.row_value = value;
  decode_row_key(table, key, buffers.row_arena, buffers.row.data());
  decode_row_value(table, value, buffers.row_arena, buffers.large_values, buffers.row.data());
}

size_t ExecutionBuffers::get_arena_size() const {
  size_t size = statement_arena.get_total_size() + row_arena.get_total_size();
  for (const std::unique_ptr<RowFrame>& frame : frames) size += frame->arena.get_total_size();
  return size;
}

size_t Executor::get_arena_size() const { return buffers_->get_arena_size(); }

ValueLoader& Execution::get_table_loader(size_t table_index) const { return query->get_loader(table_index); }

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

void Executor::Invocation::apply_to(Execution& execution) const {
  execution.role_id = role_id;
  execution.caller = caller;
}

template <typename RunPlan>
uint64_t Executor::complete_statement(const Plan& plan, const RunContext& run, ExecutionContext& context,
                                      Invocation invocation, const RunPlan& run_plan) {
  return run_with_restricted_errors(invocation.role_id, run, [&] {
    if (!buffers_->references.is_empty()) buffers_->references.take_events();  // Of a failed statement.
    const absl::Cleanup release_triggers = [this] { buffers_->triggers.reset(); };
    const uint64_t row_count = run_plan();
    if (!buffers_->references.is_empty() || buffers_->triggers != nullptr)
      process_queued_events(plan, run, context, invocation);
    if (!buffers_->used_partitions.empty()) buffers_->used_partitions.clear();
    return row_count;
  });
}

// As in PostgreSQL, what a referential action queues follows all that is queued by then.
void Executor::process_queued_events(const Plan& plan, const RunContext& run, ExecutionContext& context,
                                     Invocation invocation) {
  const auto has_triggers = [this] {
    return buffers_->triggers != nullptr && buffers_->triggers->calls != nullptr;
  };
  enforce_references(run, context, invocation, [&](ReferenceEnforcer& enforcer) {
    while (!buffers_->references.is_empty() || has_triggers()) {
      const uint64_t event_count = buffers_->references.get_added_count();
      if (has_triggers()) {
        fire_queued_triggers(plan, *buffers_, context, run, enforcer,
                             [invocation](Execution& execution) { invocation.apply_to(execution); });
      }
      enforcer.process_events(plan, event_count);
    }
  });
}

template <typename RunStatement>
uint64_t Executor::run_authorized(const Plan& plan, const RunContext& run, ExecutionContext& context,
                                  Invocation invocation, const RunStatement& run_plan) {
  const RoleId role_id = invocation.role_id;
  if (!plan.access->is_known_to_allow(role_id))
    authorize_plan(*plan.access, plan.catalog_version_id, role_id, run);
  if (plan.kind < StatementKind::kCreateTable || plan.access->schema_statement.empty()) return run_plan();
  if (context.deferred_checks != nullptr && !context.deferred_checks->empty()) {
    enforce_references(run, context, invocation, [&context](ReferenceEnforcer& enforcer) {
      for (DeferredCheck& check : *context.deferred_checks) enforcer.record_violation(check);
    });
  }
  TreeStore store(run);
  const RoleId outer_creator_id = read_creator_id(store);
  if (outer_creator_id == role_id) return run_plan();
  store_creator_id(store, role_id);
  const uint64_t row_count = run_plan();
  TreeStore changed_store(run);
  store_creator_id(changed_store, outer_creator_id);
  return row_count;
}

uint64_t Executor::execute_plan(const Plan& plan, ByteSpan parameters, const RunContext& run,
                                ExecutionContext& context, RowSink& sink) {
  const Invocation invocation{context.role_id};
  return complete_statement(plan, run, context, invocation, [&] {
    return run_authorized(plan, run, context, invocation,
                          [&] { return run_statement(plan, parameters, run, context, invocation, sink); });
  });
}

void Executor::run_deferred_checks(const RunContext& run, ExecutionContext& context, bool can_defer) {
  run_with_restricted_errors(context.role_id, run, [&] {
    enforce_references(run, context, {context.role_id}, [&](ReferenceEnforcer& enforcer) {
      for (const DeferredCheck& check : std::exchange(*context.deferred_checks, {}))
        enforcer.run_deferred_check(check, can_defer);
    });
  });
}

void Executor::enforce_references(const RunContext& run, ExecutionContext& context, Invocation invocation,
                                  absl::FunctionRef<void(ReferenceEnforcer&)> use_enforcer) {
  struct : RowSink {
    void write_row(std::span<const Value> /*values*/) override {}
  } sink;
  const auto run_generated_statement = [&](const Plan& plan, ByteSpan parameters) {
    // As in PostgreSQL, the BEFORE triggers of an action run as the owner of their table.
    Invocation action = invocation;
    if (plan.calls_stored_function) action.role_id = read_table_owner_id(*plan.body->tables[0].table, run);
    return run_statement(plan, parameters, run, context, action, sink);
  };
  ReferenceEnforcer enforcer(*buffers_, run, context, run_generated_statement);
  use_enforcer(enforcer);
}

uint64_t Executor::run_statement(const Plan& plan, ByteSpan parameters, const RunContext& run,
                                 ExecutionContext& context, Invocation invocation, RowSink& sink) {
  Execution execution(plan, *buffers_, context, &run);
  invocation.apply_to(execution);
  load_slots(execution, parameters);
  if (plan.assigns_sequences) return execute_with_sequence_assignments(execution, sink);
  return plan.is_simple ? execute_operation(execution, parameters, sink)
                        : execute_compound_statement(execution, parameters, sink);
}

uint64_t Executor::execute_nested_plan(const Execution& caller, RoleId role_id, const Plan& plan,
                                       std::span<const Value> parameters, const RunContext& run,
                                       ExecutionContext& context, RowSink& sink) {
  const Invocation invocation{role_id, &caller};
  context.has_switched_role |= std::exchange(context.role_id, role_id) != role_id;
  std::string role_name;
  if (context.has_switched_role && plan.uses_session_functions) {
    TreeStore store(run);
    context.switched_role_name = role_name = get_shown_role_name(store, role_id, context);
  }
  const auto run_nested_statement = [&] {
    Execution execution(plan, *buffers_, context, &run);
    invocation.apply_to(execution);
    buffers_->slots.assign(parameters.begin(), parameters.end());
    buffers_->slots.resize(parameters.size() + plan.body->invariants.size());
    load_invariants(execution);
    return plan.is_simple ? execute_operation(execution, {}, sink)
                          : execute_compound_statement(execution, {}, sink);
  };
  return complete_statement(plan, run, context, invocation, [&] {
    return run_authorized(plan, run, context, invocation, run_nested_statement);
  });
}

BlockKind Executor::precompute_block(const Plan& plan, ByteSpan parameters, ExecutionContext context,
                                     const PrecomputationOutput& output,
                                     absl::FunctionRef<void()> check_for_interrupt) {
  if (!can_precompute(plan) && !plan.has_call_arguments) return BlockKind::kParameters;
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
  if (!plan.access->is_known_to_allow(context.role_id))
    authorize_plan(*plan.access, plan.catalog_version_id, context.role_id, run);
  const auto run_block = [&] {
    Execution execution(plan, *buffers_, context, &run);
    execution.index_addresses = index_addresses;
    load_transferred_slots(execution, take_byte_string(block));
    if (plan.has_call_arguments) {
      preload_call_arguments(execution, take_byte_string(block));
      return execute_compound_statement(execution, {}, sink);
    }
    buffers_->store.set_leaf_hint(leaf_hint);
    if (const auto* insert = std::get_if<InsertPlan>(&plan.body->operation))
      return execute_precomputed_insert(execution, *insert, block, sink);
    execution.precomputed_key = take_byte_string(block);
    return execute_operation(execution, {}, sink);
  };
  return complete_statement(plan, run, context, {context.role_id}, run_block);
}

}  // namespace redoguard::sql
