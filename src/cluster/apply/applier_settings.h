#pragma once

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace redoguard {

// Sizes are totals over all workers or streams, and those of redo exclude values and padding. Memory is used
// only while the instance has the role.
struct ApplierSettings {
  uint32_t worker_count = 4;
  uint64_t cache_size = 2 * kGibibyte;
  // Before-images for reads at older SCNs.
  uint64_t version_history_size = 512 * kMebibyte;
  // Disk space for the page versions of registered snapshots that outlast those before-images.
  uint64_t version_store_size = 16 * kGibibyte;
  // The versions of a snapshot go there after this long at the latest, so that a successor can serve it.
  Duration long_snapshot_age = 5s;
  // While the site has readers, apply overwrites no younger before-image. It covers the time until a new
  // snapshot reaches the workers.
  Duration min_history_age = 300ms;
  // Changes of pages that are not worth a dirty slot in the cache.
  uint64_t change_buffer_size = 512 * kMebibyte;
  // Frames that wait for the merge. Each stream may always hold one frame, whatever its size.
  uint64_t frame_queue_size = 256 * kMebibyte;
  uint64_t redo_read_size = 4 * kMebibyte;
  // The merge hands the workers at most `max_batch_count` batches of about `batch_size` redo bytes.
  uint64_t batch_size = 2 * kMebibyte;
  uint32_t max_batch_count = 8;
  // While no page request or reader of a primary waits for commit points, batches are this far apart.
  Duration merge_interval = 10ms;
  // A worker serves page requests after at most this many page changes.
  uint32_t slice_change_count = 128;
  // The most pages in one storage request.
  uint32_t io_page_count = 128;
  // See StorageSettings.
  uint64_t recent_pages_size = 128 * kMebibyte;
  // A format with fewer bytes starts a page that later changes fill, so it counts as an ordinary change.
  uint32_t min_bulk_format_size = 2 * kKibibyte;
  // The checkpoint trails apply by about `checkpoint_redo_size` bytes of records, `checkpoint_stream_size`
  // stored bytes of the streams, or `checkpoint_interval`; without new records, by
  // `idle_checkpoint_interval`.
  uint64_t checkpoint_redo_size = 512 * kMebibyte;
  uint64_t checkpoint_stream_size = 4 * kGibibyte;
  Duration checkpoint_interval = 30s;
  Duration idle_checkpoint_interval = 2s;
  // It also trails by at most about this many bytes of changes to pages that no format has filled, which
  // storage keeps in memory for the next applier.
  uint64_t handoff_log_size = 256 * kMebibyte;
  // The primary slows down while its own applier or that of its synchronous standby would need longer than
  // this for its backlog. Under lasting overload the second limit applies.
  Duration max_backlog_time = 450ms;
  Duration overload_backlog_time = 40ms;
  // Commits stop at these. Only the first bounds the redo that waits for a late stream.
  uint64_t max_backlog_size = 256 * kMebibyte;
  uint64_t max_checkpoint_age_size = 4 * kGibibyte;
  Duration tick_interval = 10ms;  // Progress reports, page writing and retries.
  Duration tail_poll_interval = 50ms;
  Duration storage_timeout = 30s;

  [[nodiscard]] uint64_t get_worker_memory_size() const {
    return (cache_size + version_history_size + change_buffer_size) / worker_count;
  }
};

}  // namespace redoguard
