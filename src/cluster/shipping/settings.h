#pragma once

#include "common/base/bytes.h"
#include "common/protocol/failure_timing.h"

namespace redoguard {

struct ShippingSettings {
  bool is_assistance_enabled = true;
  // A link is late when its round trip exceeds twice the best peer's by this much.
  Duration late_link_margin = 6ms;
  // A longer time between two calls of maintain_link is a stall of the own loop, not a delay of the link.
  Duration stall_threshold = 15ms;
  // A late link is used again once it has been healthy for this long.
  Duration link_recovery_time = 2s;
  // An assistant is replaced once its own link has stayed late for this long. A shorter delay is usually a
  // stalled thread, and each change of the route sends the unacknowledged frames again.
  Duration assistant_replacement_delay = 500ms;
  // Of the acknowledgements and ShipFrames messages that are sent when no redo flows.
  Duration keepalive_interval = failure_timing::kShippingKeepaliveInterval;
  Duration idle_probe_interval =
      failure_timing::kStandbyProbeInterval;  // While no frame waits for its acknowledgement.
  Duration link_timeout = failure_timing::kStandbyReconnectTimeout;  // A connection that stays silent for
                                                                     // this long is opened again.
  // Unacknowledged bytes per stream and standby. Fewer than four streams share four windows, so that a
  // distant standby catches up as fast as with four.
  uint64_t window_size = 64 * kMebibyte;
  uint64_t recent_frames_size = 96 * kMebibyte;  // Per stream; older frames are read from storage.
  uint64_t read_size = 4 * kMebibyte;
  // No commit waits for an asynchronous standby, so it collects this much of a stream for one durable write.
  uint64_t lazy_append_size = 256 * kKibibyte;
  Duration lazy_append_delay = 15ms;
};

}  // namespace redoguard
