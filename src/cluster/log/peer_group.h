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
  // Returns the number of a new probe, which asks the peers to confirm that they still run. One of the next
  // two functions sends it.
  [[nodiscard]] uint64_t create_probe() { return ++last_probe_number_; }
  // The next states ask all peers to answer the probe.
  void request_answers(uint64_t probe_number);
  // The next state asks `executor` to cover the probe with one of its own, which serves all origins.
  void delegate_probe(uint64_t probe_number, InstanceId executor);
  // Whether a state for the executor of the last delegation is due. It delegates all probes created so far.
  [[nodiscard]] bool is_executor_state_due() const {
    return last_executor_ && peers_[get_own_stream(*last_executor_)].is_state_due;
  }
  // Starts one probe that covers all those that peers have delegated so far.
  void adopt_delegated_probes();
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
  // An early probe of `executor` that covers the own one with `probe_number`, if it has started one.
  [[nodiscard]] std::optional<uint64_t> find_executor_probe(uint64_t probe_number, InstanceId executor) const;
  // The members that can run the programs of others, in ascending order. The first is the coordinator,
  // because the applier starts on the last.
  [[nodiscard]] InstanceList list_available_instances() const;
  // The available instances whose link to the synchronous standby is much slower than that of another one.
  [[nodiscard]] const InstanceList& get_lagging_instances() const { return late_instances_; }
  // A frame boundary after all frames of earlier writers of `stream`, and before all that are not sealed yet.
  // Requires are_all_ready.
  [[nodiscard]] RedoOffset get_durable_offset(StreamIndex stream) const;

 private:
  struct Peer {
    PeerState state;
    PeerState previous_adoption;  // The last state with a lower adopted_probe_number.
    Scn sent_clock;
    Scn sent_announced_scn;
    uint64_t sent_probe_number = 0;
    uint64_t delegated_probe_number = 0;  // These two as in the next state for this peer.
    uint64_t adopted_probe_number = 0;
    bool is_state_due = false;
  };

  [[nodiscard]] const PeerState& get_state(InstanceId instance) const;
  void send_state(InstanceId instance);

  EventLoop& loop_;
  MemberLinks& links_;
  const ScnClock& clock_;
  std::array<Peer, kMaxStreamCount> peers_;
  PeerState own_state_;
  uint64_t last_probe_number_ = 0;
  std::optional<InstanceId> last_executor_;  // Set while the probes are delegated.
  Duration min_standby_delay_{};             // In the period that ends at delay_period_end_.
  TimePoint delay_period_end_;
  InstanceList late_instances_;
};

}  // namespace redoguard
