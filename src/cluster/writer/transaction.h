#pragma once

#include <absl/container/inlined_vector.h>

#include <list>

#include "common/protocol/commit.h"

namespace redoguard {

// A submitted program that has not run to its end yet.
struct WriterTransaction {
  SharedBytes program;
  ProgramPlacement placement;
  CommitCallback callback;  // Empty once answered, and if another instance forwarded the program.
  InstanceId origin;        // The instance of the client.
  uint64_t forward_id = 0;  // Not 0 if another instance forwarded it.
  bool may_forward = true;
  bool is_finished = false;  // Answered, forwarded or returned; only its pins remain.
  bool is_large = false;
  bool is_sliced = false;       // Its further runs are in slices.
  bool has_sliced_run = false;  // One of those has started.
  TimePoint deadline;
  uint32_t run_count = 0;
  absl::InlinedVector<PageId, 12> needed_pages;  // Ascending.
  size_t pinned_count = 0;                       // This prefix of needed_pages is pinned.
  std::list<WriterTransaction>::iterator position;
};

}  // namespace redoguard
