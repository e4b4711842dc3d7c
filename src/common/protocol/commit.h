#pragma once

// The contract between the writer, which knows only pages, and the layers that know rows and SQL.

#include <functional>
#include <optional>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/run_context.h"

namespace redoguard {

struct CommitRequest {
  SharedBytes program;
  // One opaque block, possibly empty, that is stored in a stream before the program runs. The program names
  // parts of it by offset, size and checksum, and its run gets the start as RunContext::request_values.
  SharedBytes values;
};

struct ProgramPlacement {
  bool prefers_forwarding_target = false;
  // For this long, other instances also forward the programs that need the pages which this one uses.
  Duration contention_lifetime{};
};

// Runs transaction programs on the writer's loop, on any instance and any number of times. Page pointers stay
// valid until execute_program returns. A sliced run may suspend the call inside any method of its
// context, while other programs run on the same executor, and may end it with an exception that must pass.
class ProgramExecutor {
 public:
  virtual ~ProgramExecutor() = default;
  // Appends the answer for the client to `output`. Returns false to roll back.
  virtual bool execute_program(ByteSpan program, const RunContext& run, Bytes& output) = 0;
  // A hint that `programs` run next, in this order. It may read pages, to overlap the programs' cache
  // misses.
  virtual void prefetch_programs(std::span<const ByteSpan> /*programs*/, const RunContext& /*run*/) {}

  // The following methods let programs wait for each other. They affect only where and when a program runs.
  [[nodiscard]] virtual ProgramPlacement get_placement(ByteSpan /*program*/) const { return {}; }
  // Not 0 if the last execution was complete, rolled back, and must wait. The program runs again when
  // take_resumed_wait_ids returns this value, unless the writer calls cancel_wait and answers with `output`.
  [[nodiscard]] virtual uint64_t get_wait_id() const { return 0; }
  virtual void cancel_wait(uint64_t /*wait_id*/) {}
  [[nodiscard]] virtual std::vector<uint64_t> take_resumed_wait_ids(TimePoint /*now*/) { return {}; }
};

enum class CommitOutcome : uint8_t {
  kCommitted,    // `output` is valid; `scn` is 0 if the program wrote nothing.
  kRolledBack,   // `output` is valid: the program asked for the rollback.
  kUnavailable,  // Not committed: no standby, no space or overload (57P03).
  kNotPrimary,   // Not committed (25006).
  kTooLarge,     // Not committed: the record would exceed kMaxRecordSize (54000).
  kUnknown,      // Possibly committed (08007).
  kDamaged,      // Not committed: a page that it needs is damaged (XX001).
  // Not committed: CommitRequest::values may no longer be referenced. Submit a program that contains them.
  kValuesExpired,
};

struct CommitResult {
  CommitOutcome outcome = CommitOutcome::kUnknown;
  Scn scn;
  Bytes output;  // For the other outcomes, the reason as text.
};

using CommitCallback = std::function<void(CommitResult)>;

}  // namespace redoguard
