#include "cluster/apply/part_retention.h"

#include <algorithm>

#include "common/redo/value_reference.h"

namespace redoguard {

void PartRetention::add_record(StreamIndex stream, Scn scn, const PartMarker& marker,
                               const StreamPosition& start) {
  // The rollback part of a failed writer can be late or absent, but a stream has the parts of one transaction
  // at a time.
  for (RetainedTransaction& earlier : transactions_) {
    if (earlier.stream == stream && earlier.first_scn < marker.first_scn)
      earlier.end_scn = std::min(earlier.end_scn, scn);
  }
  const bool is_open = marker.kind == PartMarker::Kind::kPart && !marker.is_rollback;
  const Scn end_scn{scn.value + (is_open ? kReferenceHorizon : 0)};
  add_transaction({stream, start, marker.first_scn, end_scn});
}

void PartRetention::add_transaction(const RetainedTransaction& transaction) {
  const auto known = std::ranges::find(transactions_, transaction.first_scn, &RetainedTransaction::first_scn);
  if (known == transactions_.end()) return transactions_.push_back(transaction);
  known->end_scn = transaction.end_scn;
}

std::vector<RetainedTransaction> PartRetention::list_transactions(Scn scn) const {
  std::vector<RetainedTransaction> transactions;
  std::ranges::copy_if(
      transactions_, std::back_inserter(transactions),
      [scn](const RetainedTransaction& transaction) { return transaction.first_scn <= scn; });
  return transactions;
}

void PartRetention::clamp_starts(Scn scn, std::vector<StreamPosition>& starts) {
  std::erase_if(transactions_,
                [scn](const RetainedTransaction& transaction) { return transaction.end_scn <= scn; });
  for (const RetainedTransaction& transaction : transactions_) {
    if (transaction.start.offset < starts[transaction.stream].offset)
      starts[transaction.stream] = transaction.start;
  }
}

}  // namespace redoguard
