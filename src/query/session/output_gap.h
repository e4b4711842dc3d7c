#pragma once

#include "common/base/serialization.h"
#include "query/session/transaction.h"

namespace redoguard {

// Where the result that a program reports belongs, and the state of the session at its statement.
struct OutputGap {
  uint64_t step_position = 0;
  size_t statement_index = 0;
  size_t output_offset = 0;
  size_t prepared_change_count = 0;
  size_t portal_change_count = 0;
  Duration statement_timeout{};
  TransactionBlock block = TransactionBlock::kIdle;
  bool has_savepoint = false;
  bool hides_notices = false;
};

// A result from the snapshot that a program can still replace, because it has not been sent.
struct ReplaceableResult {
  OutputGap gap;
  size_t output_size = 0;
  uint64_t row_limit = 0;
};

// Appends PortalSuspended or CommandComplete.
void append_result_end(const LoggedStatement& logged, uint64_t row_count, Bytes& output);

// Inserts one StatementResult of `results` into each of `gaps`. With `is_preview`, later programs verify it.
void fill_gaps(std::span<const OutputGap> gaps, Decoder& results, bool is_preview, ProgramBuilder& program,
               SessionContext& context);

// Removes `results` from `output`, makes `program` report them, and returns their gaps.
[[nodiscard]] std::vector<OutputGap> reopen_gaps(std::span<const ReplaceableResult> results,
                                                 ProgramBuilder& program, Bytes& output);

}  // namespace redoguard
