#pragma once

// Messages of Service::kPageStorage. Storage keeps the handoff log in memory for the next applier, which can
// then skip most of the redo after the checkpoint. Losing the log costs only time.

#include "common/protocol/storage_messages.h"

namespace redoguard {

// Every page change in (previous_scn, scn] is in `changes` or in the data files.
struct HandoffSegment {
  Epoch epoch;
  Scn previous_scn;
  Scn scn;                             // At most the durable Checkpoint::page_scn_limit.
  std::vector<StreamPosition> starts;  // As in Checkpoint.
  Scn written_scn;                     // The data files hold every change up to it. At most `scn`.
  uint32_t checksum = 0;               // CRC32C of `changes`.
  SharedBytes changes;                 // Per change its SCN and the page change; each page's in SCN order.

  [[nodiscard]] bool is_successor_of(const HandoffSegment& previous) const {
    return epoch == previous.epoch && previous_scn == previous.scn;
  }
};

// Whether the consecutive segments from `first` to `last` replace the redo from the checkpoint to `last.scn`.
[[nodiscard]] inline bool is_handoff_log_usable(const HandoffSegment& first, const HandoffSegment& last,
                                                Epoch epoch, Scn checkpoint_scn) {
  return last.epoch == epoch && last.scn > checkpoint_scn &&
         first.previous_scn <= std::max(checkpoint_scn, last.written_scn);
}

// Returns the number of segments, after discarding a log that is not usable; `epoch` 0 discards any log. A
// page write with a token that has not opened the log discards it too, because it may store older versions.
struct OpenHandoffLog {
  static constexpr uint16_t kType = 130;
  using Response = uint32_t;
  FencingToken token;
  Epoch epoch;
  Scn checkpoint_scn;
};

struct ReadHandoffSegment {
  static constexpr uint16_t kType = 131;
  using Response = HandoffSegment;
  FencingToken token;
  uint32_t index = 0;
};

// A notification. A segment that is not the successor of the last one replaces the log.
struct AppendHandoffSegment {
  static constexpr uint16_t kType = 132;
  FencingToken token;
  HandoffSegment segment;
};

}  // namespace redoguard
