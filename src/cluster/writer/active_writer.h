#pragma once

#include <map>

#include "cluster/shipping/applier_feed.h"
#include "cluster/shipping/shipper.h"
#include "cluster/writer/commit_scheduler.h"
#include "cluster/writer/protection_tracker.h"
#include "cluster/writer/read_gate.h"

namespace redoguard {

// A writer for as long as it holds its own stream: one incarnation in one epoch of a primary site. Events
// only record what happened and schedule a batch; process_batch then runs transactions, seals frames and
// replies.
class ActiveWriter final : private ShipperHost {
 public:
  struct Dependencies {
    EventLoop& loop;
    const InstanceIdentity& identity;
    const WriterSettings& settings;
    const ShippingSettings& shipping_settings;
    ProgramExecutor& executor;
    ScnClock& clock;
    ReadGate& read_gate;
    WriterStatus& statistics;
  };

  ActiveWriter(Dependencies dependencies, const InstanceState& state);

  // `state` must still assign the own stream with get_token.
  void update_state(const InstanceState& state);
  [[nodiscard]] FencingToken get_token() const { return token_; }
  // Answers every transaction; call it before destruction.
  void stop_writer(CommitOutcome refusal, const std::string& reason);

  void submit_program(SharedBytes program, const ProgramPlacement& placement, CommitCallback callback);
  template <typename T>
  void process_message(T message);
  [[nodiscard]] WriterStatus get_status() const;

 private:
  struct Admission {
    const char* obstacle = nullptr;  // Why no transaction may run now.
    bool is_outage = false;          // The obstacle has lasted too long to keep clients waiting.
    bool is_pacing = false;          // The obstacle comes and goes, so commits are only slower.
  };

  void change_membership();
  void assign_streams();
  void process_durable_frames(StreamIndex stream, const FrameBatch& batch);
  void open_if_ready();
  void schedule_batch() { batch_timer_->start_after(0s); }
  void process_batch();
  void process_tick();
  void advance_idle_clock(TimePoint now);
  void release_replies();
  void leave_site();
  [[nodiscard]] Admission get_admission(TimePoint now) const;
  // Why commits that are admitted would not be acknowledged; nullptr if they would.
  [[nodiscard]] const char* find_reply_obstacle() const;
  [[nodiscard]] StreamWriter& get_own_stream_writer() const { return *streams_.at(own_stream_); }
  [[nodiscard]] const ClusterConfiguration& get_configuration() const {
    return state_.view->record.configuration;
  }
  [[nodiscard]] Shipper* find_shipper(const std::string& site) const;

  [[nodiscard]] ShipperState get_shipper_state(const std::string& site) const override;
  void process_acknowledgement(const std::string& site, const Acknowledgement& acknowledgement) override;
  [[nodiscard]] RpcClient* find_peer_client(InstanceId instance) override {
    return peers_.find_client(instance);
  }

  Dependencies shared_;
  EventLoop& loop_;
  const WriterSettings& settings_;
  ScnClock& clock_;
  StreamIndex own_stream_;
  FencingToken token_;
  InstanceState state_;
  PeerGroup peers_;
  ProtectionTracker protection_;
  CommitScheduler scheduler_;
  std::map<StreamIndex, std::unique_ptr<StreamWriter>> streams_;
  std::vector<std::unique_ptr<Shipper>> shippers_;
  std::optional<ApplierFeed> feed_;
  std::optional<PageOwnership> ownership_;
  std::optional<RpcClient> leave_client_;  // Set once this incarnation has given up.
  bool is_open_ = false;                   // Every member is ready in the current membership.
  Scn announced_scn_;
  TimePoint start_time_;
  TimePoint last_tick_time_;
  TimePoint next_gossip_time_;
  Scn idle_scn_;
  TimePoint idle_start_time_;
  TimePoint pause_start_time_;  // The last tick at which no applier paused the commits.
  std::vector<PeerLinkDelay> peer_delays_;
  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> heartbeat_timer_;
  TimePoint heartbeat_time_;
  std::unique_ptr<Timer> tick_timer_;
};

template <typename T>
void ActiveWriter::process_message(T message) {
  schedule_batch();
  if constexpr (std::is_same_v<T, PeerState>) {
    peers_.process_state(message);
  } else if constexpr (std::is_same_v<T, RelayFrames>) {
    if (Shipper* shipper = find_shipper(message.site)) shipper->relay_frames(std::move(message));
  } else if constexpr (std::is_same_v<T, RelayedAcknowledgement>) {
    if (Shipper* shipper = find_shipper(message.site)) shipper->process_relayed_acknowledgement(message);
  } else if constexpr (std::is_same_v<T, ForwardProgram> || std::is_same_v<T, ForwardedResult>) {
    scheduler_.process_message(std::move(message));
  } else if constexpr (std::is_same_v<T, AnnounceContention>) {
    if (peers_.accept_header(message.header)) scheduler_.process_message(message);
  } else {
    if (peers_.accept_header(message.header)) ownership_->process_message(message);
  }
}

}  // namespace redoguard
