// The part of OperatorClient that moves the roles off a site and back.

#include "cluster/control/maintenance_rules.h"
#include "cluster/control/role_rules.h"
#include "cluster/control/standby_selection.h"
#include "cluster/operator/operator_client.h"

namespace redoguard {
namespace {

constexpr Duration kMaxElectionDuration = 5s;

struct MaintenancePlan {
  MaintenanceEntry entry;
  std::string primary_site;
  std::string synchronous_site;  // Empty if commits wait for no standby.
};

Result<> check_store_majority_without(const ClusterState& state, const std::string& site) {
  const auto voter_count =
      static_cast<size_t>(std::ranges::count_if(state.store_members, [&](const StoreMemberStatus& member) {
        return member.is_current_voter && member.name != site &&
               find_maintenance_entry(*state.record, member.name) == nullptr;
      }));
  if (state.has_store_majority &&
      (state.store_members.empty() || 2 * voter_count > state.store_members.size()))
    return {};
  return make_error(ErrorCode::kUnavailable,
                    "etcd would have no majority without site {}: {} of its {} members would vote", site,
                    voter_count, state.store_members.size());
}

// The first usable site in the order of the list, and then by distance, to which `source_site` can ship redo.
Result<std::string> select_substitute(const ClusterStatus& status, const std::vector<SiteTopology>& sites,
                                      std::string_view role, const std::string& site,
                                      const std::string& source_site) {
  const SiteStatuses& statuses = status.state.statuses;
  ClusterRecord record = *status.state.record;
  const auto select_site = [&]() -> std::optional<std::string> {
    std::string substitute = record.configuration.synchronous_site;
    if (!check_standby_candidate(record, substitute, statuses))
      substitute = select_synchronous_site(record, sites, statuses);
    return check_standby_candidate(record, substitute, statuses) ? std::optional(substitute) : std::nullopt;
  };
  record.maintenance_sites.push_back({site});
  record.maintenance_sites.push_back({source_site});
  const std::optional<std::string> usable_site = select_site();
  if (!usable_site)
    return make_error(ErrorCode::kConflict, "no site can replace site {} as the {}; see `redoguard status`",
                      site, role);
  for (const std::string& other :
       std::ranges::find(status.sites, source_site, &SiteReport::name)->unreachable_sites)
    record.maintenance_sites.push_back({other});
  if (std::optional<std::string> substitute = select_site()) return std::move(*substitute);
  return make_error(ErrorCode::kUnavailable,
                    "no site can replace site {} as the {}: site {} cannot reach site {}", site, role,
                    source_site, *usable_site);
}

// Refuses before anything changes, unless commits stay protected throughout.
Result<MaintenancePlan> plan_maintenance(const ClusterStatus& status, const std::vector<SiteTopology>& sites,
                                         const std::string& site) {
  const ClusterState& state = status.state;
  Result<> result = state.check_record_found();
  if (result) result = check_store_majority_without(state, site);
  if (!result) return tl::unexpected(result.error());
  const ClusterConfiguration& configuration = state.record->configuration;
  if (!state.statuses.contains(configuration.primary_site))
    return make_error(ErrorCode::kConflict, "the primary, site {}, does not answer",
                      configuration.primary_site);
  MaintenancePlan plan{{site, site == configuration.primary_site, is_awaited_standby(*state.record, site)},
                       configuration.primary_site};
  if (plan.entry.was_primary) {
    const Result<std::string> primary = select_substitute(status, sites, "primary", site, site);
    if (!primary) return tl::unexpected(primary.error());
    plan.primary_site = *primary;
  }
  if (configuration.protection_mode == ProtectionMode::kMaximumPerformance) return plan;
  return select_substitute(status, sites, "synchronous standby", site, plan.primary_site)
      .map([&](std::string standby) {
        return MaintenancePlan{plan.entry, plan.primary_site, std::move(standby)};
      });
}

// Each change of the synchronous standby moves etcd's leader, and meanwhile a member may report no leader. A
// site that has just restarted is unreachable until the next poll.
Task<Result<MaintenancePlan>> wait_for_maintenance_plan(OperatorContext& context, std::string site) {
  const TimePoint deadline = context.loop.get_time() + kMaxElectionDuration;
  while (true) {
    const ClusterStatus status = co_await context.collector.fetch_status();
    Result<MaintenancePlan> plan = plan_maintenance(status, context.sites, site);
    if (plan || context.loop.get_time() >= deadline) co_return plan;
    const Result<> retry = co_await context.wait_before_retry(plan.error());
    if (!retry) co_return tl::unexpected(retry.error());
  }
}

std::string describe_roles(const std::string& primary_site, const std::string& synchronous_site) {
  return fmt::format(
      "the primary is site {}{}", primary_site,
      synchronous_site.empty() ? "" : ", and the synchronous standby is site " + synchronous_site);
}

}  // namespace

void OperatorClient::begin_maintenance(std::string site, Callback callback) {
  start_procedure(run_maintenance_start(std::move(site)), std::move(callback));
}

void OperatorClient::end_maintenance(std::string site, Callback callback) {
  start_procedure(run_maintenance_end(std::move(site)), std::move(callback));
}

Task<Result<ClusterRecord>> OperatorClient::request_maintenance_change(ChangeMaintenance request) {
  while (true) {
    const Result<ClusterState> state = co_await context_.fetch_state();
    if (!state) co_return tl::unexpected(state.error());
    const ClusterRecord& record = *state->record;
    const std::string primary = record.configuration.primary_site;
    const SiteStatus* status = find_site_status(state->statuses, primary);
    const bool is_stored =
        (find_maintenance_entry(record, request.entry.site) != nullptr) == request.is_in_maintenance &&
        (request.synchronous_site.empty() ||
         request.synchronous_site == record.configuration.synchronous_site);
    if (is_stored && status != nullptr && status->control.newest_record &&
        status->control.newest_record->get_id() == record.get_id())
      co_return record;
    Error error{ErrorCode::kUnavailable, fmt::format("site {} has not adopted the change", primary)};
    if (!is_stored && status != nullptr) {
      const Result<EmptyResponse> response = co_await send_maintenance_request(primary, *status, request);
      if (!response) error = response.error();
    }
    const Result<> retry = co_await context_.wait_before_retry(error);
    if (!retry) co_return tl::unexpected(retry.error());
  }
}

Task<Result<ClusterRecord>> OperatorClient::replace_synchronous_standby(ChangeMaintenance request) {
  ClusterStatus status = co_await context_.collector.fetch_status();
  Result<> readiness = status.state.check_record_found();
  if (readiness && status.state.record->configuration.synchronous_site != request.synchronous_site)
    readiness = co_await wait_for_new_standby(request.synchronous_site, std::move(status));
  if (!readiness) co_return tl::unexpected(readiness.error());
  Result<ClusterRecord> record = co_await request_maintenance_change(request);
  if (!record) co_return record;
  // Until then, only the previous standby may have all acknowledged commits.
  readiness =
      co_await context_.wait_for_standby(request.synchronous_site, *record, context_.settings.timeout);
  if (!readiness) co_return tl::unexpected(readiness.error());
  co_return record;
}

Task<OperatorClient::Outcome> OperatorClient::run_maintenance_start(std::string site) {
  if (const Result<> result = context_.check_site_name(site); !result)
    co_return tl::unexpected(result.error());
  const Result<MaintenancePlan> plan = co_await wait_for_maintenance_plan(context_, site);
  if (!plan) co_return tl::unexpected(plan.error());
  const std::string roles = describe_roles(plan->primary_site, plan->synchronous_site);
  if (context_.settings.is_dry_run)
    co_return fmt::format("during the maintenance of site {}, {}", site, roles);
  ChangeMaintenance request{plan->entry, true};
  // First, so that a repeated command still knows the roles to restore.
  Result<ClusterRecord> record = co_await request_maintenance_change(request);
  if (record && plan->entry.was_primary) {
    const Outcome switchover = co_await run_switchover(plan->primary_site);
    if (!switchover) co_return switchover;
  }
  request.synchronous_site = plan->synchronous_site;
  if (record && !request.synchronous_site.empty()) record = co_await replace_synchronous_standby(request);
  if (!record) co_return tl::unexpected(record.error());
  co_return fmt::format("site {} can be stopped; {}", site, roles);
}

Task<OperatorClient::Outcome> OperatorClient::run_maintenance_end(std::string site) {
  if (const Result<> result = context_.check_site_name(site); !result)
    co_return tl::unexpected(result.error());
  Result<ClusterState> state = co_await context_.fetch_state();
  if (!state) co_return tl::unexpected(state.error());
  const MaintenanceEntry* stored_entry = find_maintenance_entry(*state->record, site);
  if (stored_entry == nullptr) co_return fmt::format("site {} is not under maintenance", site);
  const MaintenanceEntry entry = *stored_entry;
  if (context_.settings.is_dry_run) {
    co_return fmt::format("site {} would be {} again", site,
                          entry.was_primary       ? "the primary"
                          : entry.was_synchronous ? "the synchronous standby"
                                                  : "an ordinary standby");
  }
  // The site may still be starting.
  while (!state->statuses.contains(site)) {
    const Error error{ErrorCode::kUnavailable, fmt::format("the storage of site {} is unreachable", site)};
    const Result<> retry = co_await context_.wait_before_retry(error);
    if (!retry) co_return tl::unexpected(retry.error());
    state = co_await context_.fetch_state();
    if (!state) co_return tl::unexpected(state.error());
  }
  if (state->record->configuration.primary_site != site) {
    Result<> readiness = co_await context_.wait_for_standby(site, *state->record, context_.settings.timeout);
    // A site that has kept running passed its barrier before the maintenance.
    if (readiness)
      readiness = co_await context_.wait_for_backlog(site, state->record->configuration.primary_site);
    if (!readiness) co_return tl::unexpected(readiness.error());
  }
  ChangeMaintenance request{entry, false};
  Result<ClusterRecord> record = co_await request_maintenance_change(request);
  if (!record) co_return tl::unexpected(record.error());
  const bool is_primary = record->configuration.primary_site == site;
  // Also before a switchover, so that the site lacks no redo when commits pause.
  if (!is_primary && (entry.was_primary || entry.was_synchronous) &&
      record->configuration.protection_mode != ProtectionMode::kMaximumPerformance) {
    request.synchronous_site = site;
    record = co_await replace_synchronous_standby(request);
    if (!record) co_return tl::unexpected(record.error());
  }
  if (!is_primary && entry.was_primary) {
    const Outcome switchover = co_await run_switchover(site);
    if (!switchover) co_return switchover;
  }
  state = co_await context_.fetch_state();
  if (!state) co_return tl::unexpected(state.error());
  const ClusterConfiguration& configuration = state->record->configuration;
  co_return fmt::format(
      "the maintenance of site {} has ended; {}", site,
      describe_roles(configuration.primary_site,
                     configuration.requires_standby() ? configuration.synchronous_site : ""));
}

}  // namespace redoguard
