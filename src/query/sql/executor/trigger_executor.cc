#include "query/sql/executor/trigger_executor.h"

#include <absl/cleanup/cleanup.h>

#include "query/sql/catalog/schema_statement.h"
#include "query/sql/executor/query_state.h"
#include "query/sql/executor/reference_enforcer.h"
#include "query/sql/routine/routine_frame.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/value_codec.h"
#include "query/tree/annotation.h"

namespace redoguard::sql {
namespace {

// A row of TriggerQueue::calls starts with it, and continues with the values of OLD and of NEW.
struct QueuedCall {
  const Table* table;
  const PlannedTrigger* planned;
  uint64_t event;
  uint64_t event_count;  // Of the events of the ReferenceQueue that precede it.
};

// PostgreSQL enforces foreign keys by triggers with this prefix, and fires those of a row in the order of
// their names.
constexpr std::string_view kForeignKeyTriggerPrefix = "RI_ConstraintTrigger_";

// The state in which AFTER triggers run.
struct TriggerExecution {
  TriggerExecution(const Plan& plan, ExecutionBuffers& buffers, ExecutionContext& context,
                   const RunContext& run)
      : execution(plan, buffers, context, &run) {
    execution.has_finished_writes = true;
  }

  Execution execution;
  QueryState state{execution};
};

TriggerQueue& get_trigger_queue(Execution& execution) {
  std::unique_ptr<TriggerQueue>& queue = execution.buffers.triggers;
  if (queue == nullptr) queue = std::make_unique<TriggerQueue>();
  return *queue;
}

TriggerEvent get_row_event(const Value* old_row, const Value* new_row) {
  return old_row == nullptr ? kInsertEvent : new_row == nullptr ? kDeleteEvent : kUpdateEvent;
}

bool satisfies_trigger_condition(Execution& execution, const TriggerCall& call) {
  if (!call.trigger.bound_condition) return true;
  const size_t column_count = call.table.columns.size();
  execution.add_cost(column_count * WorkMeter::kOperandCost);
  std::vector<Value> row(2 * column_count);
  if (call.old_row != nullptr) std::copy_n(call.old_row, column_count, row.data());
  if (call.new_row != nullptr) std::copy_n(call.new_row, column_count, row.data() + column_count);
  const Evaluator evaluator{execution.context, *execution.row_arena, {}, row};
  return evaluator.evaluate_expression(*call.trigger.bound_condition).is_true();
}

bool is_trigger_due(Execution& execution, const PlannedTrigger& planned, const TriggerCall& call,
                    bool is_before, bool is_row_level) {
  return (planned.events & call.event) != 0 && call.trigger.is_before == is_before &&
         call.trigger.is_row_level == is_row_level && satisfies_trigger_condition(execution, call);
}

// Calls `use_result` unless the function returns NULL.
void fire_trigger(Execution& execution, const PlannedTrigger& planned, const TriggerCall& call,
                  absl::FunctionRef<void(std::span<const Value>)> use_result) {
  execution.is_firing_trigger = true;
  const absl::Cleanup reset_flag = [&execution] { execution.is_firing_trigger = false; };
  run_trigger_function(execution, planned.function, call, use_result);
}

void ignore_trigger_result(std::span<const Value> /*values*/) {}

void queue_trigger(Execution& execution, const PlannedTrigger& planned, const TriggerCall& call,
                   uint64_t event_count) {
  Bytes encoding(get_object_bytes(QueuedCall{&call.table, &planned, call.event, event_count}));
  for (const Value* row : {call.old_row, call.new_row}) {
    for (size_t index = 0; row != nullptr && index < call.table.columns.size(); ++index)
      append_row_value(execution, load_value_bytes(row[index]), encoding);
  }
  TriggerQueue& queue = get_trigger_queue(execution);
  if (queue.calls == nullptr) {
    queue.calls = std::make_unique<RowSpool>("the AFTER triggers of a statement");
    queue.first_event_count = event_count;
  }
  queue.calls->add_row(encoding);
  ++queue.call_count;
}

TriggerQueue::StatementKey make_statement_key(const TriggerCall& call) {
  return {call.table.name, call.trigger.name, call.event};
}

void run_statement_triggers(Execution& execution, const WriteTarget& target, bool is_before) {
  std::array events{kInsertEvent, kUpdateEvent, kDeleteEvent, kTruncateEvent};
  if (!is_before) std::ranges::reverse(events);
  for (const TriggerEvent event : events) {
    for (const PlannedTrigger& planned : target.triggers) {
      const TriggerCall call{*target.table, *planned.trigger, event};
      if (!is_trigger_due(execution, planned, call, is_before, false)) continue;
      TriggerQueue& queue = get_trigger_queue(execution);
      const bool is_first =
          queue.statement_calls.insert_or_assign(make_statement_key(call), queue.call_count).second;
      if (!is_before) {
        queue_trigger(execution, planned, call, execution.buffers.references.get_added_count());
      } else if (is_first) {
        fire_trigger(execution, planned, call, ignore_trigger_result);
      }
    }
  }
}

// Keeps each value that the function has not changed, since it may reference stored bytes.
void replace_row_values(std::span<const Value> values, Arena& arena, Value* row) {
  for (size_t index = 0; index < values.size(); ++index) {
    const Value value = values[index];
    if (value.get_size() == 0) {
      row[index] = value;
    } else if (value.get_size() != row[index].get_size() || value.get_bytes() != row[index].get_bytes()) {
      row[index] = arena.copy_bytes(value.get_bytes());
    }
  }
}

// nullptr if the table has no TRUNCATE trigger.
const WriteTarget* plan_truncation_triggers(Execution& execution, SchemaStatement& statement,
                                            const TableRecord& record) {
  const auto is_due = [](const TriggerDefinition& trigger) {
    return trigger.is_enabled && (trigger.events & kTruncateEvent) != 0;
  };
  if (std::ranges::none_of(record.definition.triggers, is_due)) return nullptr;
  auto& [table, target] =
      get_trigger_queue(execution).truncated_tables.emplace_back(build_table(record), WriteTarget());
  target.table = &table;
  for (const Trigger& trigger : table.triggers) {
    if (!is_due(trigger)) continue;
    target.triggers.push_back(
        {&trigger, kTruncateEvent,
         run_computation([](const auto&... arguments) { return compile_function(arguments...); },
                         trigger.function.name, get_trigger_function(statement.catalog, trigger.function),
                         std::string(get_search_path_prefix(statement.text)))});
  }
  return &target;
}

}  // namespace

bool fire_before_row_triggers(Execution& execution, const WriteTarget& target, const Value* old_row,
                              Value* new_row) {
  for (const PlannedTrigger& planned : target.triggers) {
    const TriggerCall call{*target.table, *planned.trigger, get_row_event(old_row, new_row), old_row,
                           new_row};
    if (!is_trigger_due(execution, planned, call, true, true)) continue;
    bool has_result = false;
    fire_trigger(execution, planned, call, [&](std::span<const Value> values) {
      has_result = true;
      if (new_row != nullptr) replace_row_values(values, *execution.row_arena, new_row);
    });
    if (!has_result) return false;
  }
  return true;
}

void queue_after_row_triggers(Execution& execution, const WriteTarget& target, const Value* old_row,
                              const Value* new_row, uint64_t earlier_event_count) {
  for (const PlannedTrigger& planned : target.triggers) {
    const TriggerCall call{*target.table, *planned.trigger, get_row_event(old_row, new_row), old_row,
                           new_row};
    if (!is_trigger_due(execution, planned, call, false, true)) continue;
    queue_trigger(execution, planned, call,
                  call.trigger.name < kForeignKeyTriggerPrefix
                      ? earlier_event_count
                      : execution.buffers.references.get_added_count());
  }
}

uint64_t write_with_statement_triggers(Execution& execution, const WriteTarget& target,
                                       absl::FunctionRef<uint64_t()> write_rows) {
  run_statement_triggers(execution, target, true);
  const uint64_t row_count = write_rows();
  run_statement_triggers(execution, target, false);
  return row_count;
}

void cancel_update_statement_triggers(TriggerQueue& queue, const Table& table) {
  for (const Trigger& trigger : table.triggers) {
    if (!trigger.is_before) queue.statement_calls.erase(make_statement_key({table, trigger, kUpdateEvent}));
  }
}

uint64_t execute_truncation(Execution& execution, std::string_view text) {
  SchemaStatement statement(execution.buffers.store, text, execution.context);
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(text);
  const PgQuery__TruncateStmt& node = *tree->get_root().truncate_stmt;
  const std::vector<std::string> names = list_truncated_tables(statement, node);
  std::vector<const WriteTarget*> targets;
  for (const std::string& name : names) {
    const std::optional<TableRecord> record = find_table_record(statement.store, name);
    if (const WriteTarget* target =
            record ? plan_truncation_triggers(execution, statement, *record) : nullptr)
      targets.push_back(target);
  }
  for (const WriteTarget* target : targets) run_statement_triggers(execution, *target, true);
  truncate_tables(statement, names, node.restart_seqs != 0);
  annotate_statement(statement.store.get_run(), text);
  for (const WriteTarget* target : targets) run_statement_triggers(execution, *target, false);
  return 0;
}

void fire_queued_triggers(const Plan& plan, ExecutionBuffers& buffers, ExecutionContext& context,
                          const RunContext& run, ReferenceEnforcer& enforcer,
                          absl::FunctionRef<void(Execution&)> prepare_execution) {
  TriggerQueue& queue = *buffers.triggers;
  const std::unique_ptr<RowSpool> calls = std::move(queue.calls);
  std::optional<TriggerExecution> current;
  // The statements of the enforcer use the same buffers.
  const auto process_events = [&](uint64_t end_count) {
    current.reset();
    enforcer.process_events(plan, end_count);
    prepare_execution(current.emplace(plan, buffers, context, run).execution);
  };
  process_events(queue.first_event_count);
  std::vector<Value> values;
  calls->visit_rows([&](ByteSpan encoding) {
    const auto queued = load_unaligned<QueuedCall>(take_bytes(encoding, sizeof(QueuedCall)).data());
    if (enforcer.get_processed_count() < queued.event_count) process_events(queued.event_count);
    Execution& execution = current->execution;
    execution.start_row();
    const uint64_t call_index = queue.fired_count++;
    values.clear();
    while (!encoding.empty()) values.push_back(take_row_value(encoding, *execution.row_arena));
    TriggerCall call{*queued.table, *queued.planned->trigger, static_cast<TriggerEvent>(queued.event)};
    if (call.trigger.is_row_level) {
      if (call.event != kInsertEvent) call.old_row = values.data();
      if (call.event != kDeleteEvent)
        call.new_row = values.data() + values.size() - call.table.columns.size();
    } else if (const auto last_call = queue.statement_calls.find(make_statement_key(call));
               last_call == queue.statement_calls.end() || last_call->second != call_index) {
      return true;
    }
    fire_trigger(execution, *queued.planned, call, ignore_trigger_result);
    return true;
  });
}

}  // namespace redoguard::sql
