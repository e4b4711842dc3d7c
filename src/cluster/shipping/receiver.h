#pragma once

#include <map>

#include "cluster/shipping/applier_feed.h"
#include "cluster/shipping/barrier.h"
#include "cluster/shipping/messages.h"
#include "cluster/shipping/receiver_health_tracker.h"
#include "cluster/shipping/settings.h"
#include "cluster/shipping/stream_appender.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

// Service::kReceiver of one instance. While the instance is its standby's applier, it appends shipped frames
// to the site's storage, acknowledges the durable vector to every shipper, and offers the frames to the
// applier.
class Receiver {
 public:
  Receiver(Runtime& runtime, InstanceIdentity identity, ShippingSettings settings);

  // Both are thread-safe.
  void update_state(const InstanceState& state);
  [[nodiscard]] ReceiverHealth get_health() const { return health_.get_health(loop_.get_time()); }

 private:
  struct ReceivedStream {
    std::unique_ptr<StreamAppender> appender;
    InstanceId shipper;
    uint64_t rejected_attempt = 0;
    std::string refusal;    // Why the last frames did not continue the stream.
    Scn partial_frame_scn;  // Only Mutation::kShipPartialRecord sets it.
  };

  // Exists for one assignment of the streams.
  struct Role {
    FencingToken token;
    std::vector<ReceivedStream> streams;
    std::optional<ApplierFeed> feed;
    std::optional<RpcClient> storage;
    std::optional<Barrier> barrier;
    bool has_paused_commits = false;  // In the last acknowledgement.
    bool is_verifying = false;
    std::optional<RpcClient> applier;
    TimePoint next_applier_check_time;
    std::string apply_failure;
    Scn apply_limit;
    Scn published_scn;  // At the last acknowledgement.
    FailureDetector apply_detector{
        failure_timing::kDowngradeTimeout, failure_timing::kStandbySilenceLimit, {}};
  };

  void apply_state(const InstanceState& state);
  void start_role(const SiteView& view);
  void receive_frames(const ShipFrames& message);
  void check_barrier();
  void check_applier();
  void check_apply_progress();
  void send_acknowledgement();
  void schedule_acknowledgement() { acknowledgement_timer_->start_after(0s); }
  [[nodiscard]] bool is_open() const;
  [[nodiscard]] Scn get_watermark() const;
  [[nodiscard]] Result<ReceiverStatus> get_status() const;

  EventLoop& loop_;
  InstanceIdentity identity_;
  ShippingSettings settings_;
  RpcServer server_;
  std::map<PeerId, uint64_t> subscribers_;  // With their input counts at the last acknowledgement.
  ReceiverHealthTracker health_;
  InstanceState state_;
  std::unique_ptr<Role> role_;
  std::unique_ptr<Timer> acknowledgement_timer_;
};

}  // namespace redoguard
