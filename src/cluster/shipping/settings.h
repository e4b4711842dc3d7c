#pragma once

#include "common/base/bytes.h"
#include "common/protocol/failure_timing.h"

namespace redoguard {

struct ShippingSettings {
  bool is_assistance_enabled = true;
  // Another route to the synchronous standby replaces the current one if it is faster by this much.
  Duration late_link_margin = 8ms;
  // A late link is used again once it has been healthy for this long.
  Duration link_recovery_time = 2s;
  // Of the acknowledgements and reports that are sent when no redo flows.
  Duration keepalive_interval = failure_timing::kShippingKeepaliveInterval;
  // While no frame waits for its acknowledgement.
  Duration idle_probe_interval = failure_timing::kStandbyProbeInterval;
  // A connection that answers no probe for this long is opened again.
  Duration link_timeout = failure_timing::kStandbyReconnectTimeout;
  // The most bytes per stream that are on the link or wait for the standby's disk. Fewer than four streams
  // share four windows, and a stream may also use what the other streams of its shipper leave.
  uint64_t window_size = 64 * kMebibyte;
  uint64_t recent_frames_size = 96 * kMebibyte;  // Per stream; older frames are read from storage.
  uint64_t read_size = 2 * kMebibyte;
  // No commit waits for an asynchronous standby, so its shipper collects this much for one transmission.
  uint64_t lazy_send_size = 512 * kKibibyte;
  Duration lazy_send_delay = 10ms;
  // From this many bytes per second, a shipper has the synchronous standby supply a distant one. At lower
  // rates the saved bandwidth is not worth the further lag.
  uint64_t min_cascade_rate = 16 * kMebibyte;
  uint64_t cascade_buffer_size = 32 * kMebibyte;  // Per stream, on the synchronous standby.
  Duration cascade_retry_delay = 5s;
};

}  // namespace redoguard
