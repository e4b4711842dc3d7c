// The part of QueryBinder that handles views, stored functions and the variables of a routine.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/base/cluster_version.h"
#include "query/sql/access/access_list.h"
#include "query/sql/binder/query_binder.h"
#include "query/sql/binder/stored_expression.h"
#include "query/sql/catalog/pg_objects.h"
#include "query/sql/functions/function_registry.h"
#include "query/sql/functions/operators.h"
#include "query/sql/functions/repeated_operand.h"
#include "query/sql/parser/expression_text.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

// Gives the names in the query of a view the meanings that they had at its creation.
class ViewResolver final : public ObjectResolver {
 public:
  ViewResolver(const ViewRecord& view, ObjectResolver& objects) : view_(view), objects_(objects) {}

  std::optional<CatalogObject> find_object(ObjectKind kind, const QualifiedName& name) override {
    const auto reference = std::ranges::find_if(view_.references, [&](const ViewReference& other) {
      const ObjectKind other_kind =
          other.object.kind == ObjectKind::kDomain ? ObjectKind::kEnum : other.object.kind;
      return other.written_name == name && other_kind == kind;
    });
    return objects_.find_object(kind, reference == view_.references.end() ? name : reference->object.name);
  }
  std::vector<std::string> list_current_schemas() override { return objects_.list_current_schemas(); }
  std::vector<DomainName> list_column_domains(const QualifiedName& table) override {
    return objects_.list_column_domains(table);
  }
  std::optional<QualifiedName> find_owned_sequence(const QualifiedName& table,
                                                   std::string_view column) override try {
    return objects_.find_owned_sequence(table, column);
  } catch (const SqlError& error) {
    if (!error.is_data_dependent()) throw;
    lookup_error = error;
    return std::nullopt;
  }

  // Of pg_get_serial_sequence, whose table is resolved for each reader and may have been dropped.
  std::optional<SqlError> lookup_error;

 private:
  const ViewRecord& view_;
  ObjectResolver& objects_;
};

struct OverloadMatch {
  const FunctionRecord* record = nullptr;
  std::vector<size_t> input_indexes;  // For each argument.
  int score = 0;
};

// `names` has an empty element for each positional argument.
std::optional<OverloadMatch> match_overload(const FunctionRecord& record,
                                            std::span<const Expression> arguments,
                                            std::span<const std::string_view> names) {
  const std::vector<const FunctionParameter*> inputs = record.list_inputs();
  OverloadMatch match{&record};
  std::vector<bool> is_given(inputs.size());
  for (size_t position = 0; position < arguments.size(); ++position) {
    const size_t index =
        names[position].empty()
            ? position
            : std::ranges::find(inputs, names[position], &FunctionParameter::name) - inputs.begin();
    if (index >= inputs.size() || is_given[index]) return std::nullopt;
    is_given[match.input_indexes.emplace_back(index)] = true;
    const Type source = arguments[position].type;
    const Type target = inputs[index]->get_type();
    if (!is_castable(source.id, target.id, CastContext::kImplicit) ||
        (source.id == TypeId::kEnum && source != target))
      return std::nullopt;
    // Exact types count before the preferred type of a category.
    const bool is_preferred =
        target.id == TypeId::kText ||
        (!is_untyped(source.id) && (target.id == TypeId::kDouble || target.id == TypeId::kTimestampTz));
    match.score += source.id == target.id ? 1000 : is_preferred ? 1 : 0;
  }
  for (size_t index = 0; index < inputs.size(); ++index) {
    if (!is_given[index] && inputs[index]->default_text.empty()) return std::nullopt;
  }
  return match;
}

// Whether `match` differs from `other` only for untyped arguments, where it has the preferred type of the
// category of both.
bool is_preferred_overload(const OverloadMatch& match, const OverloadMatch& other,
                           std::span<const Expression> arguments) {
  const std::vector<const FunctionParameter*> inputs = match.record->list_inputs();
  const std::vector<const FunctionParameter*> other_inputs = other.record->list_inputs();
  bool has_difference = false;
  for (size_t position = 0; position < arguments.size(); ++position) {
    const FunctionParameter& input = *inputs[match.input_indexes[position]];
    const FunctionParameter& other_input = *other_inputs[other.input_indexes[position]];
    const TypeId type = input.get_type().id;
    const TypeId other_type = other_input.get_type().id;
    if (type == other_type && input.user_type == other_input.user_type) continue;
    const bool is_preferred_type =
        (type == TypeId::kDouble && is_number_type(other_type)) ||
        (type == TypeId::kTimestampTz && (is_datetime_type(other_type) || other_type == TypeId::kTime));
    if (!is_untyped(arguments[position].type.id) || input.user_type || !is_preferred_type) return false;
    has_difference = true;
  }
  return has_difference;
}

// nullptr if the call is ambiguous. `matches` is not empty.
const OverloadMatch* choose_overload(std::span<const OverloadMatch> matches,
                                     std::span<const Expression> arguments) {
  const OverloadMatch& best = *std::ranges::max_element(matches, {}, &OverloadMatch::score);
  if (std::ranges::count(matches, best.score, &OverloadMatch::score) == 1) return &best;
  // Release 0.7.0 could not run a view or function with such a call.
  if (get_active_version() == kFirstClusterVersion) return nullptr;
  const OverloadMatch* preferred = &matches.front();
  for (const OverloadMatch& match : matches) {
    if (is_preferred_overload(match, *preferred, arguments)) preferred = &match;
  }
  const bool is_unique = std::ranges::all_of(matches, [&](const OverloadMatch& other) {
    return &other == preferred || is_preferred_overload(*preferred, other, arguments);
  });
  return is_unique ? preferred : nullptr;
}

// `bytes` is the SQLSTATE and the message.
Value call_deferred_error(const Call& call) {
  constexpr size_t kCodeSize = 5;
  throw SqlError(call.expression.bytes.substr(0, kCodeSize), call.expression.bytes.substr(kCodeSize));
}

// The error waits for an execution of `query`, so that the catalog can still describe its columns.
void defer_error(const SqlError& error, Query& query) {
  query.offset = mark_stable_if(true, make_call(call_deferred_error, {TypeId::kBigint}, {}));
  query.offset.bytes = error.code + error.what();
}

// The catalog has only the base types of the results of a function that returns the row of a table.
void add_result_domains(ObjectResolver& objects, FunctionRecord& record) {
  for (const ObjectName& dependency : record.dependencies) {
    if (dependency.kind != ObjectKind::kTable || !returns_row_of(record, dependency)) continue;
    const std::vector<DomainName> domains = objects.list_column_domains(dependency.name);
    for (size_t index = 0; index < std::min(domains.size(), record.results.size()); ++index)
      record.results[index].user_type = domains[index];
  }
}

}  // namespace

void QueryBinder::bind_stored_relation(const PgQuery__RangeVar& node, Source& source) {
  QualifiedName name = get_relation_name(node);
  size_t column_count = SIZE_MAX;
  for (size_t index = 0; view_ != nullptr && index < view_->references.size(); ++index) {
    const ViewReference& reference = view_->references[index];
    if (reference.written_name != name || reference.object.kind > ObjectKind::kView) continue;
    name = reference.object.name;
    column_count = reference.column_count;
    break;
  }
  if (host_.open_relation(name, source)) {
    if (node.inh == 0 && source.table->partition_key) throw_unsupported("ONLY with a partitioned table");
    add_table_source(source, node.relname);
  } else {
    bind_view(name, source);
  }
  std::vector<NamedExpression>& columns = scope_->relations_.back().columns;
  columns.resize(std::min(columns.size(), column_count));
}

void QueryBinder::bind_view(const QualifiedName& name, Source& source) {
  const std::optional<CatalogObject> object = coercer_.objects->find_object(ObjectKind::kView, name);
  if (!object) throw_missing_table(name);  // A page is missing.
  const auto view =
      object->name.kind == ObjectKind::kSequence
          ? ViewRecord{make_sequence_query(object->name.name), {"last_value", "log_cnt", "is_called"}}
          : decode_record<ViewRecord>(object->definition);
  add_bound_size(object->definition.size());
  ViewResolver resolver(view, *coercer_.objects);
  const Securable securable{
      object->name.kind == ObjectKind::kSequence ? SecurableKind::kSequence : SecurableKind::kView,
      object->name.name};
  access.add_object_use(securable, privilege::kSelect);
  {
    const absl::Cleanup restore_names = [this, scope = scope_, outer_view = view_, objects = coercer_.objects,
                                         outer_name = std::exchange(access.current_view, securable.name)] {
      access.current_view = outer_name;
      scope_ = scope;
      view_ = outer_view;
      coercer_.objects = objects;
    };
    scope_ = nullptr;
    view_ = &view;
    coercer_.objects = &resolver;
    const StoredMeaning meaning = find_view_meaning();
    const ParseTree tree(meaning.statement);
    Query& query = source.queries.emplace_back(bind_query(*tree.get_root().select_stmt));
    if (resolver.lookup_error) defer_error(*resolver.lookup_error, query);
    if (meaning.is_ambiguous)
      defer_error({sqlstate::kFeatureNotSupported, describe_ambiguous_meaning("view", securable.name.name)},
                  query);
  }
  source.queries[0].names = view.column_names;
  add_query_columns(source);
  scope_->relations_.back().schema = securable.name.schema;
  access.add_source(securable, source.columns.begin, view.column_names);
}

StoredMeaning QueryBinder::find_view_meaning() {
  if (view_->uses_current_rules.value) return {view_->query};
  return find_stored_meaning(view_->query, true, [this](const std::string& query) {
    const ParseTree tree(query);
    std::vector<size_t> references;
    host_.run_trial_binding(tree.get_root(), [&](QueryBinder& trial) {
      trial.view_ = view_;
      trial.coercer_.objects = coercer_.objects;
      trial.construct_depth_ = construct_depth_;
      std::ignore = trial.bind_query(*tree.get_root().select_stmt);
      references = std::move(trial.references_);
    });
    return references;
  });
}

void QueryBinder::set_routine_bindings(const RoutineBindings& bindings) {
  routine_bindings_ = &bindings;
  coercer_.add_enum_types(bindings.enum_types);
}

Expression QueryBinder::bind_routine_parameter(size_t index, const Node* node) {
  const RoutineBindings::Parameter& parameter = routine_bindings_->parameters[index];
  // The frame has no value for it.
  if (parameter.type.id == TypeId::kUnknown)
    throw_unsupported(fmt::format("using the whole record or the missing field {}", parameter.name));
  Expression value = coercer_.make_parameter(static_cast<int32_t>(index + 1));
  value.type = parameter.type;
  if (node != nullptr && parameter.domain) node_domains_[node] = *parameter.domain;
  return value;
}

DomainName QueryBinder::find_result_domain(const FunctionRecord& record, size_t index) {
  const FunctionParameter& result = record.results[index];
  return get_element_type(result.get_type().id) == TypeId::kEnum ? std::nullopt : result.user_type;
}

std::optional<WholeRow> QueryBinder::find_whole_row(std::string_view name) {
  if (routine_bindings_ == nullptr || view_ != nullptr) return std::nullopt;
  const auto record = std::ranges::find(routine_bindings_->records, name, &RoutineBindings::Record::name);
  if (record == routine_bindings_->records.end()) return std::nullopt;
  if (find_relation(name) != nullptr)
    throw_error(sqlstate::kAmbiguousColumn, "\"{}\" is ambiguous: it names both a variable and a table",
                name);
  size_t index = record->first_index;
  WholeRow row{bind_routine_parameter(index++)};
  for (const std::string& field_name : record->field_names) {
    row.fields.push_back(
        {field_name, bind_routine_parameter(index), false, routine_bindings_->parameters[index].domain});
    ++index;
  }
  return row;
}

std::optional<size_t> QueryBinder::find_routine_parameter(NodeList fields) const {
  if (routine_bindings_ == nullptr || view_ != nullptr) return std::nullopt;
  const std::vector<RoutineBindings::Parameter>& parameters = routine_bindings_->parameters;
  const auto found = std::ranges::find(parameters, fmt::to_string(fmt::join(get_strings(fields), ".")),
                                       &RoutineBindings::Parameter::name);
  return found == parameters.end() ? std::nullopt : std::optional<size_t>(found - parameters.begin());
}

void QueryBinder::convert_result(size_t index, Expression& result, const DomainName& domain) {
  if (routine_bindings_ != nullptr && index < routine_bindings_->result_types.size()) {
    convert_routine_result(routine_bindings_->result_types[index], result);
  } else {
    resolve_result_type(result);
  }
  if (routine_bindings_ == nullptr || index >= routine_bindings_->function_results.size()) return;
  const FunctionParameter& declared = routine_bindings_->function_results[index];
  if (declared.is_table_column() && domain == declared.user_type) return;
  if (result.type.id == declared.get_type().id) result = check_domain(declared, std::move(result), domain);
}

void QueryBinder::convert_routine_result(Type type, Expression& result) {
  if (is_string_type(get_element_type(type.id))) adapt_for_output(result);
  if (is_integer_type(get_base_type(type.id))) result = lower_expression(std::move(result));
  // Without an assignment cast, PL/pgSQL converts through the text form.
  CastContext context = CastContext::kAssignment;
  const bool is_other_enum =
      get_element_type(type.id) == TypeId::kEnum && result.type.id == type.id && result.type != type;
  if (is_other_enum || !is_castable(result.type.id, type.id, context)) {
    result = convert_expression(std::move(result), {TypeId::kText}, context = CastContext::kExplicit);
  }
  result = coercer_.coerce_expression(lower_expression(std::move(result)), type, context);
}

std::optional<CatalogObject> QueryBinder::use_parameter_type(FunctionParameter& parameter) {
  std::optional<CatalogObject> type =
      parameter.user_type ? coercer_.objects->find_object(ObjectKind::kEnum, *parameter.user_type)
                          : std::nullopt;
  if (!type) return type;
  if (type->name.kind == ObjectKind::kEnum) {
    coercer_.add_enum_types(std::array{decode_record<EnumType>(type->definition)});
    return std::nullopt;
  }
  parameter.type_modifier = decode_record<DomainDefinition>(type->definition).base_type_modifier;
  return type;
}

Expression QueryBinder::check_domain(FunctionParameter parameter, Expression value,
                                     const DomainName& source_domain) {
  const std::optional<CatalogObject> domain = use_parameter_type(parameter);
  if (!domain) return value;
  RepeatedOperand operand([&value] { return std::move(value); });
  operand.set_use_count(2, RepeatedOperand::VolatileEvaluation::kOnce);
  const Expression use = operand.make_use();
  const bool is_shared = use.kind == ExpressionKind::kLetOperand;
  Expression checked = make_domain_cast(*domain, use);
  if (merge_domains(source_domain, parameter.user_type) && checked.kind == ExpressionKind::kCase) {
    const Type type = checked.type;
    checked = make_operation(ExpressionKind::kCase, type, {make_null_test(use), use, std::move(checked)});
  }
  add_bound_size(measure_expression(checked));
  if (is_shared && contains_kind(checked, ExpressionKind::kLet))
    throw_unsupported(fmt::format("this value for the domain {}", domain->name.name.name));
  return operand.finish_construct(std::move(checked));
}

size_t QueryBinder::add_function(std::string name, FunctionRecord record) {
  add_bound_size(16 * record.body.size());
  const StoredFunction& function =
      functions.emplace_back(compile_function(std::move(name), std::move(record), search_path_prefix));
  call_effect = std::max(call_effect, compute_call_effect(function.routine, *coercer_.objects));
  return functions.size() - 1;
}

StoredFunction QueryBinder::compile_trigger(const Trigger& trigger) {
  StoredFunction function = compile_function(
      trigger.function.name, get_trigger_function(*coercer_.objects, trigger.function), search_path_prefix);
  const CallEffect effect = compute_call_effect(function.routine, *coercer_.objects);
  has_trigger_with_effect |= effect != CallEffect::kNone;
  // An AFTER trigger runs when no scan is open. A trigger cannot change the schema.
  if (trigger.is_before && effect >= CallEffect::kWrites)
    call_effect = std::max(call_effect, CallEffect::kWrites);
  return function;
}

std::optional<Expression> QueryBinder::bind_stored_call(const PgQuery__FuncCall& node) {
  if (!may_be_stored_function(node)) return std::nullopt;
  const QualifiedName name = get_qualified_name({node.funcname, node.n_funcname});
  const std::optional<CatalogObject> object = coercer_.objects->find_object(ObjectKind::kFunction, name);
  if (!object) return std::nullopt;
  require_only_fields(node.base, {"funcname", "args", "funcformat"});
  std::vector<Expression> arguments;
  std::vector<std::string_view> names;
  std::vector<DomainName> domains;
  for (const Node* argument : NodeList(node.args, node.n_args)) {
    const bool is_named = argument->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
    names.emplace_back(is_named ? argument->named_arg_expr->name : "");
    const Node& value = is_named ? *argument->named_arg_expr->arg : *argument;
    arguments.push_back(bind_node(value));
    domains.push_back(find_domain(value));
  }
  const std::vector<FunctionRecord> overloads = decode_overloads(*object);
  std::vector<OverloadMatch> matches;
  for (const FunctionRecord& record : overloads) {
    if (std::optional<OverloadMatch> match = match_overload(record, arguments, names))
      matches.push_back(std::move(*match));
  }
  if (matches.empty())
    throw_error(sqlstate::kUndefinedFunction, "function {} does not exist",
                describe_call(name.name, arguments));
  const OverloadMatch* const chosen = choose_overload(matches, arguments);
  if (chosen == nullptr)
    throw_error(sqlstate::kAmbiguousFunction, "function {} is not unique",
                describe_call(name.name, arguments));
  const OverloadMatch& match = *chosen;
  FunctionRecord record = *match.record;
  if (record.is_trigger) throw_unsupported("a direct call of a trigger function");
  access.add_object_use(make_function_securable(object->name.name, record), privilege::kExecute);
  for (std::vector<FunctionParameter>* parameters : {&record.parameters, &record.results}) {
    for (FunctionParameter& parameter : *parameters) use_parameter_type(parameter);
  }
  add_result_domains(*coercer_.objects, record);
  std::vector<Expression> values;
  for (const FunctionParameter* input : record.list_inputs()) {
    const size_t position =
        std::ranges::find(match.input_indexes, values.size()) - match.input_indexes.begin();
    Expression value =
        position < arguments.size()
            ? std::move(arguments[position])
            : bind_node(ParsedExpression(spell_out_positions(record, input->default_text)).get_root());
    value = coercer_.coerce_expression(std::move(value), input->get_type(), CastContext::kAssignment);
    values.push_back(
        check_domain(*input, std::move(value), position < domains.size() ? domains[position] : std::nullopt));
  }
  const Type type =
      record.results.empty() ? Type{TypeId::kText} : record.results.back().get_type();  // Or void.
  const size_t index = std::ranges::find_if(functions,
                                            [&](const StoredFunction& other) {
                                              return other.name == name.name &&
                                                     encode_record(other.record) == encode_record(record);
                                            }) -
                       functions.begin();
  if (index == functions.size()) add_function(name.name, record);
  Expression call = make_operation(ExpressionKind::kExternal, type, std::move(values), TypeId::kUnknown,
                                   static_cast<int64_t>(index));
  call.bytes = kStoredCallMarker;
  if (!record.is_volatile) return mark_stable_if(true, std::move(call));
  ++volatile_count_;
  return mark_volatile(std::move(call));
}

bool QueryBinder::bind_stored_source(const PgQuery__RangeFunction& node, Source& source) {
  const Node& call_node = *node.functions[0]->list->items[0];
  if (node.n_functions != 1 || call_node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL) return false;
  const std::string_view clause = std::exchange(clause_, "functions in FROM");
  source.function_call = bind_stored_call(*call_node.func_call);
  clause_ = clause;
  if (!source.function_call) return false;
  source.kind = SourceKind::kStoredFunction;
  std::vector<std::string> names;
  std::vector<Type> types;
  std::vector<DomainName> domains;
  const FunctionRecord& record = functions[source.function_call->integer].record;
  for (const FunctionParameter& result : record.results) {
    domains.push_back(find_result_domain(record, domains.size()));
    names.push_back(result.name);
    types.push_back(result.get_type());
  }
  if (names.empty()) {
    names.emplace_back();
    types.push_back({TypeId::kText});
  }
  for (size_t index = 0; index < names.size(); ++index) {
    if (!names[index].empty()) continue;
    names[index] = names.size() > 1        ? fmt::format("column{}", index + 1)
                   : node.alias != nullptr ? node.alias->aliasname
                                           : source.name;
  }
  if (node.ordinality != 0) {
    source.ordinality_register = register_count_ + names.size();
    names.emplace_back("ordinality");
    types.push_back({TypeId::kBigint});
  }
  add_columns(source, names, types, domains);
  return true;
}

}  // namespace redoguard::sql
