#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/protocol/run_context.h"
#include "query/sql/bounded_cache.h"
#include "query/sql/statement.h"

namespace redoguard::sql {

struct ResultColumn {
  std::string name;
  Type type;

  friend bool operator==(const ResultColumn&, const ResultColumn&) = default;
};

struct PlanBody;
struct Table;

// Immutable and shareable between threads. It is valid while the catalog has the same stamp.
struct Plan {
  StatementKind kind = StatementKind::kSelect;
  uint64_t catalog_stamp = 0;
  // Declared or inferred. Planning the same text with these types gives an equivalent plan.
  std::vector<TypeId> parameter_types;
  // The statement passes rows to its sink: SELECT, RETURNING or COPY TO.
  bool returns_rows = false;
  // The columns of those rows, or of the data of COPY FROM.
  std::vector<ResultColumn> columns;
  // It calls a method of SessionFunctions. Never set for a statement that writes.
  bool uses_session_functions = false;
  bool reads_table = false;  // If false, the execution accesses no page.
  std::shared_ptr<const PlanBody> body;
  size_t memory_size = 0;
};

using PlanPointer = std::shared_ptr<const Plan>;

// Whether `plan` was made for the catalog that `run` shows. Costs one page read.
[[nodiscard]] bool is_plan_valid(const Plan& plan, const RunContext& run);

// Bounded. Not thread-safe, but reentrant while `run` blocks: the fibers of one thread may share one.
class PlanCache {
 public:
  // Plans one statement of a kind for which is_planned holds. `parameter_types` may be shorter than the
  // statement's parameter list and may contain kUnspecified. Throws SqlError, which is meaningless if
  // the run is incomplete.
  [[nodiscard]] PlanPointer get_plan(std::string_view text, std::span<const TypeId> parameter_types,
                                     const RunContext& run);
  // The cached plan if it is valid for `run`, otherwise nullptr.
  [[nodiscard]] PlanPointer find_plan(std::string_view text, std::span<const TypeId> parameter_types,
                                      const RunContext& run);

 private:
  BoundedCache<Plan> plans_;
  BoundedCache<Table> tables_;  // By name.
};

}  // namespace redoguard::sql
