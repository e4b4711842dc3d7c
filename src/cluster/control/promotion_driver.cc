#include "cluster/control/promotion_driver.h"

#include <spdlog/spdlog.h>

#include "common/protocol/status_messages.h"

namespace redoguard {
namespace {

// A primary whose storage still shows running instances gets this many lease durations to reach the store.
constexpr int kLivePrimaryLeaseCount = 5;
// Marks a lease that a standby has released after its expiry. That is no sign of a failure of the primary.
constexpr uint64_t kNoHolderId = 0;

}  // namespace

Task<StepResult> PromotionDriver::start_manual_failover(const RoleInputs& inputs,
                                                        const FailoverOptions& options) {
  const ClusterRecord& record = inputs.record;
  const SiteStatus& status = inputs.get_own_status();
  const bool is_opening =
      record.history.back().promotion.storage_start_id == status.storage.view.storage_start_id;
  const bool is_promoted = record.promotion ? record.promotion->target == inputs.site &&
                                                  !(record.is_restart_pending() && options.accepts_data_loss)
                                            : record.configuration.primary_site == inputs.site &&
                                                  (status.is_verified() || is_opening);
  // A promotion that lost the store halfway can only be finished without it.
  const bool has_store_majority =
      context_.observer.get_store_downtime() < 3 * context_.settings.write_lease_duration;
  if (is_promoted && (has_store_majority || record.is_detached || options.sites_off.empty()))
    co_return Duration::zero();
  // An answer from before the operator switched a site off must not contradict the operator.
  const TimePoint now = context_.loop.get_time();
  if (!last_request_time_ || now - *last_request_time_ > context_.settings.peer_timeout)
    first_request_time_ = now;
  last_request_time_ = now;
  if (!context_.observer.are_peers_current() ||
      (!options.sites_off.empty() && !context_.observer.are_peers_polled_since(first_request_time_))) {
    co_return make_error(ErrorCode::kUnavailable, "the other sites have not been polled yet");
  }
  Result<ClusterRecord> next =
      plan_failover(record, inputs.site, inputs.statuses, options, has_store_majority);
  if (!next) co_return tl::unexpected(next.error());
  next->promotion->id = context_.loop.generate_random();
  next->promotion->requested_time = context_.loop.get_wall_time();
  auto task = context_.commit_record(inputs, std::move(*next));
  co_return co_await task;
}

Task<StepResult> PromotionDriver::start_switchover(const RoleInputs& inputs) {
  const ClusterConfiguration& configuration = inputs.record.configuration;
  if (configuration.primary_site == inputs.site || configuration.switchover_target == inputs.site) {
    co_return Duration::zero();
  }
  // The last poll may be from before the primary opened.
  SiteStatuses statuses = inputs.statuses;
  if (const auto primary = statuses.find(configuration.primary_site); primary != statuses.end()) {
    Result<SiteStatus> status =
        co_await context_.clients.fetch_site_status(primary->first, context_.settings.peer_timeout);
    if (status) primary->second = std::move(*status);
  }
  const Result<> readiness = check_switchover(inputs.record, inputs.site, statuses);
  if (!readiness) co_return tl::unexpected(readiness.error());
  // Opens the connections to the primary's writers while they still commit.
  std::ignore = co_await fetch_idle_primary(inputs);
  ClusterRecord next = inputs.record;
  next.configuration.switchover_target = inputs.site;
  auto task = context_.commit_record(inputs, std::move(next));
  co_return co_await task;
}

ClusterRecord PromotionDriver::plan_lossless_promotion(const RoleInputs& inputs, PromotionReason reason) {
  ClusterRecord next = inputs.record;
  next.promotion = Promotion{.id = context_.loop.generate_random(),
                             .target = inputs.site,
                             .reason = reason,
                             .is_lossless = true,
                             .keeps_durable_vector = true,
                             .storage_start_id = inputs.get_own_status().storage.view.storage_start_id,
                             .protection_mode = next.configuration.protection_mode,
                             .requested_time = context_.loop.get_wall_time()};
  return next;
}

// The old process may have shipped frames that this disk lacks and that have not arrived yet. Writing other
// frames at their offsets would give one epoch two histories, so a restarted primary never continues its
// epoch.
Task<StepResult> PromotionDriver::start_restart(const RoleInputs& inputs) {
  if (!context_.observer.are_peers_polled_since(context_.member.get_join_time())) {
    co_return context_.settings.retry_interval;
  }
  SiteStatuses statuses = context_.observer.get_reachable_peers();
  statuses.emplace(inputs.site, inputs.get_own_status());
  const Result<> comparison = check_primary_verification(inputs.record, statuses);
  if (!comparison) co_return tl::unexpected(comparison.error());
  spdlog::info("starting a new epoch after a storage restart");
  auto task = context_.commit_record(inputs, plan_lossless_promotion(inputs, PromotionReason::kRestart));
  co_return co_await task;
}

// The sites' own coordinators make the same change, but a site may have no running instance.
Task<Result<SiteStatuses>> PromotionDriver::fence_other_sites(const RoleInputs& inputs) {
  const ClusterRecord& record = inputs.record;
  const Duration timeout = context_.settings.peer_timeout;
  SiteStatuses statuses;
  statuses.emplace(inputs.site, inputs.get_own_status());
  for (const auto& entry : inputs.statuses) {
    const std::string& site = entry.first;
    if (site == inputs.site) continue;
    Result<SiteStatus> status = co_await context_.clients.fetch_site_status(site, timeout);
    if (!status || status->is_empty() || status->is_foreign_to(record)) continue;
    const bool is_open = status->is_in_epoch_of(record) && status->get_role() != SiteRole::kClosed;
    const uint64_t version = status->control.newest_record->configuration.version;
    if (version > record.configuration.version && !is_dormant_detached_site(*status)) {
      co_return make_error(ErrorCode::kUnavailable, "site {} has a newer configuration record", site);
    }
    if (version < record.configuration.version || is_open) {
      SiteControlState control = status->control;
      control.newest_record = record;
      status = co_await context_.clients.update_site_record(site, *status,
                                                            is_open ? SiteRole::kClosed : status->get_role(),
                                                            status->get_configuration(), control, timeout);
      if (!status)
        co_return make_error(ErrorCode::kUnavailable, "cannot close site {}: {}", site,
                             status.error().message);
    }
    statuses.emplace(site, std::move(*status));
  }
  co_return statuses;
}

// A restarted instance sees its predecessor's lease for the first time, and would wait a whole lease duration
// for a lease that this site has already seen expire.
StoreTransaction PromotionDriver::plan_expired_lease_release(const ClusterRecord& record) const {
  StoreTransaction release;
  if (!record.is_restart_pending() || !context_.is_stored(record) ||
      context_.observer.get_remaining_lease_time() > Duration::zero()) {
    return release;
  }
  const std::vector<ClusterObserver::ObservedLease>& leases = context_.observer.get_snapshot().leases;
  for (uint32_t index = 0; index < leases.size(); ++index) {
    const WriteLease& lease = leases[index].lease;
    if (lease.epoch_id != record.get_epoch_id() || lease.is_released) continue;
    const std::string key = get_lease_key({index + 1});
    // Only this revision is known to have expired.
    release.conditions.push_back({key, leases[index].revision});
    release.writes.push_back({key, encode_control_value(WriteLease{lease.epoch_id, kNoHolderId, true})});
  }
  return release;
}

Task<StepResult> PromotionDriver::monitor_primary(const RoleInputs& inputs) {
  if (StoreTransaction release = plan_expired_lease_release(inputs.record); !release.writes.empty()) {
    auto task = context_.observer.execute_transaction(std::move(release));
    const Result<bool> is_applied = co_await task;
    if (is_applied.value_or(false))
      spdlog::info("released the expired write leases of the restarted primary");
    co_return get_step_result(is_applied);
  }
  const TimePoint now = context_.loop.get_time();
  if (!context_.settings.is_automatic_failover_enabled || inputs.record.is_detached ||
      !check_eligibility(inputs.record, inputs.site, inputs.statuses)) {
    eligible_time_.reset();
    co_return context_.get_idle_delay();
  }
  if (!eligible_time_) eligible_time_ = now;
  const TimePoint eligible_time =
      inputs.get_own_status().is_verified() && context_.member.get_last_view().verification.protection_term ==
                                                   inputs.record.configuration.protection_term
          ? context_.member.get_verification_time()
          : *eligible_time_;
  if (!context_.is_stored(inputs.record)) co_return context_.get_idle_delay();
  const Duration remaining_time = context_.observer.get_remaining_lease_time();
  if (remaining_time > Duration::zero()) co_return std::min(remaining_time, context_.get_idle_delay());
  if (!has_primary_failed(inputs, eligible_time)) co_return context_.get_idle_delay();

  spdlog::warn("starting an automatic failover: site {} has no write lease",
               inputs.record.configuration.primary_site);
  auto task = context_.commit_record(
      inputs, plan_lossless_promotion(inputs, PromotionReason::kAutomaticFailover), true);
  co_return co_await task;
}

// No write lease is held. Safety needs nothing more; the rest avoids needless failovers.
bool PromotionDriver::has_primary_failed(const RoleInputs& inputs, TimePoint eligible_time) const {
  const ClusterObserver& observer = context_.observer;
  const ClusterObserver::StoreSnapshot& snapshot = observer.get_snapshot();
  const Duration lease_duration = context_.settings.write_lease_duration;
  const TimePoint now = context_.loop.get_time();
  if (!observer.are_peers_current()) return false;
  if (inputs.record.promotion && !inputs.record.is_restart_pending() &&
      now - snapshot.record_change_time < context_.settings.switchover_timeout) {
    return false;
  }

  // A primary that has just opened, or whose record has just changed, needs time to acquire its leases.
  const TimePoint observation_start = std::max(eligible_time, snapshot.record_change_time);
  const auto is_just_released = [&](const ClusterObserver::ObservedLease& observed) {
    return observed.lease.epoch_id == inputs.record.get_epoch_id() && observed.lease.is_released &&
           observed.lease.holder_id != kNoHolderId && observed.change_time > observation_start;
  };
  TimePoint activity_time = observation_start;
  for (const auto& observed : snapshot.leases) activity_time = std::max(activity_time, observed.change_time);
  // Leases also expire while the store elects a leader.
  if (std::ranges::none_of(snapshot.leases, is_just_released) &&
      (now - observation_start < lease_duration || observer.get_store_uptime() < lease_duration / 2)) {
    return false;
  }

  const std::string& primary_site = inputs.record.configuration.primary_site;
  const SiteStatus* primary = find_site_status(inputs.statuses, primary_site);
  const bool is_primary_running =
      primary != nullptr && primary->is_open_primary_of(inputs.record) &&
      observer.get_peers().at(primary_site).poll_start_time >= now - lease_duration * 3 / 4 &&
      std::ranges::any_of(primary->storage.view.members, [&](const Assignment& member) {
        const size_t index = member.instance.value - 1;
        return index < snapshot.leases.size() && !is_just_released(snapshot.leases[index]);
      });
  return !is_primary_running || now - activity_time >= kLivePrimaryLeaseCount * lease_duration;
}

// Returns the primary's storage status from a time after which it starts and acknowledges no further commit.
Task<Result<SiteStatus>> PromotionDriver::fetch_idle_primary(const RoleInputs& inputs) {
  const ClusterConfiguration& configuration = inputs.record.configuration;
  const Duration timeout = context_.settings.peer_timeout;
  const auto busy = make_error(ErrorCode::kUnavailable, "the primary is still committing");
  const Result<SiteStatus> before =
      co_await context_.clients.fetch_site_status(configuration.primary_site, timeout);
  if (!before || !before->is_open_primary_of(inputs.record) || before->storage.view.members.empty() ||
      before->get_configuration().version != configuration.version) {
    co_return busy;
  }
  std::vector<Future<Result<WriterStatus>>> requests;
  for (const Assignment& member : before->storage.view.members) {
    requests.push_back(context_.clients.send_request(configuration.primary_site, member.instance,
                                                     Service::kWriter, GetWriterStatus{}, timeout));
  }
  for (const auto& request : requests) {
    const Result<WriterStatus> writer = co_await request;
    if (!writer || writer->configuration_version != configuration.version || !writer->is_idle) co_return busy;
  }
  const Result<SiteStatus> after =
      co_await context_.clients.fetch_site_status(configuration.primary_site, timeout);
  if (!after || after->storage.view.membership_id != before->storage.view.membership_id) co_return busy;
  co_return after;
}

Task<StepResult> PromotionDriver::continue_switchover(const RoleInputs& inputs) {
  const Duration poll_interval = context_.settings.retry_interval / 4;
  const Result<SiteStatus> primary = co_await fetch_idle_primary(inputs);
  if (!primary) co_return poll_interval;
  const Result<SiteStatus> own =
      co_await context_.clients.fetch_site_status(inputs.site, context_.settings.storage_timeout);
  if (!own) co_return tl::unexpected(own.error());
  // Later frames of the primary are heartbeats.
  if (own->get_watermark() < primary->get_durable_vector().get_maximum() ||
      own->storage.view.storage_start_id != inputs.get_own_status().storage.view.storage_start_id) {
    co_return poll_interval;
  }
  auto task = context_.commit_record(inputs, plan_lossless_promotion(inputs, PromotionReason::kSwitchover));
  co_return co_await task;
}

Task<StepResult> PromotionDriver::continue_promotion(const RoleInputs& inputs) {
  const ClusterRecord& record = inputs.record;
  const SiteStatus& status = inputs.get_own_status();
  if (std::exchange(fenced_promotion_id_, record.promotion->id) != record.promotion->id) {
    fenced_time_ = context_.loop.get_wall_time();
  }
  // Closing this site stops the acknowledgements that need it. Reads on the old primary stop only with its
  // leases, and must stop before the new primary acknowledges a write.
  if (!record.is_detached) {
    if (!context_.is_stored(record)) co_return context_.get_idle_delay();
    const Duration remaining_time = context_.observer.get_remaining_lease_time();
    if (remaining_time > Duration::zero()) co_return std::min(remaining_time, context_.get_idle_delay());
  }

  Result<SiteStatuses> statuses = inputs.statuses;
  Result<> validity;
  if (record.is_restart_pending()) {
    statuses = co_await fence_other_sites(inputs);
    if (!statuses) co_return tl::unexpected(statuses.error());
    validity = check_primary_verification(record, *statuses);
  } else if (record.promotion->is_lossless &&
             record.promotion->storage_start_id != status.storage.view.storage_start_id) {
    validity = make_error(ErrorCode::kConflict, "the storage of site {} restarted", inputs.site);
  } else if (!record.promotion->abandons_epochs || !is_deposed(record, inputs.site, *statuses)) {
    validity = check_promotable(record, inputs.site, *statuses);
  }
  if (!validity) {
    if (record.is_detached && record.configuration.primary_site != inputs.site) {
      co_return tl::unexpected(validity.error());
    }
    spdlog::warn("cancelling the promotion: {}", validity.error().message);
    auto task = context_.commit_record(inputs, cancel_role_change(record));
    co_return co_await task;
  }
  ClusterRecord next = begin_epoch(record, context_.identity.sites, *statuses);
  trim_history(next, status, context_.settings.max_epoch_count);
  next.history.back().fenced_time = fenced_time_;
  next.history.back().cut_time = context_.loop.get_wall_time();
  auto task = context_.commit_record(inputs, std::move(next));
  co_return co_await task;
}

}  // namespace redoguard
