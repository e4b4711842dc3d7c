#include "cluster/log/peer_group.h"

#include "common/protocol/failure_timing.h"

namespace redoguard {
namespace {

// Three times the interval of an idle log.
constexpr Duration kMaxTickInterval = 75ms;
// After a later tick, the loop counts as starved for this long.
constexpr Duration kStarvationDuration = 2s;

}  // namespace

void PeerGroup::reset_states() {
  own_state_.is_ready = false;
  peers_ = {};
}

void PeerGroup::process_state(const PeerState& state) {
  Peer& peer = peers_[get_own_stream(state.header.sender)];
  // The peer discards states that arrive before it has seen this membership.
  const bool is_first_state = peer.state.header.membership_id != state.header.membership_id;
  peer.is_state_due = peer.is_state_due || is_first_state || state.announced_scn > peer.sent_clock ||
                      state.probe_number > peer.state.probe_number;
  peer.state = state;
}

void PeerGroup::send_pending_states() {
  for (const InstanceId instance : links_.get_peers()) {
    const Peer& peer = peers_[get_own_stream(instance)];
    if (peer.is_state_due || own_state_.probe_number > peer.sent_probe_number ||
        own_state_.announced_scn > std::max(peer.sent_announced_scn, peer.state.header.clock))
      send_state(instance);
  }
}

void PeerGroup::broadcast_state() {
  for (const InstanceId instance : links_.get_peers()) send_state(instance);
}

void PeerGroup::send_state(InstanceId instance) {
  Peer& peer = peers_[get_own_stream(instance)];
  peer.sent_clock = clock_.get_scn();
  peer.sent_announced_scn = own_state_.announced_scn;
  peer.sent_probe_number = own_state_.probe_number;
  peer.is_state_due = false;
  own_state_.answered_probe_number = peer.state.probe_number;
  links_.send_message(instance, own_state_);
}

WallTime PeerGroup::update_leased_time(TimePoint write_lease_deadline) {
  // The lease is checked last, because the process may pause between the two readings.
  own_state_.leased_time = loop_.get_wall_time();
  const TimePoint now = loop_.get_time();
  detect_starvation(now);
  // Another executor would compete with this one for the hot pages, which costs more than a lapse.
  own_state_.expects_lease =
      now < write_lease_deadline || (own_state_.is_starved && write_lease_deadline != TimePoint{} &&
                                     now - write_lease_deadline < failure_timing::kOutageTimeout);
  if (now < write_lease_deadline) return *own_state_.leased_time;
  own_state_.leased_time.reset();
  WallTime leased_time;
  for (const Peer& peer : peers_)
    leased_time = std::max(leased_time, peer.state.leased_time.value_or(leased_time));
  return leased_time;
}

void PeerGroup::detect_starvation(TimePoint now) {
  if (now - tick_time_ > kMaxTickInterval) starvation_end_time_ = now + kStarvationDuration;
  own_state_.is_starved = now < starvation_end_time_;
}

void PeerGroup::update_late_instances(Duration standby_delay, TimePoint now) {
  // The minimum of a period ignores jitter, and a stall that delays single probes.
  constexpr Duration kDelayPeriod = 250ms;
  constexpr Duration kLateMargin = 100ms;
  detect_starvation(now);
  tick_time_ = now;
  min_standby_delay_ = std::min(min_standby_delay_, standby_delay);
  own_state_.standby_delay = std::min(own_state_.standby_delay, standby_delay);
  if (now >= delay_period_end_) {
    delay_period_end_ = now + kDelayPeriod;
    own_state_.standby_delay = std::exchange(min_standby_delay_, standby_delay);
  }
  InstanceList instances = list_available_instances();
  const auto is_starved = [this](InstanceId instance) { return get_state(instance).is_starved; };
  instances.erase(std::remove_if(instances.begin(), instances.end(), is_starved), instances.end());
  Duration min_delay = Duration::max();
  for (const InstanceId instance : instances)
    min_delay = std::min(min_delay, get_state(instance).standby_delay);
  late_instances_.clear();
  for (const InstanceId instance : instances) {
    if (get_state(instance).standby_delay > 2 * min_delay + kLateMargin) late_instances_.push_back(instance);
  }
}

const PeerState& PeerGroup::get_state(InstanceId instance) const {
  return instance == links_.get_instance() ? own_state_ : peers_[get_own_stream(instance)].state;
}

bool PeerGroup::are_all_ready() const {
  return std::ranges::all_of(links_.get_stream_writers(), [this](const Assignment& writer) {
    return get_state(writer.instance).is_ready;
  });
}

Scn PeerGroup::get_confirmed_scn() const {
  Scn confirmed_scn = kMaxScn;
  for (const InstanceId instance : links_.get_peers())
    confirmed_scn = std::min(confirmed_scn, get_state(instance).header.clock);
  return confirmed_scn;
}

uint64_t PeerGroup::get_answered_probe_number() const {
  uint64_t probe_number = own_state_.probe_number;
  for (const InstanceId instance : links_.get_peers())
    probe_number = std::min(probe_number, get_state(instance).answered_probe_number);
  return probe_number;
}

PeerGroup::InstanceList PeerGroup::list_available_instances() const {
  InstanceList instances;
  for (InstanceId instance{1}; instance.value <= links_.get_stream_writers().size(); ++instance.value) {
    const PeerState& state = get_state(instance);
    if (state.is_ready && !state.is_draining && state.expects_lease) instances.push_back(instance);
  }
  // The writer beside the applier has a fifth of the cache.
  if (!instances.empty() && instances.front() == links_.get_applier())
    std::ranges::rotate(instances, instances.begin() + 1);
  return instances;
}

RedoOffset PeerGroup::get_durable_offset(StreamIndex stream) const {
  return get_state(links_.get_stream_writers()[stream].instance).durable_offsets[stream];
}

}  // namespace redoguard
