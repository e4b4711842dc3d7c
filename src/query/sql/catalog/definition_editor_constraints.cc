// The constraint and index part of DefinitionEditor.

#include <algorithm>

#include "query/sql/binder/binder.h"
#include "query/sql/catalog/definition_editor.h"
#include "query/sql/functions/coercion.h"
#include "query/sql/types/name.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

// A repeated column gets a number.
std::string join_column_names(std::vector<std::string> names) {
  for (auto name = names.begin(); name != names.end(); ++name) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the loop assigns to `*name`.
    const std::string original = *name;
    for (size_t number = 1; std::count(names.begin(), name, *name) > 0; ++number)
      *name = original + std::to_string(number);
  }
  return fmt::to_string(fmt::join(names, "_"));
}

ReferentialAction get_referential_action(char letter) {
  return static_cast<ReferentialAction>(std::string_view("arcnd").find(letter));
}

void check_indexable_type(TypeId type) {
  if (get_element_type(type) == TypeId::kJson)
    throw_error(sqlstate::kUndefinedObject,
                "data type json has no default operator class for access method \"btree\"");
}

// With the C collation, the classes for patterns equal the default ones.
void check_operator_class(NodeList names) {
  if (names.empty() || get_builtin_name(names).ends_with("_pattern_ops")) return;
  throw_unsupported(fmt::format("the operator class {}", get_builtin_name(names)));
}

void check_key_column_count(size_t column_count) {
  if (column_count > kMaxKeyColumnCount)
    throw_error(sqlstate::kTooManyColumns, "cannot use more than {} columns in an index", kMaxKeyColumnCount);
}

}  // namespace

std::string choose_default_name(std::string_view table_name, std::string_view column_names,
                                std::string_view suffix, size_t& number,
                                absl::FunctionRef<bool(std::string_view)> is_used) {
  for (;; ++number) {
    const std::string ending = fmt::format("_{}{}", suffix, number == 0 ? "" : std::to_string(number));
    const std::string_view separator = column_names.empty() ? "" : "_";
    size_t table_size = table_name.size();
    size_t columns_size = column_names.size();
    while (table_size + separator.size() + columns_size + ending.size() > kMaxNameSize)
      --(table_size > columns_size ? table_size : columns_size);
    std::string name = fmt::format("{}{}{}{}", truncate_name(table_name, table_size), separator,
                                   truncate_name(column_names, columns_size), ending);
    if (!is_used(name)) return name;
  }
}

std::vector<std::string> list_referenced_keys(const TableDefinition& definition,
                                              std::span<const size_t> columns) {
  std::vector<std::string> names;
  const bool is_primary_key_invalid =
      definition.partition_key && definition.partition_key->is_primary_key_invalid;
  if (!is_primary_key_invalid && std::ranges::is_permutation(definition.key_columns, columns))
    names.push_back(definition.key_name);
  const auto oldest_index = std::ranges::find_if(definition.indexes, [columns](const IndexDefinition& index) {
    return index.is_unique && !index.is_invalid && index.expressions.empty() &&
           index.condition.text.empty() &&
           std::ranges::is_permutation(index.columns, make_index_columns(columns), {},
                                       &IndexColumn::column_index, &IndexColumn::column_index);
  });
  if (oldest_index != definition.indexes.end()) names.push_back(oldest_index->name);
  return names;
}

void check_foreign_key_types(const TableDefinition& child, const ForeignKey& key,
                             const TableDefinition& parent) {
  const auto get_key_type = [](const ColumnDefinition& column) -> Type {
    const Type type = column.get_type();
    if (is_integer_type(type.id)) return {TypeId::kBigint};
    return get_element_type(type.id) == TypeId::kEnum
               ? type
               : Type{type.id == TypeId::kVarchar ? TypeId::kText : type.id};
  };
  for (size_t position = 0; position < key.columns.size(); ++position) {
    const Type child_type = get_key_type(child.columns[key.columns[position]]);
    const Type parent_type = get_key_type(parent.columns[key.parent_columns[position]]);
    if (child_type == parent_type) continue;
    if (child_type.id != parent_type.id &&
        is_castable(child_type.id, parent_type.id, CastContext::kImplicit)) {
      throw_unsupported(fmt::format("a foreign key from {} to {}", get_type_name(child_type.id),
                                    get_type_name(parent_type.id)));
    }
    throw_error(sqlstate::kDatatypeMismatch, "foreign key constraint \"{}\" cannot be implemented", key.name);
  }
}

void DefinitionEditor::add_constraints(std::span<const DeclaredConstraint> constraints) {
  const std::vector<DeclaredKey> keys = list_distinct_keys(constraints);
  // The default names of the primary key and of the checks each avoid the other's given names.
  const bool has_named_primary_key = !keys.empty() && keys[0].is_primary && !keys[0].name.empty();
  if (has_named_primary_key) add_key(keys[0]);
  for (const auto& [node, column_index, end_offset, is_deferrable, is_deferred] : constraints) {
    if (node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
      add_check(*node);
    } else if (node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT && column_index) {
      set_default(*column_index, locator_.get_text_after("default", node->location, end_offset));
    } else if (node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED && column_index) {
      set_generation(*column_index, locator_.get_enclosed_text("as", node->location));
    } else if (node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION) {
      throw_unsupported("EXCLUDE");
    } else if (is_deferrable && node->contype != PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN) {
      throw_unsupported("DEFERRABLE on a primary key or UNIQUE");
    }
  }
  for (const DeclaredKey& key : std::span(keys).subspan(has_named_primary_key ? 1 : 0)) add_key(key);
  for (const DeclaredConstraint& constraint : constraints) {
    if (constraint.node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN) add_foreign_key(constraint);
  }
}

// The primary key comes first. A UNIQUE with the columns of an earlier key at most gives that key its name.
std::vector<DefinitionEditor::DeclaredKey> DefinitionEditor::list_distinct_keys(
    std::span<const DeclaredConstraint> constraints) {
  std::vector<DeclaredKey> keys;
  for (const PgQuery__ConstrType type :
       {PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY, PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE}) {
    for (const auto& [node, column_index, end_offset, is_deferrable, is_deferred] : constraints) {
      if (node->contype != type) continue;
      require_only_fields(
          node->base, {"contype", "conname", "keys", "including", "options", "deferrable", "initdeferred"});
      check_storage_parameters({node->options, node->n_options});
      const bool is_primary = type == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY;
      if (is_primary && !(keys.empty() && definition_.key_columns.empty())) {
        throw_error(sqlstate::kInvalidTableDefinition,
                    "multiple primary keys for table \"{}\" are not allowed", definition_.name);
      }
      std::vector<size_t> columns =
          column_index ? std::vector{*column_index}
                       : get_columns().get_column_indexes(get_strings({node->keys, node->n_keys}));
      environment_.context.add_cost(keys.size() * WorkMeter::kOperandCost);
      const auto earlier = std::ranges::find(keys, columns, &DeclaredKey::columns);
      if (earlier == keys.end()) {
        keys.push_back({node->conname, std::move(columns), is_primary,
                        get_columns().get_column_indexes(get_strings({node->including, node->n_including}))});
      } else if (earlier->name.empty()) {
        earlier->name = node->conname;
      }
    }
  }
  return keys;
}

void DefinitionEditor::add_key(const DeclaredKey& key) {
  if (!key.is_primary) {
    return add_index({.name = key.name,
                      .columns = make_index_columns(key.columns),
                      .is_unique = true,
                      .is_constraint = true,
                      .included_columns = key.included_columns},
                     list_column_names(key.columns));
  }
  for (const size_t column_index : key.columns)
    check_indexable_type(definition_.columns[column_index].get_type().id);
  change_.needs_rewrite = change_.adds_relation = true;
  check_key_column_count(key.columns.size());
  definition_.key_name = choose_relation_name(key.name, "", "pkey", true);
  definition_.key_columns = key.columns;
  // The rows are checked for NULL as they are copied under the new key.
  for (const size_t column_index : key.columns) definition_.columns[column_index].is_not_null = true;
}

void DefinitionEditor::add_check(const PgQuery__Constraint& node) {
  require_only_fields(node.base, {"contype", "conname", "raw_expr", "initially_valid", "skip_validation"});
  CheckDefinition check{.name = node.conname, .is_pending = node.skip_validation == 0};
  std::vector<bool> is_used(definition_.columns.size());
  mark_used_columns(store_text(locator_.get_enclosed_text("check", node.location), {}, check.condition),
                    is_used);
  if (check.name.empty()) {
    std::string_view column_name;
    if (std::count(is_used.begin(), is_used.end(), true) == 1)
      column_name =
          definition_.columns[std::find(is_used.begin(), is_used.end(), true) - is_used.begin()].name;
    check.name = choose_default_name(definition_.get_local_name(), column_name, "check",
                                     next_check_numbers_[std::string(column_name)],
                                     [this](std::string_view name) { return has_constraint(name); });
  }
  check_new_constraint_name(check.name);
  definition_.checks.push_back(std::move(check));
}

void DefinitionEditor::add_foreign_key(const DeclaredConstraint& constraint) {
  const PgQuery__Constraint& node = *constraint.node;
  require_only_fields(
      node.base, {"contype", "conname", "deferrable", "initdeferred", "pktable", "fk_attrs", "pk_attrs",
                  "fk_matchtype", "fk_upd_action", "fk_del_action", "skip_validation", "initially_valid"});
  ForeignKey key{.name = node.conname,
                 .columns = constraint.column_index ? std::vector{*constraint.column_index}
                                                    : get_columns().get_column_indexes(
                                                          get_strings({node.fk_attrs, node.n_fk_attrs})),
                 .update_action = get_referential_action(*node.fk_upd_action),
                 .delete_action = get_referential_action(*node.fk_del_action),
                 .is_match_full = *node.fk_matchtype == 'f',
                 .is_deferrable = constraint.is_deferrable,
                 .is_initially_deferred = constraint.is_initially_deferred,
                 .is_pending = node.skip_validation == 0};
  // The catalog lacks a table that this statement creates, which is in the first schema of the search path.
  const QualifiedName parent_name = get_relation_name(*node.pktable);
  const QualifiedName own_name = definition_.get_object_name().name;
  const bool is_new_table = old_columns_.columns.empty();
  const bool names_new_table = is_new_table && parent_name.name == own_name.name &&
                               environment_.catalog->qualify_new_name(parent_name) == own_name;
  const TableRecord other = names_new_table ? TableRecord() : environment_.catalog->get_table(parent_name);
  const bool is_own_table = names_new_table || other.definition.name == definition_.name;
  const TableDefinition& parent = is_own_table ? definition_ : other.definition;
  if (parent.partition) throw_unsupported("a foreign key that references a partition instead of its parent");
  key.parent_table = parent.name;
  key.parent_columns =
      node.n_pk_attrs == 0
          ? parent.key_columns
          : build_columns(parent).get_column_indexes(get_strings({node.pk_attrs, node.n_pk_attrs}));
  if (key.parent_columns.empty())
    throw_error(sqlstate::kUndefinedObject, "there is no primary key for referenced table \"{}\"",
                parent_name.name);
  if (list_referenced_keys(parent, key.parent_columns).empty() ||
      key.columns.size() != key.parent_columns.size()) {
    throw_error(sqlstate::kInvalidForeignKey,
                "there is no unique constraint matching given keys for referenced table \"{}\"",
                parent_name.name);
  }
  if (!is_own_table && other.pending_change &&
      list_referenced_keys(other.pending_change->definition, key.parent_columns).empty())
    throw_pending_change(parent.name);
  if (size_t number = 0; key.name.empty()) {
    key.name = choose_default_name(own_name.name, join_column_names(list_column_names(key.columns)), "fkey",
                                   number, [this](std::string_view name) { return has_constraint(name); });
  }
  check_new_constraint_name(key.name);
  check_foreign_key_types(definition_, key, parent);
  for (const size_t column_index : key.columns) {
    if (!definition_.columns[column_index].generation.text.empty() &&
        (key.update_action >= ReferentialAction::kCascade || key.delete_action > ReferentialAction::kCascade))
      throw_error(sqlstate::kSyntaxError, "the action of foreign key \"{}\" would assign a generated column",
                  key.name);
  }
  change_.added_foreign_keys.push_back(key.name);
  definition_.foreign_keys.push_back(std::move(key));
}

void DefinitionEditor::add_constraint_for_index(const PgQuery__Constraint& node) {
  require_only_fields(node.base, {"contype", "conname", "indexname"});
  if (node.contype != PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE) throw_unsupported("PRIMARY KEY USING INDEX");
  if (definition_.partition_key) throw_unsupported("ADD CONSTRAINT USING INDEX on a partitioned table");
  const std::string name = node.indexname;
  const auto index = std::ranges::find(definition_.indexes, name, &IndexDefinition::name);
  if (!has_relation(name)) throw_error(sqlstate::kUndefinedObject, "index \"{}\" does not exist", name);
  if (index == definition_.indexes.end() || index->is_constraint) {
    throw_error(sqlstate::kObjectNotInPrerequisiteState,
                R"("{}" is no index of table "{}", or is already associated with a constraint)", name,
                definition_.get_local_name());
  }
  if (!index->is_unique || !index->expressions.empty() || !index->condition.text.empty() ||
      std::cmp_not_equal(std::ranges::count(index->columns, SortOrder{}, &IndexColumn::order),
                         index->columns.size())) {
    throw_error(sqlstate::kWrongObjectType, "\"{}\" is not a unique index with the default sort order", name);
  }
  if (*node.conname != '\0' && node.conname != name) rename_index(name, node.conname);
  check_new_constraint_name(index->name);
  index->is_constraint = true;
}

void DefinitionEditor::create_index(const PgQuery__IndexStmt& node) {
  require_only_fields(node.base, {"idxname", "relation", "access_method", "index_params", "options", "unique",
                                  "concurrent", "if_not_exists", "where_clause", "index_including_params"});
  if (std::string_view(node.access_method) != "btree")
    throw_unsupported(fmt::format("the index method {}", node.access_method));
  check_storage_parameters({node.options, node.n_options});
  IndexDefinition index{.name = node.idxname, .is_unique = node.unique != 0};
  std::vector<std::string> column_names;
  for (const Node* parameter : NodeList(node.index_params, node.n_index_params)) {
    const PgQuery__IndexElem& element = *parameter->index_elem;
    require_only_fields(element.base, {"name", "expr", "ordering", "nulls_ordering", "opclass", "collation"});
    check_operator_class({element.opclass, element.n_opclass});
    if (element.n_collation > 0) check_collation({element.collation, element.n_collation});
    size_t column_index = IndexColumn::kExpression;
    if (element.expr == nullptr) {
      column_index = get_columns().get_column_index(column_names.emplace_back(element.name));
    } else {
      check_indexable_type(store_text(locator_.get_index_expression(index.columns.size()),
                                      {ExpressionUse::kIndexColumn}, index.expressions.emplace_back())
                               .type.id);
      const std::string name = derive_column_name(*element.expr);
      column_names.push_back(name == "?column?" ? "expr" : name);
    }
    index.columns.push_back({column_index, get_sort_order(element.ordering, element.nulls_ordering)});
  }
  for (const Node* parameter : NodeList(node.index_including_params, node.n_index_including_params)) {
    require_only_fields(parameter->index_elem->base, {"name"});
    index.included_columns.push_back(get_columns().get_column_index(parameter->index_elem->name));
  }
  if (node.where_clause != nullptr)
    store_text(locator_.get_text_after("where", 0), {ExpressionUse::kIndexCondition}, index.condition);
  if (node.if_not_exists != 0 && has_relation(index.name))
    return add_notice(sqlstate::kDuplicateTable,
                      fmt::format("relation \"{}\" already exists, skipping", index.name));
  add_index(std::move(index), std::move(column_names));
}

void DefinitionEditor::add_index(IndexDefinition index, std::vector<std::string> column_names) {
  check_key_column_count(index.columns.size() + index.included_columns.size());
  for (const IndexColumn& column : index.columns) {
    if (column.column_index != IndexColumn::kExpression)
      check_indexable_type(definition_.columns[column.column_index].get_type().id);
  }
  if (definition_.indexes.size() == kMaxIndexCount)
    throw_error(sqlstate::kProgramLimitExceeded, "a table can have at most {} indexes", kMaxIndexCount);
  std::ranges::copy(list_column_names(index.included_columns), std::back_inserter(column_names));
  index.name = choose_relation_name(index.name, join_column_names(std::move(column_names)),
                                    index.is_constraint ? "key" : "idx", index.is_constraint);
  index.is_pending = change_.adds_relation = true;
  definition_.indexes.push_back(std::move(index));
}

std::vector<std::string> DefinitionEditor::list_column_names(std::span<const size_t> column_indexes) const {
  std::vector<std::string> names;
  for (const size_t column_index : column_indexes) names.push_back(definition_.columns[column_index].name);
  return names;
}

void DefinitionEditor::drop_primary_key() {
  definition_.key_columns.clear();
  definition_.key_name.clear();
  if (definition_.partition_key) definition_.partition_key->is_primary_key_invalid = false;
  change_.needs_rewrite = change_.drops_primary_key = true;
}

void DefinitionEditor::alter_constraint(const PgQuery__Constraint& node) {
  require_constraint(node.conname);
  const auto key = std::ranges::find(definition_.foreign_keys, node.conname, &ForeignKey::name);
  if (key == definition_.foreign_keys.end())
    throw_error(sqlstate::kWrongObjectType, "constraint \"{}\" is not a foreign key constraint",
                node.conname);
  key->is_deferrable = node.deferrable != 0;
  key->is_initially_deferred = node.initdeferred != 0;
}

void DefinitionEditor::drop_constraint(const std::string& name, bool is_conditional) {
  if (is_conditional && !has_constraint(name)) {
    add_notice(sqlstate::kSuccessfulCompletion,
               fmt::format(R"(constraint "{}" of relation "{}" does not exist, skipping)", name,
                           definition_.get_local_name()));
    return;
  }
  require_constraint(name);
  if (name == definition_.key_name) drop_primary_key();
  std::erase_if(definition_.foreign_keys, [&](const ForeignKey& key) { return key.name == name; });
  std::erase_if(definition_.checks, [&](const CheckDefinition& check) { return check.name == name; });
  std::erase_if(definition_.indexes,
                [&](const IndexDefinition& index) { return index.is_constraint && index.name == name; });
}

void DefinitionEditor::validate_constraint(const std::string& name) {
  require_constraint(name);
  if (const auto key = std::ranges::find(definition_.foreign_keys, name, &ForeignKey::name);
      key != definition_.foreign_keys.end()) {
    key->is_pending = !key->is_valid;
    return;
  }
  const auto check = std::ranges::find(definition_.checks, name, &CheckDefinition::name);
  if (check == definition_.checks.end()) {
    throw_error(sqlstate::kWrongObjectType,
                R"(constraint "{}" of relation "{}" is not a foreign key or check constraint)", name,
                definition_.get_local_name());
  }
  check->is_pending = !check->is_valid;
}

void DefinitionEditor::rename_constraint(const std::string& old_name, const std::string& new_name) {
  require_constraint(old_name);
  const auto check = std::ranges::find(definition_.checks, old_name, &CheckDefinition::name);
  const auto key = std::ranges::find(definition_.foreign_keys, old_name, &ForeignKey::name);
  if (check == definition_.checks.end() && key == definition_.foreign_keys.end())
    return rename_index(old_name, new_name);
  check_new_constraint_name(new_name);
  (check != definition_.checks.end() ? check->name : key->name) = new_name;
}

void DefinitionEditor::rename_index(const std::string& old_name, const std::string& new_name) {
  const auto index = std::ranges::find(definition_.indexes, old_name, &IndexDefinition::name);
  const bool is_primary = index == definition_.indexes.end();
  (is_primary ? definition_.key_name : index->name) =
      choose_relation_name(new_name, "", "", is_primary || index->is_constraint);
}

std::string DefinitionEditor::choose_relation_name(const std::string& given_name,
                                                   std::string_view column_names, std::string_view suffix,
                                                   bool is_constraint) const {
  if (given_name.empty()) {
    size_t number = 0;
    return choose_default_name(
        definition_.get_local_name(), column_names, suffix, number,
        [&](std::string_view name) { return has_relation(name) || (is_constraint && has_constraint(name)); });
  }
  check_new_relation_name(given_name);
  if (is_constraint) check_new_constraint_name(given_name);
  return given_name;
}

bool DefinitionEditor::has_relation(std::string_view name) const {
  const QualifiedName qualified{definition_.schema, std::string(name)};
  const auto is_named = [&](const CatalogObject& sequence) { return sequence.name.name == qualified; };
  return environment_.catalog != nullptr &&
         (qualified.get_key() == definition_.name || name == definition_.key_name ||
          std::ranges::count(definition_.indexes, name, &IndexDefinition::name) > 0 ||
          std::ranges::any_of(change_.sequences, is_named) ||
          environment_.catalog->is_relation_name_used(qualified, definition_.name));
}

bool DefinitionEditor::has_constraint(std::string_view name) const {
  environment_.context.add_cost(definition_.checks.size() * WorkMeter::kOperandCost);
  return name == definition_.key_name ||
         std::ranges::count(definition_.foreign_keys, name, &ForeignKey::name) > 0 ||
         std::ranges::count(definition_.checks, name, &CheckDefinition::name) > 0 ||
         std::ranges::any_of(definition_.indexes, [name](const IndexDefinition& index) {
           return index.is_constraint && index.name == name;
         });
}

void DefinitionEditor::check_new_relation_name(std::string_view name) const {
  if (environment_.catalog != nullptr) check_user_name({definition_.schema, std::string(name)});
  if (has_relation(name)) throw_error(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
}

void DefinitionEditor::check_new_constraint_name(std::string_view name) const {
  if (has_constraint(name)) {
    throw_error(sqlstate::kDuplicateObject, R"(constraint "{}" for relation "{}" already exists)", name,
                definition_.get_local_name());
  }
}

void DefinitionEditor::require_constraint(std::string_view name) const {
  if (!has_constraint(name)) {
    throw_error(sqlstate::kUndefinedObject, R"(constraint "{}" of relation "{}" does not exist)", name,
                definition_.get_local_name());
  }
}

}  // namespace redoguard::sql
