#include "query/sql/access/plan_access.h"

#include <algorithm>

#include "query/sql/access/access_statements.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

void check_default_sequences(TreeStore& store, const AccessRequirement& requirement,
                             const RoleRights& rights) {
  const std::optional<TableRecord> record = find_table_record(store, requirement.object.name.get_key());
  if (!record) return;  // A page is missing.
  for (const ColumnDefinition& column : record->definition.columns) {
    if (column.name != requirement.column) continue;
    for (const UsedObject& used : column.default_value.used_objects) {
      if (used.object.name.kind == ObjectKind::kSequence)
        require_privilege(store, rights, {SecurableKind::kSequence, used.object.name.name},
                          requirement.privileges);
    }
  }
}

void check_requirement(TreeStore& store, const AccessRequirement& requirement, const RoleRights& rights) {
  if (requirement.scope == ColumnScope::kColumnDefault)
    return check_default_sequences(store, requirement, rights);
  const AccessList list = read_access_list(store, requirement.object);
  const PrivilegeSet privileges = requirement.scope == ColumnScope::kAnyColumn
                                      ? list.get_any_column_privileges(rights)
                                      : list.get_privileges(rights, requirement.column);
  if ((privileges & requirement.privileges) == 0) throw_permission_denied(requirement.object);
}

bool applies_to_view_owner(const AccessRequirement& requirement) {
  return requirement.view && requirement.object.kind <= SecurableKind::kView;
}

}  // namespace

void authorize_plan(const PlanAccess& access, uint64_t catalog_version_id, RoleId role_id,
                    const RunContext& run) {
  if (access.requirements.empty() && access.schema_statement.empty()) return;
  TreeStore store(run);
  const RoleRights rights(store, role_id);
  if (!rights.is_superuser) {
    if (!access.schema_statement.empty()) authorize_schema_statement(store, rights, access.schema_statement);
    // As in PostgreSQL, a missing USAGE is reported first, and a view needs none for what it names.
    for (const AccessRequirement& requirement : access.requirements) {
      if (!requirement.view) require_schema_usage(store, rights, requirement.object);
    }
  }
  for (const AccessRequirement& requirement : access.requirements) {
    add_current_cost(WorkMeter::kRowCost);
    if (applies_to_view_owner(requirement)) {
      const RoleId owner_id = read_access_list(store, {SecurableKind::kView, *requirement.view}).owner_id;
      check_requirement(store, requirement, RoleRights(store, owner_id));
    } else if (!rights.is_superuser) {
      check_requirement(store, requirement, rights);
    }
  }
  // A missing page reads as a missing row, which can grant more than the row would.
  if (store.get_catalog_version_id() != catalog_version_id || run.control.is_incomplete()) return;
  if (role_id == kAdministratorRoleId)
    return access.allows_administrator.store(true, std::memory_order_relaxed);
  access.allowed_role_ids[role_id % access.allowed_role_ids.size()].store(role_id, std::memory_order_relaxed);
}

void authorize_sequence_read(TreeStore& store, uint64_t sequence_id, RoleId role_id) {
  const RoleRights rights(store, role_id);
  if (rights.is_superuser) return;
  bool has_restarted_sequence = false;
  for (const CatalogObject& object : list_objects(store)) {
    if (object.name.kind != ObjectKind::kSequence) continue;
    const auto sequence = decode_record<SequenceDefinition>(object.definition);
    if (sequence.id == sequence_id || sequence.previous_id == sequence_id)
      return require_privilege(store, rights, {SecurableKind::kSequence, object.name.name},
                               privilege::kUsage | privilege::kSelect);
    has_restarted_sequence |= sequence.previous_id != 0;
  }
  // A definition has no identifier from before its last restart.
  if (has_restarted_sequence)
    throw_unsupported("lastval of a sequence that has since been dropped, or set or restarted twice");
  throw_error(sqlstate::kObjectNotInPrerequisiteState, "lastval is not yet defined in this session");
}

void restrict_error_detail(SqlError& error, RoleId role_id, const RunContext& run) {
  const std::shared_ptr<const ShownColumns> shown = std::exchange(error.shown_columns, nullptr);
  if (shown == nullptr || role_id == kAdministratorRoleId) return;
  TreeStore store(run);
  const RoleRights rights(store, role_id);
  const AccessList list = read_access_list(store, {SecurableKind::kTable, {shown->schema, shown->table}});
  const auto is_readable = [&](const std::string& column) {
    return (list.get_privileges(rights, column) & privilege::kSelect) != 0;
  };
  if (!std::ranges::all_of(shown->columns, is_readable)) error.detail = shown->restricted_detail;
}

RoleId read_table_owner_id(const Table& table, const RunContext& run) {
  TreeStore store(run);
  return read_access_list(store, make_securable(table)).owner_id;
}

Securable make_securable(const Table& table) {
  return {SecurableKind::kTable, {table.schema, std::string(table.get_local_name())}};
}

void AccessCollector::add_table_read(const Table& table) {
  add_table_use(table, privilege::kSelect, ColumnScope::kAnyColumn);
}

void AccessCollector::add_write_target(const Table& table) {
  undescribed_targets_.insert(make_securable(table));
}

void AccessCollector::describe_write_target(const Table& table) {
  if (const auto found = undescribed_targets_.find(make_securable(table));
      found != undescribed_targets_.end())
    undescribed_targets_.erase(found);
}

void AccessCollector::add_table_use(const Table& table, PrivilegeSet privileges, ColumnScope scope,
                                    std::span<const size_t> column_indexes) {
  if (table.is_replication_view) return;
  const Securable object = make_securable(table);
  if (scope <= ColumnScope::kAnyColumn) requirements_.insert({object, privileges, scope, {}, current_view});
  for (const size_t index : column_indexes)
    requirements_.insert({object, privileges, scope, table.columns[index].name, current_view});
}

void AccessCollector::add_object_use(const Securable& object, PrivilegeSet privileges) {
  requirements_.insert({object, privileges, ColumnScope::kAnyColumn, {}, current_view});
}

void AccessCollector::add_grouping_dependency(const Table& table) {
  if (current_view) grouping_dependencies_.insert({*current_view, make_securable(table).name});
}

void AccessCollector::add_source(const Securable& relation, size_t first_register,
                                 std::vector<std::string> columns) {
  sources_[first_register] = {relation, std::move(columns), current_view};
}

std::shared_ptr<const PlanAccess> AccessCollector::build_access(std::span<const size_t> referenced_registers,
                                                                std::string schema_statement) {
  for (const size_t index : std::set(referenced_registers.begin(), referenced_registers.end())) {
    const auto next_source = sources_.upper_bound(index);
    if (next_source == sources_.begin()) continue;
    const auto& [first_register, source] = *std::prev(next_source);
    if (index - first_register >= source.columns.size()) continue;
    requirements_.insert({source.relation, privilege::kSelect, ColumnScope::kOneColumn,
                          source.columns[index - first_register], source.view});
  }
  for (const Securable& table : undescribed_targets_) {
    for (const PrivilegeSet needed :
         {privilege::kSelect, privilege::kInsert, privilege::kUpdate, privilege::kDelete})
      requirements_.insert({table, needed});
  }
  auto access = std::make_shared<PlanAccess>();
  access->requirements.assign(requirements_.begin(), requirements_.end());
  access->allows_administrator = std::ranges::none_of(requirements_, applies_to_view_owner);
  access->grouping_dependencies = std::move(grouping_dependencies_);
  access->schema_statement = std::move(schema_statement);
  return access;
}

}  // namespace redoguard::sql
