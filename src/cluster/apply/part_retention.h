#pragma once

#include <deque>

#include "common/redo/frame.h"
#include "common/redo/record_parts.h"

namespace redoguard {

// Keeps a stream's start in the checkpoint before the parts of a transaction that commits after the
// checkpoint. Sites retain their redo from those starts, so the export of that transaction finds all its
// rows.
class PartRetention {
 public:
  // For each record with a marker, in SCN order. The first `start` of each transaction is kept.
  void add_record(StreamIndex stream, Scn scn, const PartMarker& marker, const StreamPosition& start);
  // Moves back the `starts` of a checkpoint at `scn`, which must not be below that of an earlier call.
  void clamp_starts(Scn scn, std::vector<StreamPosition>& starts);

 private:
  struct Transaction {
    StreamIndex stream = 0;
    StreamPosition start;
    Scn first_scn;
    Scn end_scn;  // Of the final record, or from which the transaction counts as rolled back.
  };

  std::deque<Transaction> transactions_;
};

}  // namespace redoguard
