#pragma once

// A preview also returns the rows that its statements access by key, as the transaction has left them. The
// session runs further statements on those rows itself.

#include "query/program/statement_cache.h"

namespace redoguard {

struct PreviewedRow {
  TreeId tree;
  Bytes key;
  std::optional<Bytes> value;  // nullopt if the row does not exist.
};

// Called after the statements of `program` have run in `run`. Omits large rows.
[[nodiscard]] std::vector<PreviewedRow> read_previewed_rows(const DecodedProgram& program,
                                                            const RunContext& run);

// Runs the statements of `builder` from `first_index` on, and returns the output that a preview would have
// had on the pages from which `rows` are. nullopt if one of them fails, reserves rows or needs anything else.
[[nodiscard]] std::optional<Bytes> preview_on_rows(std::vector<PreviewedRow> rows,
                                                   const ProgramBuilder& builder, size_t first_index,
                                                   WallTime transaction_time, StatementCache& cache);

}  // namespace redoguard
