// The statement-level part of DefinitionEditor.

#include "query/sql/catalog/definition_editor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <numeric>
#include <set>

namespace redoguard::sql {
namespace {

// As in PostgreSQL, the commands of one ALTER TABLE run in this order.
enum class CommandPhase : uint8_t { kDrop, kChangeType, kAddColumn, kAddKey, kAddOther, kValidate };

CommandPhase get_command_phase(const PgQuery__AlterTableCmd& command) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return CommandPhase::kChangeType;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return CommandPhase::kAddColumn;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return command.def->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK ||
                     command.def->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN
                 ? CommandPhase::kAddOther
                 : CommandPhase::kAddKey;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return CommandPhase::kAddOther;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return CommandPhase::kAddKey;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return command.def == nullptr ? CommandPhase::kDrop : CommandPhase::kAddOther;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      return CommandPhase::kValidate;
    default:
      return CommandPhase::kDrop;
  }
}

// The unique keys and the sequences, on which other objects can depend.
std::set<std::string> list_referable_parts(const TableDefinition& table) {
  std::set<std::string> names;
  if (!table.key_columns.empty()) names.insert(table.key_name);
  for (const IndexDefinition& index : table.indexes) {
    if (index.is_unique) names.insert(index.name);
  }
  for (std::string& name : table.list_owned_sequences()) names.insert(std::move(name));
  return names;
}

std::string describe_command(const PgQuery__AlterTableCmd& command) {
  // Some names of the parser are abbreviated.
  constexpr auto kKeywords =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"Trig", "TRIGGER"},
                                                                    {"RowSecurity", "ROW LEVEL SECURITY"},
                                                                    {"AddInherit", "INHERIT"},
                                                                    {"DropInherit", "NO INHERIT"},
                                                                    {"AddOf", "OF"},
                                                                    {"DropOf", "NOT OF"},
                                                                    {"SetTableSpace", "SET TABLESPACE"},
                                                                    {"SetUnLogged", "SET UNLOGGED"},
                                                                    {"DropCluster", "SET WITHOUT CLUSTER"},
                                                                    {"GenericOptions", "OPTIONS"}});
  std::string_view name =
      protobuf_c_enum_descriptor_get_value(&pg_query__alter_table_type__descriptor, command.subtype)->name;
  name.remove_prefix(name.find('_') + 1);
  std::string description = "ALTER TABLE ...";
  while (!name.empty()) {
    const auto* keyword =
        std::ranges::find_if(kKeywords, [name](const auto& entry) { return name.starts_with(entry.first); });
    const size_t size = keyword != kKeywords.end()
                            ? keyword->first.size()
                            : std::find_if(name.begin() + 1, name.end(), absl::ascii_isupper) - name.begin();
    description += ' ';
    description += keyword != kKeywords.end() ? std::string(keyword->second)
                                              : absl::AsciiStrToUpper(std::string(name.substr(0, size)));
    name.remove_prefix(size);
  }
  return description;
}

}  // namespace

void check_storage_parameters(NodeList options) {
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    require_only_fields(option.base, {"defname", "arg"});
    if (std::string_view(option.defname).starts_with("autovacuum_")) continue;
    if (std::string_view(option.defname) != "fillfactor")
      throw_unsupported(fmt::format("the storage parameter {}", option.defname));
    const std::string text = option.arg == nullptr ? "" : get_option_text(*option.arg);
    if (int percentage = 0; !absl::SimpleAtoi(text, &percentage) || percentage < 10 || percentage > 100)
      throw_error(sqlstate::kInvalidParameterValue, "fillfactor=\"{}\" must be between 10 and 100", text);
  }
}

std::optional<size_t> TableChange::find_new_index(size_t old_index) const {
  const auto source = std::ranges::find(sources, old_index, &ColumnSource::old_index);
  return source == sources.end() ? std::nullopt : std::optional<size_t>(source - sources.begin());
}

bool TableChange::keeps_key(const TableDefinition& old_definition, const std::string& name) const {
  const auto index = std::ranges::find(old_definition.indexes, name, &IndexDefinition::name);
  if (index == old_definition.indexes.end()) return !drops_primary_key;
  return std::ranges::count(definition.indexes, index->tree, &IndexDefinition::tree) > 0;
}

bool TableChange::cascades_from(const std::string& name) const {
  return cascades && std::ranges::count(restricted_names, name) == 0;
}

bool TableChange::keeps_columns(const TableDefinition& old_definition) const {
  for (size_t index = 0; const ColumnDefinition& old_column : old_definition.columns) {
    if (index == sources.size() || sources[index].old_index != index) return false;
    const ColumnDefinition& column = definition.columns[index++];
    if (column.name != old_column.name || column.get_type() != old_column.get_type()) return false;
  }
  return true;
}

DefinitionEditor::DefinitionEditor(TableChange& change, std::string_view statement,
                                   const Environment& environment)
    : change_(change),
      definition_(change.definition),
      statement_(statement),
      locator_(statement),
      environment_(environment),
      old_columns_(build_columns(definition_)) {
  for (size_t index = 0; index < old_columns_.columns.size(); ++index)
    change_.sources.push_back(
        {index, make_reference(ExpressionKind::kColumn, old_columns_.columns[index].type, index)});
}

void DefinitionEditor::apply_statement() {
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(statement_);
  const Node& node = tree->get_root();
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      create_table(*node.create_stmt);
      break;
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      change_.is_recursive = node.alter_table_stmt->relation->inh != 0;
      alter_table(*node.alter_table_stmt);
      break;
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      change_.is_recursive = node.rename_stmt->relation->inh != 0;
      apply_rename(*node.rename_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
      create_trigger(*node.create_trig_stmt);
      break;
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      if (definition_.partition_key && node.index_stmt->concurrent != 0)
        throw_unsupported("CREATE INDEX CONCURRENTLY on a partitioned table");
      change_.is_recursive = node.index_stmt->relation->inh != 0;
      create_index(*node.index_stmt);
      break;
    default:
      throw_error(sqlstate::kDataCorrupted, "the catalog contains {}", describe_node(node));
  }
  if (!definition_.partition_key) return;
  check_partitioned_table();
  // Its partitions copy these texts, and have other names.
  definition_.visit_row_expressions(
      [](StoredExpression& stored) { stored.text = rewrite_column_references(stored.text); });
}

void DefinitionEditor::create_table(const PgQuery__CreateStmt& node) {
  if (node.partbound == nullptr)
    require_only_fields(node.base, {"relation", "table_elts", "options", "if_not_exists", "partspec"});
  definition_.name = QualifiedName{definition_.schema, node.relation->relname}.get_key();
  check_storage_parameters({node.options, node.n_options});
  if (node.partbound != nullptr) create_partition(node);
  std::vector<DeclaredConstraint> constraints;
  for (const Node* element : NodeList(node.table_elts, node.n_table_elts)) {
    if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF && definition_.partition) {
      add_column_options(*element->column_def, constraints);
    } else if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF) {
      declare_column(*element->column_def, constraints);
    } else if (element->node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
      constraints.push_back({element->constraint, std::nullopt});
    } else {
      throw_unsupported(describe_node(*element));
    }
  }
  if (definition_.columns.empty()) throw_unsupported("a table without columns");
  add_constraints(constraints);
  if (node.partspec != nullptr) set_partition_key(*node.partspec);
  for (CheckDefinition& check : definition_.checks) check.is_valid = true;
  for (ForeignKey& key : definition_.foreign_keys) key.is_valid = true;
}

void DefinitionEditor::alter_table(const PgQuery__AlterTableStmt& node) {
  std::vector<size_t> order(node.n_cmds);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(
      order, {}, [&](size_t index) { return get_command_phase(*node.cmds[index]->alter_table_cmd); });
  for (const size_t index : order) {
    const PgQuery__AlterTableCmd& command = *node.cmds[index]->alter_table_cmd;
    is_cascading_command_ = command.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
    change_.cascades |= is_cascading_command_;
    const std::set<std::string> old_names = list_referable_parts(definition_);
    apply_command(command, index);
    if (!is_cascading_command_)
      std::ranges::set_difference(old_names, list_referable_parts(definition_),
                                  std::back_inserter(change_.restricted_names));
  }
}

void DefinitionEditor::apply_command(const PgQuery__AlterTableCmd& command, size_t command_index) {
  environment_.context.add_cost(statement_.size() + definition_.columns.size() * WorkMeter::kRowCost);
  const auto get_column_index = [&] { return get_columns().get_column_index(command.name); };
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
      if (command.missing_ok == 0 || get_columns().find_column(command.name))
        return drop_column(get_column_index());
      return add_notice(sqlstate::kSuccessfulCompletion,
                        fmt::format(R"(column "{}" of relation "{}" does not exist, skipping)", command.name,
                                    definition_.get_local_name()));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return add_identity(get_column_index(), *command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
      return alter_identity(get_column_index(), {command.def->list->items, command.def->list->n_items});
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
      return drop_identity(get_column_index(), command.missing_ok != 0);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      return alter_constraint(*command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions:
      return check_storage_parameters({command.def->list->items, command.def->list->n_items});
    // These only tune PostgreSQL's storage and planner.
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStorage:
      std::ignore = get_column_index();
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions:
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner:  // See change_owner.
      change_.changes_owner = true;
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return add_column(*command.def->column_def, command.missing_ok != 0);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return change_type(get_column_index(), *command.def->column_def, command_index);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return set_default(get_column_index(),
                         command.def == nullptr ? ""
                                                : locator_.get_text_after(
                                                      "default", locator_.get_command_offset(command_index)));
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
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigUser:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll:
      return enable_triggers(command.name, true);
    // DISABLE TRIGGER ALL would also disable the foreign keys.
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigUser:
      return enable_triggers(command.name, false);
    default:
      throw_unsupported(describe_command(command));
  }
}

void DefinitionEditor::apply_rename(const PgQuery__RenameStmt& node) {
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN)
    return rename_column(node.subname, node.newname);
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT)
    return rename_constraint(node.subname, node.newname);
  if (node.relation->relname != definition_.get_local_name())
    return rename_index(node.relation->relname, node.newname);
  check_new_relation_name(node.newname);
  definition_.name = QualifiedName{definition_.schema, node.newname}.get_key();
  definition_.visit_row_expressions(
      [](StoredExpression& stored) { stored.text = rewrite_column_references(stored.text); });
}

const Table& DefinitionEditor::get_columns() {
  return columns_ ? *columns_ : columns_.emplace(build_columns(definition_));
}

}  // namespace redoguard::sql
