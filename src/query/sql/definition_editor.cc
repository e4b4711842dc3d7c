// The statement-level and column half of DefinitionEditor.

#include "query/sql/definition_editor.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <numeric>

#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

// Of all columns of a table. They are part of its definition, which each schema change copies several times.
constexpr size_t kMaxInitialValuesSize = 32 * kMebibyte;

// As in PostgreSQL, the commands of one ALTER TABLE run in this order.
enum class CommandPhase : uint8_t { kDrop, kChangeType, kAddColumn, kAddKey, kAddOther, kValidate };

CommandPhase get_command_phase(const PgQuery__AlterTableCmd& command) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return CommandPhase::kChangeType;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return CommandPhase::kAddColumn;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return command.def->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK ? CommandPhase::kAddOther
                                                                                     : CommandPhase::kAddKey;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return CommandPhase::kAddKey;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return command.def == nullptr ? CommandPhase::kDrop : CommandPhase::kAddOther;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return CommandPhase::kValidate;
    default:
      return CommandPhase::kDrop;
  }
}

// Such as "DROP COLUMN" for AT_DropColumn.
std::string describe_command(const PgQuery__AlterTableCmd& command) {
  const std::string_view name =
      protobuf_c_enum_descriptor_get_value(&pg_query__alter_table_type__descriptor, command.subtype)->name;
  std::string description = "ALTER TABLE ...";
  for (const char letter : name.substr(name.find('_') + 1)) {
    if (std::isupper(letter) != 0) description += ' ';
    description += static_cast<char>(std::toupper(letter));
  }
  return description;
}

// Whether every value of `source` is a value of `target` with the same encoding in rows and keys.
bool is_widening(Type source, Type target) {
  const auto is_varying_string = [](Type type) {
    return type.id == TypeId::kText || type.id == TypeId::kVarchar;
  };
  const bool is_numeric = source.id == TypeId::kNumeric && target.id == TypeId::kNumeric;
  if (!is_numeric && !(is_varying_string(source) && is_varying_string(target))) return source == target;
  if (source.modifier < 0 || target.modifier < 0) return target.modifier < 0;
  const bool keeps_scale = !is_numeric || (target.modifier - source.modifier) % (1 << 16) == 0;
  return keeps_scale && target.modifier >= source.modifier;
}

void replace_varchar_operands(Expression& expression) {
  if (expression.operand_type == TypeId::kVarchar) expression.operand_type = TypeId::kText;
  std::ranges::for_each(expression.arguments, replace_varchar_operands);
}

}  // namespace

void check_storage_parameters(NodeList options) {
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    require_only_fields(option.base, {"defname", "arg"});
    if (std::string_view(option.defname) != "fillfactor")
      throw_unsupported(fmt::format("the storage parameter {}", option.defname));
    const std::string text = option.arg == nullptr ? "" : get_option_text(*option.arg);
    if (int percentage = 0; !absl::SimpleAtoi(text, &percentage) || percentage < 10 || percentage > 100)
      throw_error(sqlstate::kInvalidParameterValue, "fillfactor=\"{}\" must be between 10 and 100", text);
  }
}

void DefinitionEditor::apply_statement() {
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(statement_);
  const Node& node = tree->get_root();
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return create_table(*node.create_stmt);
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return alter_table(*node.alter_table_stmt);
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return apply_rename(*node.rename_stmt);
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return create_index(*node.index_stmt);
    default:
      throw_error(sqlstate::kDataCorrupted, "the catalog contains {}", describe_node(node));
  }
}

void DefinitionEditor::create_table(const PgQuery__CreateStmt& node) {
  require_only_fields(node.base, {"relation", "table_elts", "options", "if_not_exists"});
  definition_.name = get_table_name(*node.relation);
  check_storage_parameters({node.options, node.n_options});
  std::vector<DeclaredConstraint> constraints;
  for (const Node* element : NodeList(node.table_elts, node.n_table_elts)) {
    if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF) {
      declare_column(*element->column_def, constraints);
    } else if (element->node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
      constraints.push_back({element->constraint, std::nullopt});
    } else {
      throw_unsupported(describe_node(*element));
    }
  }
  if (definition_.columns.empty()) throw_unsupported("a table without columns");
  add_constraints(constraints);
  for (CheckDefinition& check : definition_.checks) check.is_valid = true;
}

void DefinitionEditor::alter_table(const PgQuery__AlterTableStmt& node) {
  std::vector<size_t> order(node.n_cmds);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(
      order, {}, [&](size_t index) { return get_command_phase(*node.cmds[index]->alter_table_cmd); });
  for (const size_t index : order) apply_command(*node.cmds[index]->alter_table_cmd, index);
}

void DefinitionEditor::apply_command(const PgQuery__AlterTableCmd& command, size_t command_index) {
  environment_.context.add_cost(statement_.size() + definition_.columns.size() * WorkMeter::kRowCost);
  const auto get_column_index = [&] { return get_columns().get_column_index(command.name); };
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return add_column(*command.def->column_def, command.missing_ok != 0);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return change_type(definition_.columns[get_column_index()], *command.def->column_def);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return set_default(get_column_index(),
                         command.def == nullptr
                             ? ""
                             : locator_.get_default_text(locator_.get_command_offset(command_index)));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull: {
      ColumnDefinition& column = definition_.columns[get_column_index()];
      column.is_not_null_pending = !column.is_not_null;
      return;
    }
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      return drop_not_null(get_column_index());
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      if (*command.def->constraint->indexname != '\0')
        return add_constraint_for_index(*command.def->constraint);
      return add_constraints(std::array{DeclaredConstraint{command.def->constraint, std::nullopt}});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      return drop_constraint(command.name, command.missing_ok != 0);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return validate_constraint(command.name);
    default:
      throw_unsupported(describe_command(command));
  }
}

void DefinitionEditor::apply_rename(const PgQuery__RenameStmt& node) {
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN)
    return rename_column(node.subname, node.newname);
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT)
    return rename_constraint(node.subname, node.newname);
  if (node.relation->relname != definition_.name) return rename_index(node.relation->relname, node.newname);
  check_new_relation_name(node.newname);
  definition_.name = node.newname;
  for (CheckDefinition& check : definition_.checks)
    check.condition.text = rewrite_column_references(check.condition.text);
}

void DefinitionEditor::declare_column(const PgQuery__ColumnDef& node,
                                      std::vector<DeclaredConstraint>& constraints) {
  require_only_fields(node.base, {"colname", "type_name", "is_local", "constraints"});
  if (definition_.columns.size() == kMaxColumnCount)
    throw_error(sqlstate::kTooManyColumns, "tables can have at most {} columns", kMaxColumnCount);
  check_new_column_name(node.colname);
  const Type type = resolve_type_name(*node.type_name);
  ColumnDefinition column{node.colname, get_type_oid(type.id), type.modifier};
  size_t default_count = 0;
  bool is_nullable = false;
  for (size_t index = 0; index < node.n_constraints; ++index) {
    const PgQuery__Constraint* constraint = node.constraints[index]->constraint;
    default_count += constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT ? 1 : 0;
    if (constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      column.is_not_null = true;
    } else if (constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
      is_nullable = true;
    } else {
      constraints.push_back({constraint, definition_.columns.size()});
      if (index + 1 < node.n_constraints)
        constraints.back().end_offset = node.constraints[index + 1]->constraint->location;
    }
  }
  if (default_count > 1 || (is_nullable && column.is_not_null)) {
    throw_error(sqlstate::kSyntaxError, R"(conflicting {} declarations for column "{}" of table "{}")",
                default_count > 1 ? "DEFAULT" : "NULL/NOT NULL", column.name, definition_.name);
  }
  definition_.columns.push_back(std::move(column));
  columns_.reset();
}

void DefinitionEditor::add_column(const PgQuery__ColumnDef& node, bool is_conditional) {
  if (is_conditional && get_columns().find_column(node.colname)) {
    notices.emplace_back(sqlstate::kDuplicateColumn,
                         fmt::format(R"(column "{}" of relation "{}" already exists, skipping)", node.colname,
                                     definition_.name));
    return;
  }
  std::vector<DeclaredConstraint> constraints;
  declare_column(node, constraints);
  ColumnDefinition& column = definition_.columns.back();
  column.is_not_null_pending = std::exchange(column.is_not_null, false);
  add_constraints(constraints);
  Expression initial_value;
  if (!column.default_value.text.empty()) {
    initial_value = bind_stored_expression(get_columns(), column.default_value.text,
                                           &get_columns().columns.back(), environment_.read_timestamp);
  }
  if (!initial_value.is_invariant) throw_unsupported("ADD COLUMN with a volatile DEFAULT");
  Arena arena;
  append_encoded_value(column.get_type().id,
                       Evaluator{environment_.context, arena}.evaluate_expression(initial_value),
                       column.initial_value);
  size_t total_size = 0;
  for (const ColumnDefinition& added : definition_.columns) total_size += added.initial_value.size();
  if (!column.default_value.text.empty() && total_size > kMaxInitialValuesSize) {
    throw_error(sqlstate::kProgramLimitExceeded,
                R"(the default values of the columns added to table "{}" exceed {} MiB)", definition_.name,
                kMaxInitialValuesSize / kMebibyte);
  }
}

void DefinitionEditor::change_type(ColumnDefinition& column, const PgQuery__ColumnDef& node) {
  if (node.raw_default != nullptr) throw_unsupported("ALTER COLUMN ... TYPE with USING");
  require_only_fields(node.base, {"type_name"});
  const Type type = resolve_type_name(*node.type_name);
  if (!is_widening(column.get_type(), type))
    throw_unsupported("ALTER COLUMN ... TYPE other than to a wider varchar, text or a wider numeric");
  const auto bind_checks = [this] {
    std::vector<Expression> conditions;
    for (const CheckDefinition& check : definition_.checks) {
      replace_varchar_operands(conditions.emplace_back(
          bind_stored_expression(get_columns(), check.condition.text, nullptr,
                                 [](std::string_view /*text*/) { return int64_t{0}; })));
    }
    return conditions;
  };
  const bool changes_operators = column.get_type().id != type.id;
  const std::vector<Expression> old_conditions =
      changes_operators ? bind_checks() : std::vector<Expression>();
  column.type_oid = get_type_oid(type.id);
  column.type_modifier = type.modifier;
  columns_.reset();
  // A comparison with char ignores the trailing spaces of a varchar, but not those of a text.
  if (changes_operators && !std::ranges::equal(old_conditions, bind_checks(), are_equivalent))
    throw_unsupported("ALTER COLUMN ... TYPE that changes the meaning of a CHECK");
}

void DefinitionEditor::drop_not_null(size_t column_index) {
  ColumnDefinition& column = definition_.columns[column_index];
  if (std::ranges::count(definition_.key_columns, column_index) > 0)
    throw_error(sqlstate::kInvalidTableDefinition, "column \"{}\" is in a primary key", column.name);
  column.is_not_null = false;
}

void DefinitionEditor::set_default(size_t column_index, std::string_view text) {
  StoredExpression& stored = definition_.columns[column_index].default_value;
  stored = {};
  if (!text.empty()) std::ignore = store_expression(text, &get_columns().columns[column_index], stored);
}

void DefinitionEditor::rename_column(const std::string& old_name, const std::string& new_name) {
  const size_t column_index = get_columns().get_column_index(old_name);
  check_new_column_name(new_name);
  definition_.columns[column_index].name = new_name;
  columns_.reset();
  for (CheckDefinition& check : definition_.checks)
    check.condition.text = rewrite_column_references(check.condition.text, old_name, new_name);
}

void DefinitionEditor::check_new_column_name(std::string_view name) const {
  if (std::ranges::count(definition_.columns, name, &ColumnDefinition::name) > 0 || is_system_column(name)) {
    throw_error(sqlstate::kDuplicateColumn,
                R"(column "{}" of relation "{}" already exists or is a system column)", name,
                definition_.name);
  }
}

const Table& DefinitionEditor::get_columns() {
  return columns_ ? *columns_ : columns_.emplace(build_columns(definition_));
}

Expression DefinitionEditor::store_expression(std::string_view text, const Column* default_column,
                                              StoredExpression& stored) {
  stored.text = text;
  return bind_stored_expression(get_columns(), text, default_column, [&](std::string_view literal) {
    stored.timestamp_literals.push_back({std::string(literal), environment_.read_timestamp(literal)});
    return stored.timestamp_literals.back().value;
  });
}

}  // namespace redoguard::sql
