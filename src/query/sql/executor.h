#pragma once

#include <memory>

#include "query/sql/execution_context.h"
#include "query/sql/plan.h"
#include "query/tree/tree_id.h"

namespace redoguard::sql {

struct ExecutionBuffers;

// Runs one statement at a time and reuses its buffers, so a statement on a few rows allocates nothing.
class Executor {
 public:
  Executor();
  ~Executor();

  // Runs `plan`, which must be valid for `run`, and returns the row count of the command tag.
  // `parameters` is a block built by append_parameter; for COPY FROM it is a batch from CopyParser.
  // After an exception (SqlError, or one of `run`, `sink` or the session) the caller must discard the
  // transaction's writes. If the run is incomplete, the result or SqlError is meaningless.
  uint64_t execute_plan(const Plan& plan, ByteSpan parameters, const RunContext& run,
                        ExecutionContext& context, RowSink& sink);
  // If `plan` accesses one row by its key, computes that key without reading a page and returns the row's
  // tree. For an INSERT into a table without a key, it is the first hidden key. Returns nullopt for other
  // plans, and instead of an SqlError.
  [[nodiscard]] std::optional<TreeId> compute_row_key(const Plan& plan, ByteSpan parameters,
                                                      const ExecutionContext& context, Bytes& key);

 private:
  std::unique_ptr<ExecutionBuffers> buffers_;
};

}  // namespace redoguard::sql
