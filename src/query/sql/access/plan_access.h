#pragma once

// The privileges that a plan needs. The planner collects them without knowing the role, so all roles share
// one plan. Functions throw SqlError.

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>

#include "query/sql/access/role_id.h"
#include "query/sql/access/securable.h"

namespace redoguard {
struct RunContext;
class TreeStore;
}  // namespace redoguard

namespace redoguard::sql {

class SqlError;
struct Table;

enum class ColumnScope : uint8_t {
  kWholeObject,
  kAnyColumn,
  kOneColumn,
  kColumnDefault,  // The privileges are needed on the sequences that the default of the column uses.
};

struct AccessRequirement {
  Securable object;
  PrivilegeSet privileges = 0;  // One of them suffices.
  ColumnScope scope = ColumnScope::kWholeObject;
  std::string column;
  std::optional<QualifiedName> view;  // The owner of this view needs it, instead of the statement's role.

  friend auto operator<=>(const AccessRequirement&, const AccessRequirement&) = default;
};

// The query of `view` groups by the primary key of `table`, and uses another column of it.
struct GroupingDependency {
  QualifiedName view;
  QualifiedName table;

  friend auto operator<=>(const GroupingDependency&, const GroupingDependency&) = default;
};

// Immutable except for its cache, which is thread-safe. It is valid for the catalog version of its plan.
struct PlanAccess {
  [[nodiscard]] bool is_known_to_allow(RoleId role_id) const {
    if (role_id == kAdministratorRoleId) return allows_administrator.load(std::memory_order_relaxed);
    return allowed_role_ids[role_id % allowed_role_ids.size()].load(std::memory_order_relaxed) == role_id;
  }

  // Only the privileges of a view's owner apply to kAdministratorRoleId.
  mutable std::atomic<bool> allows_administrator = false;
  mutable std::array<std::atomic<RoleId>, 8> allowed_role_ids{};
  std::vector<AccessRequirement> requirements;
  std::set<GroupingDependency> grouping_dependencies;
  std::string schema_statement;  // Its text, if the plan changes the catalog.
};

// Throws 42501 unless `role_id` may run the plan that has `access` and `catalog_version_id`.
void authorize_plan(const PlanAccess& access, uint64_t catalog_version_id, RoleId role_id,
                    const RunContext& run);

// For lastval. Throws 55000 if the sequence has been dropped.
void authorize_sequence_read(TreeStore& store, uint64_t sequence_id, RoleId role_id);

// Removes from the detail of `error` the values that `role_id` may not read.
void restrict_error_detail(SqlError& error, RoleId role_id, const RunContext& run);
[[nodiscard]] RoleId read_table_owner_id(const Table& table, const RunContext& run);

// What the binder and the planner report about one statement. A table needs SELECT unless it is a write
// target, and a write target needs every row privilege unless its use is described.
class AccessCollector {
 public:
  void add_table_read(const Table& table);
  void add_write_target(const Table& table);
  // Replaces the requirement of one add_write_target by those that the caller then adds.
  void describe_write_target(const Table& table);
  void add_table_use(const Table& table, PrivilegeSet privileges, ColumnScope scope,
                     std::span<const size_t> column_indexes = {});
  // For a view, a function or a sequence.
  void add_object_use(const Securable& object, PrivilegeSet privileges);
  void add_grouping_dependency(const Table& table);
  // The registers from `first_register` on hold `columns`, each of which needs SELECT if it is referenced.
  void add_source(const Securable& relation, size_t first_register, std::vector<std::string> columns);
  [[nodiscard]] std::shared_ptr<const PlanAccess> build_access(std::span<const size_t> referenced_registers,
                                                               std::string schema_statement);

  std::optional<QualifiedName> current_view;  // Whose query is being bound.

 private:
  struct ColumnSource {
    Securable relation;
    std::vector<std::string> columns;
    std::optional<QualifiedName> view;
  };

  std::set<AccessRequirement> requirements_;
  std::set<GroupingDependency> grouping_dependencies_;
  std::multiset<Securable> undescribed_targets_;
  std::map<size_t, ColumnSource> sources_;  // By first register.
};

[[nodiscard]] Securable make_securable(const Table& table);

}  // namespace redoguard::sql
