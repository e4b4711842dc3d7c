#include "query/sql/catalog/definition_change.h"

#include <algorithm>

#include "query/sql/catalog/name_qualifier.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/datetime.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

// A computation may follow these references only inside run_on_caller.
struct CallerState {
  TimeZoneResolver* zone_resolver;
  CatalogResolver catalog;
};

class CallerZoneResolver final : public TimeZoneResolver {
 public:
  explicit CallerZoneResolver(TimeZoneResolver* caller_resolver) : caller_resolver_(caller_resolver) {}

  std::optional<TimeZone> resolve_time_zone(std::string_view name) override {
    if (caller_resolver_ == nullptr) return TimeZoneResolver::resolve_time_zone(name);
    std::optional<TimeZone>& zone = zones_[std::string(name)];
    if (!zone) run_on_caller([&] { zone = caller_resolver_->resolve_time_zone(name); });
    return zone;
  }

 private:
  TimeZoneResolver* caller_resolver_;
  std::map<std::string, std::optional<TimeZone>> zones_;
};

// Returns `function(environment, statement text, arguments...)` as a computation.
template <typename Function, typename... Arguments>
auto compute_in_environment(const SchemaStatement& statement, Function /*function*/,
                            const Arguments&... arguments) {
  return run_computation(
      [](std::string_view text, const SequenceSeed& seed, TimeZone time_zone, CallerState caller,
         WallTime::duration statement_offset, WallTime::duration clock_offset, const auto&... copies) {
        add_current_cost(WorkMeter::kOperandCost * text.size());
        CallerZoneResolver zone_resolver(caller.zone_resolver);
        const ExecutionContext context{.transaction_time = seed.transaction_time,
                                       .time_zone = time_zone,
                                       .zone_resolver = &zone_resolver,
                                       .work_meter = WorkMeter::find_current(),
                                       .statement_offset = statement_offset,
                                       .clock_offset = clock_offset};
        const auto read_timestamp = [&](std::string_view literal) {
          return parse_datetime(TypeId::kTimestampTz, literal, time_zone, &zone_resolver);
        };
        return Function()(DefinitionEditor::Environment{context, read_timestamp, &caller.catalog, seed}, text,
                          copies...);
      },
      statement.text, statement.seed, statement.context.time_zone,
      CallerState{statement.context.get_zone_resolver(), statement.catalog},
      statement.context.statement_offset, statement.context.clock_offset, arguments...);
}

DomainDefinition compute_domain(const DefinitionEditor::Environment& environment, std::string_view text) {
  const std::shared_ptr<const ParseTree> tree = get_parse_tree(text);
  const PgQuery__CreateDomainStmt& node = *tree->get_root().create_domain_stmt;
  if (node.coll_clause != nullptr)
    check_collation({node.coll_clause->collname, node.coll_clause->n_collname});
  const ResolvedType base = resolve_type_name(*node.type_name, environment.catalog);
  if (base.user_type) throw_unsupported("a domain over an enum or a domain");
  require_base_type(base.type.id);
  DomainDefinition domain{.base_type_oid = get_type_oid(base.type.id),
                          .base_type_modifier = base.type.modifier};
  const Table table = make_domain_table(base.type);
  const ExpressionLocator locator(text);
  const auto store_text = [&](std::string_view expression, ExpressionUse use, StoredExpression& stored) {
    store_expression(table, expression, use, {environment.read_timestamp, environment.catalog}, stored);
    if (!stored.used_objects.empty())
      throw_unsupported("a sequence, an enum or a domain in the definition of a domain");
  };
  const auto has_check = [&domain](std::string_view name) {
    add_current_cost(domain.checks.size() * WorkMeter::kOperandCost);
    return std::ranges::count(domain.checks, name, &CheckDefinition::name) > 0;
  };
  size_t check_number = 0;
  for (size_t index = 0; index < node.n_constraints; ++index) {
    const PgQuery__Constraint& constraint = *node.constraints[index]->constraint;
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      domain.is_not_null = true;
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT &&
               domain.default_value.text.empty()) {
      const size_t end_offset =
          index + 1 < node.n_constraints ? node.constraints[index + 1]->constraint->location : SIZE_MAX;
      store_text(locator.get_text_after("default", constraint.location, end_offset),
                 {ExpressionUse::kDefault, table.columns.data()}, domain.default_value);
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
      CheckDefinition check{.name = constraint.conname, .is_valid = true};
      if (check.name.empty())
        check.name = choose_default_name(get_string(*node.domainname[node.n_domainname - 1]), "", "check",
                                         check_number, has_check);
      if (has_check(check.name))
        throw_error(sqlstate::kDuplicateObject, "constraint \"{}\" already exists", check.name);
      store_text(locator.get_enclosed_text("check", constraint.location), {}, check.condition);
      domain.checks.push_back(std::move(check));
    } else if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
      throw_error(sqlstate::kSyntaxError, "a domain can have only NULL, NOT NULL, CHECK and one DEFAULT");
    }
  }
  std::ranges::sort(domain.checks, {}, &CheckDefinition::name);
  return domain;
}

}  // namespace

TableChange change_definition(const TableDefinition& current, const SchemaStatement& statement) {
  const auto compute_change = [](const DefinitionEditor::Environment& environment, std::string_view text,
                                 const TableDefinition& definition) {
    TableChange change{definition};
    DefinitionEditor(change, text, environment).apply_statement();
    // A larger definition from an earlier release can still be reduced.
    if (encode_record(change.definition).size() > encode_record(definition).size())
      check_table_memory(change.definition);
    return change;
  };
  TableChange change = compute_in_environment(statement, compute_change, current);
  for (const SqlError& notice : change.notices) {
    statement.context.add_cost(WorkMeter::kUnitCost);
    statement.context.report_notice(notice.code, notice.what());
  }
  return change;
}

TableChange drop_columns(const TableDefinition& current, const std::vector<std::string>& names) {
  const auto compute_change = [](const TableDefinition& definition,
                                 const std::vector<std::string>& column_names) {
    TableChange change{.definition = definition, .cascades = true};
    const ExecutionContext context;
    const DefinitionEditor::Environment environment{context};
    DefinitionEditor editor(change, "", environment);
    for (const std::string& name : column_names) {
      if (const std::optional<size_t> index = build_columns(change.definition).find_column(name))
        editor.drop_column(*index);
    }
    return change;
  };
  return run_computation(compute_change, current, names);
}

TableChange attach_definition(const TableDefinition& table, const TableDefinition& parent,
                              const SchemaStatement& statement) {
  const auto compute_change = [](const DefinitionEditor::Environment& environment, std::string_view text,
                                 const TableDefinition& definition,
                                 const TableDefinition& parent_definition) {
    TableChange change{.definition = definition, .follows_parent = true};
    const std::shared_ptr<const ParseTree> tree = get_parse_tree(text);
    const PgQuery__AlterTableCmd& command = *tree->get_root().alter_table_stmt->cmds[0]->alter_table_cmd;
    DefinitionEditor(change, "", environment)
        .attach_to_parent(parent_definition, *command.def->partition_cmd->bound);
    return change;
  };
  return compute_in_environment(statement, compute_change, table, parent);
}

TableChange follow_parent_change(const TableDefinition& partition, const TableDefinition& old_parent,
                                 const TableChange& change, const SchemaStatement& statement) {
  const auto compute_change = [](const DefinitionEditor::Environment& environment, std::string_view /*text*/,
                                 const TableDefinition& definition, const TableDefinition& parent_definition,
                                 const TableChange& parent_change) {
    TableChange result{.definition = definition, .cascades = true, .follows_parent = true};
    DefinitionEditor(result, "", environment).follow_parent_change(parent_definition, parent_change);
    return result;
  };
  return compute_in_environment(statement, compute_change, partition, old_parent, change);
}

StoredExpression define_parameter_default(const SchemaStatement& statement, const std::string& text,
                                          Type type) {
  const auto compute_default = [](const DefinitionEditor::Environment& environment,
                                  std::string_view /*statement_text*/, const std::string& default_text,
                                  Type parameter_type) {
    const Column parameter{"parameter", parameter_type};
    // Only a call has the labels of an enum, so it converts that value.
    const Column* target = get_element_type(parameter_type.id) == TypeId::kEnum ? nullptr : &parameter;
    const Table empty_table;
    StoredExpression stored;
    store_expression(empty_table, default_text, {ExpressionUse::kDefault, target},
                     {environment.read_timestamp, environment.catalog}, stored);
    add_literal_offsets(stored, empty_table, {ExpressionUse::kConversion, target});
    qualify_expression(stored, SearchPath{.schemas = {}});
    return stored;
  };
  return compute_in_environment(statement, compute_default, text, type);
}

DomainDefinition define_domain(const SchemaStatement& statement) {
  return compute_in_environment(statement,
                                [](const auto&... arguments) { return compute_domain(arguments...); });
}

}  // namespace redoguard::sql
