#include "control/lease_holder.h"

#include <spdlog/spdlog.h>

#include "protocol/status_messages.h"

namespace redoguard {

LeaseHolder::LeaseHolder(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                         const SiteMember& member, ClusterObserver& observer, std::function<void()> on_change)
    : loop_(loop),
      identity_(identity),
      settings_(settings),
      member_(member),
      observer_(observer),
      on_change_(std::move(on_change)),
      holder_id_(loop.generate_random()),
      clients_(loop),
      alarm_(loop) {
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
  const std::optional<ClusterRecord>& stored = observer_.get_snapshot().record;
  return is_lease_needed() && stored && !stored->promotion &&
         stored->get_epoch_id() == observer_.get_newest_record()->get_epoch_id() &&
         (holds_stored_lease() || observer_.are_peers_current());
}

TimePoint LeaseHolder::get_deadline() const {
  if (!is_lease_needed()) return {};
  const ClusterRecord& record = *observer_.get_newest_record();
  if (record.is_detached) return member_.get_membership_deadline();
  return epoch_id_ == record.get_epoch_id() ? deadline_ : TimePoint{};
}

void LeaseHolder::update_role() {
  const std::optional<ClusterRecord>& record = observer_.get_newest_record();
  const uint64_t version = record ? record->configuration.version : 0;

  const std::tuple role(is_lease_needed(), member_.is_coordinator(), version);
  if (std::exchange(role_, role) != role) alarm_.notify_waiter();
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
  const bool is_synchronous = record && record->configuration.synchronous_site == identity_.site;
  return settings_.store_poll_interval * (is_synchronous ? 1 : 4);
}

Task<> LeaseHolder::run_lease_loop() {
  co_await alarm_.wait_for(Duration::zero());
  while (true) {
    const TimePoint start_time = loop_.get_time();
    const WriteLease own_lease = get_own_lease().lease;
    Duration interval = settings_.retry_interval;
    if (can_renew_lease()) {
      const Result<bool> is_renewed = co_await renew_lease();
      if (is_renewed.value_or(false)) interval = settings_.write_lease_renewal_interval;
      if (is_renewed == false) interval = {};
    } else if (!is_lease_needed() && own_lease.holder_id == holder_id_ && !own_lease.is_released) {
      co_await release_lease();
    } else {
      StoreTransaction poll;
      auto task = observer_.execute_transaction(std::move(poll));
      const Result<bool> outcome = co_await task;
      interval = get_poll_interval();
      if (!outcome) interval = std::max(interval, settings_.retry_interval);
    }
    co_await alarm_.wait_for(std::max(start_time + interval - loop_.get_time(), Duration::zero()));
  }
}

Task<Result<bool>> LeaseHolder::renew_lease() {
  const ClusterObserver::StoreSnapshot& snapshot = observer_.get_snapshot();
  const WriteLease lease{snapshot.record->get_epoch_id(), holder_id_, false};
  // The lease counts from before the request, so it ends before any observer of the write thinks so.
  const TimePoint deadline = loop_.get_time() + settings_.write_lease_duration;
  auto task =
      observer_.execute_transaction({{{kRecordKey, snapshot.record_revision}},
                                     {{get_lease_key(identity_.instance), encode_control_value(lease)}}});
  const Result<bool> is_applied = co_await task;
  if (is_applied.value_or(false)) {
    if (!holds_stored_lease()) spdlog::info("acquired the write lease");
    epoch_id_ = lease.epoch_id;
    deadline_ = deadline;
    on_change_();
  }
  co_return is_applied;
}

Task<Result<bool>> LeaseHolder::release_lease() {
  deadline_ = {};
  on_change_();
  // The writer answers after it has processed the state without a lease. A new primary may acknowledge a
  // write as soon as the release is stored, and this instance must not serve a read that misses it.
  const Result<WriterStatus> barrier =
      co_await clients_.send_request(identity_.site, identity_.instance, Service::kWriter, GetWriterStatus{},
                                     settings_.write_lease_duration);
  if (!barrier && barrier.error().code == ErrorCode::kTimeout) co_return tl::unexpected(barrier.error());

  const ClusterObserver::ObservedLease observed = get_own_lease();
  if (observed.lease.holder_id != holder_id_) co_return false;
  const std::string key = get_lease_key(identity_.instance);
  // The condition keeps a delayed release from cancelling a later acquisition.
  auto task = observer_.execute_transaction(
      {{{key, observed.revision}},
       {{key, encode_control_value(WriteLease{observed.lease.epoch_id, holder_id_, true})}}});
  const Result<bool> is_applied = co_await task;
  if (is_applied.value_or(false)) spdlog::info("released the write lease");
  co_return is_applied;
}

}  // namespace redoguard
