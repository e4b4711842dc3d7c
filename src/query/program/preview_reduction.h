#pragma once

#include "query/program/program.h"

namespace redoguard {

struct PreviewStatement {
  ProgramStatement statement;
  sql::PlanPointer plan;  // With which its block was precomputed, or nullptr.
};

// Removes from `statements` and `blocks` the earlier writes of one row that returned only a count, unless a
// later statement may access that row. The commit verifies those counts. A preview that repeated the write
// would wait for the protection of every change to its leaf.
void omit_unrelated_writes(std::vector<PreviewStatement>& statements, Bytes& blocks);

}  // namespace redoguard
