#pragma once

#include "query/program/program.h"
#include "query/sql/table/placement_stamps.h"

namespace redoguard {

// Finds the plans of a program's statements, and remembers the definition of each StatementId. Bounded, and
// reentrant like sql::PlanCache.
class StatementRegistry {
 public:
  explicit StatementRegistry(sql::PlanCache& plans) : plans_(plans) {}

  // `catalog_version_id` is that of `run`. The errors are kUnknownStatement, and kNeedsSession for a
  // signature that the plan does not have or in an incomplete run. Throws like sql::PlanCache::get_plan.
  [[nodiscard]] tl::expected<sql::PlanPointer, ProgramStatus> get_plan(const ProgramStatement& statement,
                                                                       uint64_t catalog_version_id,
                                                                       const RunContext& run);

  sql::PlacementStamps placement_stamps;  // Of the tables that those statements have used.

 private:
  struct IdHash {
    size_t operator()(const StatementId& id) const { return size_t{id[0]} << 32 | id[1]; }
  };
  struct Registration {
    Bytes definition;
    size_t memory_size = 0;
  };

  tl::expected<sql::PlanPointer, ProgramStatus> plan_definition(const ProgramStatement& statement,
                                                                const RunContext& run);

  sql::PlanCache& plans_;
  sql::BoundedCache<Registration> registrations_;  // By identifier.
  // These have the signature of their identifier, and `plans_` owns them.
  absl::flat_hash_map<StatementId, std::weak_ptr<const sql::Plan>, IdHash> recent_plans_;
};

}  // namespace redoguard
