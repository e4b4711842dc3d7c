#include "query/sql/catalog/system_schema.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "query/sql/access/role_store.h"
#include "query/sql/binder/stored_expression.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/catalog/name_qualifier.h"
#include "query/sql/catalog/previous_meaning.h"
#include "query/sql/parser/expression_text.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/table/foreign_key.h"
#include "query/sql/types/interval.h"
#include "query/sql/types/record_codec.h"
#include "query/sql/types/value_codec.h"
#include "query/tree/value_usage.h"

namespace redoguard::sql {
namespace {

// About the memory of an index or a constraint with its name and OID, or of an empty std::deque.
constexpr size_t kObjectSize = kKibibyte;

std::optional<std::string> format_constant(const Column& column, const PgQuery__AConst& literal,
                                           TimeZone time_zone) {
  const Expression* constant = &column.default_value;
  if (constant->kind == ExpressionKind::kNull) return std::nullopt;
  const bool is_integer = constant->kind == ExpressionKind::kIntegerConstant;
  const TypeId type = literal.val_case == PG_QUERY__A__CONST__VAL_IVAL ? TypeId::kInteger : constant->type.id;
  if (get_element_type(type) == TypeId::kEnum) return column.default_text;
  if (type == TypeId::kBoolean) return constant->integer != 0 ? "true" : "false";
  std::string text = format_value(
      type, is_integer ? Value::make_integer(constant->integer) : Value::make_bytes(constant->bytes),
      time_zone);
  const bool has_literal_type =
      type == TypeId::kInteger || (type == TypeId::kNumeric && text.find('.') != std::string::npos);
  if (has_literal_type && !text.starts_with('-')) return text;
  return fmt::format("'{}'::{}", absl::StrReplaceAll(text, {{"'", "''"}}),
                     format_type(type == TypeId::kInterval ? column.type : Type{type}));
}

// Appends the columns of `expression` in the order of their first use.
void append_used_columns(const Expression& expression, std::vector<bool>& is_used,
                         std::vector<size_t>& indexes) {
  if (expression.kind == ExpressionKind::kColumn && expression.integer < std::ssize(is_used) &&
      !is_used[expression.integer]) {
    is_used[expression.integer] = true;
    indexes.push_back(expression.integer);
  }
  for (const Expression& argument : expression.arguments) append_used_columns(argument, is_used, indexes);
}

// A bound expression can be thousands of times as large as its text.
void discard_expressions(Table& table) {
  const auto replace_expression = [&table](Expression& expression, Expression replacement) {
    table.memory_size += measure_expression(replacement) - measure_expression(expression);
    std::swap(expression, replacement);
  };
  for (CheckConstraint& check : table.checks) replace_expression(check.condition, {});
  for (Trigger& trigger : table.triggers) {
    if (trigger.bound_condition) replace_expression(*trigger.bound_condition, {});
  }
  for (Column& column : table.columns) {
    const Expression* operand = &column.default_value;
    while (!operand->arguments.empty())
      operand = &operand->arguments.front();  // Skips the casts of a constant.
    replace_expression(column.default_value, *operand);
  }
}

std::string format_columns(const Table& table, std::span<const size_t> column_indexes) {
  std::vector<std::string> names;
  for (const size_t index : column_indexes) names.push_back(format_identifier(table.columns[index].name));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string format_foreign_key(const Table& table, const ForeignKey& key, const Table& parent,
                               const SearchPath& path) {
  constexpr std::array kActions{"NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"};
  std::string text = fmt::format("FOREIGN KEY {} REFERENCES {}{}", format_columns(table, key.columns),
                                 format_visible_name({parent.schema, parent.get_local_name()}, path),
                                 format_columns(parent, key.parent_columns));
  if (key.is_match_full) text += " MATCH FULL";
  for (const auto& [event, action] :
       {std::pair("UPDATE", key.update_action), std::pair("DELETE", key.delete_action)}) {
    if (action != ReferentialAction::kNoAction)
      text += fmt::format(" ON {} {}", event, kActions.at(static_cast<size_t>(action)));
  }
  if (key.is_deferrable) text += " DEFERRABLE";
  if (key.is_initially_deferred) text += " INITIALLY DEFERRED";
  return key.is_valid ? text : text + " NOT VALID";
}

// nullopt unless `object` is a type or the schema public.
std::optional<int64_t> find_stored_oid(const CatalogObject& object) {
  if (object.name.kind == ObjectKind::kEnum) return decode_record<EnumType>(object.definition).oid;
  if (object.name.kind == ObjectKind::kDomain) return decode_record<DomainDefinition>(object.definition).oid;
  if (object.name.kind == ObjectKind::kSchema && object.name.name.name == kPublicSchema)
    return kPublicNamespace.oid;
  return std::nullopt;
}

// These make the keys for an OidSpace.
std::string make_oid_key(const ObjectName& name) {
  return fmt::format("{} {}", get_kind_name(name.kind), name.name.get_key());
}

std::string make_overload_oid_key(const QualifiedName& name, const FunctionRecord& record) {
  std::string key = make_oid_key({ObjectKind::kFunction, name});
  for (const FunctionParameter* input : record.list_inputs())
    key += fmt::format(" {}", get_described_type_oid(input->get_type()));
  return key;
}

std::string make_check_oid_key(int64_t domain_oid, const std::string& check_name) {
  return fmt::format("{} check {}", domain_oid, check_name);
}

// Returns the OID of `object`, which for a function is that of its first overload.
int64_t add_object_oids(const CatalogObject& object, OidSpace& oids) {
  if (object.name.kind == ObjectKind::kFunction) {
    std::vector<int64_t> overload_oids;
    for (const FunctionRecord& record : decode_overloads(object))
      overload_oids.push_back(oids.add_key(make_overload_oid_key(object.name.name, record)));
    return overload_oids.front();
  }
  if (object.name.kind == ObjectKind::kDomain) {
    const auto domain = decode_record<DomainDefinition>(object.definition);
    for (const CheckDefinition& check : domain.checks)
      oids.add_key(make_check_oid_key(domain.oid, check.name));
  }
  const std::optional<int64_t> stored_oid = find_stored_oid(object);
  return stored_oid ? *stored_oid : oids.add_key(make_oid_key(object.name));
}

// Whether `node` is valid after DEFAULT in CREATE TABLE only in parentheses.
bool needs_default_parentheses(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return node.func_call->funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX;
    case PG_QUERY__NODE__NODE_A_EXPR:
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
    case PG_QUERY__NODE__NODE_NULL_TEST:
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return true;
    default:
      return false;
  }
}

bool is_parenthesized(std::string_view text) {
  size_t depth = 0;
  const std::vector<Token> tokens = scan_tokens(text);
  return std::ranges::all_of(std::span(tokens).first(tokens.size() - 1), [&depth](const Token& token) {
    depth += token.is_symbol('(') ? 1 : 0;
    depth -= token.is_symbol(')') ? 1 : 0;
    return depth > 0;
  });
}

// The name by which ATTACH PARTITION finds `expression`. Empty unless it is a check or a generated column of
// a partition or a partitioned table.
std::string get_inherited_name(const TableDefinition& table, const StoredExpression& expression) {
  if (!table.partition && !table.partition_key) return {};
  for (const CheckDefinition& check : table.checks) {
    if (&check.condition == &expression) return check.name;
  }
  for (const ColumnDefinition& column : table.columns) {
    if (&column.generation == &expression) return column.name;
  }
  return {};
}

// Adds the inherited names whose text release 0.7.0 may have stored with another meaning.
void add_current_rule_names(const TableDefinition& table, std::set<std::string>& names) {
  const auto add_name = [&](const StoredExpression& expression) {
    if (expression.text.find("jsonb_extract_path") != std::string::npos ||
        (expression.uses_current_pattern_rules.value && may_have_previous_meaning(expression.text)))
      names.insert(get_inherited_name(table, expression));
  };
  for (const CheckDefinition& check : table.checks) add_name(check.condition);
  for (const ColumnDefinition& column : table.columns) add_name(column.generation);
  names.erase("");
}

void rewrite_domain_expressions(CatalogObject& object) {
  auto domain = decode_record<DomainDefinition>(object.definition);
  const Table table =
      make_domain_table({get_column_type_by_oid(domain.base_type_oid), domain.base_type_modifier});
  const ExpressionUse default_use{ExpressionUse::kConversion, table.columns.data()};
  add_literal_offsets(domain.default_value, table, default_use);
  spell_out_stored_meaning(table, default_use, domain.default_value);
  for (CheckDefinition& check : domain.checks) {
    add_literal_offsets(check.condition, table);
    spell_out_stored_meaning(table, {}, check.condition);
  }
  object.definition = encode_record(domain);
}

ColumnDescription describe_column(const ColumnDefinition& column) {
  const bool has_domain = column.user_type && column.user_type->name.kind == ObjectKind::kDomain;
  return {.type_oid =
              has_domain ? *find_stored_oid(*column.user_type) : get_described_type_oid(column.get_type()),
          .owned_sequences = column.owned_sequences,
          .generation_text = column.generation.text,
          .comment = column.comment,
          .has_domain = has_domain};
}

}  // namespace

const OidSpace& SystemSchema::get_named_oids() {
  std::ignore = get_named_objects();
  return named_oids_;
}

int64_t SystemSchema::get_namespace_oid(std::string_view schema) {
  const auto* found = std::ranges::find(kNamespaces, schema, &SystemNamespace::name);
  return found != kNamespaces.end() ? found->oid
                                    : get_object_oid({ObjectKind::kSchema, {{}, std::string(schema)}});
}

int64_t SystemSchema::get_object_oid(const ObjectName& name) {
  return get_named_oids().get_oid(make_oid_key(name));
}

int64_t SystemSchema::get_function_oid(const QualifiedName& name, const FunctionRecord& record) {
  return get_named_oids().get_oid(make_overload_oid_key(name, record));
}

int64_t SystemSchema::get_domain_check_oid(int64_t domain_oid, const std::string& check_name) {
  return get_named_oids().get_oid(make_check_oid_key(domain_oid, check_name));
}

int64_t SystemSchema::get_role_oid(const std::string& name) {
  if (!role_oids_) {
    OidSpace oids;
    for (const RoleRecord& role : list_roles(store_)) oids.add_key(role.name);
    role_oids_ = std::move(oids);
  }
  return role_oids_->get_oid(name);
}

std::string format_visible_name(const QualifiedName& name, const SearchPath& path) {
  const std::string text = format_identifier(name.name);
  return std::ranges::count(path.schemas, name.schema) > 0 ? text
                                                           : format_identifier(name.schema) + '.' + text;
}

const SystemTable* SystemSchema::find_table(const std::string& key) {
  const auto found = std::ranges::lower_bound(get_tables(), key, {}, &Table::name);
  return found == tables_.end() || found->name != key ? nullptr : &*found;
}

int64_t SystemSchema::get_large_value_size(const TreeId& tree) {
  if (!large_value_sizes_) {
    absl::flat_hash_map<uint64_t, int64_t> sizes;
    for (const auto& [key, size] : read_value_usage(store_.get_run()).usage) sizes[key.tree_stamp] += size;
    large_value_sizes_ = std::move(sizes);
  }
  return (*large_value_sizes_)[tree.stamp];
}

const std::vector<NamedObject>& SystemSchema::get_named_objects() {
  if (named_objects_) return *named_objects_;
  std::vector<NamedObject> objects;
  OidSpace oids;
  std::vector<CatalogObject> stored_objects = list_objects(store_);
  add_unrecorded_sequences(stored_objects);  // A dump needs their schemas and the order of creation.
  for (CatalogObject& object : stored_objects) {
    charge_memory_(kObjectSize + object.definition.size());
    if (object.name.kind == ObjectKind::kDomain) rewrite_domain_expressions(object);
    if (const std::optional<int64_t> oid = find_stored_oid(object)) {
      oids.reserve_oid(*oid);
      oids.reserve_oid(*oid + 1);  // That of its array type.
    }
    objects.push_back({std::move(object)});
  }
  for (NamedObject& object : objects) object.oid = add_object_oids(object, oids);
  named_oids_ = std::move(oids);
  return named_objects_.emplace(std::move(objects));
}

const NamedObject* SystemSchema::find_named_object(int64_t oid) {
  const auto found = std::ranges::find(get_named_objects(), oid, &NamedObject::oid);
  return found == named_objects_->end() ? nullptr : &*found;
}

const NamedObject* SystemSchema::find_named_object(const ObjectName& name) {
  add_current_cost(get_named_objects().size());
  const auto found = std::ranges::find_if(get_named_objects(), [&name](const NamedObject& object) {
    return object.name.name == name.name && get_kind_name(object.name.kind) == get_kind_name(name.kind);
  });
  return found == get_named_objects().end() ? nullptr : &*found;
}

std::vector<SystemNamespace> SystemSchema::list_namespaces() {
  std::vector<SystemNamespace> namespaces(kNamespaces.begin(), kNamespaces.end());
  for (const NamedObject& object : get_named_objects()) {
    if (object.name.kind == ObjectKind::kSchema && object.oid != kPublicNamespace.oid)
      namespaces.push_back({object.oid, object.name.name.name});
  }
  return namespaces;
}

const std::deque<SystemTable>& SystemSchema::get_tables() {
  if (!std::exchange(is_loaded_, true)) {
    std::ignore = get_named_oids();  // Before the scan, which a second one would invalidate.
    std::deque<TableRecord> records;
    std::set<std::string> current_rule_names;
    visit_tables(store_, [&](const TableRecord& record) {
      add_current_rule_names(records.emplace_back(record).definition, current_rule_names);
    });
    for (; !records.empty(); records.pop_front()) add_table(std::move(records.front()), current_rule_names);
  }
  return tables_;
}

SystemObject SystemSchema::find_object(int64_t oid) {
  std::ignore = get_tables();
  const auto found = objects_.find(oid);
  return found == objects_.end() ? SystemObject() : found->second;
}

void SystemSchema::add_table(TableRecord record, const std::set<std::string>& current_rule_names) {
  std::optional<Table> columns;
  const auto rewrite_expression = [&](StoredExpression& expression, std::optional<size_t> column_index = {},
                                      ExpressionUse::Kind kind = ExpressionUse::kConversion) {
    if (!expression.used_objects.empty()) qualify_expression(expression, get_path_());
    if (expression.timestamp_literals.empty() && expression.text.find('[') == std::string::npos &&
        !may_have_previous_meaning(expression.text))
      return;
    if (!columns) columns = build_columns(record.definition);
    const ExpressionUse use{kind, column_index ? &columns->columns[*column_index] : nullptr};
    add_literal_offsets(expression, *columns, use);
    // ATTACH PARTITION accepts equal checks and generated columns of different releases, and must do so again
    // in a restored dump.
    if (expression.text.find('[') != std::string::npos &&
        current_rule_names.contains(get_inherited_name(record.definition, expression)))
      return;
    spell_out_stored_meaning(*columns, use, expression);
  };
  for (size_t index = 0; index < record.definition.columns.size(); ++index) {
    rewrite_expression(record.definition.columns[index].default_value, index);
    rewrite_expression(record.definition.columns[index].generation, index);
  }
  record.definition.visit_row_expressions(rewrite_expression);
  for (TriggerDefinition& trigger : record.definition.triggers)
    rewrite_expression(trigger.condition, {}, ExpressionUse::kTriggerCondition);
  SystemTable& table = tables_.emplace_back(SystemTable{build_table(record.definition, record.tree)});
  table.comment = record.definition.comment;
  std::ranges::transform(record.definition.columns, std::back_inserter(table.column_descriptions),
                         describe_column);
  std::erase_if(table.checks, [](const CheckConstraint& check) { return !check.domain.empty(); });
  table.oid = assign_oid(table.name, {&table});
  for (size_t index = 0; const ColumnDefinition& column : record.definition.columns) {
    ColumnDescription& description = table.column_descriptions[index++];
    if (column.default_value.text.empty() && column.generation.text.empty()) continue;
    description.default_oid = assign_oid(fmt::format("default {} {}", table.name, column.name), {});
    for (const UsedObject& used : column.default_value.used_objects)
      description.default_objects.push_back(used.object.name);
  }
  if (!record.definition.key_columns.empty()) {
    Index key{.name = table.key_name,
              .columns = make_index_columns(record.definition.key_columns),
              .is_unique = true,
              .is_constraint = true,
              .is_pending = table.key_columns.empty()};
    table.all_indexes.push_back({std::move(key), 0, true});
  }
  for (size_t position = 0; position < table.indexes.size(); ++position)
    table.all_indexes.push_back(
        {table.indexes[position], 0, false, record.definition.indexes[position].comment});
  for (SystemIndex& index : table.all_indexes) {
    index.oid = assign_oid(QualifiedName{table.schema, index.name}.get_key(), {&table, &index});
    if (!index.is_constraint) continue;
    table.constraints.push_back({.name = index.name, .index = &index});
    for (const IndexColumn& column : index.columns)
      table.constraints.back().column_indexes.push_back(column.column_index);
  }
  for (const CheckConstraint& check : table.checks) {
    table.constraints.push_back({.name = check.name, .check = &check});
    std::vector<bool> is_used(table.columns.size());
    append_used_columns(check.condition, is_used, table.constraints.back().column_indexes);
  }
  for (const ForeignKey& key : table.foreign_keys)
    table.constraints.push_back({.name = key.name, .column_indexes = key.columns, .foreign_key = &key});
  for (SystemConstraint& constraint : table.constraints)
    constraint.oid = assign_oid(table.name + '\0' + constraint.name, {&table, nullptr, &constraint});
  for (const Trigger& trigger : table.triggers)
    table.trigger_oids.push_back(
        assign_oid(fmt::format("trigger {}{}{}", table.name, '\0', trigger.name), {}));
  discard_expressions(table);
  size_t size = table.memory_size + (2 + table.all_indexes.size()) * kObjectSize;
  for (const SystemConstraint& constraint : table.constraints)
    size += kObjectSize + constraint.column_indexes.capacity() * sizeof(size_t);
  charge_memory_(size);
}

int64_t SystemSchema::assign_oid(std::string_view name, SystemObject object) {
  int64_t oid = derive_oid(name);
  while (named_oids_.contains_oid(oid) || !objects_.emplace(oid, object).second) ++oid;
  return oid;
}

std::vector<TypeId> list_system_types() {
  std::vector<TypeId> types;
  for (auto index = static_cast<int>(TypeId::kBoolean); index <= static_cast<int>(TypeId::kOidVector);
       ++index) {
    if (static_cast<TypeId>(index) == TypeId::kEnum) continue;
    types.push_back(static_cast<TypeId>(index));
    types.push_back(get_array_type(types.back()));
  }
  return types;
}

std::string format_type(Type type) {
  if (is_array_type(type.id)) return format_type({get_element_type(type.id), type.modifier}) + "[]";
  std::string name(get_type_name(type.id));
  if (type.modifier < 0) return type.id == TypeId::kChar ? "bpchar" : name;
  const int32_t size = type.modifier - kModifierOffset;
  if (type.id == TypeId::kNumeric) return fmt::format("{}({},{})", name, size >> 16, size & 0xFFFF);
  if (type.id == TypeId::kInterval) return name + format_interval_modifier(type.modifier);
  if (type.id == TypeId::kTimestamp || type.id == TypeId::kTimestampTz || type.id == TypeId::kTime)
    return name.insert(name.find(' '), fmt::format("({})", type.modifier));
  return is_string_type(type.id) ? fmt::format("{}({})", name, size) : name;
}

std::optional<std::string> format_default(const SystemTable& table, size_t column_index, TimeZone time_zone) {
  const Column& column = table.columns[column_index];
  if (column.default_text.empty() || column.identity != Identity::kNone) return std::nullopt;
  const ParsedExpression expression(column.default_text);
  const Node& node = expression.get_root();
  // NULL overrides the default of a domain.
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST && node.a_const->isnull != 0 &&
      table.column_descriptions[column_index].has_domain)
    return "NULL::" + format_type({column.type.id});
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST)
    return format_constant(column, *node.a_const, time_zone);
  if (node.node_case == PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION)
    return absl::AsciiStrToUpper(column.default_text);
  return needs_default_parentheses(node) && !is_parenthesized(column.default_text)
             ? "(" + column.default_text + ")"
             : column.default_text;
}

const SystemIndex* find_referenced_index(const SystemTable& parent, const ForeignKey& key) {
  const auto found = std::ranges::find_if(
      parent.all_indexes, [&](const Index& index) { return is_referenced_index(index, key); });
  return found == parent.all_indexes.end() ? nullptr : &*found;
}

std::vector<Column> list_index_columns(const Table& table, const Index& index) {
  std::vector<Column> columns;
  columns.reserve(index.columns.size());
  auto expression = index.expressions.begin();
  for (const auto& [column_index, order] : index.columns) {
    columns.push_back(column_index == IndexColumn::kExpression
                          ? Column{"expr", expression++->type}
                          : Column{table.columns[column_index].name, table.columns[column_index].type});
  }
  return columns;
}

std::vector<std::string> format_index_columns(const Table& table, const Index& index) {
  std::vector<std::string> texts;
  auto expression_text = index.expression_texts.begin();
  for (const auto& [column_index, order] : index.columns) {
    if (column_index != IndexColumn::kExpression) {
      texts.push_back(format_identifier(table.columns[column_index].name));
      continue;
    }
    const bool is_call =
        ParsedExpression(*expression_text).get_root().node_case == PG_QUERY__NODE__NODE_FUNC_CALL;
    texts.push_back(is_call ? *expression_text : "((" + *expression_text + "))");
    ++expression_text;
  }
  return texts;
}

std::string format_index(const Table& table, const Index& index, bool is_pretty) {
  std::vector<std::string> columns = format_index_columns(table, index);
  for (size_t position = 0; position < columns.size(); ++position) {
    std::string& text = columns[position];
    const SortOrder order = index.columns[position].order;
    if (order.is_descending) text += " DESC";
    if (order.has_nulls_first != order.is_descending)
      text += order.has_nulls_first ? " NULLS FIRST" : " NULLS LAST";
  }
  const SearchPath path = is_pretty ? SearchPath() : SearchPath{std::vector<std::string>()};
  std::string text = fmt::format(
      "CREATE {}INDEX {} ON {}{} USING btree ({})", index.is_unique ? "UNIQUE " : "",
      format_identifier(index.name), table.partition_key ? "ONLY " : "",
      format_visible_name({table.schema, table.get_local_name()}, path), fmt::join(columns, ", "));
  if (!index.included_columns.empty()) text += " INCLUDE " + format_columns(table, index.included_columns);
  if (index.condition)
    text += is_pretty ? " WHERE " + index.condition_text : " WHERE (" + index.condition_text + ")";
  return text;
}

std::string format_constraint(const Table& table, const SystemConstraint& constraint, bool is_pretty,
                              const Table* parent, const SearchPath& path) {
  if (constraint.foreign_key != nullptr)
    return parent == nullptr ? "" : format_foreign_key(table, *constraint.foreign_key, *parent, path);
  if (const CheckConstraint* check = constraint.check) {
    return fmt::format("CHECK ({}){}", is_pretty ? check->text : "(" + check->text + ")",
                       check->is_valid ? "" : " NOT VALID");
  }
  return fmt::format("{} {}", constraint.index->is_primary ? "PRIMARY KEY" : "UNIQUE",
                     format_columns(table, constraint.column_indexes));
}

}  // namespace redoguard::sql
