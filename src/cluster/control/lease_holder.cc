#include "cluster/control/lease_holder.h"

#include <spdlog/spdlog.h>

#include "cluster/control/messages.h"
#include "cluster/control/standby_selection.h"
#include "common/protocol/status_messages.h"

namespace redoguard {
namespace {

// An election or a leader transfer causes fewer consecutive timeouts.
constexpr int kSlowStoreTimeoutCount = 3;

}  // namespace

LeaseHolder::LeaseHolder(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                         const SiteMember& member, ClusterObserver& observer,
                         ConfigurationStore& renewal_store, RpcServer& server,
                         std::function<void()> on_change)
    : loop_(loop),
      identity_(identity),
      settings_(settings),
      member_(member),
      observer_(observer),
      renewal_store_(renewal_store),
      on_change_(std::move(on_change)),
      holder_id_(loop.generate_random()),
      poll_timer_(loop.create_timer([this] { poll_if_outdated(); })),
      expiry_timer_(loop.create_timer([this] { log_expiry(); })),
      grant_holder_(loop, identity, settings, server,
                    {[this] { return find_grant_source(); }, [this] { return is_lease_needed(); },
                     [this] {
                       // A grant is shorter than a lease in the store, and so rarely changes the deadline.
                       if (!is_lease_needed() || get_deadline() > deadline_) on_change_();
                     },
                     [this] {
                       if (deadline_ < renewal_time_ + settings_.write_lease_duration) timer_.notify_waiter();
                     }}),
      clients_(loop),
      timer_(loop) {
  tasks_.start_task(run_lease_loop());
}

bool LeaseHolder::is_lease_needed() const {
  const std::optional<ClusterRecord>& record = observer_.get_newest_record();
  const SiteView& view = member_.get_last_view();
  return record && !record->promotion && record->configuration.primary_site == identity_.site &&
         view.record.role == SiteRole::kPrimary && view.verification.protection_term != 0 &&
         view.record.configuration.epoch == record->configuration.epoch && !member_.has_storage_failed();
}

bool LeaseHolder::can_renew_lease() const {
  // Storage evicts nobody if all members have stalled, so only the end of their leases lets a standby take
  // over.
  if (member_.has_stalled_loop()) return false;
  const std::optional<ClusterRecord>& stored = observer_.get_snapshot().record;
  return is_lease_needed() && stored && !stored->promotion &&
         stored->get_epoch_id() == observer_.get_newest_record()->get_epoch_id() &&
         includes_record(*observer_.get_newest_record(), *stored) &&
         (has_current_key() || (observer_.are_peers_current() && observer_.list_forks().empty()));
}

std::optional<GrantHolder::Source> LeaseHolder::find_grant_source() const {
  const ClusterRecord& record = *observer_.get_newest_record();
  const ClusterConfiguration& configuration = record.configuration;
  const std::optional<ClusterRecord>& stored = observer_.get_snapshot().record;
  const bool is_store_forked = stored && stored->configuration.database_id == configuration.database_id &&
                               !includes_record(record, *stored);
  if (record.is_detached || record.grantor_start_id == 0 || !configuration.requires_standby() ||
      member_.has_stalled_loop() || is_store_forked ||
      (loop_.get_time() >= get_deadline() &&
       !(observer_.are_peers_current() && observer_.list_forks().empty()))) {
    return std::nullopt;
  }
  TimePoint max_deadline = TimePoint::max();
  if (record.isolation_timeout != Duration::zero()) {
    if (epoch_id_ != record.get_epoch_id()) return std::nullopt;
    max_deadline = renewal_time_ + record.isolation_timeout;
    if (loop_.get_time() >= max_deadline) return std::nullopt;
  }
  // While the lease in the store is renewed, relays would only multiply the requests to a failed standby.
  const bool allows_relays = deadline_ - loop_.get_time() < settings_.write_lease_duration / 2;
  return GrantHolder::Source{configuration.synchronous_site, record.grantor_start_id,
                             configuration.protection_term, max_deadline, allows_relays};
}

bool LeaseHolder::can_rely_on_grants() const {
  return grant_holder_.get_series_duration() >= settings_.write_lease_duration &&
         has_idle_leases(*observer_.get_newest_record(), settings_);
}

// Without a release, the standby would take a member for one that cannot reach the store, and wait for it.
bool LeaseHolder::has_lease_expired_in_stall() const {
  return member_.is_member() && member_.has_stalled_loop() &&
         loop_.get_time() >= renewal_time_ + settings_.write_lease_duration;
}

TimePoint LeaseHolder::get_deadline() const {
  if (!is_lease_needed()) return {};
  const ClusterRecord& record = *observer_.get_newest_record();
  if (record.is_detached) return member_.get_membership_deadline();
  // The term is that of the membership lease, so a promotion can rely on the terms that storage has ended.
  return std::max(epoch_id_ == record.get_epoch_id() ? deadline_ : TimePoint{},
                  grant_holder_.get_deadline(member_.get_last_view().record.configuration.protection_term));
}

void LeaseHolder::update_role() {
  const std::optional<ClusterRecord>& record = observer_.get_newest_record();
  const uint64_t version = record ? record->configuration.version : 0;

  const std::tuple role(is_lease_needed(), member_.is_coordinator(), version);
  if (std::exchange(role_, role) == role) return;
  timer_.notify_waiter();
  grant_holder_.update_role();
}

void LeaseHolder::expect_revision(uint64_t revision) {
  expected_revision_ = std::max(expected_revision_, revision);
  // The delay lets one poll see the renewals of all instances.
  if (!poll_timer_->is_scheduled()) poll_timer_->start_after(settings_.retry_interval / 2);
}

void LeaseHolder::poll_if_outdated() {
  const Duration delay = request_time_ + settings_.store_poll_interval - loop_.get_time();
  if (delay > Duration::zero()) return poll_timer_->start_after(delay);
  if (std::exchange(expected_revision_, 0) > observer_.get_snapshot().get_newest_revision()) {
    timer_.notify_waiter();
  }
}

// The standby counts a lease from when it sees the write, so a late poll would delay its takeover.
void LeaseHolder::notify_standby() {
  const std::optional<ClusterRecord>& record = observer_.get_newest_record();
  const auto& peers = observer_.get_peers();
  const auto standby = record ? peers.find(record->configuration.synchronous_site) : peers.end();
  if (standby == peers.end() || !standby->second.is_reachable) return;
  const std::vector<Assignment>& members = standby->second.last_status->storage.view.members;
  if (members.empty()) return;
  RpcClient& client = clients_.get_client({standby->first, members.front().instance, Service::kAgent});
  if (client.get_queued_size() < kKibibyte) client.send_notification(LeaseChanged{get_own_lease().revision});
}

void LeaseHolder::log_expiry() const {
  if (deadline_ == TimePoint{} || !is_lease_needed()) return;
  if (loop_.get_time() < get_deadline()) {
    return spdlog::warn("only the synchronous standby grants the write lease: etcd_silence_ms={}",
                        observer_.get_store_downtime() / 1ms);
  }
  spdlog::warn("the write lease has expired: renewal_timeout_count={} etcd_silence_ms={}", timeout_count_,
               observer_.get_store_downtime() / 1ms);
}

const ClusterObserver::ObservedLease& LeaseHolder::get_own_lease() const {
  return observer_.get_snapshot().leases[identity_.instance.value - 1];
}

Duration LeaseHolder::get_poll_interval() const {
  const std::optional<ClusterRecord>& record = observer_.get_newest_record();
  if (is_lease_needed()) return can_renew_lease() ? Duration::zero() : settings_.store_poll_interval;
  // These agents only keep their view of the leases from being far out of date.
  if (!member_.is_coordinator()) return settings_.write_lease_duration;
  if (record && record->promotion && record->promotion->target == identity_.site) {
    return settings_.retry_interval / 4;
  }
  // The synchronous standby also polls after each LeaseChanged, but an instance may fail before it sends one.
  const bool is_synchronous = record && record->configuration.synchronous_site == identity_.site;
  return settings_.store_poll_interval * (is_synchronous ? 2 : 8);
}

// Renewals start at multiples of the interval on the wall clock, so that those of all
// instances can be combined. The margin keeps a timer that is slightly early from causing two renewals.
Duration LeaseHolder::get_renewal_interval() const {
  const Duration interval = settings_.write_lease_renewal_interval;
  const Duration margin = interval / 16;
  const Duration phase = std::chrono::abs((loop_.get_wall_time().time_since_epoch() + margin) % interval);
  return interval + margin - phase;
}

// The short timeout lets a retry replace a lost request before the lease ends. From a slow store, it would
// discard every answer, although each grants the rest of a lease.
Duration LeaseHolder::get_renewal_timeout() const {
  const bool is_store_slow =
      renewal_latency_ > settings_.store_timeout / 2 || timeout_count_ >= kSlowStoreTimeoutCount;
  return is_store_slow ? settings_.write_lease_duration : settings_.store_timeout;
}

Task<> LeaseHolder::run_lease_loop() {
  co_await timer_.wait_for(Duration::zero());
  while (true) {
    request_time_ = loop_.get_time();
    const WriteLease own_lease = get_own_lease().lease;
    Duration interval = settings_.retry_interval;
    if (can_renew_lease()) {
      const Duration renewal_interval = get_renewal_interval();
      const Result<bool> is_renewed = co_await renew_lease();
      if (is_renewed.value_or(false)) interval = renewal_interval;
      if (is_renewed == false) interval = {};
    } else if ((!is_lease_needed() || has_lease_expired_in_stall()) && own_lease.holder_id == holder_id_ &&
               !own_lease.is_released) {
      co_await release_lease();
    } else {
      StoreTransaction poll;
      auto task = observer_.execute_transaction(std::move(poll));
      const Result<bool> outcome = co_await task;
      interval = get_poll_interval();
      if (!outcome) interval = std::max(interval, settings_.retry_interval);
    }
    co_await timer_.wait_for(std::max(request_time_ + interval - loop_.get_time(), Duration::zero()));
  }
}

Task<Result<bool>> LeaseHolder::renew_lease() {
  const ClusterObserver::StoreSnapshot& snapshot = observer_.get_snapshot();
  // The key becomes idle only after the last lease that the log may know of has ended.
  const bool extends_deadline = !can_rely_on_grants();
  const WriteLease lease{snapshot.record->get_epoch_id(), holder_id_, false,
                         !extends_deadline && loop_.get_time() >= last_deadline_};
  // The lease counts from before the request, so it ends before any observer of the write thinks so.
  const TimePoint start_time = loop_.get_time();
  const TimePoint deadline = start_time + settings_.write_lease_duration;
  const std::string key = get_lease_key(identity_.instance);
  const uint64_t lease_revision = get_own_lease().revision;
  const bool is_first_attempt = lease_revision > max_condition_revision_;
  max_condition_revision_ = std::max(max_condition_revision_, lease_revision);
  // Without the condition on `key`, an instance that can send but not receive would restart the standby's
  // wait with every request, and never get a lease from it.
  StoreTransaction renewal{{{kRecordKey, snapshot.record_revision}, {key, lease_revision}},
                           {{key, encode_control_value(lease)}}};
  // Commits wait for an acquisition, so it does not wait for other instances. After a failed renewal,
  // `lease_revision` may be outdated, which would fail their renewals too.
  const bool is_combined = (extends_deadline ? holds_stored_lease() : has_current_key()) &&
                           epoch_id_ == lease.epoch_id && was_last_renewal_applied_;
  auto task = observer_.execute_transaction(
      std::move(renewal), is_combined ? renewal_store_ : observer_.get_store(), get_renewal_timeout());
  const Result<bool> is_applied = co_await task;
  was_last_renewal_applied_ = false;
  if (!is_applied) {
    if (is_applied.error().code == ErrorCode::kTimeout) ++timeout_count_;
    co_return is_applied;
  }
  timeout_count_ = 0;
  renewal_latency_ = loop_.get_time() - start_time;

  // The store may run a transaction twice and report the second outcome. All earlier renewals of this holder
  // require a revision below that of a first attempt, so none of them can have written a later one.
  const ClusterObserver::ObservedLease& observed = get_own_lease();
  was_last_renewal_applied_ =
      *is_applied || (is_first_attempt && observed.revision > lease_revision &&
                      observed.lease.holder_id == holder_id_ && !observed.lease.is_released);
  if (!was_last_renewal_applied_) co_return false;
  if (!has_current_key()) {
    // After a pause of this process, the response can precede the timer.
    if (expiry_timer_->is_scheduled()) log_expiry();
    spdlog::info("acquired the write lease");
  }
  if (std::exchange(epoch_id_, lease.epoch_id) != lease.epoch_id) deadline_ = {};
  renewal_time_ = start_time;
  if (extends_deadline) deadline_ = last_deadline_ = deadline;
  expiry_timer_->start_after(std::max(deadline - loop_.get_time(), Duration::zero()));
  on_change_();
  notify_standby();
  co_return true;
}

Task<Result<bool>> LeaseHolder::release_lease() {
  deadline_ = {};
  was_last_renewal_applied_ = false;
  on_change_();
  // The writer answers after it has processed the state without a lease. A new primary may acknowledge a
  // write as soon as the release is stored, and this instance must not serve a read that misses it.
  if (!has_lease_expired_in_stall()) {
    const Result<WriterStatus> barrier = co_await clients_.send_request(
        identity_.site, identity_.instance, Service::kLog, GetWriterStatus{}, settings_.write_lease_duration);
    if (!barrier && barrier.error().code == ErrorCode::kTimeout) co_return tl::unexpected(barrier.error());
  }

  const ClusterObserver::ObservedLease observed = get_own_lease();
  if (observed.lease.holder_id != holder_id_) co_return false;
  const std::string key = get_lease_key(identity_.instance);
  // The condition keeps a delayed release from cancelling a later acquisition.
  auto task = observer_.execute_transaction(
      {{{key, observed.revision}},
       {{key, encode_control_value(WriteLease{observed.lease.epoch_id, holder_id_, true})}}});
  const Result<bool> is_applied = co_await task;
  if (is_applied.value_or(false)) spdlog::info("released the write lease");
  if (is_applied) notify_standby();
  co_return is_applied;
}

}  // namespace redoguard
