#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "query/sql/functions/execution_context.h"
#include "query/sql/planner/plan.h"
#include "query/tree/leaf_request.h"

namespace redoguard::sql {

class Execution;
struct ExecutionBuffers;
class ReferenceEnforcer;

// The numeric values are part of the transaction program format.
enum class BlockKind : uint8_t {
  kParameters,  // Built by append_parameter; for COPY FROM, a batch from CopyParser.
  // The other kinds are from precompute_block.
  kPrecomputed,
  kSingleKey,      // The statement accesses one row, by its key.
  kSingleInsert,   // The statement inserts one row with a key.
  kIndexedInsert,  // Like kSingleInsert, and the row has index entries.
};

struct PrecomputationOutput {
  Bytes& blocks;
  Bytes* request_values = nullptr;  // Without it, large values stay in the block.
  size_t max_size = SIZE_MAX;       // Of both together.
  // Gets the key encoding of each short call argument as a byte string, and an empty one for any other.
  Bytes* argument_keys = nullptr;
};

// The first key, or a prefix of it, that a precomputed block accesses. Throws SqlError if it is malformed.
[[nodiscard]] ByteSpan get_precomputed_key(ByteSpan block);
// Appends the address of each index entry of a kIndexedInsert block. Throws like get_precomputed_key.
void append_index_addresses(ByteSpan block, std::vector<RowAddress>& addresses);

// Runs one statement at a time and reuses its buffers, so a statement on a few rows allocates nothing.
class Executor {
 public:
  Executor();
  ~Executor();

  // Runs `plan`, which must be valid for `run`, and returns the row count of the command tag.
  // After an exception (SqlError, or one of `run`, `sink` or the session) the caller must discard the
  // transaction's writes. If the run is incomplete, the result or SqlError is meaningless.
  uint64_t execute_plan(const Plan& plan, ByteSpan parameters, const RunContext& run,
                        ExecutionContext& context, RowSink& sink);

  // Does all of execute_plan that needs no page: it evaluates constants, encodes a single key, and checks and
  // encodes inserted rows. It appends a block for execute_precomputed, which then has the same effect.
  // Appends nothing and returns kParameters if that fails or exceeds the size limit, so that execute_plan
  // raises the error in its order. For a plan with has_call_arguments it evaluates those. It throws only for
  // `check_for_interrupt`.
  BlockKind precompute_block(const Plan& plan, ByteSpan parameters, ExecutionContext context,
                             const PrecomputationOutput& output,
                             absl::FunctionRef<void()> check_for_interrupt);
  // `plan` has the text, parameter types, tree and definition stamp of the one that gave `block`.
  // `leaf_hint` is for its key, and the leaves of `index_addresses` are hints for its index entries.
  uint64_t execute_precomputed(const Plan& plan, ByteSpan block, const LeafHint& leaf_hint,
                               const RunContext& run, ExecutionContext& context, RowSink& sink,
                               std::span<const RowAddress> index_addresses = {});
  // Throws 23503 if a key of ExecutionContext::deferred_checks is still violated, and removes them all.
  // With `can_defer`, it keeps the violated keys that ExecutionContext::constraint_modes defers.
  void run_deferred_checks(const RunContext& run, ExecutionContext& context, bool can_defer);

  // The memory of the values that the running statement has computed.
  [[nodiscard]] size_t get_arena_size() const;

  // Like execute_plan, for a statement of a routine that `caller` has called, and that runs as `role_id`.
  uint64_t execute_nested_plan(const Execution& caller, RoleId role_id, const Plan& plan,
                               std::span<const Value> parameters, const RunContext& run,
                               ExecutionContext& context, RowSink& sink);

 private:
  // What a statement, its referential actions and its AFTER triggers inherit.
  struct Invocation {
    void apply_to(Execution& execution) const;

    RoleId role_id;
    const Execution* caller = nullptr;
  };

  uint64_t run_statement(const Plan& plan, ByteSpan parameters, const RunContext& run,
                         ExecutionContext& context, Invocation invocation, RowSink& sink);
  void enforce_references(const RunContext& run, ExecutionContext& context, Invocation invocation,
                          absl::FunctionRef<void(ReferenceEnforcer&)> use_enforcer);
  // The checks and actions of foreign keys, and the AFTER triggers, that `plan` has left.
  void process_queued_events(const Plan& plan, const RunContext& run, ExecutionContext& context,
                             Invocation invocation);
  // Every statement of a client or a routine passes through here. Those that enforce a foreign key do not.
  template <typename RunStatement>
  uint64_t run_authorized(const Plan& plan, const RunContext& run, ExecutionContext& context,
                          Invocation invocation, const RunStatement& run_plan);
  // Calls `run_plan`, processes the events that it has left, and returns its row count.
  template <typename RunPlan>
  uint64_t complete_statement(const Plan& plan, const RunContext& run, ExecutionContext& context,
                              Invocation invocation, const RunPlan& run_plan);

  std::unique_ptr<ExecutionBuffers> buffers_;
};

}  // namespace redoguard::sql
