#pragma once

// The parts of a Plan that only this directory reads.

#include <deque>
#include <variant>

#include "query/sql/planner/plan.h"
#include "query/sql/planner/plan_node.h"
#include "query/sql/routine/function_record.h"

namespace redoguard::sql {

class RoutineCache;

struct PlannedTrigger {
  const Trigger* trigger = nullptr;
  uint8_t events = 0;  // Those of its events that the write can cause.
  StoredFunction function;
};

// The table that a write changes.
struct WriteTarget {
  const Table* table = nullptr;
  size_t table_index = 0;     // In PlanBody::tables.
  size_t first_register = 0;  // Of its columns.
  bool returns_rows = false;
  std::vector<Expression> returning;
  std::vector<PlannedTrigger> triggers;  // In the order of firing. A plan that has one is not simple.
};

struct RowUpdate {
  std::vector<std::pair<size_t, Expression>> assignments;
  bool assigns_key = false;
  bool assigns_partition_key = false;
  bool affects_references = false;       // It assigns a column that a foreign key can use.
  std::vector<size_t> in_place_columns;  // The assigned columns if all are integers outside the key.
  std::vector<size_t> check_indexes;     // Of the constraints that the new row may violate.
  std::vector<const Index*> indexes;     // Those whose entry the update can change.
};

enum class ConflictAction : uint8_t { kFail, kSkip, kUpdate };

// INSERT and COPY FROM.
struct InsertPlan {
  WriteTarget target;
  std::optional<PlanNode> input;  // For INSERT ... SELECT; the only element of `rows` then reads its rows.
  std::vector<size_t> target_columns;
  std::vector<std::vector<std::optional<Expression>>> rows;  // nullopt is DEFAULT.
  std::vector<Expression> defaults;                          // Per table column; NULL if no row needs it.
  bool has_partial_defaults = false;  // A column has DEFAULT in some of `rows`, and a value in others.
  ConflictAction conflict_action = ConflictAction::kFail;
  // The keys whose conflicts take that action.
  bool has_conflict_target = false;
  bool is_primary_key_arbiter = false;
  std::vector<const Index*> arbiter_indexes;
  // These read the existing row, and the proposed row from `excluded_register` on.
  size_t excluded_register = 0;
  RowUpdate conflict_update;
  std::optional<Expression> conflict_filter;
  bool names_arbiter = false;  // ON CONFLICT has a target.
};

// A WHEN clause of MERGE. One that does something, and has neither `insert` nor `update`, deletes.
struct MergeAction {
  bool is_matched = false;
  bool does_nothing = false;
  std::optional<Expression> condition;  // The planner moves it into ModifyPlan::input.
  std::optional<InsertPlan> insert;
  std::optional<RowUpdate> update;
};

// UPDATE, DELETE and MERGE.
struct ModifyPlan {
  WriteTarget target;
  // A statement on one table changes each row when `source` has found it. Any other gets the key and the new
  // values of each row from `input`.
  RowSource source;
  std::optional<PlanNode> input;
  size_t row_key_register = 0;
  std::optional<RowUpdate> update;
  // MERGE has these in place of `update`. For each row of `input`, that register has the index of its action.
  std::vector<MergeAction> merge_actions;
  size_t action_register = 0;
};

// An item of WITH that writes.
struct WithWrite {
  std::string name;
  std::variant<InsertPlan, ModifyPlan> operation;
  bool is_read = false;           // It then runs before the statement, and otherwise after it.
  bool precedes_currval = false;  // Another part of the statement reads a sequence that it advances.
};

// An item of WITH that is not inlined.
struct SharedQuery {
  std::string name;
  QueryPlan plan;
  bool is_correlated = false;  // It then runs for each scan.
  bool is_streamed = false;  // No scan needs a row again, so it computes only those that its one scan reads.
};

struct PlanTable {
  std::shared_ptr<const Table> table;
  // The statement reads it after changing it, and must then see the previous versions of the changed rows.
  bool retains_changed_rows = false;
  bool is_read = false;  // Other than as the target of a write.
  bool opens_all_partitions =
      false;  // It is partitioned, and one scan has no condition on its partition key.
  // Only if a function of the statement writes: how often it is scanned, or SIZE_MAX for a repeated scan.
  size_t scan_count = 0;
};

enum class ExplainMode : uint8_t { kNone, kPlan, kAnalyze };

// A schema change reads the catalog when it runs.
struct SchemaPlan {
  std::string text;
};

// The table of CREATE TABLE AS or SELECT INTO, which gets the rows of PlanBody::operation.
struct CreatedTable {
  QualifiedName name;
  std::vector<ResultColumn> columns;
  bool is_conditional = false;  // IF NOT EXISTS.
  bool skips_rows = false;      // WITH NO DATA.
};

enum class CopyHeader : uint8_t { kNone, kPresent, kMatch };

struct CopyOptions {
  bool is_binary = false;
  bool is_csv = false;
  CopyHeader header = CopyHeader::kNone;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  // Per Plan::columns.
  std::vector<bool> force_quote;
  std::vector<bool> force_not_null;
  std::vector<bool> force_null;
};

// A slot that a precomputed block carries, because the statement reads it beyond its key and inserted rows.
struct TransferredSlot {
  size_t index;
  TypeId type;
  bool is_stored;  // Its value can become a column unchanged.
};

struct PlanBody {
  std::vector<PlanTable> tables;
  std::variant<SchemaPlan, QueryPlan, InsertPlan, ModifyPlan> operation;
  std::vector<WithWrite> writes;
  std::vector<SharedQuery> shared_queries;
  std::vector<std::optional<SubqueryPlan>>
      subqueries;  // These two are indexed by the `integer` of a kExternal.
  std::vector<SystemOperation> system_operations;
  std::deque<StoredFunction> functions;         // Likewise, for the stored calls. That of DO is the only one.
  std::shared_ptr<RoutineCache> routine_cache;  // If it can run a function, also through a trigger.
  std::string search_path_prefix;  // For `created_table`, and the triggers of referential actions.
  std::optional<CreatedTable> created_table;
  std::vector<DomainName> result_domains;  // Of a SELECT or of RETURNING, one for each column.
  std::vector<EnumType> enum_types;        // Those that it may pass to a routine, or return to one.
  bool is_anonymous_block = false;
  bool has_stable_reader = false;  // It calls a function that is not volatile and may read a table.
  // A function has gained an effect since the session classified the statement.
  bool has_unexpected_effect = false;
  size_t register_count = 0;
  size_t node_count = 0;
  bool has_range_scan = false;
  bool tries_locks = false;            // It has SKIP LOCKED, NOWAIT or an advisory lock.
  bool returns_modified_rows = false;  // It has an UPDATE, a DELETE or a DO UPDATE with RETURNING.
  bool computes_timestamptz = false;   // One of its expressions has a node of that type.
  bool converts_timestamptz = false;   // Such a node is computed from, or into, a local time.
  ExplainMode explain_mode = ExplainMode::kNone;
  // Folded in order before the first row, into the slots that follow the parameters. One that is not
  // immutable is here only for the errors of its constants.
  std::vector<Expression> invariants;
  // The arguments of its first stored call that need no row. They are evaluated into the next slots.
  std::vector<Expression> call_arguments;
  std::vector<TransferredSlot> transferred_slots;  // Ordered by index.
  CopyOptions copy;
};

// The only scan of a plan that satisfies can_precompute; nullptr for an insert.
[[nodiscard]] const RowSource* find_only_source(const PlanBody& body);

}  // namespace redoguard::sql
