// The constraint and index half of DefinitionEditor.

#include <algorithm>

#include "query/sql/definition_editor.h"
#include "query/sql/text.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxNameSize = 63;

std::string_view truncate_name(std::string_view name, size_t size) {
  while (size < name.size() && is_continuation_byte(name[size])) --size;
  return name.substr(0, size);
}

// The first unused one of "table_columns_suffix", "table_columns_suffix1" and so on. The longer of the first
// two parts is shortened until the name fits an identifier. The search starts at `number`, and advances it.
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

// A repeated column gets a number.
std::string join_column_names(const TableDefinition& definition, const Index& index) {
  std::vector<std::string> names;
  for (const IndexColumn& column : index.columns) {
    const std::string& column_name = definition.columns[column.column_index].name;
    std::string name = column_name;
    for (size_t number = 1; std::ranges::count(names, name) > 0; ++number)
      name = column_name + std::to_string(number);
    names.push_back(std::move(name));
  }
  return fmt::to_string(fmt::join(names, "_"));
}

void check_key_column_count(size_t column_count) {
  if (column_count > kMaxKeyColumnCount)
    throw_error(sqlstate::kTooManyColumns, "cannot use more than {} columns in an index", kMaxKeyColumnCount);
}

}  // namespace

void DefinitionEditor::add_constraints(std::span<const DeclaredConstraint> constraints) {
  const std::vector<DeclaredKey> keys = list_distinct_keys(constraints);
  // The default names of the primary key and of the checks each avoid the other's given names.
  const bool has_named_primary_key = !keys.empty() && keys[0].is_primary && !keys[0].name.empty();
  if (has_named_primary_key) add_key(keys[0]);
  for (const auto& [node, column_index, end_offset] : constraints) {
    if (node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
      add_check(*node);
    } else if (node->contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT && column_index) {
      set_default(*column_index, locator_.get_default_text(node->location, end_offset));
    } else if (node->contype != PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY &&
               node->contype != PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE) {
      throw_unsupported(
          fmt::format("the constraint type {}",
                      describe_enum_value(pg_query__constr_type__descriptor, node->contype, "CONSTR_")));
    }
  }
  for (const DeclaredKey& key : std::span(keys).subspan(has_named_primary_key ? 1 : 0)) add_key(key);
}

// The primary key comes first. A UNIQUE with the columns of an earlier key at most gives that key its name.
std::vector<DefinitionEditor::DeclaredKey> DefinitionEditor::list_distinct_keys(
    std::span<const DeclaredConstraint> constraints) {
  std::vector<DeclaredKey> keys;
  for (const PgQuery__ConstrType type :
       {PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY, PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE}) {
    for (const auto& [node, column_index, end_offset] : constraints) {
      if (node->contype != type) continue;
      require_only_fields(node->base, {"contype", "conname", "keys"});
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
        keys.push_back({node->conname, std::move(columns), is_primary});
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
                      .is_constraint = true});
  }
  check_key_column_count(key.columns.size());
  definition_.key_name = choose_index_name(key.name, "", "pkey", true);
  definition_.key_columns = key.columns;
  // The rows are checked for NULL as they are copied under the new key.
  for (const size_t column_index : key.columns) definition_.columns[column_index].is_not_null = true;
}

void DefinitionEditor::add_check(const PgQuery__Constraint& node) {
  require_only_fields(node.base, {"contype", "conname", "raw_expr", "initially_valid", "skip_validation"});
  CheckDefinition check{.name = node.conname, .is_pending = node.skip_validation == 0};
  std::vector<bool> is_used(definition_.columns.size());
  mark_used_columns(store_expression(locator_.get_check_text(node.location), nullptr, check.condition),
                    is_used);
  if (check.name.empty()) {
    std::string_view column_name;
    if (std::count(is_used.begin(), is_used.end(), true) == 1)
      column_name =
          definition_.columns[std::find(is_used.begin(), is_used.end(), true) - is_used.begin()].name;
    check.name = choose_default_name(definition_.name, column_name, "check",
                                     next_check_numbers_[std::string(column_name)],
                                     [this](std::string_view name) { return has_constraint(name); });
  }
  check_new_constraint_name(check.name);
  definition_.checks.push_back(std::move(check));
}

void DefinitionEditor::add_constraint_for_index(const PgQuery__Constraint& node) {
  require_only_fields(node.base, {"contype", "conname", "indexname"});
  if (node.contype != PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE) throw_unsupported("PRIMARY KEY USING INDEX");
  const std::string name = node.indexname;
  const auto index = std::ranges::find(definition_.indexes, name, &Index::name);
  if (!has_relation(name)) throw_error(sqlstate::kUndefinedObject, "index \"{}\" does not exist", name);
  if (index == definition_.indexes.end() || index->is_constraint) {
    throw_error(sqlstate::kObjectNotInPrerequisiteState,
                R"("{}" is no index of table "{}", or is already associated with a constraint)", name,
                definition_.name);
  }
  if (!index->is_unique ||
      std::cmp_not_equal(std::ranges::count(index->columns, SortOrder{}, &IndexColumn::order),
                         index->columns.size())) {
    throw_error(sqlstate::kWrongObjectType, "\"{}\" is not a unique index with the default sort order", name);
  }
  if (*node.conname != '\0' && node.conname != name) rename_index(name, node.conname);
  check_new_constraint_name(index->name);
  index->is_constraint = true;
}

void DefinitionEditor::create_index(const PgQuery__IndexStmt& node) {
  if (node.where_clause != nullptr) throw_unsupported("a partial index");
  if (node.n_index_including_params > 0) throw_unsupported("INCLUDE");
  require_only_fields(node.base, {"idxname", "relation", "access_method", "index_params", "options", "unique",
                                  "concurrent", "if_not_exists"});
  if (std::string_view(node.access_method) != "btree")
    throw_unsupported(fmt::format("the index method {}", node.access_method));
  check_storage_parameters({node.options, node.n_options});
  Index index{.name = node.idxname, .is_unique = node.unique != 0};
  for (const Node* parameter : NodeList(node.index_params, node.n_index_params)) {
    const PgQuery__IndexElem& element = *parameter->index_elem;
    if (element.expr != nullptr) throw_unsupported("an index on an expression");
    require_only_fields(element.base, {"name", "ordering", "nulls_ordering"});
    index.columns.push_back({get_columns().get_column_index(element.name),
                             get_sort_order(element.ordering, element.nulls_ordering)});
  }
  if (node.if_not_exists != 0 && has_relation(index.name)) {
    notices.emplace_back(sqlstate::kDuplicateTable,
                         fmt::format("relation \"{}\" already exists, skipping", index.name));
    return;
  }
  add_index(std::move(index));
}

void DefinitionEditor::add_index(Index index) {
  check_key_column_count(index.columns.size());
  if (definition_.indexes.size() == kMaxIndexCount)
    throw_error(sqlstate::kProgramLimitExceeded, "a table can have at most {} indexes", kMaxIndexCount);
  index.name = choose_index_name(index.name, join_column_names(definition_, index),
                                 index.is_constraint ? "key" : "idx", index.is_constraint);
  index.is_pending = true;
  definition_.indexes.push_back(std::move(index));
}

void DefinitionEditor::drop_constraint(const std::string& name, bool is_conditional) {
  if (is_conditional && !has_constraint(name)) {
    notices.emplace_back(
        sqlstate::kSuccessfulCompletion,
        fmt::format(R"(constraint "{}" of relation "{}" does not exist, skipping)", name, definition_.name));
    return;
  }
  require_constraint(name);
  if (name == definition_.key_name) throw_unsupported("DROP CONSTRAINT of a primary key");
  std::erase_if(definition_.checks, [&](const CheckDefinition& check) { return check.name == name; });
  std::erase_if(definition_.indexes,
                [&](const Index& index) { return index.is_constraint && index.name == name; });
}

void DefinitionEditor::validate_constraint(const std::string& name) {
  require_constraint(name);
  const auto check = std::ranges::find(definition_.checks, name, &CheckDefinition::name);
  if (check == definition_.checks.end()) {
    throw_error(sqlstate::kWrongObjectType, R"(constraint "{}" of relation "{}" is not a check constraint)",
                name, definition_.name);
  }
  check->is_pending = !check->is_valid;
}

void DefinitionEditor::rename_constraint(const std::string& old_name, const std::string& new_name) {
  require_constraint(old_name);
  const auto check = std::ranges::find(definition_.checks, old_name, &CheckDefinition::name);
  if (check == definition_.checks.end()) return rename_index(old_name, new_name);
  check_new_constraint_name(new_name);
  check->name = new_name;
}

void DefinitionEditor::rename_index(const std::string& old_name, const std::string& new_name) {
  const auto index = std::ranges::find(definition_.indexes, old_name, &Index::name);
  const bool is_primary = index == definition_.indexes.end();
  (is_primary ? definition_.key_name : index->name) =
      choose_index_name(new_name, "", "", is_primary || index->is_constraint);
}

std::string DefinitionEditor::choose_index_name(const std::string& given_name, std::string_view column_names,
                                                std::string_view suffix, bool is_constraint) const {
  if (given_name.empty()) {
    size_t number = 0;
    return choose_default_name(definition_.name, column_names, suffix, number, [&](std::string_view name) {
      return has_relation(name) || (is_constraint && has_constraint(name));
    });
  }
  check_new_relation_name(given_name);
  if (is_constraint) check_new_constraint_name(given_name);
  return given_name;
}

bool DefinitionEditor::has_relation(std::string_view name) const {
  return environment_.is_other_relation && (name == definition_.name || name == definition_.key_name ||
                                            std::ranges::count(definition_.indexes, name, &Index::name) > 0 ||
                                            environment_.is_other_relation(name));
}

bool DefinitionEditor::has_constraint(std::string_view name) const {
  environment_.context.add_cost(definition_.checks.size() * WorkMeter::kOperandCost);
  return name == definition_.key_name ||
         std::ranges::count(definition_.checks, name, &CheckDefinition::name) > 0 ||
         std::ranges::any_of(definition_.indexes, [name](const Index& index) {
           return index.is_constraint && index.name == name;
         });
}

void DefinitionEditor::check_new_relation_name(std::string_view name) const {
  // get_table_name refuses the names by which no statement could refer to the relation.
  if (environment_.is_other_relation && has_relation(get_table_name("", name)))
    throw_error(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
}

void DefinitionEditor::check_new_constraint_name(std::string_view name) const {
  if (has_constraint(name)) {
    throw_error(sqlstate::kDuplicateObject, R"(constraint "{}" for relation "{}" already exists)", name,
                definition_.name);
  }
}

void DefinitionEditor::require_constraint(std::string_view name) const {
  if (!has_constraint(name)) {
    throw_error(sqlstate::kUndefinedObject, R"(constraint "{}" of relation "{}" does not exist)", name,
                definition_.name);
  }
}

}  // namespace redoguard::sql
