// Runs the steps of a routine.

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cstring>
#include <tuple>

#include "query/sql/binder/binder.h"
#include "query/sql/executor/query_state.h"
#include "query/sql/routine/hidden_argument.h"
#include "query/sql/routine/routine_frame.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

// How a step has ended.
struct Jump {
  StepKind kind = StepKind::kBlock;  // kBlock if the next step follows; or kExit, kContinue or kReturn.
  size_t target_depth = 0;

  [[nodiscard]] bool is_taken() const { return kind != StepKind::kBlock; }
};

// An error that another execution of the statement would not repeat must not decide its result.
// LockDecisions repeats that of NOWAIT, and StatementSequences that of currval. A construct that is not
// supported might not fail in PostgreSQL.
bool matches_handler(const RoutineBranch& handler, const SqlError& error) {
  if ((!error.is_data_dependent() && error.code != sqlstate::kLockNotAvailable &&
       error.code != sqlstate::kObjectNotInPrerequisiteState) ||
      (error.code == sqlstate::kFeatureNotSupported && !error.is_raised))
    return false;
  return std::ranges::any_of(handler.error_codes, [&](const std::string& code) {
    if (code.empty()) return error.code != sqlstate::kAssertFailure;
    return code == error.code || (code.ends_with("000") && error.code.starts_with(code.substr(0, 2)));
  });
}

// The rows of its query that PostgreSQL has computed once a FOR loop has asked for `fetch_count`.
size_t count_prefetched_rows(size_t fetch_count) {
  constexpr size_t kFirstBatchSize = 10;
  constexpr size_t kBatchSize = 50;
  return kFirstBatchSize + (fetch_count + kBatchSize - kFirstBatchSize - 1) / kBatchSize * kBatchSize;
}

bool is_utility_statement(const Plan& plan) {
  const PlanBody& body = *plan.body;
  return std::holds_alternative<SchemaPlan>(body.operation) || body.created_table || body.is_anonymous_block;
}

// Whether a value of `type` is one of `target` without a conversion.
bool is_subtype(Type type, Type target) {
  return type == target || (type.id == target.id && target.modifier < 0);
}

class RoutineRunner {
 public:
  using ResultWriter = absl::FunctionRef<void(std::span<const Value>)>;

  RoutineRunner(Execution& caller, const StoredFunction& function, std::span<const Value> arguments,
                ResultWriter write_row)
      : caller_(caller),
        function_(function),
        routine_(function.routine),
        frame_(caller, function, arguments),
        write_row_(write_row) {}

  // `trigger_call` is only for a trigger function.
  void run_routine(const TriggerCall* trigger_call = nullptr) {
    if (trigger_call != nullptr) frame_.set_trigger_variables(*trigger_call);
    const absl::Cleanup restore_caller = [this] {
      caller_.context.row_sequence = frame_.context.row_sequence;
      caller_.buffers.store.attach_run(caller_.buffers.store.get_run());  // Other stores have used the pages.
    };
    const FunctionRecord& record = function_.record;
    const bool has_returned = run_step(routine_.body).kind == StepKind::kReturn;
    if (record.returns_set || has_written_row_) return;
    const bool needs_return = record.is_trigger || (record.language != "sql" && !record.results.empty() &&
                                                    !has_output_parameters());
    if (!has_returned && needs_return)
      throw_error(sqlstate::kFunctionWithoutReturn, "control reached end of function {} without RETURN",
                  function_.name);
    if (!record.is_trigger || frame_.get_variable(Routine::kResult).has_row) write_result_row();
  }

 private:
  [[nodiscard]] bool has_output_parameters() const {
    return std::ranges::any_of(function_.record.parameters, &FunctionParameter::is_output);
  }

  void write_result_row() {
    for (const size_t index : unchecked_results_) frame_.check_returned_value(index);
    std::vector<Value> values;
    for (size_t index = 0; index < routine_.parameter_count; ++index) {
      if (function_.record.parameters[index].is_output)
        values.push_back(function_.record.language == "sql" ? Value()
                                                            : frame_.variables[index].fields[0].value);
    }
    if (values.empty())
      std::ranges::transform(frame_.get_variable(Routine::kResult).fields, std::back_inserter(values),
                             &RoutineField::value);
    if (values.empty()) values.push_back(Value::make_bytes(""));  // void.
    write_row_(values);
  }

  void buffer_row(std::span<const Value> values, RowBuffer& rows) {
    Bytes row;
    for (const Value value : values) append_row_value(caller_, load_value_bytes(value), row);
    rows.add_row(row);
  }

  [[nodiscard]] std::vector<Value> decode_buffered_row(ByteSpan row) const {
    std::vector<Value> values;
    while (!row.empty()) values.push_back(take_row_value(row, *caller_.row_arena));
    return values;
  }

  void set_found(bool is_found) {
    frame_.set_variable(routine_.get_variable_index(Routine::kFound), TypeId::kBoolean,
                        Value::make_boolean(is_found));
  }

  void set_row_count(uint64_t row_count) {
    frame_.set_variable(routine_.get_variable_index(Routine::kRowCount), TypeId::kBigint,
                        Value::make_integer(static_cast<int64_t>(row_count)));
  }

  bool test_condition(const RoutineSql& sql) {
    const RoutineFrame::Row row = frame_.evaluate_sql(sql, {&kBooleanType, 1});
    if (row.size() != 1) throw_error(sqlstate::kSyntaxError, "a condition has {} columns", row.size());
    return row[0].value.is_true();
  }

  Jump run_steps(const std::vector<RoutineStep>& steps) {
    for (const RoutineStep& step : steps) {
      if (const Jump jump = run_step(step); jump.is_taken()) return jump;
    }
    return {};
  }

  Jump run_step(const RoutineStep& step) {
    caller_.add_cost(WorkMeter::kRowCost);
    caller_.check_stack_depth();
    switch (step.kind) {
      case StepKind::kBlock: {
        const Jump jump = step.branches.empty() ? run_steps(step.steps) : run_guarded_block(step);
        return jump.kind == StepKind::kExit && jump.target_depth == step.depth ? Jump() : jump;
      }
      case StepKind::kIf:
        for (const RoutineBranch& branch : step.branches) {
          if (!branch.condition || test_condition(*branch.condition)) return run_steps(branch.steps);
        }
        return {};
      case StepKind::kLoop:
        return run_loop(step, [&] { return !step.sql || test_condition(*step.sql); });
      case StepKind::kRangeLoop:
        return run_range_loop(step);
      case StepKind::kQueryLoop:
        return run_query_loop(step);
      case StepKind::kExit:
      case StepKind::kContinue:
      case StepKind::kReturn:
        return {step.kind, step.target_depth};
      default:
        run_simple_step(step);
        return {};
    }
  }

  [[gnu::noinline]] void run_simple_step(const RoutineStep& step) {
    switch (step.kind) {
      case StepKind::kDeclare:
        return declare_variable(step);
      case StepKind::kAssign:
        return assign_expression(step);
      case StepKind::kCopyRecord:
        return copy_record(step);
      case StepKind::kQuery:
        return run_query(step);
      case StepKind::kReturnNext:
        return write_result_row();
      case StepKind::kReturnQuery:
        return return_query(step);
      case StepKind::kRaise:
        return raise_message(step);
      default:
        if (handled_error_ != nullptr) throw SqlError(*handled_error_);
        throw_raised_error("0Z002", "RAISE without parameters cannot be used outside an exception handler");
    }
  }

  [[noreturn]] static void throw_raised_error(std::string_view code, const std::string& message,
                                              std::string detail = {}) {
    SqlError error(code, message, std::move(detail));
    error.is_raised = true;
    throw std::move(error);
  }

  // The caller may wait, which it must not do inside a catch block.
  static std::optional<SqlError> capture_error(absl::FunctionRef<void()> function) try {
    function();
    return std::nullopt;
  } catch (SqlError& error) {
    return std::move(error);
  }

  // Counts the memory of `error`, if any, while the result exists.
  [[nodiscard]] auto hold_error(const std::optional<SqlError>& error) {
    const size_t size = error ? std::strlen(error->what()) + error->detail.size() + error->context.size() : 0;
    frame_.add_held_size(size);
    return absl::MakeCleanup([this, size] { frame_.remove_held_size(size); });
  }

  void declare_variable(const RoutineStep& step) {
    RoutineValue& variable = frame_.variables[step.targets[0].variable_index];
    variable = {};
    if (!step.sql) return;
    PlanPointer plan;
    std::optional<SqlError> error = capture_error([&] { plan = frame_.prepare_sql(*step.sql).plan; });
    bool is_record = routine_.variables[step.targets[0].variable_index].is_record && !step.fallback_sql;
    if (error && step.fallback_sql && error->is_data_dependent())
      is_record = !capture_error([&] { plan = frame_.prepare_sql(*step.fallback_sql).plan; });
    if (plan == nullptr) throw std::move(*error);
    variable = {RoutineFrame::make_row(*plan, {}, is_record), true};
    frame_.declare_domains(step, *plan);
  }

  [[nodiscard]] bool is_scalar(const VariableReference& target) const {
    const RoutineValue& variable = frame_.variables[target.variable_index];
    return !target.field.empty() || !routine_.variables[target.variable_index].is_record ||
           (variable.has_fixed_types && variable.fields.size() == 1 && variable.fields[0].name.empty());
  }

  void assign_expression(const RoutineStep& step) {
    const std::span target = std::span(step.targets).first(1);
    RoutineFrame::Row row = frame_.evaluate_sql(*step.sql, frame_.list_target_types(target));
    if (row.size() != 1) throw_error(sqlstate::kSyntaxError, "an expression has {} columns", row.size());
    const FunctionRecord& record = function_.record;
    const bool is_result = target[0].variable_index == routine_.get_variable_index(Routine::kResult);
    if (is_result) unchecked_results_.clear();
    if (is_result && !record.returns_set && record.results.size() == 1 && record.results[0].user_type &&
        !record.results[0].is_table_column()) {
      // A value that already has the domain can be NULL after an outer join.
      const PlanPointer plan = frame_.prepare_sql(*step.sql, frame_.list_target_types(target)).plan;
      if (plan->body->result_domains != std::vector{record.results[0].user_type}) unchecked_results_ = {0};
    }
    const bool is_record = !is_scalar(target[0]);
    if (is_record && !row[0].value.is_null()) throw_unsupported("assigning an expression to a record");
    frame_.assign_row(target, std::move(row));
    if (is_record) frame_.variables[target[0].variable_index].has_row = false;
  }

  // If the function returns the row of a table: the indexes of the fields of `row` that lack the domain of
  // their column.
  [[nodiscard]] std::vector<size_t> list_unchecked_columns(const RoutineFrame::Row& row) const {
    const std::vector<FunctionParameter>& results = function_.record.results;
    std::vector<size_t> indexes;
    for (size_t index = 0; index < std::min(row.size(), results.size()); ++index) {
      const FunctionParameter& column = results[index];
      if (!column.user_type || !column.is_table_column()) continue;
      const DomainName domain = row[index].domain != nullptr ? *row[index].domain : std::nullopt;
      if (domain != column.user_type &&
          !(row[index].value.is_null() && merge_domains(domain, column.user_type)))
        indexes.push_back(index);
    }
    return indexes;
  }

  void copy_record(const RoutineStep& step) {
    const std::span target = std::span(step.targets).first(1);
    const std::span sources = std::span(step.targets).subspan(1);
    // The parser cannot tell a variable of a domain or an enum from a record.
    if (std::ranges::any_of(sources, [this](const VariableReference& source) { return is_scalar(source); }))
      return assign_expression(step);
    const auto source =
        std::find_if(sources.begin(), sources.end() - 1, [this](const VariableReference& candidate) {
          return frame_.variables[candidate.variable_index].has_row;
        });
    RoutineFrame::Row row = frame_.variables[source->variable_index].fields;
    const bool has_row = frame_.variables[source->variable_index].has_row;
    const RoutineFrame::TypeList types = frame_.list_target_types(target);
    const bool is_result = target[0].variable_index == routine_.get_variable_index(Routine::kResult);
    // RETURN converts no field to another type, and a trigger none to another modifier.
    const auto has_type = [this](const RoutineField& field, Type type) {
      return function_.record.is_trigger && type.modifier >= 0 ? field.type == type
                                                               : field.type.id == type.id;
    };
    if (is_result && types.size() == 1 && row.size() > 1) throw_unsupported("returning a record as a scalar");
    if (is_result && !types.empty() && !row.empty() && !std::ranges::equal(row, types, has_type))
      throw_error(sqlstate::kDatatypeMismatch, "the record \"{}\" does not have the types of its target",
                  source->written_name);
    if (!is_result && has_row && is_scalar(target[0])) throw_unsupported("assigning a record to a scalar");
    if (is_result) unchecked_results_ = has_row ? list_unchecked_columns(row) : std::vector<size_t>();
    frame_.assign_row(target, frame_.convert_row(*step.sql, std::move(row), types));
    if (target[0].field.empty()) frame_.variables[target[0].variable_index].has_row = has_row;
  }

  // `dynamic_values` keeps the parameters of EXECUTE.
  PreparedSql prepare_query(const RoutineStep& step, std::span<const Type> result_types,
                            RoutineFrame::Row& dynamic_values) {
    const bool is_result = step.kind == StepKind::kReturnQuery;
    if (!step.is_dynamic) return frame_.prepare_sql(*step.sql, result_types, is_result);
    dynamic_values = frame_.evaluate_sql(*step.sql);
    return frame_.prepare_dynamic_sql(dynamic_values, result_types, is_result);
  }

  // Of the targets of INTO or FOR.
  RoutineFrame::TypeList list_row_types(const RoutineStep& step) {
    if (step.targets.size() > 1 &&
        !std::ranges::all_of(step.targets,
                             [this](const VariableReference& target) { return is_scalar(target); }))
      throw_error(sqlstate::kSyntaxError, "record variable cannot be part of multiple-item INTO list");
    return frame_.list_target_types(step.targets);
  }

  // Whether a handler could see the targets that precede one whose conversion fails.
  [[nodiscard]] bool can_observe_partial_assignment(const RoutineStep& step) const {
    return step.targets.size() > 1 && frame_.is_in_atomic_block();
  }

  // `types` are from list_row_types.
  void convert_and_assign_row(const RoutineStep& step, RoutineFrame::Row row, std::span<const Type> types) {
    if (!can_observe_partial_assignment(step))
      return frame_.assign_row(step.targets, frame_.convert_row(*step.sql, std::move(row), types));
    std::optional<SqlError> error = capture_error([&] { row = frame_.convert_row(*step.sql, row, types); });
    if (!error) return frame_.assign_row(step.targets, std::move(row));
    for (size_t index = 0; error->is_data_dependent() && index < std::min(row.size(), types.size());
         ++index) {
      frame_.assign_row(std::span(step.targets).subspan(index, 1),
                        frame_.convert_row(*step.sql, {row[index]}, types.subspan(index, 1)));
    }
    throw std::move(*error);
  }

  void run_query(const RoutineStep& step) {
    RoutineFrame::Row dynamic_values;
    const RoutineFrame::TypeList types = list_row_types(step);
    // EXECUTE computes all rows, and converts only the first.
    bool converts_row = step.is_dynamic || can_observe_partial_assignment(step);
    PreparedSql prepared =
        prepare_query(step, converts_row ? std::span<const Type>() : types, dynamic_values);
    // The result of a query has only the name of a regclass, which does not convert to a number.
    if (converts_row && !step.is_dynamic && prepared.plan->uses_session_functions) {
      converts_row = false;
      prepared = frame_.prepare_sql(*step.sql, types);
    }
    const Plan& plan = *prepared.plan;
    const bool has_targets = !step.targets.empty();
    if (plan.returns_rows && !has_targets && !step.discards_rows)
      throw_error(sqlstate::kSyntaxError, "query has no destination for result data");
    if (!plan.returns_rows && has_targets)
      throw_error(sqlstate::kSyntaxError, "INTO used with a command that cannot return data");
    const bool is_query = std::holds_alternative<QueryPlan>(plan.body->operation);
    const bool allows_one_row = step.is_strict || (!step.is_dynamic && !is_query);
    std::optional<RoutineFrame::Row> row;
    size_t visited_count = 0;
    uint64_t row_count = frame_.run_sql(prepared, [&](std::span<const Value> values) {
      if (!has_targets) return true;
      if (++visited_count == 1)
        row = RoutineFrame::make_row(plan, values, frame_.takes_field_names(step.targets));
      return (allows_one_row && visited_count == 1) || step.is_dynamic;  // EXECUTE runs its query to the end.
    });
    if (has_targets && !step.is_dynamic && is_query) row_count = visited_count;
    set_row_count(row_count);
    if (!step.is_dynamic && !is_utility_statement(plan)) set_found(row_count > 0);
    if (!has_targets) return;
    if (visited_count > 1 && allows_one_row)
      throw_raised_error(sqlstate::kTooManyRows, "query returned more than one row");
    if (!row && step.is_strict) throw_raised_error(sqlstate::kNoDataFound, "query returned no rows");
    if (row && converts_row) return convert_and_assign_row(step, std::move(*row), types);
    frame_.assign_row(step.targets, row ? std::move(*row) : RoutineFrame::make_row(plan, {}));
  }

  void return_query(const RoutineStep& step) {
    std::vector<Type> types;
    types.reserve(function_.record.results.size());
    for (const FunctionParameter& column : function_.record.results) types.push_back(column.get_type());
    const bool converts_values = function_.record.language == "sql";
    RoutineFrame::Row dynamic_values;
    const PreparedSql prepared =
        prepare_query(step, converts_values ? std::span(types) : std::span<Type>(), dynamic_values);
    if (prepared.plan->columns.size() != types.size()) {
      throw_error(sqlstate::kDatatypeMismatch, "function {} returns {} columns, but its query has {}",
                  function_.name, types.size(), prepared.plan->columns.size());
    }
    for (size_t index = 0; !converts_values && index < types.size(); ++index) {
      const Type type = prepared.plan->columns[index].type;
      if (is_subtype(type, types[index])) continue;
      throw SqlError(sqlstate::kDatatypeMismatch, "structure of query does not match function result type",
                     fmt::format("Returned type {} does not match expected type {} in column {}.",
                                 get_type_name(type.id), get_type_name(types[index].id), index + 1));
    }
    const uint64_t row_count = frame_.run_sql(prepared, [&](std::span<const Value> values) {
      if (std::exchange(has_written_row_, true) && !function_.record.returns_set) return true;
      // The values may belong to the buffers of the query, which its end releases.
      const RoutineFrame::Row row = RoutineFrame::make_row(*prepared.plan, values);
      std::vector<Value> copies;
      std::ranges::transform(row, std::back_inserter(copies), &RoutineField::value);
      write_row_(copies);
      // Unlike INTO, an SQL function completes a query whose WITH writes.
      return function_.record.returns_set || has_own_write(*prepared.plan);
    });
    set_row_count(row_count);
    set_found(row_count > 0);
  }

  [[nodiscard]] std::string format_field(const RoutineField& field) const {
    return field.value.is_null() ? "<NULL>"
                                 : format_value(field.type.id, field.value, frame_.context.time_zone);
  }

  // Whether the hidden argument `sql` cannot be planned, and has no effect. Throws if it may have one.
  bool should_skip_argument(const RoutineSql& sql) {
    std::optional<SqlError> error = capture_error([&] { std::ignore = frame_.prepare_sql(sql); });
    if (!error) return false;
    if (can_skip_hidden_argument(sql, *error, function_, *frame_.run)) return true;
    throw std::move(*error);
  }

  void raise_message(const RoutineStep& step) {
    if (step.is_hidden && should_skip_argument(*step.sql)) return;
    const RoutineFrame::Row row = step.sql ? frame_.evaluate_sql(*step.sql) : RoutineFrame::Row();
    std::span<const RoutineField> values = row;
    const auto take_text = [&] {
      if (values.empty()) throw_error(sqlstate::kSyntaxError, "too few parameters specified for RAISE");
      return format_field(std::exchange(values, values.subspan(1)).front());
    };
    std::string message;
    for (size_t index = 0; index < step.text.size(); ++index) {
      const bool is_escape = step.text.compare(index, 2, "%%") == 0;
      message += step.text[index] == '%' && !is_escape ? take_text() : std::string(1, step.text[index]);
      check_value_size(message.size());
      if (is_escape) ++index;
    }
    bool has_message = !step.text.empty();
    std::string code = step.error_code;
    std::string detail;
    for (const std::string& option : step.options) {
      const bool is_null = !values.empty() && values[0].value.is_null();
      if (is_null && option != "assertion")
        throw_error(sqlstate::kNullValueNotAllowed, "RAISE statement option cannot be null");
      std::string text = take_text();
      if (option == "errcode" && !code.empty())
        code = is_error_code(text) ? text : list_condition_codes(text)[0];
      if (option == "message" || (option == "assertion" && !is_null) ||
          (option == "errcode" && !has_message)) {
        message = text;
        has_message = true;
      }
      if (option == "detail") detail = std::move(text);
    }
    // The server itself acts on these codes, for example by a retry.
    if (code.starts_with("40") || code.starts_with("57") || code.starts_with("08") ||
        code.starts_with("00") || code.starts_with("72"))
      throw_unsupported(fmt::format("RAISE with the SQLSTATE {}", code));
    if (!code.empty()) throw_raised_error(code, has_message ? message : code, std::move(detail));
    if (!step.is_hidden) caller_.context.report_notice(sqlstate::kSuccessfulCompletion, message);
  }

  Jump run_loop(const RoutineStep& step, absl::FunctionRef<bool()> start_iteration) {
    while (start_iteration()) {
      caller_.add_cost(WorkMeter::kRowCost);
      const Jump jump = run_steps(step.steps);
      if (jump.is_taken() && (jump.kind == StepKind::kReturn || jump.target_depth != step.depth)) return jump;
      // A missing page reads as no row, which could keep the loop from ending.
      if (jump.kind == StepKind::kExit || (step.kind == StepKind::kLoop && caller_.is_incomplete())) break;
    }
    return {};
  }

  [[gnu::noinline]] Jump run_range_loop(const RoutineStep& step) {
    const RoutineFrame::Row bounds = frame_.evaluate_sql(*step.sql);
    if (std::ranges::any_of(bounds, [](const RoutineField& bound) { return bound.value.is_null(); }))
      throw_error(sqlstate::kNullValueNotAllowed, "a bound or the step of a FOR loop is null");
    const int64_t distance = bounds[2].value.get_integer();
    if (distance <= 0)
      throw_error(sqlstate::kInvalidParameterValue, "BY value of FOR loop must be greater than zero");
    const int64_t direction = step.is_reverse ? -1 : 1;
    int64_t iteration_count = 0;
    const Jump jump = run_loop(step, [&] {
      const int64_t value = bounds[0].value.get_integer() + iteration_count * distance * direction;
      if ((value - bounds[1].value.get_integer()) * direction > 0) return false;
      frame_.set_variable(step.targets[0].variable_index, TypeId::kInteger, Value::make_integer(value));
      ++iteration_count;
      return true;
    });
    set_found(iteration_count > 0);
    return jump;
  }

  // The rows are read first, so that they do not depend on what the body changes.
  [[gnu::noinline]] Jump run_query_loop(const RoutineStep& step) {
    RoutineFrame::Row dynamic_values;
    const RoutineFrame::TypeList types = list_row_types(step);
    const PreparedSql prepared = prepare_query(step, {}, dynamic_values);
    if (!prepared.plan->returns_rows) throw_raised_error("42P11", "cannot open this query as cursor");
    RowBuffer rows("a FOR loop over a query");
    RowEffectTracker effects(*caller_.query);
    const uint64_t write_count = caller_.query->nested_write_count;
    std::optional<SqlError> error = capture_error([&] {
      frame_.run_sql(prepared, [&](std::span<const Value> values) {
        buffer_row(values, rows);
        effects.finish_row();
        return true;
      });
    });
    // Otherwise the error waits for the fetch that would have computed its row.
    if (error && (!error->is_data_dependent() || caller_.query->nested_write_count != write_count))
      throw std::move(*error);
    const auto held_error = hold_error(error);
    effects.finish_row();
    std::span<const ByteSpan> remaining_rows = rows.get_rows();
    size_t fetch_count = 0;
    // Outside a transaction block, DO fetches single rows.
    const auto count_computed_rows = [&] {
      return caller_.body.is_anonymous_block ? fetch_count : count_prefetched_rows(fetch_count);
    };
    const Jump jump = run_loop(step, [&] {
      ++fetch_count;
      if (error && count_computed_rows() > rows.get_rows().size()) throw std::move(*error);
      if (remaining_rows.empty()) return false;
      const ByteSpan bytes = std::exchange(remaining_rows, remaining_rows.subspan(1)).front();
      RoutineFrame::Row row = RoutineFrame::make_row(*prepared.plan, decode_buffered_row(bytes));
      convert_and_assign_row(step, std::move(row), types);
      return true;
    });
    if (!has_own_write(*prepared.plan) && effects.has_write_after(count_computed_rows()))
      throw_unsupported("leaving a FOR loop over a query whose functions write for the remaining rows");
    if (rows.get_rows().empty() && !step.is_foreach)
      frame_.assign_row(step.targets, RoutineFrame::make_row(*prepared.plan, {}));
    set_found(!rows.get_rows().empty());
    return jump;
  }

  // The rows that a failed block has returned remain in the result, and its variables keep their values.
  [[gnu::noinline]] Jump run_guarded_block(const RoutineStep& step) {
    Jump jump;
    std::optional<SqlError> error =
        capture_error([&] { frame_.run_atomically([&] { jump = run_steps(step.steps); }); });
    if (!error) return jump;
    const auto handler = std::ranges::find_if(
        step.branches, [&](const RoutineBranch& branch) { return matches_handler(branch, *error); });
    if (handler == step.branches.end()) throw std::move(*error);
    const SqlError* outer_error = std::exchange(handled_error_, &*error);
    absl::Cleanup restore_error = [&] { handled_error_ = outer_error; };
    set_error_variables();
    const auto held_error = hold_error(error);
    jump = run_steps(handler->steps);
    std::move(restore_error).Invoke();
    if (outer_error != nullptr) set_error_variables();
    return jump;
  }

  void set_error_variables() {
    frame_.set_variable(routine_.get_variable_index(Routine::kErrorCode), TypeId::kText,
                        Value::make_bytes(handled_error_->code));
    frame_.set_variable(routine_.get_variable_index(Routine::kErrorMessage), TypeId::kText,
                        Value::make_bytes(handled_error_->what()));
  }

  Execution& caller_;
  const StoredFunction& function_;
  const Routine& routine_;
  RoutineFrame frame_;
  ResultWriter write_row_;
  bool has_written_row_ = false;
  std::vector<size_t> unchecked_results_;  // The indexes of those that may violate their domains.
  const SqlError* handled_error_ = nullptr;
};

}  // namespace

void run_function(Execution& caller, const StoredFunction& function, std::span<const Value> arguments,
                  absl::FunctionRef<void(std::span<const Value>)> write_row) {
  if (!function.record.is_strict || std::ranges::none_of(arguments, &Value::is_null))
    return RoutineRunner(caller, function, arguments, write_row).run_routine();
  if (!function.record.returns_set)
    write_row(std::vector<Value>(std::max<size_t>(function.record.results.size(), 1)));
}

void run_trigger_function(Execution& caller, const StoredFunction& function, const TriggerCall& call,
                          absl::FunctionRef<void(std::span<const Value>)> write_row) {
  RoutineRunner(caller, function, {}, write_row).run_routine(&call);
}

}  // namespace redoguard::sql
