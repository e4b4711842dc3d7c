// The rights that each kind of schema statement needs. A name that does not exist passes, because the
// statement itself reports it.

#include "query/sql/access/access_statements.h"
#include "query/sql/catalog/partition_statements.h"
#include "query/sql/catalog/partition_store.h"
#include "query/sql/functions/sequence_functions.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

class StatementAuthorizer {
 public:
  StatementAuthorizer(TreeStore& store, const RoleRights& rights, std::string_view text)
      : store_(store), rights_(rights), statement_(store, text, context_) {}

  void check_statement(const Node& node) {
    if (classify_access_statement(node)) return;
    if (check_creation(node) || check_change(node)) return check_sequence_uses(node);
    throw_error(sqlstate::kInsufficientPrivilege, "must be superuser to run {}", describe_node(node));
  }

 private:
  // These two return false if they have no rule for `node`.
  bool check_creation(const Node& node) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_CREATE_STMT:
        check_new_name(get_relation_name(*node.create_stmt->relation));
        check_other_tables(node);
        return true;
      case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
        check_new_name(get_relation_name(*node.create_table_as_stmt->into->rel));
        return true;
      case PG_QUERY__NODE__NODE_SELECT_STMT:  // With INTO.
        check_new_name(get_relation_name(*node.select_stmt->into_clause->rel));
        return true;
      case PG_QUERY__NODE__NODE_VIEW_STMT:
        check_view(*node.view_stmt);
        return true;
      case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
        check_new_name(get_relation_name(*node.create_seq_stmt->sequence));
        return true;
      case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
        check_new_name(
            get_qualified_name({node.create_enum_stmt->type_name, node.create_enum_stmt->n_type_name}));
        return true;
      case PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT:
        check_new_name(
            get_qualified_name({node.create_domain_stmt->domainname, node.create_domain_stmt->n_domainname}));
        return true;
      case PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT:  // It checks the owner of an overload that it replaces.
        check_new_name(
            get_qualified_name({node.create_function_stmt->funcname, node.create_function_stmt->n_funcname}));
        return true;
      case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
      case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
        require_privilege(store_, rights_, Securable(), privilege::kCreate);
        return node.node_case == PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT ||
               node.create_schema_stmt->n_schema_elts == 0;
      default:
        return false;
    }
  }

  bool check_change(const Node& node) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
        check_relation_owner(*node.alter_table_stmt->relation);
        check_partition_owners(*node.alter_table_stmt);
        check_other_tables(node);
        return true;
      case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
        check_relation_owner(*node.alter_seq_stmt->sequence);
        return true;
      case PG_QUERY__NODE__NODE_INDEX_STMT:
        check_relation_owner(*node.index_stmt->relation);
        return true;
      case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
        check_trigger(*node.create_trig_stmt);
        return true;
      case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT:
        if (const auto type = statement_.catalog.find_object(
                ObjectKind::kEnum,
                get_qualified_name({node.alter_enum_stmt->type_name, node.alter_enum_stmt->n_type_name})))
          check_owner(find_securable(type->name));
        return true;
      case PG_QUERY__NODE__NODE_RENAME_STMT:
        if (node.rename_stmt->relation != nullptr) {
          check_relation_rename(*node.rename_stmt);
        } else if (node.rename_stmt->object != nullptr) {
          check_owner(
              find_named_securable(statement_, node.rename_stmt->rename_type, *node.rename_stmt->object));
        }
        return node.rename_stmt->relation != nullptr || node.rename_stmt->object != nullptr;
      case PG_QUERY__NODE__NODE_COMMENT_STMT:
        check_owner(find_named_securable(statement_, node.comment_stmt->objtype, *node.comment_stmt->object));
        return true;
      case PG_QUERY__NODE__NODE_DROP_STMT:
        for (const Node* object : NodeList(node.drop_stmt->objects, node.drop_stmt->n_objects))
          check_removal(node.drop_stmt->remove_type, *object);
        return true;
      case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
        check_truncation(*node.truncate_stmt);
        return true;
      case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:  // See change_owner.
        return true;
      default:
        return false;
    }
  }

  // A schema statement evaluates defaults, USING and bounds without a plan. A query has one.
  void check_sequence_uses(const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_VIEW_STMT ||
        node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT ||
        node.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT)
      return;
    visit_nodes(node.base, [this](const Node& inner) {
      if (inner.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) check_sequence_call(*inner.func_call);
      if (inner.node_case == PG_QUERY__NODE__NODE_COLUMN_DEF && inner.column_def->type_name != nullptr)
        check_domain_default(*inner.column_def->type_name);
    });
  }

  void check_sequence_call(const PgQuery__FuncCall& call) {
    const std::string_view name = get_string(*call.funcname[call.n_funcname - 1]);
    if (!takes_sequence_name(name) || call.n_args == 0) return;
    const Node* argument = call.args[0];
    while (argument->node_case == PG_QUERY__NODE__NODE_TYPE_CAST &&
           argument->type_cast->type_name->n_typmods == 0)
      argument = argument->type_cast->arg;
    if (argument->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        argument->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL)
      throw_error(sqlstate::kInsufficientPrivilege,
                  "must be superuser to pass a computed name to {} in a definition", name);
    const auto sequence =
        find_relation_securable(statement_, parse_qualified_name(argument->a_const->sval->sval));
    if (!sequence || sequence->kind != SecurableKind::kSequence) return;
    require_schema_usage(store_, rights_, *sequence);
    require_privilege(store_, rights_, *sequence,
                      name == "setval"    ? privilege::kUpdate
                      : name == "nextval" ? privilege::kUsage | privilege::kUpdate
                                          : privilege::kUsage | privilege::kSelect);
  }

  void check_domain_default(const PgQuery__TypeName& type_name) {
    const auto type = statement_.catalog.find_object(
        ObjectKind::kDomain, get_qualified_name({type_name.names, type_name.n_names}));
    if (!type || type->name.kind != ObjectKind::kDomain) return;
    const auto domain = decode_record<DomainDefinition>(type->definition);
    for (const UsedObject& used : domain.default_value.used_objects) {
      if (used.object.name.kind != ObjectKind::kSequence) continue;
      require_privilege(store_, rights_, {SecurableKind::kSequence, used.object.name.name},
                        privilege::kUsage | privilege::kUpdate);
    }
  }

  void check_new_name(const QualifiedName& name) {
    require_privilege(store_, rights_,
                      make_schema_securable(statement_.catalog.qualify_new_name(name).schema),
                      privilege::kCreate);
  }

  void check_owner(const std::optional<Securable>& object) {
    if (!object) return;
    require_schema_usage(store_, rights_, *object);
    require_ownership(store_, rights_, *object);
  }

  void check_relation_owner(const PgQuery__RangeVar& relation) {
    check_owner(find_relation_securable(statement_, get_relation_name(relation)));
  }

  void check_relation_rename(const PgQuery__RenameStmt& node) {
    const auto relation = find_relation_securable(statement_, get_relation_name(*node.relation));
    check_owner(relation);
    // The subname is that of a column, a constraint or a trigger.
    if (relation && *node.subname == '\0') check_new_name({relation->name.schema, node.newname});
  }

  void check_relation_privilege(const PgQuery__RangeVar& relation, PrivilegeSet privileges) {
    if (const auto object = find_relation_securable(statement_, get_relation_name(relation))) {
      require_schema_usage(store_, rights_, *object);
      require_privilege(store_, rights_, *object, privileges);
    }
  }

  // Any change but that of the owner or of the set of partitions is repeated for each partition.
  void check_partition_owners(const PgQuery__AlterTableStmt& node) {
    const auto table = find_relation_securable(statement_, get_relation_name(*node.relation));
    const bool changes_only_owner = std::ranges::all_of(
        NodeList(node.cmds, node.n_cmds),
        [](const Node* command) { return command->alter_table_cmd->newowner != nullptr; });
    if (!table || table->kind != SecurableKind::kTable || changes_only_owner || is_partition_command(node))
      return;
    const TableDefinition definition = statement_.catalog.get_table(table->name).definition;
    if (!definition.partition_key) return;
    for (const std::string& key : list_partition_names(store_, definition)) {
      if (const std::optional<TableRecord> partition = find_table_record(store_, key))
        require_ownership(store_, rights_,
                          {SecurableKind::kTable, partition->definition.get_object_name().name});
    }
  }

  // The owner of a schema may drop what it contains, but not a trigger of another role's table.
  void check_removal(PgQuery__ObjectType type, const Node& name) {
    const std::optional<Securable> object = find_named_securable(statement_, type, name);
    if (!object || object->name.schema.empty() || type == PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER ||
        !rights_.has_privileges_of(
            read_access_list(store_, make_schema_securable(object->name.schema)).owner_id))
      check_owner(object);
  }

  // The owner of a view needs privileges on its tables when it is read, and USAGE on their schemas only now.
  void check_view(const PgQuery__ViewStmt& node) {
    const QualifiedName name = statement_.catalog.qualify_new_name(get_relation_name(*node.view));
    check_new_name(name);
    if (node.replace != 0) check_owner(find_relation_securable(statement_, name));
    visit_nodes(node.base, [this](const Node& inner) {
      std::optional<Securable> object;
      if (inner.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) {
        object = find_relation_securable(statement_, {inner.range_var->schemaname, inner.range_var->relname});
      } else if (inner.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
        const QualifiedName called =
            get_qualified_name({inner.func_call->funcname, inner.func_call->n_funcname});
        if (const auto function = statement_.catalog.find_object(ObjectKind::kFunction, called))
          object = Securable{SecurableKind::kFunction, function->name.name};
      }
      if (object) require_schema_usage(store_, rights_, *object);
    });
  }

  void check_trigger(const PgQuery__CreateTrigStmt& node) {
    check_relation_privilege(*node.relation, privilege::kTrigger);
    const auto function = statement_.catalog.find_object(
        ObjectKind::kFunction, get_qualified_name({node.funcname, node.n_funcname}));
    if (!function) return;
    const Securable object{SecurableKind::kFunction, function->name.name};
    require_schema_usage(store_, rights_, object);
    require_privilege(store_, rights_, object, privilege::kExecute);
  }

  // The tables that a statement names besides its target.
  void check_other_tables(const Node& node) {
    visit_nodes(node.base, [this](const Node& inner) {
      if (inner.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) {
        check_relation_owner(*inner.range_var);
      } else if (inner.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_CMD &&
                 inner.alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition) {
        check_relation_owner(*inner.alter_table_cmd->def->partition_cmd->name);
      } else if (inner.node_case == PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE) {
        check_relation_privilege(*inner.table_like_clause->relation, privilege::kSelect);
      } else if (inner.node_case == PG_QUERY__NODE__NODE_CONSTRAINT && inner.constraint->pktable != nullptr) {
        check_reference(*inner.constraint);
      }
    });
  }

  void check_reference(const PgQuery__Constraint& constraint) {
    const auto parent = find_relation_securable(statement_, get_relation_name(*constraint.pktable));
    if (!parent || parent->kind != SecurableKind::kTable) return;
    require_schema_usage(store_, rights_, *parent);
    std::vector<std::string> columns = get_strings({constraint.pk_attrs, constraint.n_pk_attrs});
    if (columns.empty()) {
      const TableDefinition definition = statement_.catalog.get_table(parent->name).definition;
      for (const size_t index : definition.key_columns) columns.push_back(definition.columns[index].name);
    }
    const AccessList list = read_access_list(store_, *parent);
    for (const std::string& column : columns) {
      if ((list.get_privileges(rights_, column) & privilege::kReferences) == 0)
        throw_permission_denied(*parent);
    }
  }

  // A partition that is truncated through its parent needs no privilege of its own.
  void check_truncation(const PgQuery__TruncateStmt& node) {
    for (const Node* table : NodeList(node.relations, node.n_relations))
      check_relation_privilege(*table->range_var, privilege::kTruncate);
    const std::vector<std::string> keys = list_truncated_tables(statement_, node);
    const std::set<std::string> key_set(keys.begin(), keys.end());
    for (const std::string& key : keys) {
      const std::optional<TableRecord> record = find_table_record(store_, key);
      if (!record) continue;  // A page is missing.
      const TableDefinition& definition = record->definition;
      const Securable table{SecurableKind::kTable, definition.get_object_name().name};
      if (!definition.partition || !key_set.contains(definition.partition->parent_table))
        require_privilege(store_, rights_, table, privilege::kTruncate);
      if (node.restart_seqs != 0 && !definition.list_owned_sequences().empty())
        require_ownership(store_, rights_, table);
    }
  }

  TreeStore& store_;
  const RoleRights& rights_;
  ExecutionContext context_;
  SchemaStatement statement_;  // Only for its names.
};

}  // namespace

void throw_permission_denied(const Securable& object) {
  throw_error(sqlstate::kInsufficientPrivilege, "permission denied for {}{}{}",
              get_securable_kind_name(object.kind), object.name.name.empty() ? "" : " ", object.name.name);
}

void require_privilege(TreeStore& store, const RoleRights& rights, const Securable& object,
                       PrivilegeSet privileges) {
  if ((read_access_list(store, object).get_privileges(rights) & privileges) == 0)
    throw_permission_denied(object);
}

void require_schema_usage(TreeStore& store, const RoleRights& rights, const Securable& object) {
  if (!object.name.schema.empty())
    require_privilege(store, rights, make_schema_securable(object.name.schema), privilege::kUsage);
}

void require_ownership(TreeStore& store, const RoleRights& rights, const Securable& object) {
  if (rights.has_privileges_of(read_access_list(store, object).owner_id)) return;
  throw_error(sqlstate::kInsufficientPrivilege, "must be owner of {}{}{}",
              get_securable_kind_name(object.kind), object.name.name.empty() ? "" : " ", object.name.name);
}

void authorize_schema_statement(TreeStore& store, const RoleRights& rights, std::string_view text) {
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(text);
  StatementAuthorizer(store, rights, text).check_statement(tree->get_root());
}

}  // namespace redoguard::sql
