#pragma once

#include <deque>

#include "common/protocol/handoff_messages.h"
#include "common/redo/record_parts.h"

namespace redoguard {

// Keeps a stream's start in the checkpoint before the parts of a transaction that commits after the
// checkpoint. Sites retain their redo from those starts, so the export of that transaction finds all its
// rows.
class PartRetention {
 public:
  // For each record with a marker, in SCN order. The first `start` of each transaction is kept.
  void add_record(StreamIndex stream, Scn scn, const PartMarker& marker, const StreamPosition& start);
  // Erases the transactions that end at or before `scn`, and moves `starts` back to the parts of the others.
  void clamp_starts(Scn scn, std::vector<StreamPosition>& starts);
  // Those whose first part is at most `scn`, for a successor that skips their redo.
  [[nodiscard]] std::vector<RetainedTransaction> list_transactions(Scn scn) const;
  // If the transaction is known, only its end_scn changes.
  void add_transaction(const RetainedTransaction& transaction);

 private:
  std::deque<RetainedTransaction> transactions_;
};

}  // namespace redoguard
