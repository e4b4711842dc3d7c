#include "cluster/control/primary_supervisor.h"

#include <spdlog/spdlog.h>

#include "cluster/control/branch_rules.h"
#include "cluster/control/grantor_selection.h"
#include "cluster/control/maintenance_rules.h"
#include "cluster/control/protection_terms.h"
#include "cluster/control/role_rules.h"
#include "common/base/mutation.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

Task<StepResult> PrimarySupervisor::execute_step(const RoleInputs& inputs) {
  if (!inputs.get_own_status().is_verified()) co_return co_await open_site(inputs);
  const ClusterConfiguration& configuration = inputs.record.configuration;
  if (std::exchange(adopted_term_, configuration.protection_term) != configuration.protection_term)
    adoption_time_ = context_.loop.get_time();
  failure_monitor_.observe_step(inputs);
  return_monitor_.observe_step(inputs);
  std::optional<ClusterRecord> next = plan_record_maintenance(inputs);

  if (!next && !inputs.record.promotion &&
      configuration.protection_mode == ProtectionMode::kMaximumAvailability) {
    const bool is_due = co_await is_degradation_change_due(inputs);
    // Storage that has stalled renews no membership. It may be why the standby lacks redo, and a degradation
    // would rule out the failover.
    const bool is_storage_responsive = context_.loop.get_time() - context_.member.get_renewal_time() <
                                       3 * context_.settings.membership_renewal_interval;
    if (is_due && (is_storage_responsive || configuration.is_degraded)) {
      spdlog::warn("maximum availability {} waiting for site {}",
                   configuration.is_degraded ? "resumes" : "stops", configuration.synchronous_site);
      next = inputs.record;
      next->configuration.is_degraded = !configuration.is_degraded;
    }
  }
  // A change of the term was drained for and never stored. A new version rules it out, and ends the drain.
  if (!next && inputs.get_own_status().storage.is_early_shipping_drained && !inputs.record.promotion &&
      configuration.switchover_target.empty() && context_.is_serving(inputs)) {
    next = inputs.record;
  }
  if (!next) co_return context_.get_idle_delay();
  auto task = commit_record(inputs, std::move(*next));
  co_return co_await task;
}

Task<StepResult> PrimarySupervisor::change_protection(const RoleInputs& inputs,
                                                      const ChangeProtection& request) {
  return commit_requested_record(inputs,
                                 plan_protection_change(inputs.record, context_.identity.sites, request.mode,
                                                        request.synchronous_site, request.standby_sites));
}

Task<StepResult> PrimarySupervisor::change_maintenance(const RoleInputs& inputs,
                                                       const ChangeMaintenance& request) {
  return commit_requested_record(inputs,
                                 plan_maintenance_change(inputs.record, context_.identity.sites, request));
}

Task<StepResult> PrimarySupervisor::commit_requested_record(const RoleInputs& inputs,
                                                            Result<ClusterRecord> next) {
  if (!inputs.get_own_status().is_open_primary_of(inputs.record)) {
    co_return make_error(ErrorCode::kUnavailable, "site {} is not an open primary", inputs.site);
  }
  if (!next) co_return tl::unexpected(next.error());
  if (encode_value(*next) == encode_value(inputs.record)) co_return Duration::zero();
  auto task = commit_record(inputs, std::move(*next));
  co_return co_await task;
}

Task<StepResult> PrimarySupervisor::commit_record(const RoleInputs& inputs, ClusterRecord next) {
  next.grantor_start_id = select_grantor(next, inputs.statuses);
  next.isolation_timeout = context_.settings.isolation_timeout;
  return context_.commit_record(inputs, std::move(next));
}

Task<StepResult> PrimarySupervisor::open_site(const RoleInputs& inputs) {
  const SiteStatus& status = inputs.get_own_status();
  const SiteMember& member = context_.member;
  if (member.get_last_view().storage_start_id != status.storage.view.storage_start_id ||
      context_.observer.get_newest_record()->get_id() != inputs.record.get_id()) {
    co_return context_.settings.retry_interval;
  }
  spdlog::info("opening the primary: epoch={}", inputs.record.configuration.epoch);
  const SetSiteVerification request{
      member.get_incarnation(),
      {inputs.record.configuration.protection_term, status.get_durable_vector().get_maximum()}};
  const auto response =
      co_await context_.clients.send_storage_request(inputs.site, request, context_.settings.storage_timeout);
  co_return get_step_result(response);
}

std::optional<ClusterRecord> PrimarySupervisor::plan_record_maintenance(const RoleInputs& inputs) {
  const ClusterRecord& record = inputs.record;
  const TimePoint now = context_.loop.get_time();
  std::optional<ClusterRecord> next;
  if (record.promotion || !record.configuration.switchover_target.empty()) return next;
  if (now >= context_.lease_holder.get_deadline()) return next;

  if (std::exchange(opened_epoch_id_, record.get_epoch_id()) != record.get_epoch_id()) {
    opened_wall_time_ = context_.loop.get_wall_time();
    opened_time_ = now;
    has_recomputed_cut_ = !record.history.back().opened_time;
  }
  // A write would fail, and one that changes the term would suspend early shipping until the store returns.
  if (!record.is_detached && !context_.lease_holder.has_current_key()) return next;
  if (const std::optional<std::string> site = failure_monitor_.find_replacement(inputs)) {
    spdlog::warn("replacing the synchronous standby: site={} previous_site={}", *site,
                 record.configuration.synchronous_site);
    next = plan_standby_return(record, *site);
  } else if (record.is_detached && context_.is_stored(record) && context_.lease_holder.holds_stored_lease()) {
    spdlog::info("etcd holds the configuration record again");
    next = record;
    next->is_detached = false;
  } else if (!record.history.back().opened_time) {
    // The delay keeps this write from failing the first lease acquisitions of the other instances.
    if (now - opened_time_ < context_.settings.write_lease_duration / 2) return next;
    next = plan_standby_change(inputs).value_or(record);
    next->history.back().opened_time = opened_wall_time_;
  } else if (is_mutation_enabled(Mutation::kRecomputeCut) && !record.configuration.cuts.empty() &&
             !std::exchange(has_recomputed_cut_, true)) {
    next = record;
    next->configuration.cuts.back().kept = inputs.get_own_status().get_durable_vector();
  } else {
    next = plan_standby_change(inputs);
    if (!next && (select_grantor(record, inputs.statuses) != record.grantor_start_id ||
                  context_.settings.isolation_timeout != record.isolation_timeout ||
                  needs_branch_update(record, context_.identity.sites)))
      next = record;
  }
  return next;
}

bool PrimarySupervisor::can_retire_terms(const RoleInputs& inputs) const {
  if (is_mutation_enabled(Mutation::kRetireBeforeBarrier)) return true;
  const ClusterConfiguration& configuration = inputs.record.configuration;
  const auto has_passed = [&](const auto& entry) {
    const auto& [site, status] = entry;
    return (configuration.requires_standby() ? site == configuration.synchronous_site
                                             : site != inputs.site) &&
           status.is_in_epoch_of(inputs.record) &&
           status.storage.view.verification.protection_term == configuration.protection_term;
  };
  // An instance that has not seen the term has no membership lease from after its adoption.
  return std::ranges::any_of(inputs.statuses, has_passed) &&
         context_.loop.get_time() - adoption_time_ >=
             failure_timing::add_clock_margin(failure_timing::kMembershipLeaseDuration);
}

std::optional<ClusterRecord> PrimarySupervisor::plan_standby_change(const RoleInputs& inputs) const {
  const ClusterRecord& record = inputs.record;
  const ClusterConfiguration& configuration = record.configuration;
  std::optional<ClusterRecord> next = return_monitor_.plan_return(inputs);
  if (next) return next;
  const bool is_confirmation_due =
      has_ended_live_term(record) ||
      (record.allows_unlisted_standby && has_listed_standby(record) && configuration.requires_standby());
  if (is_confirmation_due && !return_monitor_.is_apply_check_pending() && can_retire_terms(inputs))
    return confirm_synchronous_standby(record);
  if (!record.allows_unlisted_standby || configuration.protection_mode == ProtectionMode::kMaximumPerformance)
    return next;
  const SiteStatus* standby = find_site_status(inputs.statuses, configuration.synchronous_site);
  // It has passed its barrier, and waits only for the confirmation.
  if (standby != nullptr && has_listed_standby(record) && !return_monitor_.is_apply_check_pending() &&
      standby->storage.view.verification.protection_term == configuration.protection_term) {
    return next;
  }
  if (standby != nullptr && return_monitor_.is_barrier_expected()) return next;
  if (const auto site = find_better_standby(record, context_.identity.sites, inputs.statuses)) {
    spdlog::warn("site {} replaces site {}, which has not caught up, as the synchronous standby", *site,
                 configuration.synchronous_site);
    next = record;
    next->configuration.synchronous_site = *site;
  }
  return next;
}

Task<bool> PrimarySupervisor::is_degradation_change_due(const RoleInputs& inputs) {
  const ClusterConfiguration& configuration = inputs.record.configuration;
  const Duration timeout = context_.settings.downgrade_timeout;
  const Result<WriterStatus> writer = co_await context_.clients.send_request(
      context_.identity.site, context_.identity.instance, Service::kLog, GetWriterStatus{}, timeout);
  const TimePoint now = context_.loop.get_time();
  const bool is_continuous =
      std::exchange(observed_term_, configuration.protection_term) == configuration.protection_term &&
      now - last_sample_time_ < timeout;
  last_sample_time_ = now;
  if (!is_continuous) mismatch_start_time_.reset();
  if (!writer || writer->configuration_version != configuration.version) co_return false;
  const auto link =
      std::ranges::find(writer->links, configuration.synchronous_site, &StandbyLinkStatus::site);
  if (link == writer->links.end()) co_return false;

  // A stream's lag is the time that it takes to reach an SCN that was durable on the primary at the start.
  // A degradation for the primary's own pending writes would rule out the failover from its hanging disk.
  Duration lag = std::max(link->silence, link->apply_stall_time);
  for (StreamIndex stream = 0; stream < configuration.stream_count; ++stream) {
    CatchUpTarget& target = catch_up_targets_[stream];
    if (!is_continuous || link->durable[stream] >= target.scn)
      target = {inputs.get_own_status().get_watermark(), now};
    if (link->durable[stream] >= target.scn) continue;
    // The transfer of one large frame is no failure, but commits that have stopped waiting stay that way.
    const bool counts_large_frames =
        !configuration.is_degraded && stream < link->large_frame_idle_times.size();
    const Duration idle_time = counts_large_frames ? link->large_frame_idle_times[stream] : Duration::max();
    // Bytes that arrived during a stall were no progress, also if the standby has become silent since.
    const Duration stall_time = link->apply_stall_time + link->silence;
    lag = std::max(lag, std::min(now - target.start_time, std::max(idle_time, stall_time)));
  }
  const bool admits_commits = link->is_protecting && !link->is_backlog_full;
  if (!configuration.is_degraded && is_continuous && mismatch_start_time_ && lag >= timeout &&
      now - opened_time_ >= timeout) {
    co_return true;
  }
  const bool is_healthy = admits_commits && !link->needs_seed && lag < timeout / 2;
  if (is_healthy != configuration.is_degraded) {
    mismatch_start_time_.reset();
    co_return false;
  }
  if (!mismatch_start_time_) mismatch_start_time_ = now;
  co_return now - *mismatch_start_time_ >= timeout && (configuration.is_degraded || !admits_commits);
}

}  // namespace redoguard
