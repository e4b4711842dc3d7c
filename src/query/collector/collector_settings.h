#pragma once

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace redoguard {

struct CollectorSettings {
  Duration release_interval = 2s;  // Also the delay after an error.
  Duration request_timeout = 10s;
  // Counters are this old when they are released, so that the applier knows of every earlier snapshot.
  Duration release_delay = 1500ms;
  // With less free space, values are deleted sooner, and even if an open snapshot may read them.
  uint64_t min_free_disk_size = 3 * kGibibyte;
  // One release covers the granules whose counters fill this many leaves per stream.
  size_t max_counter_leaf_count = 2048;

  // Bytes per second. Relocations share the streams, links and disks with commits.
  uint64_t relocation_rate = 32 * kMebibyte;
  // One relocation transaction is small enough to run without slices.
  uint64_t max_batch_size = 256 * kKibibyte;
  size_t max_batch_row_count = 64;
  // Below `min_free_disk_size`, this many full batches are committed concurrently. Above it, this is the
  // maximum for small values.
  size_t low_space_batch_count = 16;
  size_t scan_row_count = 2048;  // Read on one snapshot.
  // A segment that a relocation did not empty is not selected again for this long.
  Duration retry_interval = 10min;

  // A pending change of the schema is aborted if its session runs no step for this long.
  Duration pending_change_timeout = 10s;
};

}  // namespace redoguard
