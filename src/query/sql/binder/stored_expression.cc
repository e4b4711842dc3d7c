#include "query/sql/binder/stored_expression.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "query/sql/binder/binder.h"
#include "query/sql/catalog/previous_meaning.h"
#include "query/sql/catalog/previous_syntax.h"
#include "query/sql/functions/functions.h"
#include "query/sql/functions/operators.h"
#include "query/sql/functions/pattern_comparison.h"
#include "query/sql/parser/expression_text.h"
#include "query/sql/parser/subscript_replacer.h"
#include "query/sql/types/array.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

// Answers from `used_objects`, and adds to them what it finds in `catalog`, which may be nullptr. With
// `is_stored`, the expression is part of an existing definition.
class UsedObjectResolver final : public ObjectResolver {
 public:
  UsedObjectResolver(std::vector<UsedObject>& used_objects, ObjectResolver* catalog, bool is_stored)
      : used_objects_(used_objects), catalog_(catalog), is_stored_(is_stored) {}

  std::optional<CatalogObject> find_object(ObjectKind kind, const QualifiedName& name) override {
    for (const auto& [written_name, object] : used_objects_) {
      if (written_name == name && get_kind_name(object.name.kind) == get_kind_name(kind)) return object;
    }
    std::optional<CatalogObject> object =
        catalog_ != nullptr ? catalog_->find_object(kind, name) : std::nullopt;
    if (object) used_objects_.push_back({name, *object});
    return object;
  }
  std::vector<std::string> list_current_schemas() override {
    if (!is_stored_) throw_unsupported("current_schema in a table definition");
    return {"public"};  // Only releases with this single schema accepted the function there.
  }
  std::vector<DomainName> list_column_domains(const QualifiedName& /*table*/) override { return {}; }
  std::optional<QualifiedName> find_owned_sequence(const QualifiedName& /*table*/,
                                                   std::string_view /*column*/) override {
    throw_unsupported("pg_get_serial_sequence in a table definition");
  }

 private:
  std::vector<UsedObject>& used_objects_;
  ObjectResolver* catalog_;
  bool is_stored_;
};

void convert_literals(Expression& expression, const ExpressionEnvironment& environment) {
  for (Expression& argument : expression.arguments) convert_literals(argument, environment);
  if (!is_literal_conversion(expression)) return;
  Arena arena;
  const ExecutionContext context;
  const Evaluator evaluator{context, arena};
  const auto convert_timestamp = [&](Value text) {
    return Value::make_integer(environment.read_timestamp(text.get_bytes()));
  };
  const auto target = static_cast<TypeId>(expression.integer);
  Value value = evaluator.evaluate_expression(expression.arguments[0]);
  if (target == TypeId::kTimestampTz) {
    value = convert_timestamp(value);
  } else if (target == get_array_type(TypeId::kTimestampTz)) {
    value = parse_text_array(TypeId::kText, value.get_bytes(), {}, arena, nullptr);
    value = convert_elements(TypeId::kText, TypeId::kTimestampTz, value, arena, convert_timestamp);
  } else {
    value = evaluator.evaluate_expression(expression);
  }
  expression = make_constant(expression.type, value);
}

Expression bind_definition_text(const Table& table, std::string_view text, ExpressionUse use,
                                const ExpressionEnvironment& environment,
                                size_t* operator_subscript_count = nullptr) {
  constexpr std::array<std::string_view, 7> kClauses{"CHECK",
                                                     "DEFAULT",
                                                     "column generation expressions",
                                                     "USING",
                                                     "trigger WHEN conditions",
                                                     "index expressions",
                                                     "index predicates"};
  const std::string_view clause = kClauses.at(use.kind);
  const ParsedExpression parsed(text);
  Binder binder({});
  binder.set_object_resolver(environment.objects);
  const bool is_trigger_condition = use.kind == ExpressionUse::kTriggerCondition;
  binder.add_table(table, is_trigger_condition ? "old" : table.get_local_name());
  if (is_trigger_condition) binder.add_table(table, "new");
  const bool is_condition =
      is_trigger_condition || use.kind == ExpressionUse::kCheck || use.kind == ExpressionUse::kIndexCondition;
  Expression expression = is_condition ? binder.bind_condition(parsed.get_root(), clause)
                                       : binder.bind_expression(parsed.get_root(), clause);
  if (operator_subscript_count != nullptr) *operator_subscript_count = binder.operator_subscript_count;
  if (use.kind == ExpressionUse::kDefault && contains_kind(expression, ExpressionKind::kColumn))
    throw_unsupported("a column reference in DEFAULT");
  if (use.column != nullptr) expression = binder.coerce_for_assignment(std::move(expression), *use.column);
  binder.resolve_untyped(expression);
  if (binder.uses_session_functions()) throw_unsupported("a session function in a table definition");
  if (contains_kind(expression, ExpressionKind::kSlot))
    throw_error(sqlstate::kUndefinedParameter, "a table definition has no parameters");
  convert_literals(expression, environment);
  if ((use.kind == ExpressionUse::kCheck || is_trigger_condition) && has_random_call(expression))
    throw_unsupported(fmt::format("a volatile function in {}", clause));
  if ((use.kind == ExpressionUse::kGeneration || use.kind >= ExpressionUse::kIndexColumn) &&
      has_stable_node(expression)) {
    throw_error(sqlstate::kInvalidObjectDefinition, "functions in {} must be marked IMMUTABLE", clause);
  }
  return expression;
}

// In stored text a subscript of jsonb means `->`, so a new definition spells out what it means in a query.
// Only binding tells which brackets are such subscripts.
std::string replace_jsonb_subscripts(const Table& table, std::string text, ExpressionUse use,
                                     const ExpressionEnvironment& environment, SubscriptForm form) {
  if (text.find('[') == std::string::npos) return text;
  const auto count_subscripts = [&](std::string_view trial) {
    size_t count = 0;
    bind_definition_text(table, trial, use, environment, &count);
    return count;
  };
  size_t remaining_count = count_subscripts(text);
  for (size_t bracket_index = 0; remaining_count > 0;) {
    std::optional<std::string> trial = replace_subscript(text, bracket_index, form);
    if (!trial) throw_unsupported("this subscript of jsonb in a definition");
    try {
      if (const size_t count = count_subscripts(*trial); count < remaining_count) {
        remaining_count = count;
        text = std::move(*trial);
        continue;
      }
    } catch (const SqlError& error) {
      if (!error.is_data_dependent()) throw;
    }
    ++bracket_index;
  }
  return text;
}

std::string replace_stored_subscripts(const Table& table, const StoredExpression& stored, ExpressionUse use,
                                      SubscriptForm form) {
  std::vector<UsedObject> used_objects = stored.used_objects;
  UsedObjectResolver objects(used_objects, nullptr, /*is_stored=*/true);
  const auto ignore_timestamp = [](std::string_view /*text*/) { return int64_t{0}; };
  return replace_jsonb_subscripts(table, stored.text, use, {ignore_timestamp, &objects}, form);
}

std::string get_bound_text(const StoredExpression& stored) {
  return stored.uses_current_pattern_rules.value ? stored.text : restore_integer_positions(stored.text);
}

void substitute_value(Expression& expression, const Expression& value) {
  if (expression.kind == ExpressionKind::kColumn) {
    const Type type = expression.type;
    add_current_cost(measure_expression(value));
    (expression = value).type = type;
    return;
  }
  for (Expression& argument : expression.arguments) substitute_value(argument, value);
}

struct DomainViolation {
  std::string code;
  std::string message;
  std::string constraint;
};

// `bytes` is the SQLSTATE and the message.
Value call_domain_violation(const Call& call) {
  const auto violation = decode_record<DomainViolation>(call.expression.bytes);
  throw SqlError(violation.code, violation.message, {}, {.constraint = violation.constraint});
}

Expression bind_and_store_text(const Table& table, std::string_view text, ExpressionUse use,
                               const ExpressionEnvironment& environment, bool is_stored,
                               StoredExpression& stored) {
  StoredExpression result{std::string(text)};
  UsedObjectResolver objects(result.used_objects, environment.objects, is_stored);
  const auto read_timestamp = [&](std::string_view literal) {
    result.timestamp_literals.push_back({std::string(literal), environment.read_timestamp(literal)});
    return result.timestamp_literals.back().value;
  };
  Expression expression = bind_definition_text(table, text, use, {read_timestamp, &objects});
  if (is_stored) {
    result.uses_current_pattern_rules = stored.uses_current_pattern_rules;
  } else if (!decltype(result.uses_current_pattern_rules)::is_encoded_in(get_active_version())) {
    if (use.kind != ExpressionUse::kConversion) require_previous_syntax(ParsedExpression(text).get_root());
  } else {
    result.uses_current_pattern_rules.value = has_changed_pattern(expression);
  }
  stored = std::move(result);
  return expression;
}

std::string describe_definition(const Table& table, ExpressionUse use) {
  constexpr std::array<std::string_view, 7> kKinds{
      "constraint", "the default of column", "generated column", "", "trigger", "index", "index"};
  // It is compared with the expressions of other tables.
  if (use.kind == ExpressionUse::kConversion) return "a definition";
  return fmt::format("{} \"{}\" of table {}", kKinds.at(use.kind),
                     use.column != nullptr ? use.column->name : use.object_name, table.name);
}

}  // namespace

Expression store_expression(const Table& table, std::string_view text, ExpressionUse use,
                            const ExpressionEnvironment& environment, StoredExpression& stored) {
  // Only stored definitions are bound without a catalog, such as the statements of formats 1 and 2.
  if (environment.objects == nullptr) return bind_and_store_text(table, text, use, environment, true, stored);
  return bind_and_store_text(
      table,
      replace_jsonb_subscripts(table, std::string(text), use, environment, SubscriptForm::kExtractPath), use,
      environment, false, stored);
}

void rebind_expression(const Table& table, ExpressionUse use, const ExpressionEnvironment& environment,
                       StoredExpression& stored) {
  StoredExpression old = stored;
  UsedObjectResolver objects(old.used_objects, environment.objects, /*is_stored=*/true);
  const auto read_timestamp = [&](std::string_view text) {
    add_current_cost(old.timestamp_literals.size());
    const auto found = std::ranges::find(old.timestamp_literals, text, &TimestampLiteral::text);
    return found != old.timestamp_literals.end() ? found->value : environment.read_timestamp(text);
  };
  bind_and_store_text(table, old.text, use, {read_timestamp, &objects}, /*is_stored=*/true, stored);
}

Expression load_expression(const Table& table, const StoredExpression& stored, ExpressionUse use) {
  absl::flat_hash_map<std::string_view, int64_t> timestamps;
  for (const TimestampLiteral& literal : stored.timestamp_literals) {
    add_current_cost(WorkMeter::kRowCost);
    timestamps.emplace(literal.text, literal.value);
  }
  const auto read_timestamp = [&](std::string_view text) {
    const auto found = timestamps.find(text);
    if (found == timestamps.end())
      throw_error(sqlstate::kDataCorrupted, "the catalog lacks the value of the literal '{}'", text);
    return found->second;
  };
  std::vector<UsedObject> used_objects = stored.used_objects;
  UsedObjectResolver objects(used_objects, nullptr, /*is_stored=*/true);
  Expression expression =
      bind_definition_text(table, get_bound_text(stored), use, {read_timestamp, &objects});
  if (!stored.uses_current_pattern_rules.value)
    add_pattern_comparisons(expression, describe_definition(table, use));
  return expression;
}

StoredExpression apply_current_rules(const Table& table, StoredExpression stored) {
  stored.text = get_bound_text(stored);
  stored.text =
      replace_stored_subscripts(table, stored, {ExpressionUse::kConversion}, SubscriptForm::kExtractPath);
  stored.uses_current_pattern_rules.value = true;
  return stored;
}

void spell_out_stored_meaning(const Table& table, ExpressionUse use, StoredExpression& stored) try {
  stored.text = get_bound_text(stored);
  stored.text = replace_stored_subscripts(table, stored, use, SubscriptForm::kOperator);
} catch (const SqlError& error) {
  // A subscript that cannot be replaced must not make the catalog unreadable.
  if (!error.is_data_dependent()) throw;
}

std::vector<TypeId> infer_parameter_types(const Table& table, const StoredExpression& stored,
                                          const Column* assigned_column) {
  std::vector<UsedObject> used_objects = stored.used_objects;
  UsedObjectResolver objects(used_objects, nullptr, true);
  Binder binder({});
  binder.set_object_resolver(&objects);
  binder.add_table(table, table.get_local_name());
  const ParsedExpression parsed(stored.text);
  Expression expression = binder.bind_expression(parsed.get_root(), "a definition");
  if (assigned_column != nullptr)
    expression = binder.coerce_for_assignment(std::move(expression), *assigned_column);
  binder.resolve_untyped(expression);
  return binder.get_parameter_types();
}

Table make_domain_table(Type base_type) { return {.columns = {{"value", base_type}}}; }

Expression load_domain_check(const CheckDefinition& check, const Expression& value) {
  // It stores no results, and its domain cannot be created again while a column has that type.
  StoredExpression stored = check.condition;
  stored.text = get_bound_text(stored);
  stored.uses_current_pattern_rules.value = true;
  Expression condition = load_expression(make_domain_table(value.type), stored, {});
  substitute_value(condition, value);
  return condition;
}

Expression make_domain_cast(const CatalogObject& domain, Expression value) {
  const auto definition = decode_record<DomainDefinition>(domain.definition);
  if (!definition.is_not_null && definition.checks.empty()) return value;
  if (has_random_call(value)) throw_unsupported("a cast of a volatile expression to a domain");
  std::vector<Expression> branches;
  const auto add_branch = [&](Expression is_violated, std::string_view code, const std::string& message,
                              const std::string& constraint = {}) {
    branches.push_back(std::move(is_violated));
    branches.push_back(mark_stable_if(true, make_call(call_domain_violation, value.type, {})));
    branches.back().bytes = encode_record(DomainViolation{std::string(code), message, constraint});
  };
  const std::string& name = domain.name.name.name;
  if (definition.is_not_null) {
    add_branch(make_null_test(value), sqlstate::kNotNullViolation,
               fmt::format("domain {} does not allow null values", name));
  }
  for (const CheckDefinition& check : definition.checks) {
    add_branch(make_negation(load_domain_check(check, value)), sqlstate::kCheckViolation,
               fmt::format("value for domain {} violates check constraint \"{}\"", name, check.name),
               check.name);
    check_work_memory(branches.size() * measure_expression(branches[branches.size() - 2]), "planning");
  }
  const Type type = value.type;
  branches.push_back(std::move(value));
  return make_operation(ExpressionKind::kCase, type, std::move(branches));
}

}  // namespace redoguard::sql
