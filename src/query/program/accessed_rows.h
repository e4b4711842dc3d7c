#pragma once

// A locking read also returns the rows that its statements access by key, as the transaction has left them.
// The session runs further statements on those rows itself. A lookup returns its row if it needs a large
// value.

#include "query/program/statement_cache.h"

namespace redoguard {

struct AccessedRow {
  TreeId tree;
  uint64_t definition_stamp = 0;
  Bytes key;
  std::optional<Bytes> value;  // nullopt if the row does not exist.
  bool is_locked = false;      // By the transaction, with sql::LockStrength::kUpdate.
};

// Follows the OutputHeader of ProgramStatus::kNeedsValues.
struct LookupRow {
  std::vector<AccessedRow> rows;
  std::vector<ValueReference> references;  // Their content may make the statement read further ones.
};

// What a lookup needs beside its row. Both may block, and throw SqlError.
struct LookupAccess {
  ValueAccess& values;
  absl::FunctionRef<void()> check_for_interrupt;
};

// Called after the statements of `program` have run in `run`. Omits large rows.
[[nodiscard]] std::vector<AccessedRow> read_accessed_rows(const DecodedProgram& program,
                                                          const RunContext& run);

// Runs the statements of `builder` from `first_index` on, and returns the output that a locking read would
// have had on the pages from which `rows` are. nullopt if one of them fails, or needs a lock, a reservation
// or anything else.
[[nodiscard]] std::optional<Bytes> run_on_accessed_rows(std::vector<AccessedRow> rows,
                                                        const ProgramBuilder& builder, size_t first_index,
                                                        WallTime transaction_time, StatementCache& cache,
                                                        const LookupAccess* lookup = nullptr);

// Runs the last statement of `builder`, a SELECT with `plan`. Returns the output of a program with that
// statement, or nullopt if it needs its session. Throws like sql::Executor.
[[nodiscard]] std::optional<Bytes> run_last_statement(const ProgramBuilder& builder, const sql::Plan& plan,
                                                      WallTime transaction_time, StatementCache& cache,
                                                      const RunContext& run);

}  // namespace redoguard
