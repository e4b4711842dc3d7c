#pragma once

#include <array>

#include "cluster/shipping/route_selector.h"
#include "cluster/writer/peer_messages.h"
#include "cluster/writer/scn_clock.h"
#include "cluster/writer/settings.h"
#include "common/protocol/site_view.h"
#include "common/runtime/failure_detector.h"

namespace redoguard {

// The other writers of the site: connections to them, their readiness in the current membership, and how much
// of this instance's clock each has confirmed.
class PeerGroup {
 public:
  PeerGroup(EventLoop& loop, const InstanceIdentity& identity, const WriterSettings& settings,
            ScnClock& clock);

  void change_membership(const SiteView& view);
  // Returns false for a message of another membership; otherwise advances the clock.
  [[nodiscard]] bool accept_header(const PeerHeader& header);
  void process_state(const PeerState& state);

  // Sends the own state to the peers that lack `announced_scn` or wait for a confirmation.
  void send_pending_states(Scn announced_scn);
  void broadcast_state();
  [[nodiscard]] PeerState& get_own_state() { return own_state_; }
  // Returns the latest time at which a member is known to have held the write lease; 0 if none holds it.
  WallTime update_leased_time(TimePoint write_lease_deadline);

  template <typename T>
  void send_message(InstanceId instance, T message) {
    message.header = make_header();
    if (RpcClient* client = find_client(instance)) client->send_notification(message);
  }

  template <typename T>
  void broadcast_message(const T& message) {
    for (const Peer& peer : peers_) {
      if (peer.client) send_message(peer.member.instance, message);
    }
  }

  // nullptr if `instance` is this one or not a member.
  [[nodiscard]] RpcClient* find_client(InstanceId instance);
  [[nodiscard]] InstanceId get_instance() const { return instance_; }
  [[nodiscard]] FencingToken get_incarnation(InstanceId instance) const;
  [[nodiscard]] InstanceId get_page_home(PageId page_id) const;
  [[nodiscard]] bool are_all_ready() const;
  // Every member's clock has reached this SCN.
  [[nodiscard]] Scn get_confirmed_scn() const;
  // The member that runs programs on contended pages.
  [[nodiscard]] InstanceId get_forwarding_target() const;
  void get_link_delays(size_t standby_index, std::vector<PeerLinkDelay>& delays) const;
  // A connection to a member broke, so ownership messages may be lost, and the member was not evicted.
  [[nodiscard]] bool has_unexplained_failure() const;
  // Call it every tick.
  void count_peer_silence(TimePoint now);
  // A member sends no states, so no commit can be confirmed.
  [[nodiscard]] bool has_silent_peer() const;

 private:
  struct Peer {
    Assignment member;
    std::unique_ptr<RpcClient> client;  // nullptr for this instance and for absent ones.
    PeerState state;
    TimePoint state_time;
    Scn sent_clock;
    bool is_state_due = false;
    FailureDetector state_detector{
        failure_timing::kWriterSilenceLimit, failure_timing::kWriterGossipInterval, {}};
  };

  [[nodiscard]] PeerHeader make_header() const { return {membership_id_, instance_, clock_.get_scn()}; }
  void send_state(Peer& peer);

  EventLoop& loop_;
  std::string site_;
  InstanceId instance_;
  const WriterSettings& settings_;
  ScnClock& clock_;
  uint64_t membership_id_ = 0;
  std::vector<Assignment> stream_writers_;
  std::array<Peer, kMaxStreamCount> peers_;
  PeerState own_state_;
  std::optional<TimePoint> failure_time_;
};

}  // namespace redoguard
