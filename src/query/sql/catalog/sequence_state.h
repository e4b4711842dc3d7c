#pragma once

// The stored position of a sequence. Only reservations change it, in transactions of their own. It is
// never erased, because a snapshot from before a restart or a DROP would take the sequence for unused.

#include "common/protocol/history_branch.h"
#include "query/sql/functions/sequence_source.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

// The fields are part of the catalog format.
struct SequenceState {
  int64_t value = 0;
  bool is_used = false;  // `value` is the last reserved value instead of the next one.
  HistoryBranch branch;  // Of the last reservation.
  int64_t origin = 0;    // The value at position 0; see sequence_share.h.
};

// nullopt before the first reservation.
[[nodiscard]] std::optional<SequenceState> find_sequence_state(TreeStore& store, uint64_t sequence_id);

// The definition that has the state of `sequence`. A restart, a DROP and an uncommitted CREATE have none.
[[nodiscard]] std::optional<NamedSequence> find_committed_sequence(TreeStore& store,
                                                                   const NamedSequence& sequence);

// The state as clients see it. After a forced promotion it is just before the share of `branch`, so that a
// copy of the database repeats no value of the lost commits.
[[nodiscard]] SequenceState read_sequence_state(TreeStore& store, const SequenceDefinition& sequence,
                                                const HistoryBranch& branch);

// Reserves between 1 and `max_count` values from the share of `branch`; throws 2200H if none remains.
[[nodiscard]] SequenceRange reserve_sequence_values(TreeStore& store, const SequenceDefinition& sequence,
                                                    uint64_t max_count, const HistoryBranch& branch);

struct SequenceReservation {
  SequenceRange values;
  Bytes sequence;                 // The encoded NamedSequence to which `values` conform.
  bool lacks_definition = false;  // See find_committed_sequence.
};

// Like reserve_sequence_values with the committed definition, if `sequence` has one. With
// `may_be_uncommitted` it uses that of `sequence`, and throws 0A000 if a rollback would then leave the state
// moved back.
[[nodiscard]] SequenceReservation reserve_current_values(TreeStore& store, const NamedSequence& sequence,
                                                         bool may_be_uncommitted, uint64_t max_count,
                                                         const HistoryBranch& branch);

// For a call of setval that has been rolled back: skips the values before `value`, and with `is_used` that
// one too. It never moves the state back. Without `may_be_uncommitted`, it ignores a sequence that has been
// replaced.
void skip_sequence_values(TreeStore& store, const NamedSequence& sequence, bool may_be_uncommitted,
                          int64_t value, bool is_used, const HistoryBranch& branch);

}  // namespace redoguard::sql
