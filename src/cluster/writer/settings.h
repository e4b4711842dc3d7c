#pragma once

#include "common/base/bytes.h"

namespace redoguard {

// A program reports at least this much work before it waits for a helper thread.
inline constexpr size_t kInterruptionWorkCount = size_t{1} << 24;

struct WriterSettings {
  // Owned pages, except those that transactions pin. Pages that the applier has not published may exceed it.
  uint64_t cache_size = 256 * kMebibyte;
  // Added to that while another instance is the applier, so that the own one needs no memory.
  uint64_t applier_cache_size = 0;

  // See RunControl. It applies while many programs miss the full cache.
  size_t max_plain_leaf_count = 16384;

  // A program runs in slices if it is larger than this, or does more work; see RunControl::count_work.
  uint64_t max_unsliced_size = kMebibyte;
  size_t max_unsliced_work_count = 8192;
  size_t slice_work_count = 512;
  // A short run that has ended with this much work gets a planning run, if it would wait for a sliced run.
  size_t min_planning_work_count = kInterruptionWorkCount;
  // A sliced run with more than `max_undivided_size` bytes of new pages and annotation writes them ahead of
  // its record, in parts of about `record_part_size`.
  uint64_t max_undivided_size = 2 * kMebibyte;
  uint64_t record_part_size = 256 * kKibibyte;
  // The pages, page copies, values and annotation that one sliced run holds.
  uint64_t max_run_memory_size = 3 * kGibibyte;
};

}  // namespace redoguard
