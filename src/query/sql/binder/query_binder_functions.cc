// The part of QueryBinder that handles aggregates, window functions and set-returning functions.

#include <algorithm>

#include "query/sql/binder/query_binder.h"
#include "query/sql/functions/aggregates.h"
#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/functions.h"

namespace redoguard::sql {
namespace {

// Each is a scalar function that returns the array of its rows.
constexpr auto kArraySetFunctions =
    std::to_array<std::string_view>({"_pg_expandarray", "pg_options_to_table", "pg_partition_ancestors"});

struct WindowSignature {
  std::string_view name;
  WindowFunctionKind kind;
  size_t min_argument_count = 0;
  size_t max_argument_count = 0;
};

constexpr auto kWindowSignatures = std::to_array<WindowSignature>({
    {"row_number", WindowFunctionKind::kRowNumber},
    {"rank", WindowFunctionKind::kRank},
    {"dense_rank", WindowFunctionKind::kDenseRank},
    {"ntile", WindowFunctionKind::kBucketNumber, 1, 1},
    {"lag", WindowFunctionKind::kLag, 1, 3},
    {"lead", WindowFunctionKind::kLead, 1, 3},
    {"first_value", WindowFunctionKind::kFirstValue, 1, 1},
    {"last_value", WindowFunctionKind::kLastValue, 1, 1},
    {"nth_value", WindowFunctionKind::kNthValue, 2, 2},
});

// PostgreSQL's bits of WindowDef::frame_options. The bit for the end of a frame follows that for its start.
enum FrameOption : int32_t {
  kFrameIsExplicit = 0x1,
  kFrameRows = 0x4,
  kFrameGroups = 0x8,
  kFrameCurrentRow = 0x200,
  kFramePreceding = 0x800,
  kFrameFollowing = 0x2000,
  kFrameExcludeCurrentRow = 0x8000,
  kFrameExcludeGroup = 0x10000,
  kFrameExcludeTies = 0x20000,
};

FrameBound::Kind get_bound_kind(int32_t options) {
  if ((options & kFrameCurrentRow) != 0) return FrameBound::Kind::kCurrentRow;
  if ((options & kFramePreceding) != 0) return FrameBound::Kind::kPreceding;
  return (options & kFrameFollowing) != 0 ? FrameBound::Kind::kFollowing : FrameBound::Kind::kUnbounded;
}

bool is_set_function(std::string_view name) {
  return name == "unnest" || name == "generate_series" || name == "generate_subscripts" ||
         std::ranges::count(kArraySetFunctions, name) > 0 || has_function_flag(name, kReturnsSet);
}

// Whether `right` can use the result of `left`.
bool is_repetition(const Expression& left, const Expression& right) {
  return left.type.id == right.type.id && are_equivalent(left, right) && !has_random_call(left);
}

bool is_repetition(const SortKey& left, const SortKey& right) {
  return left.order == right.order && is_repetition(left.value, right.value);
}

template <typename Element>
bool is_repetition(const std::vector<Element>& left, const std::vector<Element>& right) {
  return std::ranges::equal(left, right, [](const Element& left_element, const Element& right_element) {
    return is_repetition(left_element, right_element);
  });
}

bool is_repetition(const Aggregate& left, const Aggregate& right) {
  return is_repetition(left.call, right.call) && left.is_distinct == right.is_distinct &&
         is_repetition(left.filter.value_or(Expression{}), right.filter.value_or(Expression{})) &&
         is_repetition(left.sort_keys, right.sort_keys);
}

bool is_repetition(const FrameBound& left, const FrameBound& right) {
  return left.kind == right.kind && is_repetition(left.offset, right.offset);
}

bool is_repetition(const WindowFunction& left, const WindowFunction& right) {
  return left.kind == right.kind && is_repetition(left.aggregate, right.aggregate) &&
         left.frame.unit == right.frame.unit && left.frame.exclusion == right.frame.exclusion &&
         is_repetition(left.frame.start, right.frame.start) && is_repetition(left.frame.end, right.frame.end);
}

// Gives the result of an aggregate the catalog type of its argument.
void restore_argument_type(Expression& call, TypeId argument_type) {
  if (get_base_type(argument_type) == argument_type) return;
  const AggregateFunction function = get_aggregate_function(call);
  const bool is_extremum = function == AggregateFunction::kMinimum || function == AggregateFunction::kMaximum;
  if (argument_type == TypeId::kRegproc ||
      (function != AggregateFunction::kCount && function < AggregateFunction::kMinimum))
    throw_unsupported(fmt::format("this aggregate of the type {}", get_type_name(argument_type)));
  if (function == AggregateFunction::kArray) call.type = {get_array_type(argument_type)};
  if (is_extremum && is_array_type(argument_type)) call.type = {argument_type};
  if (is_extremum && call.type.id == TypeId::kBigint) call.type = {TypeId::kOid};
}

}  // namespace

Expression QueryBinder::bind_call(const Node& node) {
  const PgQuery__FuncCall& call = *node.func_call;
  const std::string_view name = get_string(*call.funcname[call.n_funcname - 1]);
  if (call.over != nullptr) return bind_window_call(call, name);
  if (find_aggregate_function(name)) return bind_aggregate(call, name);
  if (is_set_function(name)) return bind_set_function(call, name);
  if (std::ranges::count(kWindowSignatures, name, &WindowSignature::name) > 0 && call.agg_within_group == 0)
    throw_error(sqlstate::kWrongObjectType, "window function {} requires an OVER clause", name);
  if (std::optional<Expression> stored_call = bind_stored_call(call)) {
    const FunctionRecord& record = functions[stored_call->integer].record;
    if (record.returns_set || record.results.size() > 1)
      throw_unsupported(fmt::format("the function {}, which returns a set or a row, outside FROM", name));
    if (DomainName domain = record.results.empty() ? std::nullopt : find_result_domain(record, 0))
      node_domains_[&node] = std::move(*domain);
    return std::move(*stored_call);
  }
  if (const std::optional<size_t> index = find_advisory_lock_function(call))
    return bind_advisory_lock(call, *index);
  Expression result = CatalogBinder::bind_typed_node(node);
  if (!result.is_invariant && has_random_call(result)) ++volatile_count_;
  return result;
}

Expression QueryBinder::bind_advisory_lock(const PgQuery__FuncCall& node, size_t function_index) {
  require_only_fields(node.base, {"funcname", "args", "funcformat"});
  const std::string_view name = get_builtin_name({node.funcname, node.n_funcname});
  std::vector<Expression> arguments = bind_function_arguments(name, {node.args, node.n_args});
  const TypeId key_type = arguments.size() == 1 ? TypeId::kBigint : TypeId::kInteger;
  const auto is_key = [key_type](const Expression& argument) {
    return argument.type.id == TypeId::kUnknown ||
           is_castable(argument.type.id, key_type, CastContext::kImplicit);
  };
  if (arguments.empty() || arguments.size() > 2 || !std::ranges::all_of(arguments, is_key))
    throw_error(sqlstate::kUndefinedFunction, "function {} does not exist", describe_call(name, arguments));
  for (Expression& argument : arguments)
    argument = coercer_.coerce_expression(std::move(argument), {key_type});
  const Type type{kAdvisoryLockFunctions[function_index].waits ? TypeId::kText : TypeId::kBoolean};
  Expression call = make_operation(ExpressionKind::kExternal, type, std::move(arguments), TypeId::kUnknown,
                                   static_cast<int64_t>(function_index));
  call.bytes = kAdvisoryLockMarker;
  takes_advisory_locks = true;
  ++volatile_count_;
  return mark_volatile(std::move(call));
}

std::vector<Expression> QueryBinder::bind_arguments(NodeList nodes) {
  std::vector<Expression> arguments;
  for (const Node* node : nodes) arguments.push_back(bind_typed_node(*node));
  return arguments;
}

std::vector<SortKey> QueryBinder::bind_sort_keys(NodeList items) {
  std::vector<SortKey> keys;
  for (const Node* item : items) {
    const PgQuery__SortBy* sort = item->node_case == PG_QUERY__NODE__NODE_SORT_BY ? item->sort_by : nullptr;
    if (sort != nullptr && sort->n_use_op > 0) throw_unsupported("ORDER BY USING");
    keys.push_back({bind_node(sort != nullptr ? *sort->node : *item),
                    sort != nullptr ? get_sort_order(sort->sortby_dir, sort->sortby_nulls) : SortOrder()});
    resolve_untyped(keys.back().value);
  }
  return keys;
}

Aggregate QueryBinder::bind_aggregate_call(const PgQuery__FuncCall& node, std::string_view name) {
  require_only_fields(node.base, {"funcname", "args", "funcformat", "agg_star", "agg_distinct", "agg_order",
                                  "agg_filter", "agg_within_group", "over"});
  std::ignore = get_builtin_name({node.funcname, node.n_funcname});
  const AggregateFunction function = *find_aggregate_function(name);
  std::vector<Expression> arguments = bind_arguments({node.args, node.n_args});
  if (function == AggregateFunction::kCount && arguments.empty()) {
    if (node.agg_star == 0)
      throw_error(sqlstate::kWrongObjectType,
                  "count(*) must be used to call a parameterless aggregate function");
    arguments.push_back(make_constant({TypeId::kInteger}, Value::make_integer(1)));
  }
  Aggregate aggregate{.sort_keys = bind_sort_keys({node.agg_order, node.n_agg_order}),
                      .is_distinct = node.agg_distinct != 0};
  if ((function >= AggregateFunction::kDiscretePercentile) != (node.agg_within_group != 0)) {
    throw_error(sqlstate::kWrongObjectType, "WITHIN GROUP is {} for the aggregate {}",
                node.agg_within_group != 0 ? "not allowed" : "required", name);
  }
  for (size_t index = 0; node.agg_within_group != 0 && index < aggregate.sort_keys.size(); ++index)
    arguments.insert(arguments.begin(), copy_expression(aggregate.sort_keys[index].value));
  adapt_output_arguments(name, arguments);
  const TypeId argument_type = arguments.empty() ? TypeId::kUnknown : arguments[0].type.id;
  for (Expression& argument : arguments) argument = lower_expression(std::move(argument));
  aggregate.call = make_aggregate_call(coercer_, name, std::move(arguments));
  restore_argument_type(aggregate.call, argument_type);
  if (node.agg_filter != nullptr)
    aggregate.filter = coerce_argument(bind_node(*node.agg_filter), TypeId::kBoolean, "FILTER");
  if (!aggregate.is_distinct) return aggregate;
  for (const SortKey& key : aggregate.sort_keys) {
    if (std::ranges::none_of(aggregate.call.arguments, [&](const Expression& argument) {
          return are_equivalent(argument, key.value);
        })) {
      throw_error(sqlstate::kInvalidColumnReference,
                  "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
  }
  // PostgreSQL sorts the rows to remove the duplicates.
  for (Expression& argument : aggregate.call.arguments) {
    resolve_untyped(argument);
    if (function >= AggregateFunction::kArray) aggregate.sort_keys.push_back({copy_expression(argument)});
  }
  return aggregate;
}

Expression QueryBinder::bind_aggregate(const PgQuery__FuncCall& node, std::string_view name) {
  const Position start = get_position();
  const AllowedFunctions allowed = std::exchange(scope_->allowed_, {});
  const std::string_view clause = std::exchange(clause_, "an aggregate");
  Aggregate aggregate = bind_aggregate_call(node, name);
  scope_->allowed_ = allowed;
  clause_ = clause;
  // Such an aggregate belongs to an outer query.
  const RegisterSet registers = list_outer_registers(start);
  if (!registers.empty() && *registers.rbegin() < scope_->start_.register_count)
    throw_unsupported("an aggregate of only outer columns");
  if (!allowed.has_aggregates)
    throw_error(sqlstate::kGroupingError, "aggregate functions are not allowed in {}", clause_);
  std::optional<Grouping>& grouping = scope_->query_.grouping;
  if (!grouping) grouping.emplace();
  for (const Aggregate& earlier : grouping->aggregates) {
    if (is_repetition(earlier, aggregate))
      return reference_register(earlier.call.type, earlier.result_register);
  }
  aggregate.result_register = allocate_registers(1).begin;
  const Aggregate& added = grouping->aggregates.emplace_back(std::move(aggregate));
  return reference_register(added.call.type, added.result_register);
}

WindowFunction QueryBinder::bind_window_function(const PgQuery__FuncCall& node, std::string_view name) {
  if (node.agg_distinct != 0 || node.n_agg_order > 0)
    throw_unsupported("DISTINCT or ORDER BY in a window function");
  if (find_aggregate_function(name)) return {.aggregate = bind_aggregate_call(node, name)};
  const auto* signature = std::ranges::find(kWindowSignatures, name, &WindowSignature::name);
  if (signature == kWindowSignatures.end()) throw_unsupported(fmt::format("the window function {}", name));
  require_only_fields(node.base, {"funcname", "args", "funcformat", "over"});
  const WindowFunctionKind kind = signature->kind;
  std::vector<Expression> arguments = bind_arguments({node.args, node.n_args});
  const size_t count_index = kind == WindowFunctionKind::kBucketNumber ? 0 : 1;
  if (arguments.size() < signature->min_argument_count || arguments.size() > signature->max_argument_count ||
      (count_index < arguments.size() &&
       !is_castable(arguments[count_index].type.id, TypeId::kInteger, CastContext::kImplicit)))
    throw_error(sqlstate::kUndefinedFunction, "function {} does not exist for these arguments", name);
  if (count_index < arguments.size())
    arguments[count_index] =
        coercer_.coerce_expression(std::move(arguments[count_index]), {TypeId::kInteger});
  Type type{TypeId::kBigint};
  if (arguments.size() == 3) {
    std::swap(arguments[1], arguments[2]);
    unify_column(std::span(arguments).first(2), name);
    std::swap(arguments[1], arguments[2]);
  }
  if (!arguments.empty()) {
    resolve_untyped(arguments[0]);
    type = remove_type_limit(arguments[0].type);
  }
  return {kind, {make_operation(ExpressionKind::kAggregate, type, std::move(arguments))}};
}

const PgQuery__WindowDef& QueryBinder::bind_window(const PgQuery__WindowDef& node, NodeList definitions,
                                                   Window& window) {
  // OVER name has only a name, and is not one of `definitions`.
  const bool is_reference = *node.name != '\0' && definitions.size() == scope_->window_clause_.size();
  const std::string_view name = is_reference ? node.name : node.refname;
  if (!name.empty()) {
    const auto found =
        std::ranges::find_if(definitions, [&](const Node* other) { return other->window_def->name == name; });
    if (found == definitions.end())
      throw_error(sqlstate::kUndefinedObject, "window \"{}\" does not exist", name);
    enter_construct(1);
    const PgQuery__WindowDef& base = bind_window(*(*found)->window_def, {definitions.begin(), found}, window);
    --construct_depth_;
    if (is_reference) return base;
    if (node.n_partition_clause > 0 || (node.n_order_clause > 0 && !window.sort_keys.empty()) ||
        (base.frame_options & kFrameIsExplicit) != 0)
      throw_error(sqlstate::kWindowingError,
                  "cannot override the PARTITION BY, ORDER BY or frame of window \"{}\"", name);
  }
  if (node.n_partition_clause > 0)
    window.partition_keys = bind_sort_keys({node.partition_clause, node.n_partition_clause});
  if (node.n_order_clause > 0) window.sort_keys = bind_sort_keys({node.order_clause, node.n_order_clause});
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): the parse tree owns `node`.
  return node;
}

void QueryBinder::bind_frame_offset(const Node& node, const WindowFrame& frame, const Window& window,
                                    FrameBound& bound) {
  if (frame.unit != WindowFrame::Unit::kRange) {
    bound.offset = bind_row_count(&node, "a frame offset");
    return;
  }
  if (window.sort_keys.size() != 1)
    throw_error(sqlstate::kWindowingError,
                "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
  Expression key = copy_expression(window.sort_keys[0].value);
  const TypeId key_type = key.type.id;
  const TypeId offset_type = is_datetime_type(key_type)  ? TypeId::kInterval
                             : is_integer_type(key_type) ? TypeId::kBigint
                             : key_type == TypeId::kReal ? TypeId::kDouble
                                                         : key_type;
  bound.offset = lower_expression(bind_in_clause(node, "a frame offset", {}));
  if ((!is_number_type(offset_type) && offset_type != TypeId::kInterval) ||
      !is_castable(bound.offset.type.id, offset_type, CastContext::kImplicit))
    throw_unsupported(fmt::format("RANGE with this offset for the type {}", get_type_name(key_type)));
  if (!bound.offset.is_invariant)
    throw_error(sqlstate::kInvalidColumnReference, "argument of RANGE must not contain variables");
  bound.offset = coercer_.coerce_expression(std::move(bound.offset), {offset_type});
  bound.is_negative =
      make_operator("<", bound.offset, make_constant({TypeId::kUnknown}, Value::make_bytes("0")));
  // A limit can be outside the range of an integer key.
  if (is_integer_type(key_type)) key = coercer_.coerce_expression(std::move(key), {TypeId::kNumeric});
  const bool is_added =
      (bound.kind == FrameBound::Kind::kFollowing) != window.sort_keys[0].order.is_descending;
  Expression comparison = make_operator("<", key, make_operator(is_added ? "+" : "-", key, bound.offset));
  bound.key = std::move(comparison.arguments[0]);
  bound.limit = std::move(comparison.arguments[1]);
}

WindowFrame QueryBinder::bind_frame(const PgQuery__WindowDef& node, const Window& window) {
  const int32_t options = node.frame_options;
  WindowFrame frame{.start = {get_bound_kind(options)}, .end = {get_bound_kind(options >> 1)}};
  if ((options & kFrameRows) != 0) frame.unit = WindowFrame::Unit::kRows;
  if ((options & kFrameGroups) != 0) frame.unit = WindowFrame::Unit::kGroups;
  if ((options & kFrameExcludeCurrentRow) != 0) frame.exclusion = WindowFrame::Exclusion::kCurrentRow;
  if ((options & kFrameExcludeGroup) != 0) frame.exclusion = WindowFrame::Exclusion::kGroup;
  if ((options & kFrameExcludeTies) != 0) frame.exclusion = WindowFrame::Exclusion::kTies;
  if (frame.unit == WindowFrame::Unit::kGroups && window.sort_keys.empty())
    throw_error(sqlstate::kWindowingError, "GROUPS mode requires an ORDER BY clause");
  if (node.start_offset != nullptr) bind_frame_offset(*node.start_offset, frame, window, frame.start);
  if (node.end_offset != nullptr) bind_frame_offset(*node.end_offset, frame, window, frame.end);
  return frame;
}

Expression QueryBinder::bind_window_call(const PgQuery__FuncCall& node, std::string_view name) {
  const AllowedFunctions allowed = scope_->allowed_;
  if (!allowed.has_windows) {
    throw_error(clause_ == "an aggregate" ? sqlstate::kGroupingError : sqlstate::kWindowingError,
                "window functions are not allowed in {}", clause_);
  }
  scope_->allowed_ = {true, false, false};
  const std::string_view clause = std::exchange(clause_, "a window function");
  WindowFunction function = bind_window_function(node, name);
  Window new_window;
  function.frame = bind_frame(bind_window(*node.over, scope_->window_clause_, new_window), new_window);
  scope_->allowed_ = allowed;
  clause_ = clause;
  std::vector<Window>& windows = scope_->query_.windows;
  auto window = std::ranges::find_if(windows, [&](const Window& other) {
    return is_repetition(other.partition_keys, new_window.partition_keys) &&
           is_repetition(other.sort_keys, new_window.sort_keys);
  });
  if (window == windows.end()) {
    enter_construct(0);
    window = windows.insert(window, std::move(new_window));
  }
  const Type type = function.aggregate.call.type;
  for (const WindowFunction& earlier : window->functions) {
    if (is_repetition(earlier, function)) return reference_register(type, earlier.aggregate.result_register);
  }
  function.aggregate.result_register = allocate_registers(1).begin;
  return reference_register(type,
                            window->functions.emplace_back(std::move(function)).aggregate.result_register);
}

Expression QueryBinder::bind_set_function(const PgQuery__FuncCall& node, std::string_view name) {
  require_only_fields(node.base, {"funcname", "args", "funcformat"});
  if (!scope_->allowed_.has_set_functions)
    throw_unsupported(fmt::format("the set-returning function {} in {}", name, clause_));
  scope_->allowed_.has_set_functions = false;
  std::vector<Expression> arguments = bind_arguments({node.args, node.n_args});
  scope_->allowed_.has_set_functions = true;
  return add_set_function(name, std::move(arguments));
}

Type QueryBinder::resolve_series(std::vector<Expression>& arguments) {
  std::vector<TypeId> types;
  types.reserve(arguments.size());
  for (Expression& argument : arguments)
    types.push_back((argument = lower_expression(std::move(argument))).type.id);
  if (types.size() < 2 || types.size() > 3)
    throw_error(sqlstate::kUndefinedFunction, "function generate_series with {} arguments does not exist",
                types.size());
  if (std::ranges::all_of(types, is_untyped))
    throw_error(sqlstate::kAmbiguousFunction, "function generate_series(unknown, unknown) is not unique");
  const bool is_datetime =
      is_datetime_type(types[0]) || is_datetime_type(types[1]) || types.back() == TypeId::kInterval;
  TypeId type = std::max(TypeId::kInteger, select_common_type(types).value_or(TypeId::kText));
  if (is_datetime) {
    const bool has_timestamp = types[0] == TypeId::kTimestamp || types[1] == TypeId::kTimestamp;
    type = has_timestamp && types[0] != TypeId::kTimestampTz && types[1] != TypeId::kTimestampTz
               ? TypeId::kTimestamp
               : TypeId::kTimestampTz;
  }
  if (arguments.size() == 2) arguments.push_back(make_constant({TypeId::kInteger}, Value::make_integer(1)));
  for (size_t index = 0; index < arguments.size(); ++index) {
    const TypeId target = is_datetime && index == 2 ? TypeId::kInterval : type;
    if ((!is_datetime && type > TypeId::kNumeric) ||
        !is_castable(arguments[index].type.id, target, CastContext::kImplicit))
      throw_error(sqlstate::kUndefinedFunction,
                  "function generate_series does not exist for these arguments");
    arguments[index] = coercer_.coerce_expression(std::move(arguments[index]), {target});
  }
  return {type};
}

Expression QueryBinder::add_set_function(std::string_view name, std::vector<Expression> arguments) {
  if (name == "generate_subscripts" && arguments.size() == 2) {
    arguments[1] = convert_expression(std::move(arguments[1]), {TypeId::kInteger}, CastContext::kImplicit);
    Expression lower_bound =
        make_array_bound(false, make_list(copy_expression(arguments[0]), copy_expression(arguments[1])));
    return add_set_function("generate_series",
                            make_list(std::move(lower_bound), make_array_bound(true, std::move(arguments))));
  }
  Type type;
  if (name == "generate_series") {
    type = resolve_series(arguments);
  } else {
    if (name != "unnest" || arguments.size() != 1)
      arguments = make_list(call_function(name, std::move(arguments)));
    if (is_untyped(arguments[0].type.id))
      throw_error(sqlstate::kAmbiguousFunction, "function unnest(unknown) is not unique");
    if (!is_array_type(get_base_type(arguments[0].type.id)))
      throw_error(sqlstate::kUndefinedFunction, "function unnest({}) does not exist",
                  get_type_name(arguments[0].type.id));
    type = remove_type_limit({require_element_type(arguments[0].type.id), arguments[0].type.modifier});
  }
  std::vector<SetFunction>& functions = scope_->query_.set_functions;
  for (const SetFunction& earlier : functions) {
    if (is_repetition(earlier.arguments, arguments)) return reference_register(type, earlier.result_register);
  }
  SetFunction function{std::move(arguments), allocate_registers(2).begin};
  if (function.arguments.size() > 1 && !is_integer_type(type.id)) {
    function.next_value =
        make_operator("+", reference_register(type, function.result_register),
                      reference_register(function.arguments[2].type, function.result_register + 1));
  }
  return reference_register(type, functions.emplace_back(std::move(function)).result_register);
}

}  // namespace redoguard::sql
