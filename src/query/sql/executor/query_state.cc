#include "query/sql/executor/query_state.h"

#include "query/sql/access/plan_access.h"
#include "query/sql/executor/advisory_locks.h"
#include "query/sql/executor/hidden_changes.h"
#include "query/sql/executor/shared_rows.h"
#include "query/sql/routine/routine_frame.h"

namespace redoguard::sql {
namespace {

// An Executor keeps this many frames, and this many levels of nested executors, for its next statement.
constexpr size_t kMaxRetainedFrameCount = 4;
constexpr size_t kMaxRetainedCallDepth = 4;

}  // namespace

void ChangedRows::record_row(Execution& execution, ByteSpan key, std::span<const Value> row) {
  if (rows_.contains(key)) return;
  Bytes encoding;
  for (const Value value : row) append_row_value(execution, value, encoding);
  // A table may have no column.
  if (row.data() != nullptr) encoding.push_back('\0');
  rows_.emplace(memory_.copy_bytes(key), memory_.copy_bytes(encoding));
  memory_.enforce_limits();
}

bool ChangedRows::visit_rows(Execution& execution, const RowSource& source,
                             absl::FunctionRef<bool(ByteSpan key, ByteSpan row)> visit_row) const {
  auto begin = rows_.begin();
  auto end = rows_.end();
  if (source.is_single_key && begin != end) {
    if (!encode_first_key(execution, source)) return true;
    std::tie(begin, end) = rows_.equal_range(execution.get_key_buffer());
  }
  return std::all_of(begin, end, [&](const auto& entry) {
    execution.start_row();
    return visit_row(entry.first, entry.second);
  });
}

QueryState::QueryState(Execution& execution)
    : write_rows(execution.body.writes.size()),
      shared_rows(execution.body.shared_queries.size()),
      finished_scan_counts(execution.body.tables.size()),
      statistics(execution.body.explain_mode == ExplainMode::kAnalyze ? execution.body.node_count : 0),
      execution_(execution),
      states_(execution.body.node_count + execution.body.subqueries.size()) {
  for (const PlanTable& used : execution.body.tables) {
    loaders_.emplace_back(execution.buffers.large_values, used.table->tree);
    changed_rows_.push_back(used.retains_changed_rows ? std::make_unique<ChangedRows>() : nullptr);
  }
  // A register that a wrong plan reads before it is written must not have the value of an earlier statement.
  std::ranges::fill(execution.get_registers({0, execution.body.register_count}), Value());
  execution.query = this;
  execution.context.external_evaluator = this;
}

QueryState::~QueryState() {
  execution_.query = nullptr;
  execution_.context.external_evaluator = nullptr;
  ExecutionBuffers& buffers = execution_.buffers;
  if (buffers.frames.size() > kMaxRetainedFrameCount) buffers.frames.resize(kMaxRetainedFrameCount);
  for (const std::unique_ptr<RowFrame>& frame : buffers.frames)
    release_large_buffers(frame->key, frame->value);
  size_t depth = 0;
  for (const Execution* caller = execution_.caller; caller != nullptr; caller = caller->caller) ++depth;
  if (depth == kMaxRetainedCallDepth) buffers.nested_executor.reset();
}

SystemExecution QueryState::make_system_execution(Arena& arena) {
  if (!schema_) {
    WorkMemory& memory = schema_memory_.emplace("a system catalog query");
    schema_.emplace(
        execution_.buffers.store,
        [&memory](size_t size) {
          memory.add_external_size(size);
          memory.enforce_limits();
        },
        [this] { return make_system_execution(*execution_.row_arena).get_search_path(); });
  }
  return {execution_.context, arena, *schema_};
}

size_t QueryState::add_partition(const Table& partition, size_t parent_index) {
  const auto [entry, is_new] = partition_indexes_.try_emplace(partition.tree.stamp, changed_rows_.size());
  if (!is_new) return entry->second;
  // The statement may also name it, and both must then have the same changed rows.
  for (size_t index = 0; index < loaders_.size(); ++index) {
    if (get_table(index).tree == partition.tree) return entry->second = index;
  }
  partitions_.push_back(std::make_unique<OpenPartition>(
      OpenPartition{&partition, {execution_.buffers.large_values, partition.tree}}));
  const bool retains_rows = parent_index != SIZE_MAX && changed_rows_[parent_index] != nullptr;
  changed_rows_.push_back(retains_rows ? std::make_unique<ChangedRows>() : nullptr);
  return entry->second;
}

Value QueryState::evaluate_external(const Expression& expression, const Evaluator& evaluator) {
  execution_.add_cost(WorkMeter::kRowCost);
  if (is_subquery(expression)) return evaluate_subquery(execution_, expression, evaluator);
  if (expression.bytes == kStoredCallMarker) {
    Value result;
    run_stored_call(execution_, expression, evaluator,
                    [&](ByteSpan row) { result = copy_row_value(row, evaluator.arena); });
    return result;
  }
  std::vector<Value> arguments;
  for (const Expression& argument : expression.arguments)
    execution_.add_cost(arguments.emplace_back(evaluator.evaluate_expression(argument)).get_size());
  if (expression.bytes == kAdvisoryLockMarker) return take_advisory_lock(execution_, expression, arguments);
  SystemExecution system_execution = make_system_execution(evaluator.arena);
  return execution_.body.system_operations[expression.integer](system_execution, arguments);
}

void QueryState::authorize_last_value() {
  if (execution_.role_id == kAdministratorRoleId) return;
  const uint64_t sequence_id = execution_.context.sequences->get_last_sequence_id();
  if (sequence_id == authorized_sequence_id_) return;
  authorize_sequence_read(execution_.buffers.store, sequence_id, execution_.role_id);
  authorized_sequence_id_ = sequence_id;
}

void run_stored_call(Execution& execution, const Expression& call, const Evaluator& evaluator,
                     absl::FunctionRef<void(ByteSpan row)> add_row) {
  // The statements of the function have other loaders, and may free the referenced bytes.
  std::vector<Value> arguments;
  arguments.reserve(call.arguments.size());
  for (const Expression& argument : call.arguments) {
    const Value value = evaluator.evaluate_expression(argument);
    const LazyBytes* lazy = value.find_lazy_bytes();
    arguments.push_back(lazy != nullptr && lazy->is_preloaded ? value : detach_value(value, evaluator.arena));
  }
  run_function(execution, execution.body.functions[call.integer], arguments,
               [&](std::span<const Value> values) {
                 Bytes row;
                 for (const Value value : values) append_row_value(execution, value, row);
                 add_row(row);
               });
}

Value copy_row_value(ByteSpan row, Arena& arena) {
  arena.count_bytes(row.size());
  char* data = arena.allocate_uncounted_bytes(row.size());
  row = {data, row.copy(data, row.size())};
  return take_row_value(row, arena);
}

NestedFrame::NestedFrame(Execution& execution)
    : execution_(execution), outer_arena_(execution.row_arena), outer_frame_(execution.frame) {
  QueryState& query = *execution.query;
  std::vector<std::unique_ptr<RowFrame>>& frames = execution.buffers.frames;
  if (query.frame_count_ == frames.size()) frames.push_back(std::make_unique<RowFrame>());
  execution.frame = frames[query.frame_count_++].get();
  execution.row_arena = &execution.frame->arena;
}

NestedFrame::~NestedFrame() {
  QueryState& query = *execution_.query;
  execution_.buffers.frames[--query.frame_count_]->arena.release_memory();
  execution_.row_arena = outer_arena_;
  execution_.frame = outer_frame_;
}

}  // namespace redoguard::sql
