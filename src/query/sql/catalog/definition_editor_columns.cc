// The part of DefinitionEditor that declares and changes columns.

#include <algorithm>

#include "query/sql/binder/binder.h"
#include "query/sql/catalog/definition_editor.h"
#include "query/sql/catalog/implicit_casts.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

// Of all columns of a table. They are part of its definition, which each schema change copies several times.
constexpr size_t kMaxInitialValuesSize = 32 * kMebibyte;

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

std::optional<TypeId> find_serial_type(const PgQuery__TypeName& name) {
  const std::string_view text = name.n_names == 1 ? get_string(*name.names[0]) : "";
  if (text == "smallserial" || text == "serial2") return TypeId::kSmallint;
  if (text == "serial" || text == "serial4") return TypeId::kInteger;
  if (text == "bigserial" || text == "serial8") return TypeId::kBigint;
  return std::nullopt;
}

bool has_domain(const ColumnDefinition& column) {
  return column.user_type && column.user_type->name.kind == ObjectKind::kDomain;
}

Identity get_identity(char generated_when) {
  return generated_when == 'a' ? Identity::kAlways : Identity::kByDefault;
}

void check_no_identity(const ColumnDefinition& column) {
  if (column.identity == Identity::kNone && column.generation.text.empty()) return;
  throw_error(sqlstate::kSyntaxError, "column \"{}\" is an identity or generated column", column.name);
}

void require_identity(const ColumnDefinition& column) {
  if (column.identity == Identity::kNone)
    throw_error(sqlstate::kObjectNotInPrerequisiteState, "column \"{}\" is not an identity column",
                column.name);
}

}  // namespace

void DefinitionEditor::set_type(ColumnDefinition& column, const PgQuery__TypeName& name) {
  ResolvedType resolved = resolve_type_name(name, environment_.catalog);
  require_base_type(resolved.type.id);
  column.type_oid = get_type_oid(resolved.type.id);
  column.type_modifier = resolved.type.modifier;
  column.user_type = std::move(resolved.user_type);
  columns_.reset();
}

void DefinitionEditor::declare_column(const PgQuery__ColumnDef& node,
                                      std::vector<DeclaredConstraint>& constraints) {
  require_only_fields(node.base, {"colname", "type_name", "is_local", "constraints", "coll_clause"});
  if (node.coll_clause != nullptr)
    check_collation({node.coll_clause->collname, node.coll_clause->n_collname});
  if (definition_.columns.size() == kMaxColumnCount)
    throw_error(sqlstate::kTooManyColumns, "tables can have at most {} columns", kMaxColumnCount);
  check_new_column_name(node.colname);
  const size_t column_index = definition_.columns.size();
  ColumnDefinition& column = definition_.columns.emplace_back(ColumnDefinition{node.colname});
  change_.sources.emplace_back();
  columns_.reset();
  size_t default_count = 0;
  if (const std::optional<TypeId> serial_type = find_serial_type(*node.type_name)) {
    if (node.type_name->n_array_bounds > 0) throw_unsupported("an array of serial");
    column.type_oid = get_type_oid(*serial_type);
    column.is_not_null = true;
    add_sequence(column_index, {});
    ++default_count;
  } else {
    set_type(column, *node.type_name);
  }
  bool is_nullable = false;
  const size_t first_constraint_index = constraints.size();
  for (size_t index = 0; index < node.n_constraints; ++index) {
    const PgQuery__Constraint* constraint = node.constraints[index]->constraint;
    const PgQuery__ConstrType type = constraint->contype;
    if (type >= PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT && type <= PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED)
      ++default_count;
    if (type == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      column.is_not_null = true;
    } else if (type == PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
      is_nullable = true;
    } else if (type == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY) {
      column.is_not_null = true;
      if (default_count == 1) add_identity(column_index, *constraint);
    } else if (type < PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE) {
      constraints.push_back({constraint, column_index});
      if (index + 1 < node.n_constraints)
        constraints.back().end_offset = node.constraints[index + 1]->constraint->location;
    } else if (constraints.size() == first_constraint_index ||
               constraints.back().node->contype < PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) {
      throw_error(sqlstate::kSyntaxError, "misplaced DEFERRABLE or INITIALLY clause");
    } else {
      constraints.back().is_initially_deferred |= type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED;
      constraints.back().is_deferrable |=
          type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE || constraints.back().is_initially_deferred;
    }
  }
  if (default_count > 1 || (is_nullable && column.is_not_null)) {
    throw_error(sqlstate::kSyntaxError, R"(conflicting {} declarations for column "{}" of table "{}")",
                default_count > 1 ? "DEFAULT" : "NULL/NOT NULL", column.name, definition_.get_local_name());
  }
}

void DefinitionEditor::add_column(const PgQuery__ColumnDef& node, bool is_conditional) {
  if (is_conditional && get_columns().find_column(node.colname)) {
    return add_notice(sqlstate::kDuplicateColumn,
                      fmt::format(R"(column "{}" of relation "{}" already exists, skipping)", node.colname,
                                  definition_.get_local_name()));
  }
  std::vector<DeclaredConstraint> constraints;
  declare_column(node, constraints);
  ColumnDefinition& column = definition_.columns.back();
  column.is_not_null_pending = std::exchange(column.is_not_null, false);
  add_constraints(constraints);
  StoredExpression default_value = column.default_value;
  if (default_value.text.empty() && has_domain(column))
    default_value = decode_record<DomainDefinition>(column.user_type->definition).default_value;
  Expression& value = change_.sources.back().value;
  if (!default_value.text.empty())
    value = load_expression(get_columns(), default_value,
                            {ExpressionUse::kDefault, &get_columns().columns.back()});
  if (!value.is_invariant || has_domain(column) || !column.generation.text.empty()) {
    change_.needs_rewrite = true;
    return;
  }
  Arena arena;
  append_encoded_value(column.get_type().id,
                       Evaluator{environment_.context, arena}.evaluate_expression(value),
                       column.initial_value);
  size_t total_size = 0;
  for (const ColumnDefinition& added : definition_.columns) total_size += added.initial_value.size();
  if (!column.default_value.text.empty() && total_size > kMaxInitialValuesSize) {
    throw_error(sqlstate::kProgramLimitExceeded,
                R"(the default values of the columns added to table "{}" exceed {} MiB)", definition_.name,
                kMaxInitialValuesSize / kMebibyte);
  }
}

bool DefinitionEditor::uses_column(const StoredExpression& stored, size_t column_index) {
  return !stored.text.empty() && has_column_reference(stored.text, definition_.columns[column_index].name);
}

void DefinitionEditor::drop_column(size_t column_index) {
  check_not_partition_column(column_index, "drop");
  for (size_t index = definition_.columns.size(); index-- > 0;) {
    if (!uses_column(definition_.columns[index].generation, column_index)) continue;
    if (!is_cascading_command_) {
      throw_error(sqlstate::kDependentObjectsStillExist,
                  "cannot drop column {} because column {} depends on it",
                  definition_.columns[column_index].name, definition_.columns[index].name);
    }
    drop_column(index);
    if (index < column_index) --column_index;
  }
  if (definition_.columns.size() == 1) throw_unsupported("a table without columns");
  const auto is_listed = [&](const std::vector<size_t>& indexes) {
    return std::ranges::count(indexes, column_index) > 0;
  };
  const auto is_used = [&](const StoredExpression& stored) { return uses_column(stored, column_index); };
  drop_column_triggers(column_index);
  if (is_listed(definition_.key_columns)) drop_primary_key();
  std::erase_if(definition_.checks, [&](const CheckDefinition& check) { return is_used(check.condition); });
  std::erase_if(definition_.indexes, [&](const IndexDefinition& index) {
    return std::ranges::count(index.columns, column_index, &IndexColumn::column_index) > 0 ||
           is_listed(index.included_columns) || is_used(index.condition) ||
           std::ranges::any_of(index.expressions, is_used);
  });
  std::erase_if(definition_.foreign_keys, [&](const ForeignKey& key) { return is_listed(key.columns); });
  // A foreign key whose parent column is gone then lacks its unique key.
  const auto renumber = [column_index](size_t& index) {
    if (index >= column_index && index != SIZE_MAX) index = index == column_index ? SIZE_MAX : index - 1;
  };
  std::ranges::for_each(definition_.key_columns, renumber);
  if (definition_.partition_key) std::ranges::for_each(definition_.partition_key->columns, renumber);
  if (definition_.partition) std::ranges::for_each(definition_.partition->columns, renumber);
  for (IndexDefinition& index : definition_.indexes) {
    std::ranges::for_each(index.columns, renumber, &IndexColumn::column_index);
    std::ranges::for_each(index.included_columns, renumber);
  }
  for (ForeignKey& key : definition_.foreign_keys) {
    std::ranges::for_each(key.columns, renumber);
    if (key.parent_table == definition_.name) std::ranges::for_each(key.parent_columns, renumber);
  }
  for (TriggerDefinition& trigger : definition_.triggers) std::ranges::for_each(trigger.columns, renumber);
  definition_.columns.erase(definition_.columns.begin() + static_cast<ptrdiff_t>(column_index));
  change_.sources.erase(change_.sources.begin() + static_cast<ptrdiff_t>(column_index));
  change_.needs_rewrite = true;
  columns_.reset();
}

void DefinitionEditor::change_type(size_t column_index, const PgQuery__ColumnDef& node,
                                   size_t command_index) {
  require_only_fields(node.base, {"type_name", "raw_default", "coll_clause"});
  check_not_partition_column(column_index, "alter");
  if (node.coll_clause != nullptr)
    check_collation({node.coll_clause->collname, node.coll_clause->n_collname});
  ColumnDefinition& column = definition_.columns[column_index];
  const std::optional<size_t> old_index = change_.sources[column_index].old_index;
  if (old_index && column.get_type() != old_columns_.columns[*old_index].type)
    throw_unsupported(fmt::format("a second change of the type of column \"{}\"", column.name));
  if (node.raw_default != nullptr && !column.generation.text.empty())
    throw_unsupported("USING for a generated column");
  for (const ColumnDefinition& other : definition_.columns) {
    if (uses_column(other.generation, column_index))
      throw_unsupported("a change of the type of a column that a generated column uses");
  }
  for (const TriggerDefinition& trigger : definition_.triggers) {
    if (is_trigger_column(trigger, column_index))
      throw_unsupported("a change of the type of a column that a trigger definition uses");
  }
  const auto load_row_expressions = [this] {
    std::vector<Expression> expressions;
    definition_.visit_row_expressions([&](const StoredExpression& stored) {
      replace_varchar_operands(
          expressions.emplace_back(load_expression(get_columns(), stored, {ExpressionUse::kConversion})));
    });
    return expressions;
  };
  const std::vector<Expression> old_expressions = load_row_expressions();
  const ColumnDefinition old_column = column;
  set_type(column, *node.type_name);
  const Type type = column.get_type();
  TableChange::ColumnSource& source = change_.sources[column_index];
  source.has_conversion = node.raw_default != nullptr;
  StoredExpression conversion;
  source.value = store_expression(
      old_columns_,
      source.has_conversion ? locator_.get_text_after("using", locator_.get_command_offset(command_index))
                            : format_identifier(column.name),
      {ExpressionUse::kConversion, &get_columns().columns[column_index]}, get_expression_environment(),
      conversion);
  if (column.identity != Identity::kNone) alter_identity(column_index, {});
  rebind_expressions(column_index, old_column);
  if (is_widening(old_column.get_type(), type) && !source.has_conversion && !has_domain(column)) {
    // A comparison with char ignores the trailing spaces of a varchar, but not those of a text. PostgreSQL
    // keeps the earlier operator, which the stored text does not name.
    if (!std::ranges::equal(old_expressions, load_row_expressions(), are_equivalent))
      throw_unsupported("ALTER COLUMN ... TYPE that changes the meaning of a CHECK or an index");
    return;
  }
  change_.needs_rewrite = true;
  revalidate_constraints(column_index);
}

void DefinitionEditor::rebind_expressions(size_t column_index, const ColumnDefinition& old_column) {
  TableDefinition old_definition{
      .name = definition_.name, .columns = definition_.columns, .schema = definition_.schema};
  old_definition.columns[column_index] = old_column;
  const Table old_columns = build_columns(old_definition);
  const ColumnTypeChange change{
      old_columns, get_columns(), column_index,
      old_column.user_type ? std::optional(old_column.user_type->name.name) : std::nullopt};
  const auto rebind = [&](StoredExpression& stored, ExpressionUse use) {
    if (stored.text.empty()) return;
    add_implicit_casts(stored, change, use.kind == ExpressionUse::kDefault);
    rebind_expression(get_columns(), use, get_expression_environment(), stored);
  };
  rebind(definition_.columns[column_index].default_value,
         {ExpressionUse::kDefault, &get_columns().columns[column_index]});
  definition_.visit_row_expressions([&](StoredExpression& stored) {
    if (uses_column(stored, column_index)) rebind(stored, {ExpressionUse::kConversion});
  });
}

void DefinitionEditor::revalidate_constraints(size_t column_index) {
  for (CheckDefinition& check : definition_.checks)
    check.is_pending |= check.is_valid && uses_column(check.condition, column_index);
  for (ForeignKey& key : definition_.foreign_keys)
    key.is_pending |= key.is_valid && std::ranges::count(key.columns, column_index) > 0;
}

void DefinitionEditor::drop_not_null(size_t column_index) {
  ColumnDefinition& column = definition_.columns[column_index];
  if (column.identity != Identity::kNone) check_no_identity(column);
  if (std::ranges::count(definition_.key_columns, column_index) > 0)
    throw_error(sqlstate::kInvalidTableDefinition, "column \"{}\" is in a primary key", column.name);
  column.is_not_null = false;
}

void DefinitionEditor::set_default(size_t column_index, std::string_view text) {
  ColumnDefinition& column = definition_.columns[column_index];
  check_no_identity(column);
  column.default_value = {};
  if (!text.empty())
    store_text(text, {ExpressionUse::kDefault, &get_columns().columns[column_index]}, column.default_value);
}

void DefinitionEditor::set_generation(size_t column_index, std::string_view text) {
  store_text(text, {ExpressionUse::kGeneration, &get_columns().columns[column_index]},
             definition_.columns[column_index].generation);
  for (size_t index = 0; index < definition_.columns.size(); ++index) {
    const ColumnDefinition& other = definition_.columns[index];
    if (!other.generation.text.empty() &&
        (uses_column(other.generation, column_index) ||
         uses_column(definition_.columns[column_index].generation, index))) {
      throw_error(sqlstate::kInvalidObjectDefinition,
                  "a generation expression cannot use a generated column");
    }
  }
}

void DefinitionEditor::add_sequence(size_t column_index, NodeList options) {
  ColumnDefinition& column = definition_.columns[column_index];
  QualifiedName name{definition_.schema};
  if (const PgQuery__DefElem* option = find_option(options, "sequence_name")) {
    name = get_qualified_name({option->arg->list->items, option->arg->list->n_items});
    if (name.schema.empty()) name.schema = definition_.schema;
    if (name.schema != definition_.schema) throw_unsupported("an identity sequence in another schema");
  }
  name.name = choose_relation_name(name.name, column.name, "seq", false);
  change_.sequences.push_back(make_sequence(name, column.get_type().id, options, environment_.seed));
  change_.adds_relation = true;
  column.owned_sequences.insert(column.owned_sequences.begin(), name.name);
  column.default_value = make_nextval_expression(change_.sequences.back());
}

void DefinitionEditor::add_identity(size_t column_index, const PgQuery__Constraint& node) {
  ColumnDefinition& column = definition_.columns[column_index];
  if (!is_integer_type(column.get_type().id) || column.user_type)
    throw_error(sqlstate::kInvalidParameterValue,
                "identity column type must be smallint, integer, or bigint");
  if (!(column.is_not_null || column.is_not_null_pending) || !column.default_value.text.empty()) {
    throw_error(sqlstate::kObjectNotInPrerequisiteState,
                "column \"{}\" must be NOT NULL and have no default before identity can be added",
                column.name);
  }
  add_sequence(column_index, {node.options, node.n_options});
  column.identity = get_identity(*node.generated_when);
}

void DefinitionEditor::alter_identity(size_t column_index, NodeList options) {
  ColumnDefinition& column = definition_.columns[column_index];
  require_identity(column);
  if (const PgQuery__DefElem* option = find_option(options, "generated"))
    column.identity = get_identity(static_cast<char>(option->arg->integer->ival));
  CatalogObject& sequence = column.default_value.used_objects.front().object;
  alter_sequence(sequence, column.get_type().id, options, environment_.seed);
  change_.sequences.push_back(sequence);
}

void DefinitionEditor::drop_identity(size_t column_index, bool is_conditional) {
  ColumnDefinition& column = definition_.columns[column_index];
  if (is_conditional && column.identity == Identity::kNone) {
    return add_notice(sqlstate::kSuccessfulCompletion,
                      fmt::format("column \"{}\" is not an identity column, skipping", column.name));
  }
  require_identity(column);
  std::erase(column.owned_sequences, column.default_value.used_objects.front().object.name.name.name);
  column.default_value = {};
  column.identity = Identity::kNone;
}

void DefinitionEditor::rename_column(const std::string& old_name, const std::string& new_name) {
  const size_t column_index = get_columns().get_column_index(old_name);
  check_new_column_name(new_name);
  definition_.columns[column_index].name = new_name;
  columns_.reset();
  definition_.visit_row_expressions([&](StoredExpression& stored) {
    stored.text = rewrite_column_references(stored.text, old_name, new_name);
  });
  for (TriggerDefinition& trigger : definition_.triggers) {
    std::string& text = trigger.condition.text;
    if (!text.empty()) text = rewrite_column_references(text, old_name, new_name, true);
  }
}

void DefinitionEditor::check_new_column_name(std::string_view name) const {
  if (std::ranges::count(definition_.columns, name, &ColumnDefinition::name) > 0 || is_system_column(name)) {
    throw_error(sqlstate::kDuplicateColumn,
                R"(column "{}" of relation "{}" already exists or is a system column)", name,
                definition_.get_local_name());
  }
}

}  // namespace redoguard::sql
