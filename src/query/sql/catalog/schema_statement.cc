#include "query/sql/catalog/schema_statement.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "query/sql/access/access_statements.h"
#include "query/sql/catalog/constraint_modes.h"
#include "query/sql/catalog/partition_statements.h"
#include "query/sql/catalog/trigger_statements.h"
#include "query/sql/parser/scanner.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"
#include "query/tree/annotation.h"

namespace redoguard::sql {
namespace {

[[noreturn]] void throw_unsupported_object(PgQuery__ObjectType type, std::string_view command) {
  throw_unsupported(
      fmt::format("{} {}", command, describe_enum_value(pg_query__object_type__descriptor, type, "OBJECT_")));
}

bool is_relation_type(PgQuery__ObjectType type) {
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE || type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX ||
         type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE;
}

uint64_t run_alter_table(SchemaStatement& statement, const PgQuery__AlterTableStmt& node) {
  if (is_partition_command(node)) return run_partition_command(statement, node);
  const bool changes_only_owner =
      std::ranges::all_of(NodeList(node.cmds, node.n_cmds), [](const Node* command) {
        return command->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner;
      });
  if (node.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE && !changes_only_owner)
    throw_unsupported_object(node.objtype, "ALTER");
  const std::optional<ObjectName> relation = statement.find_relation(*node.relation, node.missing_ok != 0);
  for (const Node* item : NodeList(node.cmds, node.n_cmds)) {
    const PgQuery__RoleSpec* new_owner = item->alter_table_cmd->newowner;
    if (const std::optional<Securable> object = relation ? find_securable(*relation) : std::nullopt;
        object && new_owner != nullptr)
      change_owner(statement, *object, *new_owner);
  }
  if (!relation || changes_only_owner) return 0;
  if (relation->kind != ObjectKind::kTable) throw_missing_table(relation->name, relation);
  const uint64_t pending_change_id = alter_table(statement, *relation);
  update_sequence_owners(statement, relation->name);
  return pending_change_id;
}

// A mode belongs to a name, so it would leave the constraint or pass to another one.
void check_no_constraint_mode(const SchemaStatement& statement, const PgQuery__RenameStmt& node) {
  for (const auto& mode : ConstraintModes::decode_modes(statement.context.constraint_modes).named_modes) {
    if (mode.name.name == node.subname || mode.name.name == node.newname)
      throw_unsupported(fmt::format("RENAME CONSTRAINT after SET CONSTRAINTS {}", mode.name.name));
  }
}

uint64_t run_rename(SchemaStatement& statement, const PgQuery__RenameStmt& node) {
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE ||
      node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN) {
    const ObjectName name = read_object_name(node.rename_type, *node.object, "ALTER");
    rename_object(statement, *statement.find_object(name.kind, name.name), node.newname);
    return 0;
  }
  const bool renames_relation = is_relation_type(node.rename_type);
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
    if (node.relation_type != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
      throw_unsupported_object(node.relation_type, "ALTER");
  } else if (!renames_relation && node.rename_type != PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT) {
    throw_unsupported_object(node.rename_type, "ALTER");
  }
  const std::optional<ObjectName> relation = statement.find_relation(*node.relation, node.missing_ok != 0);
  if (!relation) return 0;
  if (relation->kind != ObjectKind::kTable && !renames_relation)
    throw_missing_table(relation->name, relation);
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT)
    check_no_constraint_mode(statement, node);
  if (renames_relation) check_no_dependent_objects(statement.store, *relation, "RENAME");
  if (relation->kind <= ObjectKind::kIndex) return alter_table(statement, *relation);
  rename_object(statement, *statement.find_object(relation->kind, relation->name), node.newname);
  return 0;
}

void run_drop(SchemaStatement& statement, const PgQuery__DropStmt& node) {
  if (node.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION) return drop_functions(statement, node);
  if (node.remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER) return drop_trigger(statement, node);
  std::vector<ObjectName> names;
  for (const Node* item : NodeList(node.objects, node.n_objects)) {
    add_current_cost(WorkMeter::kUnitCost);
    const ObjectName name = read_object_name(node.remove_type, *item, "DROP");
    if (name.name.get_key() == kReplicationViewName)
      throw_unsupported(fmt::format("a change of the view {}", kReplicationViewName));
    if (const std::optional<CatalogObject> object =
            statement.find_object(name.kind, name.name, node.missing_ok != 0))
      names.push_back(object->name);
  }
  drop_objects(statement, std::move(names), node.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
}

}  // namespace

SchemaStatement::SchemaStatement(TreeStore& tree_store, std::string_view statement_text,
                                 ExecutionContext& execution_context)
    : store(tree_store),
      text(statement_text),
      context(execution_context),
      catalog(get_search_path(text), make_row_reader(store)),
      seed{context.transaction_time, context.origin, context.row_sequence++, context.branch} {}

void SchemaStatement::fail_or_skip(bool is_conditional, std::string_view code,
                                   const std::string& message) const {
  if (!is_conditional) throw SqlError(code, message);
  const bool is_missing = message.ends_with("does not exist");
  context.report_notice(is_missing ? sqlstate::kSuccessfulCompletion : code, message + ", skipping");
}

std::optional<CatalogObject> SchemaStatement::find_object(ObjectKind kind, const QualifiedName& name,
                                                          bool is_conditional) {
  const bool is_relation = kind >= ObjectKind::kTable && kind <= ObjectKind::kView;
  std::optional<CatalogObject> object = catalog.find_object(is_relation ? ObjectKind::kView : kind, name);
  if (!object && kind == ObjectKind::kSchema && catalog.has_schema(name.name))
    object = CatalogObject{{kind, name}};
  if (!object) {
    const bool lacks_schema =
        kind == ObjectKind::kSchema || (!name.schema.empty() && !catalog.has_schema(name.schema));
    fail_or_skip(is_conditional,
                 lacks_schema                                ? sqlstate::kInvalidSchemaName
                 : is_relation && kind != ObjectKind::kIndex ? sqlstate::kUndefinedTable
                                                             : sqlstate::kUndefinedObject,
                 fmt::format("{} \"{}\" does not exist", get_kind_name(kind), name.name));
  } else if (object->name.kind != kind && kind != ObjectKind::kEnum) {
    throw_error(sqlstate::kWrongObjectType, "\"{}\" is not {} {}", name.name,
                kind == ObjectKind::kIndex ? "an" : "a",
                kind == ObjectKind::kDomain ? "domain" : get_kind_name(kind));
  }
  return object;
}

std::optional<ObjectName> SchemaStatement::find_relation(const PgQuery__RangeVar& relation,
                                                         bool is_conditional) {
  const QualifiedName name = get_relation_name(relation);
  if (name.get_key() == kReplicationViewName)
    throw_unsupported(fmt::format("a change of the view {}", name.name));
  std::optional<ObjectName> found = catalog.find_relation(name);
  if (!found) {
    fail_or_skip(is_conditional,
                 name.schema.empty() || catalog.has_schema(name.schema) ? sqlstate::kUndefinedTable
                                                                        : sqlstate::kInvalidSchemaName,
                 fmt::format("relation \"{}\" does not exist", name.name));
  }
  return found;
}

ObjectName read_object_name(PgQuery__ObjectType type, const Node& object, std::string_view command) {
  constexpr auto kKinds = std::to_array<std::pair<PgQuery__ObjectType, ObjectKind>>({
      {PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA, ObjectKind::kSchema},
      {PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, ObjectKind::kTable},
      {PG_QUERY__OBJECT_TYPE__OBJECT_INDEX, ObjectKind::kIndex},
      {PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE, ObjectKind::kSequence},
      {PG_QUERY__OBJECT_TYPE__OBJECT_VIEW, ObjectKind::kView},
      {PG_QUERY__OBJECT_TYPE__OBJECT_TYPE, ObjectKind::kEnum},
      {PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN, ObjectKind::kDomain},
      {PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION, ObjectKind::kExtension},
  });
  const auto* entry = std::ranges::find(kKinds, type, &decltype(kKinds)::value_type::first);
  if (entry == kKinds.end()) throw_unsupported_object(type, command);
  if (object.node_case == PG_QUERY__NODE__NODE_STRING)
    return {entry->second, {std::string(kPublicSchema), object.string->sval}};
  const QualifiedName name =
      get_qualified_name(object.node_case == PG_QUERY__NODE__NODE_LIST
                             ? NodeList(object.list->items, object.list->n_items)
                             : NodeList(object.type_name->names, object.type_name->n_names));
  check_user_name(name);
  return {entry->second, name};
}

namespace {

uint64_t dispatch_schema_statement(SchemaStatement& statement, const Node& node) {
  if (execute_access_statement(statement, node)) return 0;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return run_alter_table(statement, *node.alter_table_stmt);
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return run_rename(statement, *node.rename_stmt);
    case PG_QUERY__NODE__NODE_INDEX_STMT: {
      const ObjectName relation = *statement.find_relation(*node.index_stmt->relation, false);
      if (relation.kind != ObjectKind::kTable) throw_missing_table(relation.name, relation);
      return alter_table(statement, relation);
    }
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      create_table(statement, *node.create_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
      create_trigger(statement, *node.create_trig_stmt);
      break;
    case PG_QUERY__NODE__NODE_DROP_STMT:
      run_drop(statement, *node.drop_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
      create_schema(statement, *node.create_schema_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
      create_extension(statement, *node.create_extension_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      create_sequence(statement, *node.create_seq_stmt);
      break;
    case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
      change_sequence(statement, *node.alter_seq_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
      create_enum(statement, *node.create_enum_stmt);
      break;
    case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT:
      add_enum_label(statement, *node.alter_enum_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT:
      create_domain(statement, *node.create_domain_stmt);
      break;
    case PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT:
      create_function(statement, *node.create_function_stmt);
      break;
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      create_view(statement, *node.view_stmt);
      break;
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      set_comment(statement, *node.comment_stmt);
      break;
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      alter_owner(statement, *node.alter_owner_stmt);
      break;
    default:
      throw_unsupported(describe_node(node));
  }
  return 0;
}

// Replaces the strings of a statement on a role, because one may be a password.
std::string remove_password(const Node& node, std::string_view text) {
  if (node.node_case != PG_QUERY__NODE__NODE_CREATE_ROLE_STMT &&
      node.node_case != PG_QUERY__NODE__NODE_ALTER_ROLE_STMT)
    return std::string(text);
  std::string result;
  for (const Token& token : scan_tokens(text)) {
    const bool is_string = token.kind == TokenKind::kString || token.kind == TokenKind::kOther;
    result.append(result.empty() ? "" : " ").append(is_string ? "?" : token.text);
  }
  return result;
}

}  // namespace

uint64_t execute_schema_statement(TreeStore& store, std::string_view text, ExecutionContext& context) {
  SchemaStatement statement(store, text, context);
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(text);
  const std::optional<uint64_t> old_version_id = read_catalog_version_id(store.get_run());
  const uint64_t pending_change_id = dispatch_schema_statement(statement, tree->get_root());
  // A pending change may still be aborted.
  if (pending_change_id == 0 && read_catalog_version_id(store.get_run()) != old_version_id)
    annotate_statement(store.get_run(), remove_password(tree->get_root(), text));
  return pending_change_id;
}

void assign_sequence(TreeStore& store, const SequenceAssignment& assignment, ExecutionContext& context) {
  SchemaStatement statement(store, "", context);
  CatalogObject sequence = *statement.find_object(ObjectKind::kSequence, assignment.name);
  const NamedSequence previous{decode_record<SequenceDefinition>(sequence.definition), sequence.name.name};
  restart_sequence(sequence, assignment.value, assignment.is_used, statement.seed);
  store_object(store, sequence);
  if (context.sequences != nullptr) {
    context.sequences->record_restart({previous.definition.id,
                                       decode_record<SequenceDefinition>(sequence.definition).id,
                                       assignment.value, assignment.is_used, encode_record(previous)});
  }
  const std::string name =
      format_identifier(sequence.name.name.schema) + '.' + format_identifier(sequence.name.name.name);
  annotate_statement(store.get_run(),
                     fmt::format("SELECT setval('{}', {}, {})", absl::StrReplaceAll(name, {{"'", "''"}}),
                                 assignment.value, assignment.is_used));
}

}  // namespace redoguard::sql
