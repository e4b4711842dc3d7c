#pragma once

#include "cluster/log/program_task.h"
#include "cluster/log/transaction_table.h"
#include "common/protocol/site_view.h"

namespace redoguard {

// A request at its origin, from its submission until it has a result.
struct ClientTransaction : TransactionNode {
  enum class State : uint8_t {
    kAwaitingFrame,  // These three concern its values.
    kAwaitingAcceptance,
    kAwaitingProtection,  // Only while the own stream is late.
    kAwaitingDispatch,
    kAwaitingProbe,
    kExecuting,   // From here on it may have a record.
    kInDoubt,     // Its executor has left.
    kRecovering,  // The executor's stream is being searched for its outcome record.
    kCount,
  };

  State state{};
  bool needs_coordinator = false;
  bool needs_acceptance = false;  // It was found to run on another instance.
  bool was_returned = false;
  uint64_t number = 0;
  // Its client may just have lost another instance, whose programs stay runnable until the next membership.
  // So it runs only after all members have answered this probe, which starts at its arrival. 0 for a short
  // read.
  uint64_t probe_number = 0;
  TimePoint arrival_time;
  TimePoint deadline;
  CommitRequest request;
  CommitCallback callback;
  std::optional<StoredValues> values;
  Assignment executor;
  RedoOffset executor_offset;  // Its record cannot precede this frame boundary of the executor's stream.
  // Set once another instance has reported an unknown outcome. It is the answer at `deadline`, unless that
  // instance has left by then.
  std::optional<Bytes> unknown_outcome_reason;

  [[nodiscard]] bool may_have_record() const { return state >= State::kExecuting; }
};

}  // namespace redoguard
