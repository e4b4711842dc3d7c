#include "query/sql/routine/function_statements.h"

#include <algorithm>

#include "query/sql/access/access_statements.h"
#include "query/sql/catalog/definition_change.h"
#include "query/sql/catalog/previous_meaning.h"
#include "query/sql/catalog/previous_syntax.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxFunctionParameterCount = 100;

FunctionParameter make_parameter(std::string name, Type type) {
  return {std::move(name), get_type_oid(type.id),
          get_element_type(type.id) == TypeId::kEnum ? type.modifier : -1};
}

FunctionParameter resolve_parameter(SchemaStatement& statement, const PgQuery__TypeName& written_type,
                                    std::vector<ObjectName>& dependencies) {
  PgQuery__TypeName type_name = written_type;
  type_name.setof = 0;
  ResolvedType resolved;
  if (type_name.pct_type != 0) {
    const NodeList names(type_name.names, type_name.n_names);
    const TableDefinition table =
        statement.catalog.get_table(get_qualified_name(names.first(names.size() - 1))).definition;
    const ColumnDefinition& column =
        table.columns[build_columns(table).get_column_index(get_string(*names.back()))];
    resolved = {column.get_type(), column.user_type};
  } else {
    resolved = resolve_type_name(type_name, &statement.catalog);
  }
  require_base_type(resolved.type.id);
  FunctionParameter parameter = make_parameter("", resolved.type);
  if (resolved.user_type) {
    parameter.user_type = resolved.user_type->name.name;
    dependencies.push_back(resolved.user_type->name);
  }
  return parameter;
}

// The text after DEFAULT or "=" in the parameter with `index`.
std::string find_default_text(std::span<const Token> tokens, size_t index) {
  const auto* token =
      &*std::ranges::find_if(tokens, [](const Token& other) { return other.is_symbol('('); }) + 1;
  const Token* first = nullptr;
  for (int depth = 0;; ++token) {
    if (depth == 0 && (token->is_symbol(',') || token->is_symbol(')')) && index-- == 0)
      return std::string(get_source_text({first, token}));
    if (depth == 0 && index == 0 && first == nullptr && (token->is_word("default") || token->is_symbol('=')))
      first = token + 1;
    depth += token->is_symbol('(') || token->is_symbol('[')   ? 1
             : token->is_symbol(')') || token->is_symbol(']') ? -1
                                                              : 0;
  }
}

void read_parameters(SchemaStatement& statement, const PgQuery__CreateFunctionStmt& node,
                     FunctionRecord& record, std::vector<ObjectName>& dependencies) {
  if (node.n_parameters > kMaxFunctionParameterCount)
    throw_error(sqlstate::kProgramLimitExceeded, "a function can have at most {} parameters",
                kMaxFunctionParameterCount);
  const std::vector<Token> tokens = scan_tokens(statement.text);
  bool has_default = false;
  for (const Node* item : NodeList(node.parameters, node.n_parameters)) {
    const PgQuery__FunctionParameter& declared = *item->function_parameter;
    if (declared.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_VARIADIC)
      throw_unsupported("VARIADIC");
    FunctionParameter parameter = resolve_parameter(statement, *declared.arg_type, dependencies);
    parameter.name = declared.name;
    parameter.is_input = declared.mode != PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_OUT &&
                         declared.mode != PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_TABLE;
    parameter.is_output =
        !parameter.is_input || declared.mode == PG_QUERY__FUNCTION_PARAMETER_MODE__FUNC_PARAM_INOUT;
    if (declared.defexpr != nullptr) {
      StoredExpression default_value = define_parameter_default(
          statement, find_default_text(tokens, record.parameters.size()), parameter.get_type());
      parameter.default_text = std::move(default_value.text);
      for (const UsedObject& used : default_value.used_objects) dependencies.push_back(used.object.name);
    }
    if (parameter.is_input && std::exchange(has_default, declared.defexpr != nullptr) && !has_default)
      throw_error(sqlstate::kInvalidFunctionDefinition,
                  "input parameters after one with a default value must also have defaults");
    if (parameter.is_output) record.results.push_back(parameter);
    record.parameters.push_back(std::move(parameter));
  }
}

// Adds the columns of `table` that the results of `record` lack.
void add_row_results(const TableDefinition& table, FunctionRecord& record) {
  for (const ColumnDefinition& column : std::span(table.columns).subspan(record.results.size()))
    record.results.push_back({column.name, column.type_oid, column.type_modifier});
}

void read_result(SchemaStatement& statement, const PgQuery__TypeName* type_name, FunctionRecord& record,
                 std::vector<ObjectName>& dependencies) {
  record.returns_set = type_name != nullptr && type_name->setof != 0;
  if (!record.results.empty()) return;
  if (type_name == nullptr)
    throw_error(sqlstate::kInvalidFunctionDefinition, "function result type must be specified");
  const std::string_view last_name = get_string(*type_name->names[type_name->n_names - 1]);
  if (last_name == "void") return;
  record.is_trigger = last_name == "trigger";
  if (record.is_trigger) return;
  if (last_name == "record") throw_unsupported("a function that returns record");
  const bool may_be_table =
      type_name->pct_type == 0 && type_name->n_array_bounds == 0 && !find_type_by_internal_name(last_name);
  const std::optional<ObjectName> relation =
      may_be_table
          ? statement.catalog.find_relation(get_qualified_name({type_name->names, type_name->n_names}))
          : std::nullopt;
  if (!relation) return record.results.push_back(resolve_parameter(statement, *type_name, dependencies));
  if (relation->kind != ObjectKind::kTable) throw_unsupported("a function that returns a row of a view");
  dependencies.push_back(*relation);
  add_row_results(statement.catalog.get_table(*relation).definition, record);
}

void read_search_path(const PgQuery__VariableSetStmt& node, std::string_view statement_text,
                      FunctionRecord& record) {
  if (std::string_view(node.name) != "search_path")
    throw_unsupported(fmt::format("SET {} for a function", node.name));
  std::vector<std::string> schemas;
  for (const Node* argument : NodeList(node.args, node.n_args))
    schemas.push_back(format_identifier(get_option_text(*argument)));
  record.search_path_prefix =
      schemas.empty() ? std::string(get_search_path_prefix(statement_text))
                      : make_search_path_prefix(parse_search_path(fmt::to_string(fmt::join(schemas, ","))));
}

void read_options(std::string_view statement_text, NodeList options, FunctionRecord& record) {
  // They are hints for a planner.
  constexpr std::array<std::string_view, 4> kIgnoredOptions{"cost", "rows", "parallel", "leakproof"};
  for (const Node* option : options) {
    const std::string_view name = option->def_elem->defname;
    const Node& value = *option->def_elem->arg;
    if (name == "as") {
      record.body = get_string(*value.list->items[0]);
    } else if (name == "language") {
      record.language = get_string(value);
    } else if (name == "strict") {
      record.is_strict = get_option_text(value) == "true";
    } else if (name == "volatility") {
      record.is_volatile = get_string(value) == "volatile";
      record.is_immutable.value = get_string(value) == "immutable" &&
                                  decltype(record.is_immutable)::is_encoded_in(get_active_version());
    } else if (name == "security") {
      if (get_option_text(value) == "true") record.definer_id = kAdministratorRoleId;  // Until it is stored.
    } else if (name == "set") {
      read_search_path(*value.variable_set_stmt, statement_text, record);
    } else if (std::ranges::count(kIgnoredOptions, name) == 0) {
      throw_unsupported(fmt::format("the function option {}", name));
    }
  }
  if (record.language.empty()) throw_error(sqlstate::kInvalidFunctionDefinition, "no language specified");
  if (record.language != "sql" && record.language != "plpgsql")
    throw_unsupported(fmt::format("the language {}", record.language));
}

auto find_overload(std::vector<FunctionRecord>& overloads, const FunctionRecord& record) {
  return std::ranges::find_if(overloads, [inputs = record.list_inputs()](const FunctionRecord& other) {
    return std::ranges::equal(inputs, other.list_inputs(), {}, &FunctionParameter::get_type,
                              &FunctionParameter::get_type);
  });
}

// A call selects an overload by the base types, but a domain still belongs to the signature.
bool have_same_domains(const FunctionRecord& first, const FunctionRecord& second) {
  const auto get_domain = [](const FunctionParameter* input) {
    return input->type_modifier < 0 ? input->user_type : std::nullopt;
  };
  return std::ranges::equal(first.list_inputs(), second.list_inputs(), {}, get_domain, get_domain);
}

// Views select the columns of a result by their names.
void check_replaced_results(TreeStore& store, const ObjectName& name, const FunctionRecord& replaced,
                            const FunctionRecord& record) {
  const bool keeps_names = std::ranges::equal(replaced.results, record.results, {}, &FunctionParameter::name,
                                              &FunctionParameter::name);
  if (replaced.returns_set != record.returns_set || replaced.is_trigger != record.is_trigger ||
      !std::ranges::equal(replaced.results, record.results, {}, &FunctionParameter::get_type,
                          &FunctionParameter::get_type) ||
      (!keeps_names && record.results.size() > 1))
    throw_error(sqlstate::kInvalidFunctionDefinition, "cannot change return type of existing function");
  if (!keeps_names) check_no_dependent_objects(store, name, "renaming the result");
}

void store_overloads(TreeStore& store, CatalogObject& object, const std::vector<FunctionRecord>& overloads) {
  object.definition = encode_record(overloads);
  object.dependencies.clear();
  for (const FunctionRecord& overload : overloads) {
    for (const ObjectName& dependency : overload.dependencies) {
      if (std::ranges::count(object.dependencies, dependency) == 0) object.dependencies.push_back(dependency);
    }
  }
  store_object(store, object);
}

// Existing calls may use the names and the defaults of the parameters of `replaced`.
void check_replaced_parameters(const FunctionRecord& replaced, const FunctionRecord& record) {
  const std::vector<const FunctionParameter*> old_inputs = replaced.list_inputs();
  const std::vector<const FunctionParameter*> inputs = record.list_inputs();
  for (size_t index = 0; index < inputs.size(); ++index) {
    const FunctionParameter& old_input = *old_inputs[index];
    if (!old_input.name.empty() && old_input.name != inputs[index]->name)
      throw_error(sqlstate::kInvalidFunctionDefinition, "cannot change name of input parameter \"{}\"",
                  old_input.name);
    if (!old_input.default_text.empty() && inputs[index]->default_text.empty())
      throw_error(sqlstate::kInvalidFunctionDefinition,
                  "cannot remove parameter defaults from existing function");
  }
}

}  // namespace

void create_function(SchemaStatement& statement, const PgQuery__CreateFunctionStmt& node) {
  if (node.is_procedure != 0) throw_unsupported("CREATE PROCEDURE");
  if (node.sql_body != nullptr) throw_unsupported("a function body outside a string");
  const QualifiedName name =
      statement.catalog.qualify_new_name(get_qualified_name({node.funcname, node.n_funcname}));
  CatalogObject object = statement.catalog.find_object(ObjectKind::kFunction, name)
                             .value_or(CatalogObject{{ObjectKind::kFunction, name}});
  FunctionRecord record;
  read_parameters(statement, node, record, record.dependencies);
  read_result(statement, node.return_type, record, record.dependencies);
  read_options(statement.text, {node.options, node.n_options}, record);
  if (record.is_trigger && (record.language == "sql" || !record.parameters.empty()))
    throw_error(sqlstate::kInvalidFunctionDefinition,
                "a trigger function must be in PL/pgSQL and have no parameters");
  if (record.is_trigger && record.returns_set) throw_unsupported("a trigger function that returns a set");
  PgQuery__FuncCall call = PG_QUERY__FUNC_CALL__INIT;
  call.funcname = node.funcname;
  call.n_funcname = node.n_funcname;
  call.n_args = record.list_inputs().size();
  if (!may_be_stored_function(call))
    throw_unsupported(fmt::format("a function with the built-in name {}", name.name));
  record.numbers_outputs.value = run_computation(
      [](const FunctionRecord& checked, const std::string& checked_name) {
        require_previous_syntax(compile_function(checked_name, checked, ""));
        return checked.find_renumbered_parameter().has_value();
      },
      record, name.name);
  record.uses_current_rules.value =
      needs_current_rules_mark(record.body) ||
      std::ranges::any_of(record.parameters, needs_current_rules_mark, &FunctionParameter::default_text);
  std::vector<FunctionRecord> overloads =
      object.definition.empty() ? std::vector<FunctionRecord>() : decode_overloads(object);
  RoleId owner_id = read_creator_id(statement.store);
  if (const auto overload = find_overload(overloads, record); overload != overloads.end()) {
    if (!have_same_domains(*overload, record)) throw_unsupported("overloads that differ only in a domain");
    if (node.replace == 0)
      throw_error(sqlstate::kDuplicateFunction, "function \"{}\" already exists with same argument types",
                  name.name);
    const Securable replaced = make_function_securable(name, *overload);
    require_ownership(statement.store, RoleRights(statement.store, owner_id), replaced);
    owner_id = read_access_list(statement.store, replaced).owner_id;
    check_replaced_results(statement.store, object.name, *overload, record);
    check_replaced_parameters(*overload, record);
    overloads.erase(overload);
  } else if (!overloads.empty()) {
    // A view stores only the name of a function, so its calls could resolve to the new overload.
    check_no_dependent_objects(statement.store, object.name, "adding an overload");
  }
  if (!overloads.empty() && (record.is_trigger || overloads[0].is_trigger))
    throw_unsupported("an overload of a trigger function");
  if (record.definer_id) record.definer_id = owner_id;
  overloads.push_back(std::move(record));
  store_overloads(statement.store, object, overloads);
}

std::optional<Securable> find_function_securable(SchemaStatement& statement,
                                                 const PgQuery__ObjectWithArgs& node) {
  const QualifiedName name = get_qualified_name({node.objname, node.n_objname});
  const std::optional<CatalogObject> object = statement.catalog.find_object(ObjectKind::kFunction, name);
  if (!object) return std::nullopt;
  std::vector<FunctionRecord> overloads = decode_overloads(*object);
  if (node.args_unspecified != 0 && overloads.size() > 1)
    throw_error(sqlstate::kAmbiguousFunction, "function name \"{}\" is not unique", name.name);
  FunctionRecord named;
  std::vector<ObjectName> dependencies;
  for (const Node* argument : NodeList(node.objargs, node.n_objargs))
    named.parameters.push_back(resolve_parameter(statement, *argument->type_name, dependencies));
  const auto overload = node.args_unspecified != 0 ? overloads.begin() : find_overload(overloads, named);
  if (overload == overloads.end() || (node.args_unspecified == 0 && !have_same_domains(*overload, named)))
    return std::nullopt;
  return make_function_securable(object->name.name, *overload);
}

std::optional<Securable> resolve_function(SchemaStatement& statement, const PgQuery__ObjectWithArgs& node,
                                          bool is_conditional) {
  std::optional<Securable> function = find_function_securable(statement, node);
  if (!function) {
    statement.fail_or_skip(
        is_conditional, sqlstate::kUndefinedFunction,
        fmt::format("function {} does not exist", get_string(*node.objname[node.n_objname - 1])));
  }
  return function;
}

std::vector<ObjectName> remove_overloads(SchemaStatement& statement, const std::set<Securable>& functions) {
  std::set<QualifiedName> names;
  for (const Securable& function : functions) names.insert(function.name);
  std::vector<ObjectName> emptied_names;
  for (const QualifiedName& name : names) {
    std::optional<CatalogObject> object = statement.catalog.find_object(ObjectKind::kFunction, name);
    if (!object) continue;  // A page is missing.
    std::vector<FunctionRecord> overloads = decode_overloads(*object);
    std::erase_if(overloads, [&](const FunctionRecord& record) {
      return functions.contains(make_function_securable(name, record));
    });
    if (overloads.empty()) {
      emptied_names.push_back(object->name);
      continue;
    }
    check_no_dependent_objects(statement.store, object->name, "dropping one overload");
    store_overloads(statement.store, *object, overloads);
  }
  return emptied_names;
}

std::string spell_out_positions(const FunctionRecord& record, const std::string& text) {
  return record.uses_current_rules.value ? text : restore_integer_positions(text);
}

bool returns_row_of(const FunctionRecord& record, const ObjectName& table) {
  return !record.results.empty() && !record.results[0].name.empty() &&
         std::ranges::none_of(record.parameters, &FunctionParameter::is_output) &&
         std::ranges::count(record.dependencies, table) > 0;
}

void extend_row_functions(TreeStore& store, const TableDefinition& table) {
  const ObjectName name = table.get_object_name();
  const std::vector<CatalogObject> objects = list_objects(store);
  const auto has_dependent = [&objects](const ObjectName& function) {
    return std::ranges::any_of(objects, [&function](const CatalogObject& other) {
      return std::ranges::count(other.dependencies, function) > 0;
    });
  };
  for (CatalogObject object : objects) {
    // A view does not record how many results it has seen, so its functions keep theirs.
    if (object.name.kind != ObjectKind::kFunction || std::ranges::count(object.dependencies, name) == 0 ||
        has_dependent(object.name))
      continue;
    std::vector<FunctionRecord> overloads = decode_overloads(object);
    for (FunctionRecord& record : overloads) {
      if (returns_row_of(record, name) && record.results.size() < table.columns.size())
        add_row_results(table, record);
    }
    store_overloads(store, object, overloads);
  }
}

void drop_functions(SchemaStatement& statement, const PgQuery__DropStmt& node) {
  // All names are resolved before the first change, as they were for the authorization.
  std::set<Securable> functions;
  for (const Node* item : NodeList(node.objects, node.n_objects)) {
    if (auto function = resolve_function(statement, *item->object_with_args, node.missing_ok != 0))
      functions.insert(std::move(*function));
  }
  drop_objects(statement, remove_overloads(statement, functions),
               node.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
}

}  // namespace redoguard::sql
