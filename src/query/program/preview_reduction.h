#pragma once

#include "query/program/program.h"

namespace redoguard {

struct PreviewStatement {
  ProgramStatement statement;
  sql::PlanPointer plan;  // With which its block was precomputed, or nullptr.
};

// Removes from `statements` and `blocks` the earlier writes of one row that returned only a count, unless a
// statement of another kind may access that row. So a row keeps all its writes or none. The commit verifies
// the counts; a preview that repeated a write would wait for the protection of every change to its leaf.
// A program with rolled-back statements stays whole.
void omit_unrelated_writes(std::vector<PreviewStatement>& statements, Bytes& blocks);

}  // namespace redoguard
