#pragma once

// Divides the values of a sequence among the branches of the history, so that a branch needs no knowledge of
// the values that others have used. Positions are distances from the first value of the sequence.
//
// The positions form segments, so that the division does not depend on a later change of the limit. The root,
// in which the sequence was created or restarted, has the first 3/4 of each segment. The rest has one cell
// for each generation, and a cell one part for each slot. A branch keeps the first 3/4 of its part, and
// divides the remainder among the slots in the same way. So a child's share follows that of its parent.

#include <optional>

#include "common/protocol/history_branch.h"

namespace redoguard::sql {

struct SequenceShare {
  __int128_t begin = 0;
  __int128_t end = 0;
};

struct SequenceDivision {
  HistoryBranch root;
  __int128_t range_size = 0;  // When the sequence was created or restarted.
  __int128_t step = 1;        // The magnitude of its increment at that time.
};

// The first share of `branch` that ends after `position`; nullopt if there is none below 2^64.
[[nodiscard]] std::optional<SequenceShare> find_sequence_share(const SequenceDivision& division,
                                                               const HistoryBranch& branch,
                                                               __int128_t position);

}  // namespace redoguard::sql
