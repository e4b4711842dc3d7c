#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/session/transaction_snapshot.h"

namespace redoguard {

// A snapshot keeps a numbering of a sequence that setval, RESTART or DROP has since removed, and whose values
// the next numbering may return too. This compares it with the current catalog, once per response.
class NumberingCheck {
 public:
  NumberingCheck(SessionContext& context, TransactionSnapshot& snapshot)
      : context_(context), snapshot_(snapshot) {}

  // Throws 40001 if a commit after the snapshot has removed the numbering. `sequence` is an encoded
  // sql::NamedSequence. Call it after taking a value. May wait.
  void check_numbering(uint64_t sequence_id, ByteSpan sequence);

 private:
  [[nodiscard]] bool is_numbering_removed(ByteSpan sequence);

  SessionContext& context_;
  TransactionSnapshot& snapshot_;
  uint64_t flush_count_ = 0;  // SessionContext::flush_count at the checks of `checked_reservation_ids_`.
  // By sequence, the SequenceAllocator::get_unconfirmed_reservation_id of its last check.
  absl::flat_hash_map<uint64_t, uint64_t> checked_reservation_ids_;
};

}  // namespace redoguard
