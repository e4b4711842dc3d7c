#pragma once

#include <algorithm>

#include "common/base/bytes.h"
#include "common/protocol/failure_timing.h"
#include "common/redo/value_reference.h"

namespace redoguard {

struct LogSettings {
  Duration tick_interval = 5ms;
  // Of a log without work. It divides gossip_interval and the interval of the probes, which thus stay the
  // same.
  Duration idle_tick_interval = 25ms;
  Duration gossip_interval = failure_timing::kWriterGossipInterval;
  // Under load, the log takes new requests and seals a frame once in this time. Each frame costs every site
  // messages, wake-ups and padding, whatever its size.
  Duration group_commit_interval = 700us;
  // With a backlog the interval is this time for each of its transactions, up to the maximum. The messages
  // that this saves shorten the queues by more than the interval grows.
  Duration group_commit_time_per_transaction = 6us;
  Duration max_backlog_group_commit_interval = 2ms;
  // The longest time between two frames of a stream. It bounds how early the time of a loss report can be.
  Duration heartbeat_interval = 600ms;
  // How long a stream without records stays behind the clock: while the site has readers, which wait for its
  // commit points, and otherwise. Each heartbeat is a durable write on every site.
  Duration heartbeat_delay = 1ms;
  Duration lazy_heartbeat_delay = 10ms;

  uint64_t reference_horizon = kReferenceHorizon;
  // Even an idle clock advances by `reference_horizon` in this time, so that unreferenced values can be
  // deleted.
  Duration horizon_duration = 28s;
  // A program would stall its executor if its values were protected late. So it waits for their protection at
  // its origin, if the origin's stream is this far behind another one or has this many unprotected bytes.
  Duration late_stream_margin = 5ms;
  uint64_t late_stream_size = 8 * kMebibyte;

  // New commits wait while the synchronous standby has been silent for this long.
  Duration standby_silence_limit = failure_timing::kStandbySilenceLimit;
  // After this long without the standby or a lease, new commits are refused and those in redo end with an
  // unknown outcome.
  Duration outage_timeout = failure_timing::kOutageTimeout;
  // The longest wait for admission, for pages or for protection otherwise.
  Duration commit_timeout = 10s;

  // New commits wait while this much of the own stream is not durable.
  uint64_t max_unflushed_size = 32 * kMebibyte;

  size_t min_placement_access_count = 128;  // See RoutePlanner.

  [[nodiscard]] Duration get_group_commit_interval(size_t backlog_count) const {
    return std::max(group_commit_interval, std::min<Duration>(group_commit_time_per_transaction *
                                                                  static_cast<int64_t>(backlog_count),
                                                              max_backlog_group_commit_interval));
  }
  // The timeout of a wait that includes the transfer of `size` bytes: 1 s more for each 16 MiB.
  [[nodiscard]] Duration get_commit_timeout(uint64_t size) const {
    return commit_timeout + std::chrono::milliseconds(size / (16 * kKibibyte));
  }
};

}  // namespace redoguard
