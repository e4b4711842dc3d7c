#pragma once

#include "common/base/bytes.h"
#include "common/protocol/failure_timing.h"

namespace redoguard {

struct WriterSettings {
  // Owned pages. A transaction, and pages that the applier has not caught up with, may exceed it.
  uint64_t cache_size = 256 * kMebibyte;

  Duration tick_interval = 5ms;
  Duration gossip_interval = failure_timing::kWriterGossipInterval;
  Duration heartbeat_interval = 50ms;  // The longest time between two frames of a stream.
  // How long a stream without records stays behind the clock: while the site has readers, which wait for its
  // commit points, and otherwise. Each heartbeat is a durable write on every site.
  Duration heartbeat_delay = 1ms;
  Duration lazy_heartbeat_delay = 10ms;
  // An idle clock advances this often, because a checkpoint passes only the frames below its SCN.
  Duration idle_scn_interval = 100ms;
  // Records collect in the next frame while one is on its way to storage. A frame of `pipelined_frame_size`
  // is worth a disk request of its own, so it leaves at once, up to `max_pending_frame_count` per stream.
  uint64_t pipelined_frame_size = 128 * kKibibyte;
  uint32_t max_pending_frame_count = 6;

  // New commits wait while the synchronous standby has been silent for this long.
  Duration standby_silence_limit = failure_timing::kStandbySilenceLimit;
  // After this long without the standby, a lease or disk space, new commits are refused and those in redo end
  // with an unknown outcome.
  Duration outage_timeout = failure_timing::kOutageTimeout;
  // The longest wait for pages or protection otherwise, plus 1 s for each 16 MiB of the transaction.
  Duration commit_timeout = 10s;
  // How long a broken connection to a peer may go unexplained by a membership change.
  Duration peer_failure_timeout = failure_timing::kBrokenConnectionTimeout;

  // New commits wait while one of these is exceeded, locally or on the synchronous standby.
  uint64_t max_unflushed_size = 32 * kMebibyte;
  uint64_t max_backlog_size = 512 * kMebibyte;
  uint64_t max_checkpoint_age_size = 8 * kGibibyte;

  // A page is contended when clients of different instances alternate on it more often than once in this
  // time.
  Duration contention_interval = 10ms;
  // All pages count as contended when such alternations on other pages are, in sum, more frequent than this.
  Duration sharing_interval = 250us;
  Duration contention_lifetime = 500ms;  // How long an announcement of a contended page holds.
  uint64_t max_forwarded_size = 256 * kKibibyte;

  // A program runs in slices if it is larger than this, or does more work. One unit of work is a row
  // operation, about 0.3 microseconds.
  uint64_t max_unsliced_size = 256 * kKibibyte;
  size_t max_unsliced_work_count = 2048;
  size_t slice_work_count = 256;
  // The longest wait of a sliced run for one page. It ends deadlocks with other instances.
  Duration sliced_page_timeout = 200ms;
};

}  // namespace redoguard
