#include "cluster/control/standby_return_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/control/messages.h"
#include "cluster/control/standby_selection.h"
#include "common/protocol/probe_messages.h"
#include "common/protocol/status_messages.h"

namespace redoguard {
namespace {

// Commits wait for about the transport lag when the standby changes, and are paced by the apply backlog.
constexpr Duration kMaxTransportLag = 100ms;
constexpr Duration kMaxApplyBacklogTime = 200ms;
constexpr Duration kMaxSampleAge = 500ms;
constexpr Duration kBarrierTimeout = 1s;
constexpr Duration kStallDetectionTime =
    failure_timing::kLoopStallTimeout + 2 * failure_timing::kLoopCheckInterval;
// The required stable period doubles after each return that is undone within kLastingReturnDuration.
constexpr Duration kLastingReturnDuration = 60s;
constexpr int kMaxDoublingCount = 7;

static_assert(kBarrierTimeout < failure_timing::kOutageTimeout);

// A distant site that keeps up can exceed kMaxTransportLag, and would then never count as stable.
Duration get_max_transport_lag(Duration round_trip) {
  return std::clamp(5 * round_trip, kMaxTransportLag, 2 * kMaxTransportLag);
}

}  // namespace

void StandbyReturnMonitor::observe_step(const RoleInputs& inputs) {
  const ClusterRecord& record = inputs.record;
  if (std::exchange(epoch_id_, record.get_epoch_id()) != record.get_epoch_id()) {
    return_count_ = 0;
    barrier_deadline_ = {};
    preferred_site_.clear();
  }
  const std::string previous_site = std::exchange(preferred_site_, select_preferred_site(inputs));
  if (!is_standby_return_pending(record) && context_.loop.get_time() - return_time_ > kLastingReturnDuration)
    return_count_ = 0;
  if (preferred_site_ != previous_site) {
    period_.reset();
    selection_time_ = context_.loop.get_time();
  }
  if (!preferred_site_.empty() && !std::exchange(is_sampling_, true))
    tasks_.start_task(sample_standby(inputs));
  if (!previous_site.empty() && record.configuration.synchronous_site == previous_site) {
    spdlog::info("the preferred site is the synchronous standby again: site={}", previous_site);
    return_time_ = context_.loop.get_time();
    barrier_deadline_ = context_.loop.get_time() + kBarrierTimeout;
    apply_check_ =
        ApplyCheck{record.configuration.protection_term, context_.loop.get_time() + kStallDetectionTime};
    ++return_count_;
  }
  if (apply_check_ && apply_check_->protection_term != record.configuration.protection_term)
    apply_check_.reset();
  const SiteStatus* standby = find_site_status(inputs.statuses, record.configuration.synchronous_site);
  if (!apply_check_ || standby == nullptr ||
      standby->storage.view.verification.protection_term != apply_check_->protection_term) {
    return;
  }
  if (!apply_check_->required_scn) apply_check_->required_scn = inputs.get_own_status().get_watermark();
  if (!std::exchange(is_sampling_, true))
    tasks_.start_task(sample_apply_progress(record.configuration.synchronous_site, standby->storage.view));
}

std::string StandbyReturnMonitor::select_preferred_site(const RoleInputs& inputs) {
  const std::vector<std::string> sites = list_preferred_standbys(inputs.record, inputs.statuses);
  if (sites.size() < 2 || preferred_site_.empty()) {
    skipped_site_count_ = 0;
  } else if (!period_ &&
             context_.loop.get_time() - selection_time_ > context_.settings.standby_stability_duration) {
    ++skipped_site_count_;
  }
  return sites.empty() ? std::string() : sites[skipped_site_count_ % sites.size()];
}

std::optional<ClusterRecord> StandbyReturnMonitor::plan_return(const RoleInputs& inputs) const {
  const Duration required_duration =
      context_.settings.standby_stability_duration * (1 << std::min(return_count_, kMaxDoublingCount));
  if (preferred_site_.empty() || !has_recent_sample() ||
      period_->protection_term != inputs.record.configuration.protection_term ||
      period_->end_time - period_->start_time < required_duration) {
    return std::nullopt;
  }
  return plan_standby_return(inputs.record, preferred_site_);
}

bool StandbyReturnMonitor::has_recent_sample() const {
  return period_ && context_.loop.get_time() - period_->end_time <= kMaxSampleAge;
}

Task<> StandbyReturnMonitor::sample_standby(RoleInputs inputs) {
  const std::string site = preferred_site_;
  std::optional<SiteView> view = co_await fetch_view_if_current(inputs, site);
  const bool is_healthy = co_await is_primary_healthy();
  is_sampling_ = false;
  const TimePoint now = context_.loop.get_time();
  const uint64_t protection_term = inputs.record.configuration.protection_term;
  if (!view || !is_healthy || site != preferred_site_) {
    period_.reset();
  } else if (has_recent_sample() && period_->protection_term == protection_term &&
             period_->view.storage_start_id == view->storage_start_id &&
             period_->view.membership_id == view->membership_id) {
    period_->end_time = now;
  } else {
    period_ = StablePeriod{protection_term, std::move(*view), now, now};
  }
}

Task<> StandbyReturnMonitor::sample_apply_progress(std::string site, SiteView view) {
  const TimePoint start_time = context_.loop.get_time();
  const std::optional<ApplierStatus> applier = co_await fetch_applier_if_healthy(site, view);
  is_sampling_ = false;
  if (!apply_check_ || apply_check_->protection_term != view.verification.protection_term) co_return;
  if (!applier) {
    barrier_deadline_ = {};
    co_return;
  }
  const Scn published_scn = applier->progress.published_scn;
  const bool is_current = published_scn >= apply_check_->required_scn;
  const bool has_advanced =
      published_scn > std::exchange(apply_check_->published_scn, published_scn).value_or(kMaxScn);
  if (is_current || has_advanced) barrier_deadline_ = context_.loop.get_time() + kBarrierTimeout;
  if (is_current && start_time >= apply_check_->min_end_time) apply_check_.reset();
}

Task<std::optional<ApplierStatus>> StandbyReturnMonitor::fetch_applier_if_healthy(const std::string& site,
                                                                                  const SiteView& view) {
  const auto probe = context_.clients.send_storage_request(site, ProbeDataFiles{}, kMaxSampleAge);
  const auto agent_response = context_.clients.send_request(site, view.applier.instance, Service::kAgent,
                                                            GetAgentStatus{}, kMaxSampleAge);
  const Result<ApplierStatus> applier = co_await context_.clients.send_request(
      site, view.applier.instance, Service::kApplier, GetApplierStatus{}, kMaxSampleAge);
  const Result<AgentStatus> agent = co_await agent_response;
  const Result<EmptyResponse> page_read = co_await probe;
  if (!applier || !applier->failure.empty() || !agent || !agent->instance_fault.empty() || !page_read)
    co_return std::nullopt;
  co_return *applier;
}

Task<bool> StandbyReturnMonitor::is_primary_healthy() {
  const InstanceIdentity& identity = context_.identity;
  const auto probe = context_.clients.send_storage_request(identity.site, ProbeDataFiles{}, kMaxSampleAge);
  const Result<WriterStatus> writer = co_await context_.clients.send_request(
      identity.site, identity.instance, Service::kLog, GetWriterStatus{}, kMaxSampleAge);
  const Result<EmptyResponse> page_read = co_await probe;
  if (!page_read || !writer) co_return false;
  co_return writer->is_open && writer->oldest_append_age <= kMaxTransportLag;
}

Task<std::optional<SiteView>> StandbyReturnMonitor::fetch_view_if_current(RoleInputs& inputs,
                                                                          std::string site) {
  const SiteStatus* last_status = find_site_status(inputs.statuses, site);
  const Duration round_trip = last_status ? last_status->round_trip : Duration{};
  co_await timer_.wait_for(get_max_transport_lag(round_trip));
  if (last_status == nullptr) co_return std::nullopt;
  Result<SiteStatus> status = co_await context_.clients.fetch_site_status(site, kMaxSampleAge);
  if (!status || !status->is_in_epoch_of(inputs.record)) co_return std::nullopt;
  inputs.statuses[site] = *status;
  const SiteView& view = status->storage.view;
  if (!check_standby_candidate(inputs.record, site, inputs.statuses) ||
      view.verification.protection_term != inputs.record.configuration.protection_term ||
      !inputs.get_own_status().get_durable_vector().is_covered_by(status->get_durable_vector())) {
    co_return std::nullopt;
  }
  const std::optional<ApplierStatus> applier = co_await fetch_applier_if_healthy(site, view);
  if (!applier || applier->progress.published_scn == Scn{} || applier->progress.credit.is_backlog_full() ||
      applier->backlog_time > kMaxApplyBacklogTime) {
    co_return std::nullopt;
  }
  co_return view;
}

}  // namespace redoguard
