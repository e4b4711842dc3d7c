#pragma once

// A preview also returns the rows that its statements access by key, as the transaction has left them. The
// session runs further statements on those rows itself. A lookup returns its row if it needs a large value.

#include "query/program/statement_cache.h"

namespace redoguard {

struct PreviewedRow {
  TreeId tree;
  uint64_t definition_stamp = 0;
  Bytes key;
  std::optional<Bytes> value;  // nullopt if the row does not exist.
};

// Follows the OutputHeader of ProgramStatus::kNeedsValues.
struct LookupRow {
  std::vector<PreviewedRow> rows;
  std::vector<ValueReference> references;  // Their content may make the statement read further ones.
};

// What a lookup needs beside its row. Both may block, and throw SqlError.
struct LookupAccess {
  ValueAccess& values;
  absl::FunctionRef<void()> check_for_interrupt;
};

// Called after the statements of `program` have run in `run`. Omits large rows.
[[nodiscard]] std::vector<PreviewedRow> read_previewed_rows(const DecodedProgram& program,
                                                            const RunContext& run);

// Runs the statements of `builder` from `first_index` on, and returns the output that a preview would have
// had on the pages from which `rows` are. nullopt if one of them fails, reserves rows or needs anything else.
[[nodiscard]] std::optional<Bytes> preview_on_rows(std::vector<PreviewedRow> rows,
                                                   const ProgramBuilder& builder, size_t first_index,
                                                   WallTime transaction_time, StatementCache& cache,
                                                   const LookupAccess* lookup = nullptr);

}  // namespace redoguard
