#include "cluster/storage/redo_retention.h"

namespace redoguard::storage {

bool RedoRetention::advance_starts(const ControlRecord& control, bool is_disk_full) {
  // On a full disk a lagging site loses its redo before this site stays unable to commit.
  // Each thread also holds up to one segment that nobody needs and that cannot be recycled yet.
  const uint64_t max_retained_size =
      is_disk_full ? settings_.min_retained_redo_size
                   : settings_.max_retained_redo_size + control.get_thread_count() * control.segment_size;
  uint64_t retained_size = 0;
  for (const RedoThread& thread : threads_) {
    retained_size += thread.get_tail().offset.value - thread.get_start().offset.value;
  }
  for (bool has_advanced = false;; has_advanced = true) {
    // The oldest redo goes first, and released redo before any other.
    std::optional<std::tuple<bool, Scn, ThreadIndex>> best;
    for (ThreadIndex thread = 0; thread < control.checkpoint.starts.size(); ++thread) {
      const std::vector<ThreadPosition>& boundaries = threads_[thread].get_boundaries();
      if (boundaries.size() < 2 || boundaries[1].offset > control.checkpoint.starts[thread].offset) continue;
      const bool is_needed = boundaries[1].offset > released_offsets_[thread];
      const std::tuple candidate(is_needed, boundaries[1].scn, thread);
      if ((!is_needed || retained_size > max_retained_size) && (!best || candidate < *best)) best = candidate;
    }
    if (!best || retained_size <= settings_.min_retained_redo_size) return has_advanced;
    RedoThread& thread = threads_[std::get<2>(*best)];
    retained_size -= thread.get_boundaries()[1].offset.value - thread.get_start().offset.value;
    thread.advance_start();
  }
}

}  // namespace redoguard::storage
