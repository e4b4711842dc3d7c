#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "common/protocol/failure_timing.h"
#include "common/redo/value_reference.h"

namespace redoguard {

// Sizes of files and writes are multiples of kPageSize.
struct StorageSettings {
  std::string site;
  std::vector<std::string> sites;  // Corruption is repaired from the others.
  bool repairs_pages = true;

  Duration lease_duration = failure_timing::kMembershipLeaseDuration;
  // A member that sends nothing for this long, while storage itself runs, is evicted.
  Duration eviction_timeout = failure_timing::kEvictionTimeout;
  // Leases are not renewed while the probe is pending and no write has completed for this long.
  Duration disk_hang_timeout = failure_timing::kDiskHangTimeout;
  // Period of the checks for silent members and free space, and of the disk probe when idle.
  Duration maintenance_interval = failure_timing::kMembershipCheckInterval;
  // While redo is appended, the durable tails are recorded this often.
  Duration tail_record_interval = 10ms;

  // The next three apply to a new directory; an existing one keeps its values.
  uint64_t segment_size = 32 * kMebibyte;
  // A container file of 8 TiB is within the limit of ext4. Streams in two such files need two flushes.
  uint32_t container_slot_count = 1 << 18;
  uint64_t data_file_size = 16 * kGibibyte;
  uint64_t data_file_growth_size = 16 * kMebibyte;
  uint64_t max_control_record_size = kMebibyte;

  // At least the horizon of the writers. Otherwise a commit could reference a deleted value.
  uint64_t reference_horizon = kReferenceHorizon;
  // Redo is not recycled while the site retains less than this.
  uint64_t min_retained_redo_size = 256 * kMebibyte;
  // Above this, redo before the checkpoint is recycled even if another site still needs it.
  uint64_t max_retained_redo_size = UINT64_MAX;
  // The space of deleted segments is kept for reuse up to this size and for this time.
  uint64_t max_spare_redo_size = 4 * kGibibyte;
  Duration spare_lifetime = 10s;
  // Space returns to the file system in steps of this size, each of which may block appends.
  uint64_t deallocation_step_size = kMebibyte;
  // is_disk_full is set while the free space is below this.
  uint64_t reserved_disk_size = kGibibyte;
  // Redo that only other sites need is recycled to keep this much free beyond reserved_disk_size. It covers
  // the redo and pages that are written until the recycling takes effect.
  uint64_t disk_headroom_size = kGibibyte;
  // A file holds this much space for the page writes that are due when no free space is left.
  uint64_t reserve_file_size = 32 * kMebibyte;

  uint64_t max_redo_write_size = kMebibyte;
  // Per stream. An append beyond the count misses a flush, and the size bounds the wait of the other streams.
  uint32_t max_redo_write_count = 32;
  uint64_t max_in_flight_redo_size = 4 * kMebibyte;
  // An asynchronous standby writes its frames once they have this size or have waited this long.
  uint64_t lazy_flush_size = kMebibyte;
  Duration lazy_flush_delay = 5ms;
  // Memory per stream for the headers of the frames after the checkpoint, at 72 bytes per frame.
  uint64_t max_frame_index_size = 32 * kMebibyte;
  // Memory per stream for its newest bytes, once clients read the values in them.
  uint64_t recent_values_size = 32 * kMebibyte;
  // Memory for the pages of the applier's last reads, of which it then sends only the changed lines.
  uint64_t recent_pages_size = 128 * kMebibyte;
  // Pages that share one flush; also the capacity of the double-write file.
  uint64_t page_batch_size = 8 * kMebibyte;
  // The writes of a batch are spread over this time, unless there is a backlog.
  Duration page_batch_duration = 30ms;
  // Adjacent pages are written together up to this size.
  uint64_t page_write_quantum_size = 256 * kKibibyte;
  // Page writes in flight are limited to this size and count, because redo writes queue behind them.
  // Urgent writes may have four times the size.
  uint64_t max_page_write_size = 512 * kKibibyte;
  uint32_t max_page_write_count = 32;
  // Each of the two files that log the SCNs of written pages, at 32 bytes per write. Their entries are in
  // memory too.
  uint64_t page_scn_log_size = 32 * kMebibyte;
  // Memory for the SCNs of earlier writes, at 8 bytes per page.
  uint64_t page_scn_cache_size = 64 * kMebibyte;
  // Above this size, the files of old page versions take at most a quarter of the space that would be free
  // without them. The rest is for the redo of absent standbys.
  uint64_t unconditional_versions_size = UINT64_MAX;
  // Memory for the applier's handoff log; a log that exceeds it is discarded.
  uint64_t max_handoff_log_size = 512 * kMebibyte;
  // Per stream and for pages: requests that arrive while this much is queued fail with kUnavailable.
  uint64_t max_queued_write_size = 512 * kMebibyte;

  // Small files and buffers, for simulations and tests.
  [[nodiscard]] static StorageSettings make_small() {
    StorageSettings settings;
    settings.tail_record_interval = 50ms;
    settings.segment_size = 64 * kKibibyte;
    settings.container_slot_count = 32;
    settings.data_file_size = 4 * kMebibyte;
    settings.data_file_growth_size = 64 * kKibibyte;
    settings.max_control_record_size = 64 * kKibibyte;
    settings.min_retained_redo_size = 0;
    settings.max_retained_redo_size = 64 * kMebibyte;
    settings.max_spare_redo_size = 512 * kKibibyte;
    settings.reserved_disk_size = kMebibyte;
    settings.disk_headroom_size = kMebibyte;
    settings.reserve_file_size = 0;
    settings.max_redo_write_size = 32 * kKibibyte;
    settings.max_redo_write_count = 4;
    settings.spare_lifetime = 2s;
    settings.max_frame_index_size = 2 * kKibibyte;
    settings.recent_values_size = 32 * kKibibyte;
    settings.recent_pages_size = 256 * kKibibyte;
    settings.page_batch_size = 64 * kKibibyte;
    settings.page_scn_log_size = 32 * kKibibyte;
    settings.page_scn_cache_size = 8 * kKibibyte;
    settings.page_write_quantum_size = 32 * kKibibyte;
    return settings;
  }
};

}  // namespace redoguard
