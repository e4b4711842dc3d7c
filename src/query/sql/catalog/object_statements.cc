// The statements on objects other than tables.

#include <algorithm>

#include "query/sql/access/access_statements.h"
#include "query/sql/catalog/definition_change.h"
#include "query/sql/catalog/schema_statement.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

// The next OID is that of its array type.
uint32_t choose_type_oid(TreeStore& store, const QualifiedName& name) {
  std::vector<uint32_t> used_oids;
  for (const CatalogObject& object : list_objects(store)) {
    if (object.name.kind == ObjectKind::kEnum)
      used_oids.push_back(decode_record<EnumType>(object.definition).oid);
    if (object.name.kind == ObjectKind::kDomain)
      used_oids.push_back(decode_record<DomainDefinition>(object.definition).oid);
  }
  auto oid = static_cast<uint32_t>(derive_oid("type " + name.get_key()) & ~1);
  while (std::ranges::count(used_oids, oid) > 0) oid += 2;
  return oid;
}

// In PostgreSQL each table is a type too.
QualifiedName qualify_new_type(SchemaStatement& statement, const QualifiedName& written_name) {
  check_user_name(written_name);
  const QualifiedName name = statement.catalog.qualify_new_name(written_name);
  if (statement.catalog.is_object_name_used(ObjectKind::kEnum, name) ||
      find_table_record(statement.store, name.get_key()))
    throw_error(sqlstate::kDuplicateObject, "type \"{}\" already exists", name.name);
  return name;
}

std::optional<TableRecord> find_owning_table(TreeStore& store, const QualifiedName& sequence) {
  for (TableRecord& record : list_tables(store)) {
    if (record.definition.schema == sequence.schema &&
        std::ranges::count(record.definition.list_owned_sequences(), sequence.name) > 0)
      return std::move(record);
  }
  return std::nullopt;
}

void apply_owner_option(SchemaStatement& statement, const QualifiedName& sequence, NodeList options) {
  const PgQuery__DefElem* option = find_option(options, "owned_by");
  if (option == nullptr) return;
  if (const std::optional<TableRecord> old_owner = find_owning_table(statement.store, sequence)) {
    edit_table(statement.store, *old_owner, [&](TableDefinition& definition) {
      for (ColumnDefinition& column : definition.columns) {
        if (std::erase(column.owned_sequences, sequence.name) > 0 && column.identity != Identity::kNone)
          throw_unsupported("OWNED BY for an identity sequence");
      }
    });
  }
  const NodeList names(option->arg->list->items, option->arg->list->n_items);
  if (names.size() == 1) {
    if (get_string(*names[0]) != "none") throw_error(sqlstate::kSyntaxError, "invalid OWNED BY option");
    return;
  }
  const TableRecord owner = statement.catalog.get_table(get_qualified_name(names.first(names.size() - 1)));
  // The statement's role owns the sequence, so this also authorizes the change of the table.
  if (read_access_list(statement.store, {SecurableKind::kSequence, sequence}).owner_id !=
      read_access_list(statement.store, {SecurableKind::kTable, owner.definition.get_object_name().name})
          .owner_id)
    throw_error(sqlstate::kObjectNotInPrerequisiteState,
                "sequence must have same owner as table it is linked to");
  if (owner.definition.schema != sequence.schema)
    throw_error(sqlstate::kObjectNotInPrerequisiteState,
                "sequence must be in same schema as table it is linked to");
  edit_table(statement.store, owner, [&](TableDefinition& definition) {
    definition.columns[build_columns(definition).get_column_index(get_string(*names.back()))]
        .owned_sequences.push_back(sequence.name);
  });
}

void insert_enum_label(EnumType& type, size_t index, std::string_view text) {
  add_current_cost(type.labels.size() * WorkMeter::kOperandCost);
  if (std::ranges::count(type.labels, text, &EnumType::Label::text) > 0)
    throw_error(sqlstate::kUniqueViolation, "enum label \"{}\" is used more than once", text);
  type.insert_label(index, text);
}

}  // namespace

void create_schema(SchemaStatement& statement, const PgQuery__CreateSchemaStmt& node) {
  require_only_fields(node.base, {"schemaname", "authrole", "if_not_exists"});
  const std::string name = *node.schemaname != '\0' ? node.schemaname : node.authrole->rolename;
  if (name.starts_with("pg_")) throw_error(sqlstate::kReservedName, "unacceptable schema name \"{}\"", name);
  if (name.empty()) throw_unsupported("CREATE SCHEMA without a name");
  if (name.find('.') != std::string::npos) throw_unsupported("a schema name with a period");
  if (name == "information_schema" || statement.catalog.has_schema(name)) {
    return statement.fail_or_skip(node.if_not_exists != 0, sqlstate::kDuplicateSchema,
                                  fmt::format("schema \"{}\" already exists", name));
  }
  store_object(statement.store, {{ObjectKind::kSchema, {std::string(kPublicSchema), name}}});
  if (node.authrole != nullptr) change_owner(statement, make_schema_securable(name), *node.authrole);
}

void create_extension(SchemaStatement& statement, const PgQuery__CreateExtensionStmt& node) {
  // Applications install these for their UUID functions, which are built in.
  const QualifiedName name{std::string(kPublicSchema), node.extname};
  if (name.name != "uuid-ossp" && name.name != "pgcrypto" && name.name != "plpgsql")
    throw_unsupported(fmt::format("the extension {}", name.name));
  if (name.name == "plpgsql" || statement.catalog.is_object_name_used(ObjectKind::kExtension, name)) {
    return statement.fail_or_skip(node.if_not_exists != 0, sqlstate::kDuplicateObject,
                                  fmt::format("extension \"{}\" already exists", name.name));
  }
  store_object(statement.store, {{ObjectKind::kExtension, name}});
}

void create_sequence(SchemaStatement& statement, const PgQuery__CreateSeqStmt& node) {
  const QualifiedName name = statement.catalog.qualify_new_name(get_relation_name(*node.sequence));
  if (statement.catalog.is_relation_name_used(name)) {
    return statement.fail_or_skip(node.if_not_exists != 0, sqlstate::kDuplicateTable,
                                  fmt::format("relation \"{}\" already exists", name.name));
  }
  const NodeList options(node.options, node.n_options);
  store_object(statement.store, make_sequence(name, TypeId::kBigint, options, statement.seed));
  apply_owner_option(statement, name, options);
}

void change_sequence(SchemaStatement& statement, const PgQuery__AlterSeqStmt& node) {
  std::optional<CatalogObject> sequence =
      statement.find_object(ObjectKind::kSequence, get_relation_name(*node.sequence), node.missing_ok != 0);
  if (!sequence) return;
  const NodeList options(node.options, node.n_options);
  alter_sequence(*sequence, std::nullopt, options, statement.seed);
  store_object(statement.store, *sequence);
  apply_owner_option(statement, sequence->name.name, options);
}

void create_enum(SchemaStatement& statement, const PgQuery__CreateEnumStmt& node) {
  const QualifiedName name =
      qualify_new_type(statement, get_qualified_name({node.type_name, node.n_type_name}));
  EnumType type{choose_type_oid(statement.store, name), name.name};
  for (const Node* label : NodeList(node.vals, node.n_vals))
    insert_enum_label(type, type.labels.size(), get_string(*label));
  store_object(statement.store, {{ObjectKind::kEnum, name}, encode_record(type)});
}

void add_enum_label(SchemaStatement& statement, const PgQuery__AlterEnumStmt& node) {
  if (*node.old_val != '\0') throw_unsupported("ALTER TYPE ... RENAME VALUE");
  CatalogObject object =
      *statement.find_object(ObjectKind::kEnum, get_qualified_name({node.type_name, node.n_type_name}));
  if (object.name.kind != ObjectKind::kEnum)
    throw_error(sqlstate::kWrongObjectType, "{} is not an enum", object.name.name.name);
  auto type = decode_record<EnumType>(object.definition);
  const auto find_index = [&type](std::string_view text) -> size_t {
    return std::ranges::find(type.labels, text, &EnumType::Label::text) - type.labels.begin();
  };
  size_t index = type.labels.size();
  if (find_index(node.new_val) != index) {
    return statement.fail_or_skip(node.skip_if_new_val_exists != 0, sqlstate::kDuplicateObject,
                                  fmt::format("enum label \"{}\" already exists", node.new_val));
  }
  if (*node.new_val_neighbor != '\0') {
    if (find_index(node.new_val_neighbor) == index)
      throw_error(sqlstate::kInvalidParameterValue, "\"{}\" is not an existing enum label",
                  node.new_val_neighbor);
    index = find_index(node.new_val_neighbor) + (node.new_val_is_after != 0 ? 1 : 0);
  }
  insert_enum_label(type, index, node.new_val);
  object.definition = encode_record(type);
  store_object(statement.store, object);
}

void create_domain(SchemaStatement& statement, const PgQuery__CreateDomainStmt& node) {
  const QualifiedName name =
      qualify_new_type(statement, get_qualified_name({node.domainname, node.n_domainname}));
  DomainDefinition domain = define_domain(statement);
  domain.oid = choose_type_oid(statement.store, name);
  store_object(statement.store, {{ObjectKind::kDomain, name}, encode_record(domain)});
}

void rename_object(SchemaStatement& statement, CatalogObject object, const std::string& new_name) {
  const ObjectName old_name = object.name;
  check_no_dependent_objects(statement.store, old_name, "RENAME");
  object.name.name.name = new_name;
  check_user_name(object.name.name);
  if (old_name.kind >= ObjectKind::kEnum) {
    std::ignore = qualify_new_type(statement, object.name.name);
  } else if (statement.catalog.is_relation_name_used(object.name.name)) {
    throw_error(sqlstate::kDuplicateTable, "relation \"{}\" already exists", new_name);
  }
  const auto rename_definition = [&](auto definition) {
    definition.name = new_name;
    object.definition = encode_record(definition);
  };
  if (old_name.kind == ObjectKind::kEnum) rename_definition(decode_record<EnumType>(object.definition));
  if (old_name.kind == ObjectKind::kSequence) {
    rename_definition(decode_record<SequenceDefinition>(object.definition));
    if (const std::optional<TableRecord> owner = find_owning_table(statement.store, old_name.name)) {
      edit_table(statement.store, *owner, [&](TableDefinition& definition) {
        for (ColumnDefinition& column : definition.columns)
          std::ranges::replace(column.owned_sequences, old_name.name.name, new_name);
      });
    }
  }
  store_object(statement.store, object, &old_name);
}

void set_comment(SchemaStatement& statement, const PgQuery__CommentStmt& node) {
  const auto comment = *node.comment == '\0' ? std::nullopt : std::optional<std::string>(node.comment);
  if (node.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
    const NodeList names(node.object->list->items, node.object->list->n_items);
    if (names.size() == 1) throw_error(sqlstate::kSyntaxError, "column name must be qualified");
    return edit_table(
        statement.store, statement.catalog.get_table(get_qualified_name(names.first(names.size() - 1))),
        [&](TableDefinition& definition) {
          definition.columns[build_columns(definition).get_column_index(get_string(*names.back()))].comment =
              comment;
        });
  }
  const ObjectName name = node.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION
                              ? ObjectName{ObjectKind::kFunction,
                                           resolve_function(statement, *node.object->object_with_args)->name}
                              : read_object_name(node.objtype, *node.object, "COMMENT ON");
  CatalogObject object = *statement.find_object(name.kind, name.name);
  if (name.kind != ObjectKind::kTable && name.kind != ObjectKind::kIndex) {
    object.comment = comment;
    return store_object(statement.store, object);
  }
  edit_table(statement.store, statement.catalog.get_table(object.name), [&](TableDefinition& definition) {
    const auto index = std::ranges::find(definition.indexes, name.name.name, &IndexDefinition::name);
    if (name.kind == ObjectKind::kIndex && index == definition.indexes.end())
      throw_unsupported("COMMENT ON INDEX for a primary key");
    (name.kind == ObjectKind::kTable ? definition.comment : index->comment) = comment;
  });
}

void check_no_dependent_objects(TreeStore& store, const ObjectName& name, std::string_view change) {
  for (const CatalogObject& object : list_objects(store)) {
    if (std::ranges::count(object.dependencies, name) == 0) continue;
    throw_unsupported(fmt::format("{} for {} {}, on which {} {} depends,", change, get_kind_name(name.kind),
                                  name.name.name, get_kind_name(object.name.kind), object.name.name.name));
  }
}

}  // namespace redoguard::sql
