#include "cluster/control/cluster_observer.h"

#include <spdlog/spdlog.h>

#include "cluster/control/role_rules.h"

namespace redoguard {
namespace {

constexpr Duration kRoundTripWindow = 5s;

}  // namespace

ClusterObserver::ClusterObserver(EventLoop& loop, const InstanceIdentity& identity,
                                 const AgentSettings& settings, ConfigurationStore& store,
                                 std::function<void()> on_record, std::function<void()> on_snapshot)
    : loop_(loop),
      settings_(settings),
      store_(store),
      on_record_(std::move(on_record)),
      on_snapshot_(std::move(on_snapshot)),
      last_answer_time_(loop.get_time()),
      promotion_time_(loop.get_time()),
      clients_(loop) {
  // The primary may have instances that this process's configuration file does not list yet.
  snapshot_.leases.resize(kMaxStreamCount);
  for (const SiteTopology& site : identity.sites) {
    if (site.name == identity.site) continue;
    peers_[site.name] = {};
    tasks_.start_task(poll_peer(site.name));
  }
}

Task<> ClusterObserver::poll_peer(std::string site) {
  InterruptibleTimer& timer = poll_timers_.try_emplace(site, loop_).first->second;
  co_await timer.wait_for(Duration::zero());
  std::vector<std::pair<Duration, TimePoint>> round_trips;  // With the start times of their polls.
  while (true) {
    const TimePoint start_time = loop_.get_time();
    Result<SiteStatus> status = co_await clients_.fetch_site_status(site, settings_.peer_timeout);
    Peer& peer = peers_[site];
    peer.poll_start_time = start_time;
    peer.is_reachable = status.has_value();
    if (status) {
      peer.last_status = std::move(*status);
      std::erase_if(round_trips,
                    [&](const auto& sample) { return start_time - sample.second > kRoundTripWindow; });
      round_trips.emplace_back(loop_.get_time() - start_time, start_time);
      peer.round_trip = std::ranges::min(round_trips).first;
    }
    offer_peer_records();
    // Only a coordinator acts on the statuses. Other agents poll often enough for are_peers_current.
    const Duration relaxed_delay = start_time + settings_.peer_timeout / 2 - loop_.get_time();
    co_await timer.wait_for(std::max(settings_.peer_poll_interval, is_coordinator_ ? 0ns : relaxed_delay));
  }
}

void ClusterObserver::set_coordinator(bool is_coordinator) {
  if (std::exchange(is_coordinator_, is_coordinator) || !is_coordinator) return;
  for (auto& [site, timer] : poll_timers_) timer.notify_waiter();
}

void ClusterObserver::offer_peer_records() {
  for (const auto& [site, peer] : peers_) {
    if (!peer.last_status || !peer.last_status->control.newest_record) continue;
    const ClusterRecord& record = *peer.last_status->control.newest_record;
    const bool is_displaced = site == record.get_next_primary() &&
                              is_unverified_detached_site(*peer.last_status) &&
                              (!peer.is_reachable || !are_peers_current() || is_own_site_open_primary_ ||
                               has_other_open_primary(record, get_reachable_peers()));
    if (!is_displaced) offer_record(record);
  }
}

void ClusterObserver::observe_own_site(const SiteView& view) {
  const SiteRecord& site_record = view.record;
  is_own_site_open_primary_ =
      site_record.role == SiteRole::kPrimary && view.verification.protection_term != 0;
  if (site_record.control_state == own_control_state_) return;
  own_control_state_ = site_record.control_state;
  own_database_id_ = site_record.configuration.database_id;
  if (newest_record_ && own_database_id_ != DatabaseId{} &&
      newest_record_->configuration.database_id != own_database_id_) {
    promotion_time_ = loop_.get_time();
    newest_record_.reset();
  }
  const Result<SiteControlState> control = decode_control_state(site_record);
  if (control && control->newest_record) {
    // Of two forks, an agent belongs to the one on its site's storage.
    if (!newest_record_ || !includes_record(*newest_record_, *control->newest_record)) {
      set_newest_record(*control->newest_record);
    }
  }
  if (snapshot_.record) offer_record(*snapshot_.record);
  offer_peer_records();
}

void ClusterObserver::observe_member_view(const SiteView& view) {
  if (view.record.control_state != member_control_state_) {
    member_control_state_ = view.record.control_state;
    const Result<SiteControlState> control = decode_control_state(view.record);
    stored_barrier_term_ = control ? control->verified_term : 0;
    if (control && !control->epoch_ids.empty()) {
      if (storage_epoch_id_ != 0 && std::ranges::count(control->epoch_ids, storage_epoch_id_) == 0)
        ++abandoned_fork_count_;
      storage_epoch_id_ = control->epoch_ids.back();
    }
  }
  observe_own_site(view);
}

void ClusterObserver::offer_record(const ClusterRecord& record) {
  if (record.configuration.database_id != own_database_id_ || !is_record_valid(record)) return;
  if (!newest_record_ || compare_records(record, *newest_record_) == RecordOrder::kDescendant) {
    set_newest_record(record);
  }
}

std::vector<ClusterRecord> ClusterObserver::list_forks() const {
  std::vector<ClusterRecord> forks;
  const auto add_if_forked = [&](const std::optional<ClusterRecord>& record) {
    if (record && newest_record_ && record->configuration.database_id == own_database_id_ &&
        !includes_record(*newest_record_, *record)) {
      forks.push_back(*record);
    }
  };
  for (const auto& [site, peer] : peers_) {
    if (peer.last_status) add_if_forked(peer.last_status->control.newest_record);
  }
  add_if_forked(snapshot_.record);
  return forks;
}

void ClusterObserver::set_newest_record(const ClusterRecord& record) {
  const ClusterConfiguration& configuration = record.configuration;
  spdlog::info("configuration: version={} epoch={} primary={} synchronous={} protection={}{}{}",
               configuration.version, configuration.epoch, configuration.primary_site,
               configuration.synchronous_site, get_protection_mode_name(configuration.protection_mode),
               configuration.is_degraded ? " degraded" : "",
               record.promotion ? " promoting=" + record.promotion->target : "");
  if (has_pending_promotion()) promotion_time_ = loop_.get_time();
  newest_record_ = record;
  on_record_();
}

Task<Result<bool>> ClusterObserver::execute_transaction(StoreTransaction transaction,
                                                        ConfigurationStore& store, Duration timeout) {
  transaction.read_keys = {kRecordKey, kReleasedRecordKey};
  for (uint32_t instance = 1; instance <= snapshot_.leases.size(); ++instance) {
    transaction.read_keys.push_back(get_lease_key({instance}));
  }
  const bool is_read_only = transaction.writes.empty();
  const auto future = start_store_transaction(store, std::move(transaction), timeout);
  const Result<StoreResponse> response = co_await future;
  if (!response) {
    store_detector_.record_failure();
    co_return tl::unexpected(response.error());
  }
  store_detector_.record_progress(loop_.get_time());
  last_answer_time_ = loop_.get_time();
  // An outdated read would restart the wait for every lease. Lower revisions that persist are those of a
  // store that has lost its data.
  if (!is_read_only || !is_before_snapshot(response->values)) {
    first_outdated_read_time_.reset();
  } else if (!first_outdated_read_time_) {
    first_outdated_read_time_ = last_answer_time_;
  }
  if (!first_outdated_read_time_ ||
      last_answer_time_ - *first_outdated_read_time_ >= settings_.store_timeout) {
    first_outdated_read_time_.reset();
    accept_snapshot(response->values);
  }
  co_return response->is_applied;
}

uint64_t ClusterObserver::StoreSnapshot::get_newest_revision() const {
  uint64_t revision = record_revision;
  for (const ObservedLease& lease : leases) revision = std::max(revision, lease.revision);
  return revision;
}

bool ClusterObserver::is_before_snapshot(const std::vector<StoredValue>& values) const {
  const uint64_t snapshot_revision = snapshot_.get_newest_revision();
  const auto is_earlier = [&](const StoredValue& value) { return value.revision < snapshot_revision; };
  return is_earlier(values[0]) && std::all_of(values.begin() + 2, values.end(), is_earlier);
}

void ClusterObserver::accept_snapshot(const std::vector<StoredValue>& values) {
  const TimePoint now = loop_.get_time();
  if (!is_store_continuous()) renewal_time_.reset();
  for (size_t index = 0; index < snapshot_.leases.size(); ++index) {
    accept_lease(snapshot_.leases[index], values[index + 2]);
  }
  if (!std::exchange(snapshot_time_, now)) snapshot_.record_change_time = now;
  const Bytes& record_value = values[values[0].revision == 0 ? 1 : 0].value;
  // A store that has lost writes reuses their revisions.
  if (values[0].revision != snapshot_.record_revision || record_value != stored_record_value_) {
    stored_record_value_ = record_value;
    snapshot_.record_revision = values[0].revision;
    snapshot_.record_change_time = now;
    snapshot_.record.reset();
    snapshot_.restored_epoch_id.reset();
    if (values[1].value.size() == sizeof(uint64_t))
      snapshot_.restored_epoch_id = load_unaligned<uint64_t>(values[1].value.data());
    if (Result<ClusterRecord> record = decode_cluster_record(record_value)) {
      snapshot_.record = std::move(*record);
      offer_record(*snapshot_.record);
    }
  }
  on_snapshot_();
}

void ClusterObserver::accept_lease(ObservedLease& observed, const StoredValue& stored) {
  if (stored.revision == observed.revision) return;
  const TimePoint now = loop_.get_time();
  // A value that is undecodable, or that the store has rolled back, proves no release and counts as held.
  const WriteLease lease = stored.revision > observed.revision
                               ? decode_write_lease(stored.value).value_or(WriteLease{})
                               : WriteLease{};
  observed = {stored.revision, lease, now};
  if (!lease.is_released && newest_record_ && lease.epoch_id == newest_record_->get_epoch_id() &&
      snapshot_time_ && now - *snapshot_time_ < settings_.store_outage_timeout) {
    // The renewal followed the previous snapshot.
    renewal_time_ = snapshot_time_;
  }
}

bool ClusterObserver::is_store_continuous() const {
  return renewal_time_ && loop_.get_time() - *snapshot_time_ < settings_.store_outage_timeout;
}

bool ClusterObserver::has_recent_renewal() const {
  return renewal_time_ && loop_.get_time() - *renewal_time_ < settings_.write_lease_duration;
}

Duration ClusterObserver::get_store_uptime() const { return store_detector_.get_uptime(loop_.get_time()); }

Duration ClusterObserver::get_remaining_lease_time() const {
  const Duration duration = failure_timing::add_clock_margin(settings_.write_lease_duration);
  Duration remaining_time{};
  for (const ObservedLease& observed : snapshot_.leases) {
    if (observed.lease.is_released || observed.lease.is_idle) continue;
    remaining_time = std::max(remaining_time, observed.change_time + duration - loop_.get_time());
  }
  return remaining_time;
}

SiteStatuses ClusterObserver::get_reachable_peers() const {
  SiteStatuses statuses;
  for (const auto& [site, peer] : peers_) {
    if (peer.is_reachable)
      statuses.emplace(site, *peer.last_status).first->second.round_trip = peer.round_trip;
  }
  return statuses;
}

bool ClusterObserver::are_peers_polled_since(TimePoint time) const {
  return std::ranges::all_of(peers_, [&](const auto& entry) { return entry.second.poll_start_time >= time; });
}

bool ClusterObserver::are_peers_current() const {
  return are_peers_polled_since(loop_.get_time() -
                                2 * (settings_.peer_timeout + settings_.peer_poll_interval));
}

}  // namespace redoguard
