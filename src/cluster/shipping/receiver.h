#pragma once

#include "cluster/shipping/applier_feed.h"
#include "cluster/shipping/barrier.h"
#include "cluster/shipping/messages.h"
#include "cluster/shipping/receiver_health_tracker.h"
#include "cluster/shipping/relay.h"
#include "cluster/shipping/settings.h"
#include "common/base/wall_time.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

// Service::kReceiver of one instance. While the instance is its standby's applier, it lets the site's ingest
// append and acknowledge redo, decides when the site protects commits, and offers the frames to the applier.
class Receiver {
 public:
  Receiver(Runtime& runtime, InstanceIdentity identity, ShippingSettings settings);

  // Both are thread-safe.
  void update_state(const InstanceState& state);
  [[nodiscard]] ReceiverHealth get_health() const { return health_.get_health(loop_.get_time()); }

 private:
  // One connection to the ingest.
  struct IngestSession {
    IngestSession(EventLoop& loop, const std::string& site)
        : client(loop, {site, {}, Service::kIngest}),
          detector(failure_timing::kBrokenConnectionTimeout, failure_timing::kStandbySilenceLimit,
                   loop.get_time()) {}

    RpcClient client;
    FailureDetector detector;
    uint64_t read_count = 0;
    std::vector<ReceivedStreamStatus> streams;  // Empty until the session is open.
    std::array<ReceivedTime, kMaxStreamCount> leased_times;
    std::string failure;
  };

  // Exists for one assignment of the streams.
  struct Role {
    FencingToken token;
    std::optional<IngestSession> ingest;
    std::optional<ApplierFeed> feed;
    std::optional<RpcClient> storage;
    std::optional<Barrier> barrier;
    Acknowledgement acknowledgement;  // Of the last renewal.
    bool is_renewal_overdue = false;  // One was skipped for lack of a lease.
    bool is_verifying = false;
    std::optional<RpcClient> applier;
    TimePoint next_applier_check_time;
    std::string apply_failure;
    Scn apply_limit;
    Scn published_scn;  // At the last renewal.
    uint64_t partial_progress_count = 0;
    TimePoint read_deadline;  // Until then the applier may be reading and validating a large frame.
    // The applier has reported that it reads nothing. After this time its loop may be busy with a frame.
    TimePoint idle_deadline;
    FailureDetector apply_detector{
        failure_timing::kDowngradeTimeout, failure_timing::kStandbySilenceLimit, {}};
  };

  void apply_state(const InstanceState& state);
  void start_role(const SiteView& view);
  void open_ingest();
  void check_ingest();
  void process_report(const ShipperReport& report);
  void process_stored_frames(FramesStored stored);
  void check_barrier();
  void check_applier();
  void check_apply_progress();
  [[nodiscard]] uint64_t get_early_shipping_term() const;
  [[nodiscard]] Acknowledgement make_acknowledgement() const;
  void renew_ingest();
  void renew_ingest_if_urgent();
  [[nodiscard]] bool is_open() const { return role_ && !role_->ingest->streams.empty(); }
  [[nodiscard]] bool has_lease() const { return loop_.get_time() < state_.membership_deadline; }
  [[nodiscard]] Scn get_watermark() const;
  [[nodiscard]] Result<ReceiverStatus> get_status() const;

  EventLoop& loop_;
  InstanceIdentity identity_;
  ShippingSettings settings_;
  RpcServer server_;
  Relay relay_;  // It shares the loop, which has no other work on a primary.
  uint64_t probe_count_ = 0;
  ReceiverHealthTracker health_;
  InstanceState state_;
  std::unique_ptr<Role> role_;
  std::unique_ptr<Timer> renewal_timer_;
};

}  // namespace redoguard
