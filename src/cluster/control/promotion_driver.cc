#include "cluster/control/promotion_driver.h"

#include <spdlog/spdlog.h>

#include "cluster/control/tail_copier.h"
#include "common/base/mutation.h"
#include "common/protocol/early_shipping_messages.h"
#include "common/protocol/stream_positions.h"

namespace redoguard {
namespace {

// A primary whose storage still shows running instances gets this many lease durations to reach the store.
constexpr int kLivePrimaryLeaseCount = 5;
// Marks a lease that a standby has released after its expiry. That is no sign of a failure of the primary.
constexpr uint64_t kNoHolderId = 0;
// A command repeats its request much more often, even while a site does not answer it.
constexpr Duration kConfirmationLifetime = 3s;

bool is_undecided(const Result<>& outcome) {
  return !outcome && outcome.error().code == ErrorCode::kUnavailable;
}

std::vector<std::string> list_other_sites(const RoleInputs& inputs) {
  std::vector<std::string> sites;
  for (const auto& [site, status] : inputs.statuses) {
    if (site != inputs.site) sites.push_back(site);
  }
  return sites;
}

void add_unknown_records(RoleInputs& inputs, const StartFailover& request) {
  for (const ClusterRecord& record : request.unknown_records) {
    if (is_record_valid(record) && !includes_record(inputs.record, record)) inputs.forks.push_back(record);
  }
}

bool has_statement(const FailoverOptions& options) {
  return !options.sites_off.empty() || !options.storage_off_sites.empty();
}

}  // namespace

bool PromotionDriver::is_promoted(const RoleInputs& inputs, const FailoverOptions& options) const {
  const ClusterRecord& record = inputs.record;
  const Promotion& promotion = record.promotion ? *record.promotion : record.history.back().promotion;
  if (promotion.target != inputs.site ||
      promotion.storage_start_id != inputs.get_own_status().storage.view.storage_start_id ||
      (record.is_restart_pending() && options.accepts_data_loss) ||
      (!inputs.forks.empty() && !context_.is_serving(inputs))) {
    return false;
  }
  // A promotion that lost the store or another site halfway can only be finished without it.
  if (record.is_detached) return !record.promotion || promotion.sites_off == options.sites_off;
  return options.sites_off.empty() || context_.is_store_usable();
}

PromotionEvidence PromotionDriver::collect_evidence(const RoleInputs& inputs, const SiteStatuses& statuses) {
  return {inputs.record,
          context_.identity.sites,
          statuses,
          inputs.forks,
          confirmer_.collect_confirmations(inputs.record, statuses),
          context_.is_store_usable()};
}

Result<ClusterRecord> PromotionDriver::plan_requested_failover(const RoleInputs& inputs,
                                                               const StartFailover& request) {
  // An answer from before the operator switched a site off must not contradict the operator.
  const TimePoint now = context_.loop.get_time();
  const std::pair statement(request.options.sites_off, request.options.storage_off_sites);
  const bool is_new_statement = std::exchange(requested_statement_, statement) != statement;
  if (is_new_statement || !last_request_time_ || now - *last_request_time_ > context_.settings.peer_timeout)
    first_request_time_ = now;
  last_request_time_ = now;
  // A request until then continues the series, and its statement counts from first_request_time_.
  if (has_statement(request.options))
    context_.observer.record_pending_statement(now + context_.settings.peer_timeout);
  if (!context_.observer.are_peers_current() ||
      (has_statement(request.options) && !context_.observer.are_peers_polled_since(first_request_time_))) {
    return make_error(ErrorCode::kUnavailable, "the other sites have not been polled yet");
  }
  for (const ClusterRecord& record : request.unknown_records) {
    if (context_.is_store_usable() && !record.is_detached && record.get_id() != inputs.record.get_id() &&
        record.is_in_lineage(inputs.record.get_id())) {
      return make_error(ErrorCode::kUnavailable, "site {} has not read configuration version {} from etcd",
                        inputs.site, record.configuration.version);
    }
  }
  Result<ClusterRecord> next =
      plan_manual_failover(collect_evidence(inputs, inputs.statuses), inputs.site, request.options);
  if (!next) return next;
  for (const std::string& site : request.verified_sites) {
    // The cut would not wait until this site is fenced.
    if (next->is_detached && std::ranges::count(context_.identity.sites, site, &SiteTopology::name) == 0) {
      return make_error(ErrorCode::kConflict,
                        "the configuration of site {} does not list site {}; switch that site off and name "
                        "it in --sites-off",
                        inputs.site, site);
    }
  }
  next->promotion->id = context_.loop.generate_random();
  grant_fence_.record_statement(next->promotion->id, first_request_time_);
  next->promotion->requested_time = context_.loop.get_wall_time();
  return next;
}

Task<StepResult> PromotionDriver::start_manual_failover(RoleInputs inputs, const StartFailover& request) {
  add_unknown_records(inputs, request);
  if (is_promoted(inputs, request.options)) {
    if (has_statement(request.options)) context_.observer.record_statement();
    confirmation_ = {request.promotion_id, request.fenced_sites, context_.loop.get_time()};
    co_return Duration::zero();
  }
  // The promotion was cancelled, which the command reports once it has read the site record again.
  if (request.promotion_id != 0 && inputs.record.get_next_primary() != inputs.site)
    co_return Duration::zero();
  Result<ClusterRecord> next = plan_requested_failover(inputs, request);
  if (!next) co_return tl::unexpected(next.error());
  if (has_statement(request.options)) context_.observer.record_statement();
  auto task = context_.commit_record(inputs, std::move(*next));
  co_return co_await task;
}

Task<Result<EpochRecord>> PromotionDriver::preview_manual_failover(RoleInputs inputs,
                                                                   const StartFailover& request) {
  add_unknown_records(inputs, request);
  Result<ClusterRecord> next = inputs.record;
  if (!is_promoted(inputs, request.options)) next = plan_requested_failover(inputs, request);
  if (!next) co_return tl::unexpected(next.error());
  if (next->is_restart_pending())
    co_return make_error(ErrorCode::kUnavailable, "site {} is restarting", inputs.site);
  if (!next->is_detached) {
    // is_store_usable stays true for a while after the store has failed.
    StoreTransaction poll;
    auto task = context_.observer.execute_transaction(std::move(poll));
    const Result<bool> response = co_await task;
    if (!response) co_return make_error(ErrorCode::kUnavailable, "{}", response.error().message);
  }
  if (!next->promotion) co_return next->history.back();
  co_return plan_epoch(*next, inputs.statuses).history.back();
}

Task<StepResult> PromotionDriver::start_switchover(const RoleInputs& inputs, bool is_dry_run) {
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
  // fetch_final_scn needs every writer, and commits would wait for a silent one until the cancellation.
  const Result<std::vector<WriterStatus>> writers =
      co_await fetch_writer_statuses(configuration.primary_site, statuses.at(configuration.primary_site));
  if (!writers || is_dry_run) co_return get_step_result(writers);
  ClusterRecord next = inputs.record;
  next.configuration.switchover_target = inputs.site;
  auto task = context_.commit_record(inputs, std::move(next));
  co_return co_await task;
}

ClusterRecord PromotionDriver::plan_lossless_promotion(const RoleInputs& inputs, PromotionReason reason) {
  ClusterRecord next = inputs.record;
  next.storage_off_sites.clear();
  next.promotion = Promotion{.id = context_.loop.generate_random(),
                             .target = inputs.site,
                             .reason = reason,
                             .is_lossless = true,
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
  const Result<> disk = check_disk_current(inputs.record, inputs.site, inputs.statuses);
  if (!disk) co_return tl::unexpected(disk.error());
  const PromotionEvidence evidence = collect_evidence(inputs, inputs.statuses);
  const Result<> verdict = check_lossless_promotion(evidence, inputs.site, PromotionReason::kRestart);
  if (!verdict) co_return add_promotion_advice(evidence, inputs.site, verdict.error());
  spdlog::info("starting a new epoch after a storage restart");
  auto task = context_.commit_record(inputs, plan_lossless_promotion(inputs, PromotionReason::kRestart));
  co_return co_await task;
}

// The sites' own coordinators make the same change, but a site may have no running instance.
Task<Result<SiteStatuses>> PromotionDriver::fence_sites(const RoleInputs& inputs,
                                                        std::vector<std::string> sites) {
  SiteStatuses statuses;
  statuses.emplace(inputs.site, inputs.get_own_status());
  for (const std::string& site : sites) {
    Result<std::optional<SiteStatus>> status =
        co_await context_.clients.fence_site(site, inputs.record, context_.settings.peer_timeout);
    if (!status) co_return tl::unexpected(status.error());
    if (!*status) continue;
    (*status)->round_trip = context_.observer.get_peers().at(site).round_trip;
    statuses.emplace(site, std::move(**status));
  }
  co_return statuses;
}

Task<Result<SiteStatuses>> PromotionDriver::fence_consulted_sites(const RoleInputs& inputs) {
  const std::vector<SiteTopology>& sites = context_.identity.sites;
  const std::vector<std::string> consulted_sites =
      list_consulted_sites(inputs.record, sites, inputs.statuses, inputs.site);
  const Result<SiteStatuses> statuses = co_await fence_sites(inputs, consulted_sites);
  if (!statuses || !plan_recovery(inputs.record, sites, *statuses, inputs.site).compares_all_sites)
    co_return statuses;
  // Otherwise a site could get an old disk after its fence, and the only copy of a commit before the next
  // one.
  for (const auto& entry : *statuses) {
    const Result<SiteStatus> status =
        co_await context_.clients.fetch_site_status(entry.first, context_.settings.peer_timeout);
    if (!status || status->storage.view.storage_start_id != entry.second.storage.view.storage_start_id)
      co_return make_error(ErrorCode::kUnavailable,
                           "the storage of site {} stopped during the comparison of disks", entry.first);
  }
  co_return statuses;
}

Result<> PromotionDriver::check_all_sites_fenced(const Promotion& promotion,
                                                 const SiteStatuses& statuses) const {
  // After the command, a named site may have opened on the evidence of a site that has since lost its disk.
  const bool is_command_running = confirmation_.promotion_id == promotion.id &&
                                  context_.loop.get_time() - confirmation_.time < kConfirmationLifetime;
  for (const SiteTopology& site : context_.identity.sites) {
    if (site.name == promotion.target || std::ranges::count(promotion.sites_off, site.name) != 0) continue;
    if (is_command_running &&
        (statuses.contains(site.name) || std::ranges::count(confirmation_.fenced_sites, site.name) != 0))
      continue;
    return make_error(
        ErrorCode::kUnavailable,
        "site {0} has not learned of the promotion of site {1}; repeat the failover command on a "
        "machine that reaches site {0}, or switch that site off and name it in --sites-off",
        site.name, promotion.target);
  }
  return {};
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
    if (lease.is_released) continue;
    const std::string key = get_lease_key({index + 1});
    // Only this revision is known to have expired.
    release.conditions.push_back({key, leases[index].revision});
    release.writes.push_back({key, encode_control_value(WriteLease{lease.epoch_id, kNoHolderId, true})});
  }
  return release;
}

void PromotionDriver::record_tail_times(const SiteStatus& status) {
  for (StreamIndex stream = 0; stream < status.storage.streams.size(); ++stream)
    tail_times_[stream].set_time(status.storage.streams[stream].tail.time, context_.loop.get_time());
}

ClusterRecord PromotionDriver::plan_epoch(const ClusterRecord& record, const SiteStatuses& statuses) {
  ClusterRecord next =
      begin_epoch(record, context_.identity.sites, statuses,
                  context_.observer.get_snapshot().restored_epoch_id == record.get_epoch_id());
  const SiteStatus& status = statuses.at(next.configuration.primary_site);
  record_tail_times(status);
  const TimePoint now = context_.loop.get_time();
  WallTime& time = next.history.back().complete_time;
  time = std::min(
      time, tail_times_[status.get_limiting_stream()].get_valid_time(now, context_.loop.get_wall_time()));
  return next;
}

Task<StepResult> PromotionDriver::monitor_primary(const RoleInputs& inputs) {
  record_tail_times(inputs.get_own_status());
  if (StoreTransaction release = plan_expired_lease_release(inputs.record); !release.writes.empty()) {
    auto task = context_.observer.execute_transaction(std::move(release));
    const Result<bool> is_applied = co_await task;
    if (is_applied.value_or(false))
      spdlog::info("released the expired write leases of the restarted primary");
    co_return get_step_result(is_applied);
  }
  const TimePoint now = context_.loop.get_time();
  if (!context_.settings.is_automatic_failover_enabled || inputs.record.is_detached ||
      inputs.site == inputs.record.configuration.primary_site ||
      !plan_recovery(inputs.record, context_.identity.sites, inputs.statuses, inputs.site).completeness) {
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
  const Result<WriteGrantAge> grant = co_await context_.clients.send_storage_request(
      inputs.site, GetWriteGrantAge{}, context_.settings.storage_timeout);
  if (!grant) co_return get_step_result(grant);
  // The snapshot may have changed meanwhile.
  if (context_.observer.get_remaining_lease_time() > Duration::zero())
    co_return context_.settings.retry_interval;
  if (!has_primary_failed(inputs, eligible_time, grant->age)) {
    const Duration timeout = context_.settings.failover_timeout;
    co_return grant->age < timeout ? std::min(timeout - grant->age, context_.get_idle_delay())
                                   : context_.settings.retry_interval;
  }
  // The eligibility of a restarted site rests on the tails of the others, which must not be outdated.
  if (!inputs.get_own_status().is_verified() && !context_.observer.are_peers_polled_since(eligible_time)) {
    co_return context_.get_idle_delay();
  }
  const PromotionEvidence evidence = collect_evidence(inputs, inputs.statuses);
  const Result<> verdict =
      check_lossless_promotion(evidence, inputs.site, PromotionReason::kAutomaticFailover);
  if (!verdict) co_return add_promotion_advice(evidence, inputs.site, verdict.error());

  spdlog::warn("starting an automatic failover: site {} has no write lease",
               inputs.record.configuration.primary_site);
  auto task = context_.commit_record(
      inputs, plan_lossless_promotion(inputs, PromotionReason::kAutomaticFailover), true);
  co_return co_await task;
}

bool PromotionDriver::has_recent_poll(const std::string& site) const {
  return context_.observer.get_peers().at(site).poll_start_time >=
         context_.loop.get_time() -
             std::min(context_.settings.write_lease_duration, context_.settings.failover_timeout) * 3 / 4;
}

// No write lease is held in the store. Safety needs nothing more; the rest avoids needless failovers.
bool PromotionDriver::has_primary_failed(const RoleInputs& inputs, TimePoint eligible_time,
                                         Duration grant_age) const {
  const ClusterObserver& observer = context_.observer;
  const ClusterObserver::StoreSnapshot& snapshot = observer.get_snapshot();
  const Duration lease_duration = context_.settings.write_lease_duration;
  const TimePoint now = context_.loop.get_time();
  if (!observer.are_peers_current() || grant_age < kWriteGrantWaitTime) return false;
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
  // Leases also expire while the store elects a leader, and grants during a short stall.
  if (std::ranges::none_of(snapshot.leases, is_just_released) &&
      (now - observation_start < lease_duration || grant_age < context_.settings.failover_timeout ||
       observer.get_store_uptime() < lease_duration / 2)) {
    return false;
  }

  const std::string& primary_site = inputs.record.configuration.primary_site;
  const SiteStatus* primary = find_site_status(inputs.statuses, primary_site);
  const bool is_primary_running =
      primary != nullptr && primary->is_open_primary_of(inputs.record) && has_recent_poll(primary_site) &&
      std::ranges::any_of(primary->storage.view.members, [&](const Assignment& member) {
        const size_t index = member.instance.value - 1;
        return index < snapshot.leases.size() && !is_just_released(snapshot.leases[index]);
      });
  return !is_primary_running || now - activity_time >= kLivePrimaryLeaseCount * lease_duration;
}

Task<Result<std::vector<WriterStatus>>> PromotionDriver::fetch_writer_statuses(const std::string& site,
                                                                               const SiteStatus& primary) {
  std::map<InstanceId, Future<Result<WriterStatus>>> requests;
  for (const Assignment& member : primary.storage.view.members) {
    requests.emplace(member.instance,
                     context_.clients.send_request(site, member.instance, Service::kLog, GetWriterStatus{},
                                                   context_.settings.peer_timeout));
  }
  std::vector<WriterStatus> writers;
  for (const auto& entry : requests) {
    const auto& request = entry.second;
    Result<WriterStatus> writer = co_await request;
    if (!writer) {
      co_return make_error(ErrorCode::kUnavailable, "site {} gets no status from instance {}.{}: {}",
                           context_.identity.site, site, entry.first, writer.error().message);
    }
    writers.push_back(std::move(*writer));
  }
  co_return writers;
}

// Returns the highest SCN that the primary has issued, once it starts no further commit. The durable tails
// are not enough: a commit that timed out with its append pending can still become durable and be read.
Task<Result<Scn>> PromotionDriver::fetch_final_scn(const RoleInputs& inputs) {
  const ClusterConfiguration& configuration = inputs.record.configuration;
  const Duration timeout = context_.settings.peer_timeout;
  const auto busy = make_error(ErrorCode::kUnavailable, "the primary is still committing");
  const Result<SiteStatus> before =
      co_await context_.clients.fetch_site_status(configuration.primary_site, timeout);
  if (!before || !before->is_open_primary_of(inputs.record) || before->storage.view.members.empty() ||
      before->get_configuration().version != configuration.version) {
    co_return busy;
  }
  const Result<std::vector<WriterStatus>> writers =
      co_await fetch_writer_statuses(configuration.primary_site, *before);
  if (!writers) co_return tl::unexpected(writers.error());
  Scn final_scn;
  for (const WriterStatus& writer : *writers) {
    // A writer opens only after the pending appends of evicted members have ended.
    if (writer.configuration_version != configuration.version || !writer.is_open || !writer.is_idle)
      co_return busy;
    final_scn = std::max(final_scn, writer.last_commit_scn);
  }
  const Result<SiteStatus> after =
      co_await context_.clients.fetch_site_status(configuration.primary_site, timeout);
  if (!after || after->storage.view.membership_id != before->storage.view.membership_id) co_return busy;
  // The target may hold frames that the primary has not flushed, and would reveal them with a single copy.
  if (after->get_watermark() < final_scn) co_return busy;
  co_return std::max(final_scn, after->get_durable_vector().get_maximum());
}

Task<StepResult> PromotionDriver::continue_switchover(const RoleInputs& inputs) {
  const Duration poll_interval = context_.settings.retry_interval / 4;
  const Result<Scn> final_scn = co_await fetch_final_scn(inputs);
  if (!final_scn) co_return poll_interval;
  const Result<SiteStatus> own =
      co_await context_.clients.fetch_site_status(inputs.site, context_.settings.storage_timeout);
  if (!own) co_return tl::unexpected(own.error());
  // Later frames of the primary are heartbeats.
  if (own->get_watermark() < *final_scn ||
      own->storage.view.storage_start_id != inputs.get_own_status().storage.view.storage_start_id) {
    co_return poll_interval;
  }
  auto task = context_.commit_record(inputs, plan_lossless_promotion(inputs, PromotionReason::kSwitchover));
  co_return co_await task;
}

Task<StepResult> PromotionDriver::copy_tails(const RoleInputs& inputs, std::string source_site,
                                             const SiteStatus& source) {
  const Result<> outcome = co_await copy_site_tails(context_, inputs, source_site, source);
  if (outcome) co_return Duration::zero();
  const Error failure{ErrorCode::kUnavailable, fmt::format("cannot copy the redo that only site {} holds: {}",
                                                           source_site, outcome.error().message)};
  if (inputs.record.is_restart_pending())
    co_return add_promotion_advice(collect_evidence(inputs, inputs.statuses), inputs.site, failure);
  if (inputs.record.promotion->is_lossless) co_return co_await cancel_promotion(inputs, failure);
  spdlog::warn("{}", failure.message);
  uncopied_promotion_id_ = inputs.record.promotion->id;
  co_return Duration::zero();
}

Task<StepResult> PromotionDriver::cancel_promotion(const RoleInputs& inputs, Error cause) {
  if (inputs.record.is_detached && inputs.record.configuration.primary_site != inputs.site)
    co_return tl::unexpected(std::move(cause));
  spdlog::warn("cancelling the promotion: {}", cause.message);
  auto task = context_.commit_record(inputs, cancel_role_change(inputs.record));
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
  if (!record.is_detached && !context_.is_stored(record)) co_return context_.get_idle_delay();
  const Result<Duration> grant_time = co_await grant_fence_.fence_live_terms(inputs);
  if (!grant_time && grant_time.error().code == ErrorCode::kConflict && context_.observer.are_peers_current())
    co_return co_await cancel_promotion(inputs, grant_time.error());
  if (grant_time != Duration::zero())
    co_return grant_time.map(
        [&](Duration time) { return std::min(time, context_.settings.retry_interval / 4); });
  if (!record.is_detached) {
    if (!context_.is_stored(record)) co_return context_.get_idle_delay();
    const Duration remaining_time = context_.observer.get_remaining_lease_time();
    if (remaining_time > Duration::zero()) co_return std::min(remaining_time, context_.get_idle_delay());
  }

  const Promotion& promotion = *record.promotion;
  // A switchover has shown before its start that this site holds all redo.
  const bool needs_sources = promotion.is_lossless && promotion.reason != PromotionReason::kSwitchover;
  Result<SiteStatuses> statuses = inputs.statuses;
  Result<> validity;
  if (!record.is_restart_pending() && promotion.storage_start_id != status.storage.view.storage_start_id) {
    // The disk may be old, and another site may have been promoted since the operator's statement.
    validity = add_promotion_advice(
        collect_evidence(inputs, inputs.statuses), inputs.site,
        {ErrorCode::kConflict, fmt::format("the storage of site {} restarted", inputs.site)});
  } else if (needs_sources) {
    statuses = co_await fence_consulted_sites(inputs);
    if (!statuses) co_return tl::unexpected(statuses.error());
    const RecoveryPlan plan = plan_recovery(record, context_.identity.sites, *statuses, inputs.site);
    validity =
        record.is_restart_pending() || plan.compares_all_sites
            ? check_lossless_promotion(collect_evidence(inputs, *statuses), inputs.site, promotion.reason)
            : plan.completeness;
    if (is_undecided(validity)) co_return get_step_result(validity);
    if (!validity && !context_.observer.are_peers_current()) co_return context_.settings.retry_interval;
  } else if (!promotion.abandons_epochs || !is_deposed(record, inputs.site, *statuses)) {
    validity = check_promotable(record, inputs.site, *statuses);
  }
  if (!validity) co_return co_await cancel_promotion(inputs, validity.error());
  if (needs_sources ||
      (inputs.site == record.configuration.primary_site && uncopied_promotion_id_ != promotion.id)) {
    const RecoveryPlan plan = plan_recovery(record, context_.identity.sites, *statuses, inputs.site);
    for (const std::string& site : plan.sources) {
      const SiteStatus& source = statuses->at(site);
      if (!has_reached_offsets(status.get_tails(), source.get_tails()) &&
          !is_mutation_enabled(Mutation::kRestartWithoutTailCopy))
        co_return co_await copy_tails(inputs, site, source);
    }
  }
  // The other sites are candidates for the next synchronous standby.
  if (!record.is_restart_pending()) statuses->insert(inputs.statuses.begin(), inputs.statuses.end());
  if (record.is_detached && !record.is_restart_pending()) {
    // A running site that missed this promotion would later count as evidence that there was none.
    const std::vector<std::string> other_sites = list_other_sites(inputs);
    statuses = co_await fence_sites(inputs, other_sites);
    if (!statuses) co_return tl::unexpected(statuses.error());
    const Result<> fence = check_all_sites_fenced(promotion, *statuses);
    if (!fence) co_return get_step_result(fence);
  }
  if (status.get_configuration().synchronous_site == inputs.site) {
    const GetPrimaryVector request{status.control.epoch_ids.back()};
    const Result<ScnVector> reported = co_await context_.clients.send_request(
        inputs.site, {}, Service::kIngest, request, failure_timing::kReconfigurationTime);
    // Without an answer, more reads wait for the next standby.
    statuses->at(inputs.site).reported_primary_vector = reported.value_or(ScnVector{});
  }
  // The leases of a silent site can end before its poll times out, and commits would then wait for that site.
  if (const std::string& primary = record.configuration.primary_site;
      primary != inputs.site && statuses->contains(primary) && !has_recent_poll(primary))
    statuses->erase(primary);
  ClusterRecord next = plan_epoch(record, *statuses);
  trim_history(next, status, context_.settings.max_epoch_count);
  next.history.back().fenced_time = fenced_time_;
  next.history.back().cut_time = context_.loop.get_wall_time();
  auto task = context_.commit_record(inputs, std::move(next));
  co_return co_await task;
}

}  // namespace redoguard
