#pragma once

#include <absl/container/inlined_vector.h>

#include "cluster/log/messages.h"

namespace redoguard {

// The states of the members: their readiness in the current membership, and how much of this instance's clock
// each has confirmed.
class PeerGroup {
 public:
  using InstanceList = absl::InlinedVector<InstanceId, kMaxStreamCount>;

  PeerGroup(EventLoop& loop, MemberLinks& links, const ScnClock& clock)
      : loop_(loop), links_(links), clock_(clock) {}

  // Call it after MemberLinks::change_membership.
  void reset_states();
  // `state` has passed MemberLinks::accept_header.
  void process_state(const PeerState& state);

  // Asks the peers, with the next state, to confirm that their clocks have reached `scn`.
  void announce_scn(Scn scn) { own_state_.announced_scn = std::max(own_state_.announced_scn, scn); }
  // Asks the peers, with the next state, to confirm that they still run. Returns the number of that probe.
  [[nodiscard]] uint64_t start_probe() { return ++own_state_.probe_number; }
  // Sends the own state to the peers that lack the announced SCN or a probe, or wait for a confirmation.
  void send_pending_states();
  void broadcast_state();
  [[nodiscard]] PeerState& get_own_state() { return own_state_; }
  // Returns the latest time at which a member is known to have held the write lease; 0 if none holds it.
  WallTime update_leased_time(TimePoint write_lease_deadline);
  // Call it every tick with the round trip to the synchronous standby, or 0 if commits wait for none.
  void update_late_instances(Duration standby_delay, TimePoint now);

  [[nodiscard]] bool are_all_ready() const;
  // Every member's clock has reached this SCN.
  [[nodiscard]] Scn get_confirmed_scn() const;
  // Every member has answered the probes up to this one.
  [[nodiscard]] uint64_t get_answered_probe_number() const;
  // The members that can run the programs of others, in ascending order, except that the applier's is never
  // the first of several. The first is the coordinator.
  [[nodiscard]] InstanceList list_available_instances() const;
  // The available instances whose link to the synchronous standby is much slower than that of another one.
  [[nodiscard]] const InstanceList& get_lagging_instances() const { return late_instances_; }
  // A frame boundary after all frames of earlier writers of `stream`, and before all that are not sealed yet.
  // Requires are_all_ready.
  [[nodiscard]] RedoOffset get_durable_offset(StreamIndex stream) const;

 private:
  struct Peer {
    PeerState state;
    Scn sent_clock;
    Scn sent_announced_scn;
    uint64_t sent_probe_number = 0;
    bool is_state_due = false;
  };

  [[nodiscard]] const PeerState& get_state(InstanceId instance) const;
  void send_state(InstanceId instance);
  void detect_starvation(TimePoint now);

  EventLoop& loop_;
  MemberLinks& links_;
  const ScnClock& clock_;
  std::array<Peer, kMaxStreamCount> peers_;
  PeerState own_state_;
  Duration min_standby_delay_{};  // In the period that ends at delay_period_end_.
  TimePoint delay_period_end_;
  InstanceList late_instances_;
  TimePoint tick_time_ = loop_.get_time();
  TimePoint starvation_end_time_;
};

}  // namespace redoguard
