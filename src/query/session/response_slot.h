#pragma once

#include "common/base/serialization.h"
#include "query/session/transaction.h"

namespace redoguard {

// Where the result that a program reports belongs, and the state of the session at its statement.
struct ResponseSlot {
  uint64_t step_position = 0;
  size_t statement_index = 0;
  size_t output_offset = 0;
  size_t prepared_change_count = 0;
  size_t portal_change_count = 0;
  Duration statement_timeout{};
  Duration lock_timeout{};
  TransactionBlock block = TransactionBlock::kIdle;
  bool has_savepoint = false;
  bool hides_notices = false;
  uint64_t row_limit = 0;  // Of its Execute.
};

// A result from the snapshot that a program can still replace, because it has not been sent.
struct ReplaceableResult {
  ResponseSlot gap;
  size_t output_size = 0;
  // Its portal had started before the Execute, so the gaps need not be one per statement or in their order.
  bool is_from_started_portal = false;
};

// Appends the whole backend `messages` of a result, without the notices that `gap` hides.
void append_visible_messages(const ResponseSlot& gap, ByteSpan messages, Bytes& output);
// Appends PortalSuspended or CommandComplete.
void append_result_end(const ResponseSlot& gap, const LoggedStatement& logged, uint64_t row_count,
                       Bytes& output);

// Inserts one StatementResult of `results` into each of `gaps`. With `is_locking_read`, later programs verify
// it.
void fill_gaps(std::span<const ResponseSlot> gaps, Decoder& results, bool is_locking_read,
               ProgramBuilder& program, SessionContext& context);

// Removes `results` from `output`, makes `program` report them, and returns their gaps.
[[nodiscard]] std::vector<ResponseSlot> reopen_gaps(std::span<const ReplaceableResult> results,
                                                    ProgramBuilder& program, Bytes& output);

// Converts the output of a completed program, which has one result per statement, to one with a result per
// gap. With ResultMode::kDigests, each gap gets its own row count and the digest of its whole statement.
[[nodiscard]] Bytes divide_results(std::span<const ResponseSlot> gaps, ByteSpan program_output,
                                   ResultMode result_mode);

}  // namespace redoguard
