#include "cluster/control/role_context.h"

#include "cluster/control/branch_rules.h"
#include "cluster/control/failover_plan.h"
#include "cluster/control/messages.h"
#include "common/base/mutation.h"
#include "common/protocol/early_shipping_messages.h"

namespace redoguard {

bool RoleContext::is_stored(const ClusterRecord& record) const {
  const std::optional<ClusterRecord>& stored = observer.get_snapshot().record;
  return stored && stored->configuration.database_id == record.configuration.database_id &&
         compare_records(*stored, record) == RecordOrder::kSame;
}

bool RoleContext::is_serving(const RoleInputs& inputs) const {
  return inputs.get_own_status().is_open_primary_of(inputs.record) &&
         (loop.get_time() < lease_holder.get_deadline() || observer.has_recent_renewal());
}

Result<> RoleContext::check_empty_store_writable(const RoleInputs& inputs) const {
  const ClusterRecord& record = inputs.record;
  // A detached record rests on the operator's statement.
  if (record.is_detached && record.get_next_primary() == inputs.site) return {};
  // No later epoch opens during a write lease. is_serving would also count a late read of the lost store.
  if (inputs.get_own_status().is_open_primary_of(record) && loop.get_time() < lease_holder.get_deadline())
    return {};
  // An earlier answer may precede a promotion through the lost store.
  if (!observer.are_peers_polled_since(observer.get_snapshot().record_change_time))
    return make_error(ErrorCode::kUnavailable, "the other sites have not been polled yet");
  const std::vector<std::string> missing_sites = list_unreachable_sites(identity.sites, inputs.statuses);
  if (missing_sites.empty()) return {};
  const std::string target = select_advised_site(record, inputs.statuses);
  // A detached promotion of another site needs the statement that the primary is off.
  SiteStatuses running_sites = inputs.statuses;
  if (target != record.configuration.primary_site) running_sites.erase(record.configuration.primary_site);
  return make_error(
      ErrorCode::kConflict,
      "etcd has no configuration record, and site {} is unreachable and may hold a newer one; {}",
      missing_sites.front(), describe_forced_promotion(record, target, identity.sites, running_sites, false));
}

Task<StepResult> RoleContext::commit_record(const RoleInputs& inputs, ClusterRecord next,
                                            bool requires_unchanged_leases) {
  update_branch(next.branch, identity.sites, !inputs.record.is_detached && !next.is_detached);
  advance_version(inputs.record, next, loop.get_wall_time());
  if (next.configuration.protection_term != inputs.record.configuration.protection_term) {
    const Result<> drain = co_await drain_early_shipping(inputs);
    if (!drain) co_return get_step_result(drain);
  }
  auto task = inputs.record.is_detached || next.is_detached
                  ? store_detached_record(inputs, next)
                  : store_record(inputs, next, requires_unchanged_leases);
  const Result<> outcome = co_await task;
  if (!outcome) co_return tl::unexpected(outcome.error());

  observer.offer_record(next);
  const RecordChanged notification{std::move(next)};
  for (const SiteTopology& site : identity.sites) {
    for (uint32_t instance = 1; instance <= site.instance_count; ++instance) {
      RpcClient& client = clients.get_client({site.name, {instance}, Service::kAgent});
      if (client.get_queued_size() < kMebibyte) client.send_notification(notification);
    }
  }
  co_return Duration::zero();
}

// In the next term, frames that only the present standby holds would make the primary's intact disk look old.
Task<Result<>> RoleContext::drain_early_shipping(const RoleInputs& inputs) {
  const SiteStatus& status = inputs.get_own_status();
  const ClusterConfiguration& configuration = inputs.record.configuration;
  if (!status.is_open_primary_of(inputs.record) || is_mutation_enabled(Mutation::kChangeTermWithoutDrain))
    co_return Result<>();
  const DrainEarlyShipping request{status.storage.view.storage_start_id, configuration.epoch,
                                   configuration.version};
  const auto response = co_await clients.send_storage_request(inputs.site, request, settings.storage_timeout);
  if (response) co_return Result<>();
  co_return make_error(ErrorCode::kUnavailable, "site {} has not flushed the redo that it shipped: {}",
                       inputs.site, response.error().message);
}

Task<Result<>> RoleContext::store_record(const RoleInputs& inputs, const ClusterRecord& next,
                                         bool requires_unchanged_leases) {
  const ClusterObserver::StoreSnapshot& snapshot = observer.get_snapshot();
  const bool ends_forks = next.superseded_ids != inputs.record.superseded_ids &&
                          (snapshot.record ? includes_record(next, *snapshot.record)
                                           : check_empty_store_writable(inputs).has_value());
  if (!is_stored(inputs.record) && !ends_forks) {
    co_return make_error(ErrorCode::kUnavailable, "etcd has not confirmed configuration version {}",
                         inputs.record.configuration.version);
  }
  const Bytes encoded_record = encode_control_value(next);
  StoreTransaction transaction{{{kRecordKey, snapshot.record_revision}}, {{kRecordKey, encoded_record}}};
  for (uint32_t index = 0; requires_unchanged_leases && index < snapshot.leases.size(); ++index) {
    transaction.conditions.push_back({get_lease_key({index + 1}), snapshot.leases[index].revision});
  }
  auto task = observer.execute_transaction(std::move(transaction));
  const Result<bool> is_applied = co_await task;
  if (!is_applied) co_return tl::unexpected(is_applied.error());
  // The store may run a transaction twice and report the second outcome.
  if (*is_applied || (snapshot.record && encode_control_value(*snapshot.record) == encoded_record)) {
    co_return Result<>();
  }
  co_return make_error(ErrorCode::kUnavailable, "the configuration record or a write lease has changed");
}

Task<Result<>> RoleContext::store_detached_record(const RoleInputs& inputs, const ClusterRecord& next) {
  const SiteStatus& status = inputs.get_own_status();
  SiteControlState control = status.control;
  if (control.newest_record && compare_records(next, *control.newest_record) != RecordOrder::kDescendant) {
    co_return make_error(ErrorCode::kUnavailable, "the configuration record has changed");
  }
  control.newest_record = next;
  const Result<SiteStatus> updated =
      co_await clients.update_site_record(identity.site, status, status.get_role(),
                                          status.get_configuration(), control, settings.storage_timeout);
  if (updated) co_return Result<>();
  co_return make_error(ErrorCode::kUnavailable, "{}", updated.error().message);
}

Task<StepResult> RoleContext::update_site_record(const RoleInputs& inputs, SiteRole role,
                                                 const ClusterConfiguration& configuration,
                                                 SiteControlState control) {
  control.newest_record = inputs.record;
  const Result<SiteStatus> updated = co_await clients.update_site_record(
      identity.site, inputs.get_own_status(), role, configuration, control, settings.storage_timeout);
  co_return get_step_result(updated);
}

}  // namespace redoguard
