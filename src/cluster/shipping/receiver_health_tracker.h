#pragma once

#include <atomic>

#include "cluster/shipping/messages.h"
#include "common/protocol/failure_timing.h"
#include "common/protocol/member_health.h"
#include "common/runtime/failure_detector.h"

namespace redoguard {

// Collects the facts from which storage decides to move the receiver role. Each expires unless the receiver's
// loop renews it, so that a stalled loop claims nothing.
class ReceiverHealthTracker {
 public:
  void record_probe(const ReceiverProbe& probe, TimePoint now) {
    probed_deadline_ = now + failure_timing::kStandbyReconnectTimeout;
    if (probe.requests_receiver) requested_deadline_ = now + failure_timing::kReceiverEvidenceLifetime;
  }

  void record_acknowledgement(TimePoint now) {
    acknowledgement_detector_.record_progress(now);
    if (acknowledgement_detector_.get_uptime(now) >= failure_timing::kReceiverLinkTimeout)
      acknowledging_deadline_ = now + failure_timing::kReceiverEvidenceLifetime;
  }

  // Thread-safe.
  [[nodiscard]] ReceiverHealth get_health(TimePoint now) const {
    return {.is_probed = now < probed_deadline_.load(),
            .is_requested = now < requested_deadline_.load(),
            .is_acknowledging = now < acknowledging_deadline_.load()};
  }

 private:
  FailureDetector acknowledgement_detector_{failure_timing::kReceiverEvidenceLifetime, {}, {}};
  std::atomic<TimePoint> probed_deadline_;
  std::atomic<TimePoint> requested_deadline_;
  std::atomic<TimePoint> acknowledging_deadline_;
};

}  // namespace redoguard
