#include "cluster/apply/part_retention.h"

#include <algorithm>

#include "common/redo/value_reference.h"

namespace redoguard {

void PartRetention::add_record(StreamIndex stream, Scn scn, const PartMarker& marker,
                               const StreamPosition& start) {
  auto transaction = std::ranges::find(transactions_, marker.first_scn, &Transaction::first_scn);
  if (transaction == transactions_.end())
    transaction = transactions_.insert(transaction, {stream, start, marker.first_scn});
  // A rollback writes no record.
  transaction->end_scn = {scn.value + (marker.kind == PartMarker::Kind::kPart ? kReferenceHorizon : 0)};
}

void PartRetention::clamp_starts(Scn scn, std::vector<StreamPosition>& starts) {
  std::erase_if(transactions_, [scn](const Transaction& transaction) { return transaction.end_scn <= scn; });
  for (const Transaction& transaction : transactions_) {
    if (transaction.start.offset < starts[transaction.stream].offset)
      starts[transaction.stream] = transaction.start;
  }
}

}  // namespace redoguard
