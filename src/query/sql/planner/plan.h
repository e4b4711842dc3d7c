#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "query/sql/parser/statement.h"
#include "query/sql/types/bounded_cache.h"
#include "query/sql/types/qualified_name.h"
#include "query/tree/tree_id.h"

namespace redoguard::sql {

struct ResultColumn {
  std::string name;
  Type type;

  friend bool operator==(const ResultColumn&, const ResultColumn&) = default;
};

struct PlanAccess;
struct PlanBody;
struct RoutineBindings;
struct Table;

// Immutable and shareable between threads. It is valid while the catalog has the same stamp.
struct Plan {
  StatementKind kind = StatementKind::kSelect;  // kUpdate if an item of WITH writes.
  uint64_t catalog_version_id = 0;
  // Declared or inferred. Planning the same text with these types gives an equivalent plan.
  std::vector<TypeId> parameter_types;
  // The statement passes rows to its sink: SELECT, RETURNING or COPY TO.
  bool returns_rows = false;
  // The columns of those rows, or of the data of COPY FROM.
  std::vector<ResultColumn> columns;
  // It calls a method of SessionFunctions. A statement that writes can do that only in a routine.
  bool uses_session_functions = false;
  uint32_t random_call_count = 0;      // The occurrences of gen_random_uuid() and the like.
  bool assigns_sequences = false;      // It calls setval, which changes the catalog.
  bool reads_table = false;            // If false, the execution accesses no page.
  bool calls_stored_function = false;  // Whose statements may call SessionFunctions.
  bool has_call_arguments = false;  // PlanBody::call_arguments is not empty, so a session can precompute it.
  CallEffect call_effect = CallEffect::kNone;
  // One of its functions or triggers has a locking clause, or writes and so may fire a trigger with one.
  bool may_lock_in_routine = false;
  bool may_cascade = false;       // It can change a referenced key, and so fire the triggers of other tables.
  bool is_simple = true;          // It has no join, subquery or WITH, and so at most one table.
  TreeId tree;                    // Of the first table whose rows it accesses, if any.
  uint64_t definition_stamp = 0;  // With `tree` it determines that table and the named types and sequences.
  uint64_t key_tree_stamp = 0;    // Of `tree`, or of the index to which its precomputed key belongs.
  std::shared_ptr<const PlanBody> body;
  std::shared_ptr<const PlanAccess> access;
  size_t memory_size = 0;
};

using PlanPointer = std::shared_ptr<const Plan>;

// Whether `plan` was made for the catalog that `run` shows. Costs one page read.
[[nodiscard]] bool is_plan_valid(const Plan& plan, const RunContext& run);

[[nodiscard]] inline bool can_precompute(const Plan& plan) {
  return plan.is_simple && plan.tree != TreeId{} && !plan.uses_session_functions && !plan.assigns_sequences;
}
// Whether `plan` can move a row to another key, change an index, or follow a foreign key.
[[nodiscard]] bool writes_other_keys(const Plan& plan);
// Of the table whose rows `plan` accesses.
[[nodiscard]] size_t get_index_count(const Plan& plan);
// Plan::memory_size without the tables, which other plans share.
[[nodiscard]] size_t get_own_memory_size(const Plan& plan);
// False for a query, although its functions may write.
[[nodiscard]] bool has_own_write(const Plan& plan);
// Whether `plan` is a SELECT of at most one row by its whole key.
[[nodiscard]] bool is_key_lookup(const Plan& plan);
// Whether `plan` has call arguments, and reads the parameter at `index` only to compute them.
[[nodiscard]] bool is_only_argument_operand(const Plan& plan, size_t index);
// Whether `plan` scans a table or an index instead of finding its rows by unique keys.
[[nodiscard]] bool is_range_scan(const Plan& plan);

// Bounded. Not thread-safe, but reentrant while `run` blocks: the fibers of one thread may share one.
class PlanCache {
 public:
  // Plans one statement of a kind for which is_planned holds. `parameter_types` may be shorter than the
  // statement's parameter list and may contain kUnspecified. Throws SqlError, which is meaningless if
  // the run is incomplete. `bindings` are not part of the key, so they need a cache of their own.
  [[nodiscard]] PlanPointer get_plan(std::string_view text, std::span<const TypeId> parameter_types,
                                     const RunContext& run,
                                     const std::shared_ptr<const RoutineBindings>& bindings = nullptr);
  // The last result of get_plan, which may be outdated, or nullptr.
  [[nodiscard]] PlanPointer find_recent_plan(std::string_view text, std::span<const TypeId> parameter_types) {
    return plans_.find_entry(text, parameter_types);
  }
  // nullptr if no table has this catalog key.
  [[nodiscard]] std::shared_ptr<const Table> find_table(const std::string& name, const RunContext& run);
  // Whether a referential action of `plan` can reach a table with an enabled trigger.
  [[nodiscard]] bool may_fire_trigger_by_action(const Plan& plan, const RunContext& run);

 private:
  // A table depends only on its catalog row, so an incomplete run can cache it too.
  struct CachedTable {
    std::shared_ptr<const Table> table;
    Bytes catalog_row;
    std::optional<uint64_t> catalog_version_id;  // Of a catalog that is known to have this row.
    size_t memory_size = 0;
  };

  BoundedCache<Plan> plans_;
  BoundedCache<CachedTable> tables_;  // By name.
};

// Plans statements on rows without a run, from catalog rows that may be outdated. Its plans serve only to
// precompute. Bounded, and reentrant like PlanCache.
class DetachedPlanner {
 public:
  struct Outcome {
    PlanPointer plan;                      // nullptr after any SqlError.
    std::vector<std::string> table_names;  // Those whose catalog rows could give another outcome.
  };

  // Throws only what the current WorkMeter throws.
  [[nodiscard]] Outcome plan_statement(std::string_view text, std::span<const TypeId> parameter_types);
  // `plan` satisfies can_precompute.
  void add_table(const Plan& plan);
  // Ignores a malformed row.
  void add_catalog_row(ByteSpan value);

 private:
  BoundedCache<Table> tables_;  // By name.
};

}  // namespace redoguard::sql
