#include "cluster/control/site_coordinator.h"

#include <spdlog/spdlog.h>

#include "cluster/control/branch_rules.h"
#include "cluster/control/export_rules.h"
#include "cluster/control/fence_rules.h"
#include "cluster/control/messages.h"
#include "cluster/control/site_holds.h"
#include "common/base/mutation.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {
namespace {

constexpr size_t kMaxQueuedRequestCount = 16;

bool is_closed(const SiteStatus& status) {
  return status.get_role() == SiteRole::kClosed || status.get_role() == SiteRole::kEmpty;
}

// Whether the primary's storage is not the process that made the cut of the current epoch.
bool has_restarted(const ClusterRecord& record, const SiteStatus& primary) {
  return record.history.back().promotion.storage_start_id != primary.storage.view.storage_start_id;
}

// The export of an earlier failover says nothing about what a later one has dropped.
bool is_export_file_current(const ClusterRecord& record, const SiteStatus& status) {
  return status.control.exported_epoch_id == record.get_epoch_id() ||
         std::ranges::none_of(record.get_epochs_after(find_last_common_epoch(record, status)),
                              &Promotion::is_failover, &EpochRecord::promotion);
}

template <typename Request, typename Action>
Task<> execute_request(RpcServer& server, Request request, Responder<Request> responder, Action action,
                       const Result<RoleInputs>& inputs) {
  if (!inputs) co_return server.send_response(responder, tl::unexpected(inputs.error()));
  auto task = action(*inputs, request);
  const auto result = co_await task;
  if constexpr (std::is_same_v<typename Request::Response, EmptyResponse>) {
    server.send_response(responder, get_outcome(result).map([] { return EmptyResponse{}; }));
  } else {
    server.send_response(responder, result);
  }
}

}  // namespace

SiteCoordinator::SiteCoordinator(RoleContext& context, RpcServer& server)
    : context_(context),
      promotion_driver_(context),
      primary_supervisor_(context, [this] { schedule_step(); }),
      timer_(context.loop) {
  handle_operator_request<StartFailover>(server, [this](const RoleInputs& inputs, const auto& request) {
    return promotion_driver_.start_manual_failover(inputs, request);
  });
  handle_operator_request<PlanFailover>(server, [this](const RoleInputs& inputs, const auto& plan) {
    return promotion_driver_.preview_manual_failover(inputs, plan.request);
  });
  handle_operator_request<StartSwitchover>(server, [this](const RoleInputs& inputs, const auto& request) {
    return promotion_driver_.start_switchover(inputs, request.is_dry_run);
  });
  handle_operator_request<ChangeProtection>(server, [this](const RoleInputs& inputs, const auto& request) {
    return primary_supervisor_.change_protection(inputs, request);
  });
  handle_operator_request<ChangeMaintenance>(server, [this](const RoleInputs& inputs, const auto& request) {
    return primary_supervisor_.change_maintenance(inputs, request);
  });
  server.handle_request<GetKnownRecord>([this, &server](GetKnownRecord, auto responder) {
    const std::optional<ClusterRecord>& record = context_.observer.get_newest_record();
    server.send_response(responder, KnownRecord{record ? record->get_id() : RecordId{},
                                                context_.observer.is_store_continuous(),
                                                context_.observer.get_storage_epoch_id()});
  });
  tasks_.start_task(run_coordinator_loop());
}

template <typename Request, typename Action>
void SiteCoordinator::handle_operator_request(RpcServer& server, Action action) {
  server.handle_request<Request>([this, &server, action](Request request, Responder<Request> responder) {
    if (requests_.size() >= kMaxQueuedRequestCount) {
      return server.send_response(responder, make_error(ErrorCode::kUnavailable, "too many role requests"));
    }
    requests_.push_back([&server, request, responder, action](const Result<RoleInputs>& inputs) {
      return execute_request(server, request, responder, action, inputs);
    });
    schedule_step();
  });
}

Task<> SiteCoordinator::run_coordinator_loop() {
  Duration delay{};
  bool is_step_due = false;  // Requests and steps alternate, so that a full queue does not stop the steps.
  while (true) {
    co_await timer_.wait_for(delay);
    if (!context_.member.is_coordinator() && requests_.empty()) {
      failure_.clear();
      delay = 1h;
      continue;
    }
    const Result<RoleInputs> inputs = co_await fetch_inputs();
    StepResult result = get_step_result(inputs);
    if (!std::exchange(is_step_due, false) && !requests_.empty()) {
      auto task = requests_.front()(inputs);
      requests_.pop_front();
      co_await task;
      is_step_due = true;
      delay = Duration::zero();
      continue;
    }
    if (inputs) result = co_await execute_step(*inputs);
    if (!result && result.error().message != failure_ && context_.member.is_coordinator()) {
      spdlog::warn("{}", result.error().message);
    }
    failure_ = result ? "" : result.error().message;
    delay = requests_.empty() ? result.value_or(context_.get_idle_delay()) : Duration::zero();
  }
}

Task<Result<RoleInputs>> SiteCoordinator::fetch_inputs() {
  const std::string& site = context_.identity.site;
  Result<SiteStatus> status =
      co_await context_.clients.fetch_site_status(site, context_.settings.storage_timeout);
  if (!status) co_return make_error(ErrorCode::kUnavailable, "{}", status.error().message);
  if (!context_.member.is_coordinator()) {
    co_return make_error(ErrorCode::kUnavailable, "instance {} does not coordinate site {}",
                         context_.identity.instance, site);
  }
  context_.observer.observe_own_site(status->storage.view);
  const std::optional<ClusterRecord>& record = context_.observer.get_newest_record();
  if (!record || status->is_empty()) {
    co_return make_error(ErrorCode::kConflict, "site {} has no complete copy of the database", site);
  }
  if (status->storage.view.applier.token == polled_applier_token_) status->add_apply_failure(applier_status_);
  RoleInputs inputs{*record, site, context_.observer.get_reachable_peers(), context_.observer.list_forks()};
  inputs.statuses.emplace(site, std::move(*status));
  co_return inputs;
}

Task<StepResult> SiteCoordinator::execute_step(const RoleInputs& inputs) {
  const ClusterRecord& record = inputs.record;
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus& status = inputs.get_own_status();
  perform_maintenance(inputs);
  const bool is_target = record.promotion && record.promotion->target == inputs.site;
  if (!status.is_in_epoch_of(record)) {
    if (is_target && record.promotion->abandons_epochs && is_closed(status)) {
      co_return co_await promotion_driver_.continue_promotion(inputs);
    }
    co_return co_await follow_epoch(inputs);
  }

  const SiteRole role =
      must_close_for_fork(inputs) ? SiteRole::kClosed : get_expected_role(record, inputs.site);
  SiteControlState control = status.control;
  if (status.get_role() == SiteRole::kStandby && status.is_verified()) {
    control.verified_term = status.storage.view.verification.protection_term;
  }
  if (status.get_role() != role || status.get_configuration().version != configuration.version ||
      control.verified_term != status.control.verified_term) {
    auto task = context_.update_site_record(inputs, role, configuration, std::move(control));
    co_return co_await task;
  }

  if (!inputs.forks.empty()) co_return co_await resolve_forks(inputs);
  if (record.is_detached && is_unverified_detached_site(status)) {
    if (!context_.observer.are_peers_current()) co_return context_.settings.retry_interval;
    if (has_other_open_primary(record, inputs.statuses)) {
      co_return make_error(ErrorCode::kConflict,
                           "site {} was promoted without etcd, but another primary is open", inputs.site);
    }
  }
  if (is_store_behind(record)) {
    const Result<> evidence =
        context_.observer.get_snapshot().record ? Result<>() : context_.check_empty_store_writable(inputs);
    if (evidence) co_return co_await restore_stored_record(inputs);
    // A new primary opens without the store, and may then get a grant.
    if (role != SiteRole::kPrimary || status.is_verified() || has_restarted(record, status)) {
      if (evidence.error().code == ErrorCode::kUnavailable) co_return context_.settings.retry_interval;
      co_return get_step_result(evidence);
    }
  }
  if (is_target) co_return co_await promotion_driver_.continue_promotion(inputs);
  if ((role == SiteRole::kPrimary || record.is_restart_pending()) && is_role_change_stalled(record)) {
    spdlog::warn("cancelling a role change that makes no progress");
    auto task = context_.commit_record(inputs, cancel_role_change(record));
    co_return co_await task;
  }
  if (role == SiteRole::kPrimary) {
    if (!record.is_initialized)
      co_return make_error(ErrorCode::kUnavailable, "`redoguard init` has not finished");
    if (!has_restarted(record, status)) co_return co_await primary_supervisor_.execute_step(inputs);
    if (record.promotion) co_return context_.get_idle_delay();
    co_return co_await promotion_driver_.start_restart(inputs);
  }
  const StepResult result = co_await promotion_driver_.monitor_primary(inputs);
  if (result == Duration::zero() || configuration.switchover_target != inputs.site || record.promotion) {
    co_return result;
  }
  co_return co_await promotion_driver_.continue_switchover(inputs);
}

bool SiteCoordinator::can_supersede_forks(const RoleInputs& inputs) const {
  return inputs.record.configuration.primary_site == inputs.site &&
         std::ranges::all_of(inputs.forks, [&](const ClusterRecord& fork) {
           return can_supersede_fork(inputs.record, fork, inputs.statuses, context_.is_serving(inputs));
         });
}

// A primary gets no new lease while it knows of a fork. Closing it tells the other branch that it is not
// serving.
bool SiteCoordinator::must_close_for_fork(const RoleInputs& inputs) const {
  return inputs.record.configuration.primary_site == inputs.site && !can_supersede_forks(inputs) &&
         !context_.is_serving(inputs) &&
         (!context_.is_stored(inputs.record) ||
          context_.observer.get_remaining_lease_time() == Duration::zero());
}

Task<StepResult> SiteCoordinator::resolve_forks(const RoleInputs& inputs) {
  if (!context_.observer.are_peers_current()) co_return context_.settings.retry_interval;
  if (!can_supersede_forks(inputs)) {
    co_return make_error(ErrorCode::kConflict, "{}",
                         describe_unresolved_fork(inputs.record, inputs.forks.front()));
  }
  ClusterRecord next = inputs.record;
  for (const ClusterRecord& fork : inputs.forks) {
    spdlog::warn("superseding a forked configuration record: version={} epoch={} primary={}",
                 fork.configuration.version, fork.configuration.epoch, fork.configuration.primary_site);
    supersede_fork(next, fork);
  }
  auto task = context_.commit_record(inputs, std::move(next));
  co_return co_await task;
}

Task<StepResult> SiteCoordinator::follow_epoch(const RoleInputs& inputs) {
  const ClusterRecord& record = inputs.record;
  const SiteStatus& status = inputs.get_own_status();
  const Result<FollowPlan> plan = plan_following(record, inputs.site, status);
  const bool is_blocked = !plan || plan->needs_rewind || is_export_pending(record, inputs.site, status);
  // kEmpty ends the applier's role and clears the verification. A site that is named primary must not keep
  // one that an old disk obtained as a standby of an earlier epoch.
  const bool is_restarted_primary =
      record.configuration.primary_site == inputs.site && has_restarted(record, status);
  const bool needs_empty_role = !is_blocked && (plan->restarts_applier || is_restarted_primary);
  const SiteRole closed_role =
      needs_empty_role || status.get_role() == SiteRole::kEmpty ? SiteRole::kEmpty : SiteRole::kClosed;

  // Storage judges a truncation by the stored record.
  const ClusterRecord& stored_record = *status.control.newest_record;
  const bool needs_new_record = stored_record.get_id() != record.get_id() &&
                                (is_blocked || is_export_pending(stored_record, inputs.site, status));
  // The plan counts only once the tails are final.
  if (status.get_role() != closed_role || needs_new_record) {
    auto task = context_.update_site_record(inputs, closed_role, status.get_configuration(), status.control);
    co_return co_await task;
  }
  if (!plan) co_return tl::unexpected(plan.error());
  if (is_blocked && plan->is_export_automatic) {
    co_return make_error(
        ErrorCode::kConflict,
        "site {} rejoins once it has exported the unacknowledged transactions that epoch {} dropped",
        inputs.site, record.configuration.epoch);
  }
  if (is_blocked) {
    co_return make_error(ErrorCode::kConflict,
                         "site {0} holds transactions that epoch {1} dropped; run `redoguard rejoin {0}`",
                         inputs.site, record.configuration.epoch);
  }

  if (!is_mutation_enabled(Mutation::kSkipFollowerTruncation)) {
    const TruncateStreams request{status.storage.view.record.revision, plan->limit.ends};
    const auto response = co_await context_.clients.send_storage_request(inputs.site, request,
                                                                         context_.settings.storage_timeout);
    if (!response && response.error().code == ErrorCode::kCorruption) {
      co_return make_error(ErrorCode::kConflict, "{}; run `redoguard seed {} --discard-data`",
                           response.error().message, inputs.site);
    }
    if (!response) co_return tl::unexpected(response.error());
  }
  const SiteRole role = get_expected_role(record, inputs.site);
  spdlog::info("adopting epoch {} as {}", record.configuration.epoch,
               role == SiteRole::kPrimary ? "the primary" : "a standby");
  SiteControlState control{.epoch_ids = record.get_epoch_ids()};
  if (record.configuration.primary_site != inputs.site && is_export_file_current(record, status))
    control.export_file = status.control.export_file;
  auto task = context_.update_site_record(inputs, role, record.configuration, std::move(control));
  co_return co_await task;
}

bool SiteCoordinator::is_role_change_stalled(const ClusterRecord& record) const {
  return (record.promotion || !record.configuration.switchover_target.empty()) && !record.is_detached &&
         context_.is_stored(record) &&
         context_.loop.get_time() - context_.observer.get_snapshot().record_change_time >=
             context_.settings.switchover_timeout;
}

// The store is behind after a promotion without it, after it has lost its own data, and while it holds the
// record only under kReleasedRecordKey.
bool SiteCoordinator::is_store_behind(const ClusterRecord& record) const {
  const ClusterObserver& observer = context_.observer;
  const std::optional<ClusterRecord>& stored = observer.get_snapshot().record;
  if (observer.get_store_uptime() == Duration::zero() || !observer.are_peers_current()) return false;
  if (!stored) return record.is_initialized;
  if (observer.get_snapshot().record_revision == 0 && context_.is_stored(record)) return true;
  return stored->configuration.database_id == record.configuration.database_id &&
         compare_records(*stored, record) == RecordOrder::kAncestor;
}

// Usually the snapshot is merely outdated; then the condition fails and the transaction refreshes it.
Task<StepResult> SiteCoordinator::restore_stored_record(const RoleInputs& inputs) {
  // A new store replaces one that may have served a branch of which this site has never learned.
  if (inputs.record.is_detached && !context_.observer.get_snapshot().record &&
      inputs.record.branch.last_generation != kUnknownGeneration) {
    if (inputs.record.get_next_primary() != inputs.site) co_return context_.get_idle_delay();
    ClusterRecord next = inputs.record;
    next.branch.last_generation = kUnknownGeneration;
    auto task = context_.commit_record(inputs, std::move(next));
    co_return co_await task;
  }
  ClusterRecord record = inputs.record;
  if (!context_.observer.get_snapshot().record &&
      may_have_lost_successor(record, context_.identity.sites, inputs.statuses)) {
    begin_branch(record.branch, context_.identity.sites, record.configuration.primary_site);
    record.branch.last_generation = kUnknownGeneration;
    advance_version(inputs.record, record, context_.loop.get_wall_time());
  }
  // Otherwise a mark in the record would fork it. So the key that is no longer read for a record names the
  // epoch with which an empty store was filled, and which may be outdated.
  const Bytes restored_epoch_id =
      context_.observer.get_snapshot().record ? Bytes() : encode_value(inputs.record.get_epoch_id());
  StoreTransaction write{
      {{kRecordKey, context_.observer.get_snapshot().record_revision}},
      {{kRecordKey, encode_control_value(record)}, {kReleasedRecordKey, restored_epoch_id}}};
  auto task = context_.observer.execute_transaction(std::move(write));
  const Result<bool> is_applied = co_await task;
  if (is_applied.value_or(false)) {
    spdlog::warn("wrote configuration version {} to etcd, which was behind", record.configuration.version);
  }
  co_return get_step_result(is_applied);
}

bool SiteCoordinator::poll_void_export(const RoleInputs& inputs) {
  if (void_export_.epoch_id == inputs.record.get_epoch_id() ||
      list_cuts_with_void_redo(inputs.record, inputs.site, inputs.get_own_status()).empty()) {
    return false;
  }
  context_.clients.get_client({inputs.site, {}, Service::kProcess})
      .send_request(GetVoidExportStatus{}, context_.settings.storage_timeout,
                    [this](const Result<VoidExportStatus>& status) {
                      if (status) void_export_ = *status;
                    });
  return true;
}

void SiteCoordinator::perform_maintenance(const RoleInputs& inputs) {
  const TimePoint now = context_.loop.get_time();
  if (now < maintenance_time_) return;
  maintenance_time_ = now + 2 * context_.settings.peer_poll_interval;

  // No step waits for this answer, so a paused applier delays no promotion.
  const Assignment applier = inputs.get_own_status().storage.view.applier;
  if (applier.instance != InstanceId{}) {
    context_.clients.get_client({inputs.site, applier.instance, Service::kApplier})
        .send_request(GetApplierStatus{}, context_.settings.peer_timeout,
                      [this, applier](const Result<ApplierStatus>& status) {
                        if (!status) return;
                        polled_applier_token_ = applier.token;
                        applier_status_ = *status;
                      });
  }

  update_holds(inputs);
}

void SiteCoordinator::update_holds(const RoleInputs& inputs) {
  const SiteStatus& status = inputs.get_own_status();
  const bool is_void_export_due = poll_void_export(inputs);
  // The other sites' offsets, and the state of the export, are those of the record's epoch.
  if (!status.is_in_epoch_of(inputs.record)) return;
  const auto send_request = [&](const auto& request) {
    context_.clients.send_storage_request(inputs.site, request, context_.settings.storage_timeout);
  };
  for (const RetentionHold& hold : compute_site_holds(inputs.record, status, context_.observer)) {
    if (!hold.offsets.empty()) {
      send_request(StoreHold{hold});
    } else if (status.storage.find_hold(hold.owner) != nullptr) {
      send_request(ReleaseHold{hold.owner});
    }
  }
  if (!is_void_export_due && status.storage.find_hold(kVoidExportHoldOwner) != nullptr)
    send_request(ReleaseHold{kVoidExportHoldOwner, status.storage.view.record.revision});
}

}  // namespace redoguard
