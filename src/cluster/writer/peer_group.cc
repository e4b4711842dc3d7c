#include "cluster/writer/peer_group.h"

namespace redoguard {

PeerGroup::PeerGroup(EventLoop& loop, const InstanceIdentity& identity, const WriterSettings& settings,
                     ScnClock& clock)
    : loop_(loop), site_(identity.site), instance_(identity.instance), settings_(settings), clock_(clock) {}

void PeerGroup::change_membership(const SiteView& view) {
  membership_id_ = view.membership_id;
  stream_writers_ = view.stream_writers;
  own_state_.is_ready = false;
  failure_time_.reset();
  for (uint32_t index = 0; index < peers_.size(); ++index) {
    const InstanceId instance{index + 1};
    const auto member = std::ranges::find(view.members, instance, &Assignment::instance);
    Peer next{member == view.members.end() ? Assignment{} : *member};
    if (next.member == peers_[index].member) {
      next.client = std::move(peers_[index].client);
    } else if (member != view.members.end() && instance != instance_) {
      next.client = std::make_unique<RpcClient>(loop_, Address{site_, instance, Service::kWriter});
      next.client->handle_close([this] { failure_time_ = failure_time_.value_or(loop_.get_time()); });
    }
    peers_[index] = std::move(next);
  }
}

bool PeerGroup::accept_header(const PeerHeader& header) {
  if (header.membership_id != membership_id_ || find_client(header.sender) == nullptr) return false;
  clock_.advance_to(header.clock);
  return true;
}

void PeerGroup::process_state(const PeerState& state) {
  if (!accept_header(state.header)) return;
  Peer& peer = peers_[get_own_stream(state.header.sender)];
  // The peer discards states that arrive before it has seen this membership.
  const bool is_first_state = peer.state.header.membership_id != membership_id_;
  peer.is_state_due = peer.is_state_due || is_first_state || state.header.clock > peer.sent_clock;
  peer.state = state;
  peer.state_time = loop_.get_time();
  peer.state_detector.record_progress(peer.state_time);
}

void PeerGroup::send_pending_states(Scn announced_scn) {
  for (Peer& peer : peers_) {
    if (peer.client && (peer.is_state_due || peer.sent_clock < announced_scn)) send_state(peer);
  }
}

void PeerGroup::broadcast_state() {
  for (Peer& peer : peers_) {
    if (peer.client) send_state(peer);
  }
}

WallTime PeerGroup::update_leased_time(TimePoint write_lease_deadline) {
  // The lease is checked last, because the process may pause between the two readings.
  own_state_.leased_time = loop_.get_wall_time();
  if (loop_.get_time() < write_lease_deadline) return *own_state_.leased_time;
  own_state_.leased_time.reset();
  WallTime leased_time;
  for (const Peer& peer : peers_)
    leased_time = std::max(leased_time, peer.state.leased_time.value_or(leased_time));
  return leased_time;
}

void PeerGroup::send_state(Peer& peer) {
  own_state_.header = make_header();
  peer.sent_clock = own_state_.header.clock;
  peer.is_state_due = false;
  peer.client->send_notification(own_state_);
}

RpcClient* PeerGroup::find_client(InstanceId instance) {
  const StreamIndex index = get_own_stream(instance);
  return index < peers_.size() ? peers_[index].client.get() : nullptr;
}

FencingToken PeerGroup::get_incarnation(InstanceId instance) const {
  return peers_[get_own_stream(instance)].member.token;
}

InstanceId PeerGroup::get_page_home(PageId page_id) const {
  return stream_writers_[get_home_stream(page_id, stream_writers_.size())].instance;
}

bool PeerGroup::are_all_ready() const {
  return own_state_.is_ready &&
         std::ranges::all_of(peers_, [](const Peer& peer) { return !peer.client || peer.state.is_ready; });
}

Scn PeerGroup::get_confirmed_scn() const {
  Scn confirmed_scn = clock_.get_scn();
  for (const Peer& peer : peers_) {
    if (peer.client) confirmed_scn = std::min(confirmed_scn, peer.state.header.clock);
  }
  return confirmed_scn;
}

InstanceId PeerGroup::get_forwarding_target() const {
  // The lowest identifier, because the applier starts on the highest.
  for (const Peer& peer : peers_) {
    const PeerState& state = peer.member.instance == instance_ ? own_state_ : peer.state;
    if (state.is_ready && !state.is_draining && state.leased_time) return peer.member.instance;
  }
  return instance_;
}

void PeerGroup::get_link_delays(size_t standby_index, std::vector<PeerLinkDelay>& delays) const {
  delays.clear();
  for (const Peer& peer : peers_) {
    if (standby_index >= peer.state.link_delays.size() || !peer.state.link_delays[standby_index]) continue;
    const Duration overdue_time = loop_.get_time() - peer.state_time - 2 * settings_.gossip_interval;
    delays.push_back({peer.member.instance, std::max(*peer.state.link_delays[standby_index], overdue_time)});
  }
}

void PeerGroup::count_peer_silence(TimePoint now) {
  for (Peer& peer : peers_) {
    if (peer.client) peer.state_detector.count_silence(now);
  }
}

bool PeerGroup::has_silent_peer() const {
  return std::ranges::any_of(peers_, [](const Peer& peer) { return peer.state_detector.has_failed(); });
}

bool PeerGroup::has_unexplained_failure() const {
  return failure_time_ && loop_.get_time() - *failure_time_ > settings_.peer_failure_timeout;
}

}  // namespace redoguard
