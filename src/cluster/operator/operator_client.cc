#include "cluster/operator/operator_client.h"

#include <absl/strings/str_split.h>

namespace redoguard {
namespace {

// A role change is complete without its synchronous standby; the summary only mentions one that is later.
constexpr Duration kStandbyWaitDuration = 2s;

std::string describe_epoch(const ClusterRecord& record) {
  const EpochRecord& epoch = record.history.back();
  return fmt::format("site {} is the primary in epoch {} ({}); {}", record.configuration.primary_site,
                     record.configuration.epoch, get_promotion_reason_name(epoch.promotion.reason),
                     describe_epoch_loss(record, record.configuration.epoch));
}

bool is_open_primary(const ClusterState& state, const std::string& site) {
  const SiteStatus* status = find_site_status(state.statuses, site);
  return status != nullptr && status->is_open_primary_of(*state.record) && !state.record->promotion;
}

Result<> check_open_primary(const ClusterState& state, const std::string& site) {
  if (state.record && is_open_primary(state, site)) return {};
  return make_error(ErrorCode::kConflict, "the primary, site {}, {}", site,
                    state.statuses.contains(site) ? "is not open" : "does not answer");
}

bool is_role_change_pending(const ClusterRecord& record, const std::string& site) {
  return record.configuration.switchover_target == site ||
         (record.promotion && record.promotion->target == site);
}

// The success of a command that names the primary would be undone by a role change that has already begun.
Result<> check_primary_not_leaving(const ClusterRecord& record, const std::string& site) {
  const ClusterConfiguration& configuration = record.configuration;
  const std::string& successor =
      record.promotion ? record.promotion->target : configuration.switchover_target;
  if (configuration.primary_site != site || successor.empty() || successor == site) return {};
  return make_error(
      ErrorCode::kConflict,
      "site {} is being promoted in place of site {}; repeat this command when `redoguard status` "
      "shows that the role change has ended",
      successor, site);
}

std::vector<std::string> list_possible_primaries(const std::vector<SiteTopology>& sites,
                                                 const SiteStatuses& statuses) {
  std::vector<std::string> names;
  for (const SiteTopology& site : sites) {
    const SiteStatus* status = find_site_status(statuses, site.name);
    if (status == nullptr ||
        (status->control.newest_record && status->control.newest_record->get_next_primary() == site.name) ||
        status->get_role() == SiteRole::kPrimary) {
      names.push_back(site.name);
    }
  }
  return names;
}

std::vector<std::string> split_site_list(const std::string& list) {
  if (list.empty()) return {};
  return absl::StrSplit(list, ',');
}

// The first of `sites` that can become the synchronous standby at once, or else after its backlog, or else
// the first but the primary, whose check then gives the refusal. `sites` is not empty.
std::string select_listed_standby(const ClusterState& state, std::vector<std::string> sites) {
  const ClusterConfiguration& configuration = state.record->configuration;
  std::erase(sites, configuration.primary_site);
  for (const std::string& name : sites) {
    if (is_current_standby_candidate(*state.record, name, state.statuses)) return name;
  }
  const auto site = std::ranges::find_if(sites, [&](const std::string& name) {
    return check_new_synchronous_standby(*state.record, name, state.statuses).has_value();
  });
  if (site != sites.end()) return *site;
  return sites.empty() ? configuration.primary_site : sites.front();
}

ClusterRecord make_initial_record(const std::vector<SiteTopology>& sites, const std::string& primary_site,
                                  const std::string& standby_list, StreamIndex stream_count,
                                  EventLoop& loop) {
  ClusterRecord record;
  ClusterConfiguration& configuration = record.configuration;
  configuration.version = configuration.protection_term = configuration.epoch.value = 1;
  configuration.database_id = {loop.generate_random() | 1};
  configuration.stream_count = std::max<StreamIndex>(
      stream_count, std::ranges::max(sites, {}, &SiteTopology::instance_count).instance_count);
  configuration.primary_site = primary_site;
  record.standby_sites = split_site_list(standby_list);
  if (std::ranges::count(record.standby_sites, primary_site) == 0)
    record.standby_sites.insert(record.standby_sites.begin(), primary_site);
  const std::vector<std::string> standbys = list_listed_standbys(record);
  if (!standbys.empty()) configuration.synchronous_site = standbys.front();
  if (standbys.empty()) configuration.protection_mode = ProtectionMode::kMaximumPerformance;
  record.history.push_back({Promotion{.id = loop.generate_random(),
                                      .target = primary_site,
                                      .is_lossless = true,
                                      .protection_mode = configuration.protection_mode,
                                      .requested_time = loop.get_wall_time()}});
  return record;
}

}  // namespace

OperatorClient::OperatorClient(EventLoop& loop, std::vector<SiteTopology> sites,
                               const ConfigurationStoreFactory& create_store, OperatorSettings settings)
    : context_(loop, std::move(sites), create_store, settings), copier_(context_) {}

void OperatorClient::initialize_cluster(std::string primary_site, std::string standby_list,
                                        Callback callback) {
  start_procedure(run_initialization(std::move(primary_site), std::move(standby_list)), std::move(callback));
}

void OperatorClient::promote_site(std::string site, FailoverOptions options, Callback callback) {
  start_procedure(run_failover(std::move(site), std::move(options)), std::move(callback));
}

void OperatorClient::switch_primary(std::string site, Callback callback) {
  start_procedure(run_switchover(std::move(site)), std::move(callback));
}

void OperatorClient::set_protection(ProtectionMode mode, std::string standby_list, Callback callback) {
  start_procedure(run_protection_change(mode, std::move(standby_list)), std::move(callback));
}

void OperatorClient::seed_site(std::string site, CopyOptions options, Callback callback) {
  start_procedure(copier_.seed_site(std::move(site), std::move(options)), std::move(callback));
}

void OperatorClient::rejoin_site(std::string site, CopyOptions options, Callback callback) {
  start_procedure(copier_.rejoin_site(std::move(site), std::move(options)), std::move(callback));
}

void OperatorClient::start_procedure(Task<Outcome> procedure, Callback callback) {
  context_.restart_timeout();
  tasks_.start_task(run_procedure(std::move(procedure), std::move(callback)));
}

Task<> OperatorClient::run_procedure(Task<Outcome> procedure, Callback callback) {
  Outcome outcome = co_await procedure;
  // The callback may destroy this object.
  context_.loop.post_task(
      [callback = std::move(callback), outcome = std::move(outcome)] { callback(outcome); });
}

Task<OperatorClient::Outcome> OperatorClient::run_initialization(std::string primary_site,
                                                                 std::string standby_list) {
  while (true) {
    const Result<bool> is_finished = co_await advance_initialization(primary_site, standby_list);
    if (is_finished.value_or(false)) co_return std::string("the database is initialized");
    if (is_finished) continue;
    const Result<> retry = co_await context_.wait_before_retry(is_finished.error());
    if (!retry) co_return tl::unexpected(retry.error());
  }
}

// The record exists first, so that a repeated run gives every site the same database. No site opens before
// the record is marked initialized, so initializing an empty site never replaces a lost disk.
Task<Result<bool>> OperatorClient::advance_initialization(const std::string& primary_site,
                                                          const std::string& standby_list) {
  const ClusterState state = co_await context_.collector.fetch_state();
  if (state.record && state.record->is_initialized) co_return true;
  for (const SiteTopology& site : context_.sites) {
    if (!state.statuses.contains(site.name)) {
      co_return make_error(ErrorCode::kUnavailable, "the storage of site {} is unreachable", site.name);
    }
    if (state.statuses.at(site.name).control.copy) {
      co_return make_error(ErrorCode::kConflict,
                           "site {} holds an unfinished restore; run `redoguard restore` again", site.name);
    }
  }
  ConfigurationStore& store = context_.collector.get_store();
  const auto read = start_store_transaction(store, {{}, {}, {kRecordKey}}, context_.get_status_timeout());
  const Result<StoreResponse> response = co_await read;
  if (!response) co_return tl::unexpected(response.error());
  const StoredValue& stored = response->values.front();

  Result<ClusterRecord> record = decode_cluster_record(stored.value);
  if (stored.revision == 0) {
    record = state.record.value_or(make_initial_record(context_.sites, primary_site, standby_list,
                                                       context_.settings.stream_count, context_.loop));
  } else {
    if (!record) co_return tl::unexpected(record.error());
    if (record->is_initialized) co_return true;
    // A new database needs no rollback to an earlier release. The sites adopt the version of the next
    // request.
    VersionState& versions = get_process_versions();
    if (const Result<> result = versions.adopt_version(versions.get_range().newest); !result)
      co_return tl::unexpected(result.error());
    const SiteControlState control{*record, record->get_epoch_ids()};
    for (const auto& [site, status] : state.statuses) {
      if (status.is_in_epoch_of(*record)) continue;
      const SiteRole role =
          site == record->configuration.primary_site ? SiteRole::kPrimary : SiteRole::kStandby;
      const Result<SiteStatus> updated = co_await context_.clients.update_site_record(
          site, status, role, record->configuration, control, context_.get_request_timeout());
      if (!updated) co_return make_error(updated.error().code, "site {}: {}", site, updated.error().message);
    }
    // A later transfer of the store's leader would interrupt the first leases.
    const Future<bool> leader_transfer;
    store.prefer_leader_site(select_store_leader_site(*record),
                             [leader_transfer] { leader_transfer.set_value(true); });
    co_await leader_transfer;
    // Storage that keeps running opens the first epoch without a comparison.
    record->history.back().promotion.storage_start_id =
        state.statuses.at(record->configuration.primary_site).storage.view.storage_start_id;
    if (const SiteStatus* standby = find_site_status(state.statuses, record->configuration.synchronous_site))
      record->grantor_start_id = standby->storage.view.storage_start_id;
    record->is_initialized = true;
    ++record->configuration.version;
  }
  const auto write = start_store_transaction(
      store, {{{kRecordKey, stored.revision}}, {{kRecordKey, encode_control_value(*record)}}},
      context_.get_status_timeout());
  const Result<StoreResponse> outcome = co_await write;
  if (!outcome) co_return tl::unexpected(outcome.error());
  co_return false;
}

template <typename Request>
Task<Result<typename Request::Response>> OperatorClient::send_to_coordinator(const std::string& site,
                                                                             const SiteStatus& status,
                                                                             const Request& request) {
  const std::vector<Assignment>& members = status.storage.view.members;
  if (members.empty())
    co_return make_error(ErrorCode::kUnavailable, "no instance of site {} is running", site);
  const auto future = context_.clients.send_request(site, members.front().instance, Service::kAgent, request,
                                                    2 * context_.get_status_timeout());
  co_return co_await future;
}

Task<Result<EmptyResponse>> OperatorClient::send_maintenance_request(const std::string& site,
                                                                     const SiteStatus& status,
                                                                     const ChangeMaintenance& request) {
  return send_to_coordinator(site, status, request);
}

Task<Result<SiteStatus>> OperatorClient::fetch_target_status(const std::string& site) {
  StatusRounds rounds(context_.loop, context_.get_status_timeout(), context_.settings.max_status_timeout);
  Result<SiteStatus> status;
  do {
    status = co_await context_.clients.fetch_site_status(site, rounds.get_timeout());
  } while (!status && rounds.start_next_round());
  if (!status) co_return make_error(ErrorCode::kConflict, "the storage of site {} is unreachable", site);
  if (status->is_empty() || !status->control.newest_record) {
    co_return make_error(ErrorCode::kConflict, "site {} has no complete copy of the database", site);
  }
  co_return status;
}

// Asks only `site`, so that a dead primary costs no timeout. Returns the record once `site` holds the lease.
Task<Result<ClusterRecord>> OperatorClient::request_promotion(const std::string& site,
                                                              const RequestSender& send_request) {
  bool was_pending = false;
  while (true) {
    const Result<SiteStatus> status = co_await fetch_target_status(site);
    if (!status) co_return tl::unexpected(status.error());
    const ClusterRecord& record = *status->control.newest_record;
    const bool is_pending = is_role_change_pending(record, site);
    if (std::exchange(was_pending, is_pending) && !is_pending && record.configuration.primary_site != site) {
      co_return make_error(ErrorCode::kConflict, "the promotion of site {} was cancelled; see its log", site);
    }

    Error error{ErrorCode::kUnavailable, fmt::format("site {} does not hold the write lease yet", site)};
    if (status->is_open_primary_of(record) && !is_pending) {
      const GetAgentStatus status_request;
      const Result<AgentStatus> agent = co_await send_to_coordinator(site, *status, status_request);
      if (agent && agent->holds_write_lease)
        co_return check_primary_not_leaving(record, site).map([&] { return record; });
    }
    const Result<EmptyResponse> response = co_await send_request(*status);
    if (!response) error = response.error();
    const Result<> retry = co_await context_.wait_before_retry(error);
    if (!retry) co_return tl::unexpected(retry.error());
  }
}

Task<std::string> OperatorClient::describe_synchronous_standby(const ClusterRecord& record) {
  const ClusterConfiguration& configuration = record.configuration;
  if (!configuration.requires_standby()) co_return std::string("commits do not wait for a standby");
  Result<> readiness =
      co_await context_.wait_for_standby(configuration.synchronous_site, record, kStandbyWaitDuration);
  if (readiness) {
    const Result<SiteStatus> status = co_await context_.clients.fetch_site_status(
        configuration.synchronous_site, context_.get_status_timeout());
    if (status) readiness = check_storage_writable(configuration.synchronous_site, *status);
  }
  if (readiness) co_return fmt::format("site {} is the synchronous standby", configuration.synchronous_site);
  co_return fmt::format("commits need site {} or a lower protection mode (`redoguard set-protection`): {}",
                        configuration.synchronous_site, readiness.error().message);
}

Task<Result<>> OperatorClient::check_sites_stopped(const std::vector<std::string>& sites_off) {
  const Duration timeout = context_.get_status_timeout();
  // Each future gets the refusal if its process answers.
  std::vector<Future<Result<>>> probes;
  const auto make_refusal = [](const std::string& site, const std::string& process) -> Result<> {
    return make_error(ErrorCode::kConflict, "--sites-off names site {0}, which is running: {0}.{1} answers",
                      site, process);
  };
  const auto send_probe = [&](const Address& address, const auto& request, const std::string& process) {
    context_.clients.get_client(address).send_request(
        request, timeout,
        [probe = probes.emplace_back(), refusal = make_refusal(address.site, process)](const auto& response) {
          probe.set_value(response ? refusal : Result<>());
        });
  };
  for (const SiteTopology& site : context_.sites) {
    if (std::ranges::count(sites_off, site.name) == 0) continue;
    send_probe({site.name, {}, Service::kStorage}, GetStorageStatus{}, "storage");
    for (uint32_t instance = 1; instance <= site.instance_count; ++instance) {
      send_probe({site.name, {instance}, Service::kAgent}, GetKnownRecord{}, std::to_string(instance));
    }
  }
  context_.collector.get_store().probe_members(
      timeout, [=, probe = probes.emplace_back()](const std::vector<StoreMemberStatus>& members) {
        const auto running = std::ranges::find_if(members, [&](const StoreMemberStatus& member) {
          return member.is_reachable && std::ranges::count(sites_off, member.name) != 0;
        });
        probe.set_value(running == members.end() ? Result<>() : make_refusal(running->name, "etcd"));
      });
  for (const Future<Result<>>& probe : probes) {
    const Result<> outcome = co_await probe;
    if (!outcome) co_return outcome;
  }
  co_return Result<>();
}

Task<Result<>> OperatorClient::store_record_on_site(const ClusterRecord& record, const std::string& site) {
  const Duration timeout = context_.get_status_timeout();
  const Result<SiteStatus> status = co_await context_.clients.fetch_site_status(site, timeout);
  if (!status || !status->control.newest_record || status->is_foreign_to(record) ||
      compare_records(record, *status->control.newest_record) != RecordOrder::kDescendant) {
    co_return get_outcome(status);
  }
  SiteControlState control = status->control;
  control.newest_record = record;
  const Result<SiteStatus> updated = co_await context_.clients.update_site_record(
      site, *status, status->get_role(), status->get_configuration(), control, timeout);
  co_return get_outcome(updated);
}

Task<Result<EmptyResponse>> OperatorClient::send_failover_request(const std::string& site,
                                                                  const SiteStatus& status,
                                                                  const SiteStatuses& running_sites,
                                                                  StartFailover& request) {
  const ClusterRecord& record = *status.control.newest_record;
  const bool is_pending =
      record.promotion && record.promotion->target == site && !record.is_restart_pending();
  const uint64_t promotion_id = is_pending ? record.promotion->id : 0;
  if (std::exchange(request.promotion_id, promotion_id) != promotion_id) request.fenced_sites.clear();
  const bool needs_fence = is_pending && record.is_detached;
  Result<> fence;
  for (const auto& entry : running_sites) {
    const std::string& other = entry.first;
    if (!needs_fence || other == site || std::ranges::count(request.fenced_sites, other) != 0) continue;
    const Result<std::optional<SiteStatus>> fenced =
        co_await context_.clients.fence_site(other, record, context_.get_status_timeout());
    if (fenced && *fenced) {
      if ((*fenced)->storage.view.storage_start_id != entry.second.storage.view.storage_start_id) {
        co_return make_error(ErrorCode::kConflict,
                             "the storage of site {} restarted during the promotion; repeat this command",
                             other);
      }
      request.fenced_sites.push_back(other);
    } else {
      fence = make_error(ErrorCode::kUnavailable,
                         "site {} has not learned of the promotion: {}; repeat this command, or switch that "
                         "site off and name it in --sites-off",
                         other, fenced ? "its storage is unreachable" : fenced.error().message);
    }
  }
  const Result<EmptyResponse> response = co_await send_to_coordinator(site, status, request);
  if (response && !fence) co_return tl::unexpected(fence.error());
  co_return response;
}

Task<OperatorClient::Outcome> OperatorClient::preview_failover(const std::string& site,
                                                               const StartFailover& request) {
  const PlanFailover plan{request};
  while (true) {
    const Result<SiteStatus> status = co_await fetch_target_status(site);
    if (!status) co_return tl::unexpected(status.error());
    const Result<EpochRecord> epoch = co_await send_to_coordinator(site, *status, plan);
    const ClusterRecord& record = *status->control.newest_record;
    if (epoch && epoch->promotion.id == record.get_epoch_id()) co_return describe_epoch(record);
    if (epoch) co_return fmt::format("site {} would become the primary; {}", site, epoch->describe_loss());
    const Result<> retry = co_await context_.wait_before_retry(epoch.error());
    if (!retry) co_return tl::unexpected(retry.error());
  }
}

Task<OperatorClient::Outcome> OperatorClient::run_failover(std::string site, FailoverOptions options) {
  Result<> validity = context_.check_site_name(site);
  for (const std::string& other : options.sites_off) {
    if (validity) validity = context_.check_site_name(other);
  }
  for (const std::string& other : options.storage_off_sites) {
    if (validity) validity = context_.check_site_name(other);
  }
  if (!validity) co_return tl::unexpected(validity.error());
  // The target may be cut off from sites that this command reaches. A lossless failover needs no such view.
  Result<ClusterState> state = ClusterState{};
  if (context_.settings.is_dry_run || options.accepts_data_loss || !options.sites_off.empty() ||
      !options.storage_off_sites.empty()) {
    state = co_await context_.fetch_state();
    if (!state) co_return tl::unexpected(state.error());
  }
  const bool is_promoted = is_open_primary(*state, site);
  for (const std::string& other : options.storage_off_sites) {
    if (!is_promoted && state->statuses.contains(other))
      co_return make_error(ErrorCode::kConflict, "--storage-off names site {}, whose storage is running",
                           other);
  }
  if (!options.sites_off.empty() && !(is_promoted && (state->stored_record || state->record->is_detached))) {
    validity = co_await check_sites_stopped(options.sites_off);
    if (!validity) co_return tl::unexpected(validity.error());
  } else if (is_promoted) {
    // The statement is unchecked, and the repeated command does not need it.
    options.sites_off.clear();
  }
  options.possible_primaries = list_possible_primaries(context_.sites, state->statuses);
  StartFailover request{options};
  for (const auto& [other, status] : state->statuses) {
    if (status.is_verified() && !status.is_foreign_to(*state->record))
      request.verified_sites.push_back(other);
    if (other == site && status.control.newest_record)
      request.unknown_records = state->list_unknown_records(*status.control.newest_record);
  }
  if (context_.settings.is_dry_run) {
    validity = check_complete_copy(*state->record, site, state->statuses);
    if (!validity) co_return tl::unexpected(validity.error());
    co_return co_await preview_failover(site, request);
  }

  // A request after the cut has no pending promotion, and so clears `request.fenced_sites`.
  std::vector<std::string> fenced_sites;
  const auto save_fenced_sites = [&] {
    if (!request.fenced_sites.empty()) fenced_sites = request.fenced_sites;
  };
  const RequestSender send_request = [&](const SiteStatus& target) {
    save_fenced_sites();
    return send_failover_request(site, target, state->statuses, request);
  };
  const Result<ClusterRecord> record = co_await request_promotion(site, send_request);
  if (!record) co_return tl::unexpected(record.error());
  save_fenced_sites();
  // A failure cannot open a second primary, because these sites hold the pending promotion.
  for (const std::string& other : fenced_sites) std::ignore = co_await store_record_on_site(*record, other);
  Outcome standby;
  if (options.protection_mode && options.protection_mode != record->configuration.protection_mode) {
    // An automatic failover came first.
    standby = co_await run_protection_change(*options.protection_mode, std::string());
  } else {
    standby = co_await describe_synchronous_standby(*record);
  }
  if (!standby) co_return standby;
  co_return describe_epoch(*record) + "\n" + *standby;
}

Task<Result<>> OperatorClient::wait_for_apply(const std::string& site, ClusterStatus status) {
  while (true) {
    const Result<> progress = std::ranges::find(status.sites, site, &SiteReport::name)->role_readiness;
    if (progress || context_.settings.is_dry_run) co_return progress;
    const Result<> retry = co_await context_.wait_before_retry(progress.error());
    if (!retry) co_return retry;
    status = co_await context_.collector.fetch_status();
  }
}

// The coordinator continues a stored switchover by itself. A further request would restart a cancelled one.
Task<Result<EmptyResponse>> OperatorClient::send_switchover_request(const std::string& site,
                                                                    const SiteStatus& status) {
  if (is_role_change_pending(*status.control.newest_record, site)) co_return EmptyResponse{};
  const StartSwitchover request{context_.settings.is_dry_run};
  co_return co_await send_to_coordinator(site, status, request);
}

Task<OperatorClient::Outcome> OperatorClient::run_switchover(std::string site) {
  Result<> readiness = context_.check_site_name(site);
  if (readiness && !context_.settings.is_dry_run) readiness = co_await context_.wait_for_opening_record();
  if (!readiness) co_return tl::unexpected(readiness.error());
  const ClusterStatus status = co_await context_.collector.fetch_status();
  const ClusterState& state = status.state;
  readiness = state.check_record_found();
  if (readiness) readiness = check_primary_not_leaving(*state.record, site);
  if (readiness && state.record->configuration.primary_site != site &&
      !is_role_change_pending(*state.record, site)) {
    if (const SiteStatus* target = find_site_status(state.statuses, site))
      readiness = check_storage_writable(site, *target);
    if (readiness) readiness = co_await wait_for_apply(site, status);
  }
  if (!readiness) co_return tl::unexpected(readiness.error());
  if (context_.settings.is_dry_run) {
    if (is_open_primary(state, site)) co_return describe_epoch(*state.record);
    if (!state.has_store_majority) co_return make_error(ErrorCode::kConflict, "etcd has no majority");
    readiness = check_switchover(*state.record, site, state.statuses);
    if (!readiness) co_return tl::unexpected(readiness.error());
    const Result<EmptyResponse> response = co_await send_switchover_request(site, state.statuses.at(site));
    if (!response) co_return tl::unexpected(response.error());
    co_return fmt::format("site {} would become the primary and site {} its synchronous standby", site,
                          state.record->configuration.primary_site);
  }
  const RequestSender send_request = [&](const SiteStatus& target) {
    return send_switchover_request(site, target);
  };
  const Result<ClusterRecord> record = co_await request_promotion(site, send_request);
  if (!record) co_return tl::unexpected(record.error());
  const std::string standby = co_await describe_synchronous_standby(*record);
  co_return describe_epoch(*record) + "\n" + standby;
}

Task<Result<>> OperatorClient::wait_for_new_standby(const std::string& site, ClusterStatus status) {
  const ClusterState& state = status.state;
  const std::string primary = state.record->configuration.primary_site;
  if (state.statuses.contains(site) && !state.statuses.at(site).is_in_epoch_of(*state.record)) {
    co_await context_.wait_for_epoch_adoption(site);
    status = co_await context_.collector.fetch_status();
  }
  Result<> readiness = check_open_primary(state, primary);
  if (readiness) readiness = check_new_synchronous_standby(*state.record, site, state.statuses);
  if (!readiness) co_return readiness;
  readiness =
      check_transport_lag(site, get_transport_lag(state.statuses.at(primary), state.statuses.at(site)));
  if (!readiness && !context_.settings.is_dry_run) {
    readiness = co_await context_.wait_for_backlog(site, primary);
    if (readiness) status = co_await context_.collector.fetch_status();
  }
  if (!readiness) co_return readiness;
  co_return co_await wait_for_apply(site, status);
}

Task<OperatorClient::Outcome> OperatorClient::run_protection_change(ProtectionMode mode,
                                                                    std::string standby_list) {
  const ClusterStatus cluster = co_await context_.collector.fetch_status();
  const ClusterState& state = cluster.state;
  if (const Result<> found = state.check_record_found(); !found) co_return tl::unexpected(found.error());
  const ClusterConfiguration& configuration = state.record->configuration;
  const std::string& primary = configuration.primary_site;
  if (const Result<> open = check_open_primary(state, primary); !open) co_return tl::unexpected(open.error());
  const std::vector<std::string> standby_sites = split_site_list(standby_list);
  if (std::ranges::count(standby_sites, "") != 0)
    co_return make_error(ErrorCode::kInvalidArgument, "--sync-standby '{}' has an empty site name",
                         standby_list);
  const std::string synchronous_site =
      standby_sites.empty() ? std::string() : select_listed_standby(state, standby_sites);
  const ChangeProtection request{mode, synchronous_site, standby_sites};
  const Result<ClusterRecord> next =
      plan_protection_change(*state.record, context_.sites, mode, synchronous_site, standby_sites);
  if (!next) co_return tl::unexpected(next.error());
  const std::string& next_standby = next->configuration.synchronous_site;
  const bool changes_standby = next_standby != configuration.synchronous_site;
  const bool changes_mode = mode != configuration.protection_mode;
  const bool changes_list = get_standby_sites(*next) != get_standby_sites(*state.record);
  // Maximum availability degrades by itself, but maximum protection would stop the commits.
  if (changes_standby || (mode == ProtectionMode::kMaximumProtection && !configuration.requires_standby())) {
    const Result<> readiness = co_await wait_for_new_standby(next_standby, cluster);
    if (!readiness) co_return tl::unexpected(readiness.error());
  }
  if (context_.settings.is_dry_run) {
    if ((changes_standby || changes_mode || changes_list) && !state.has_store_majority &&
        !state.record->is_detached)
      co_return make_error(ErrorCode::kConflict, "etcd has no majority");
    co_return fmt::format("the protection mode would be {} with synchronous standby {}",
                          get_protection_mode_name(mode), next->configuration.synchronous_site);
  }

  for (bool is_requested = false;;) {
    const Result<SiteStatus> status =
        co_await context_.clients.fetch_site_status(primary, context_.get_status_timeout());
    Error error{ErrorCode::kUnavailable, fmt::format("site {} has not adopted the change", primary)};
    if (status && is_requested && status->get_configuration().protection_mode == mode &&
        (standby_sites.empty() ||
         get_standby_sites(*status->control.newest_record) == get_standby_sites(*next)) &&
        (!changes_standby || status->get_configuration().protection_term != configuration.protection_term)) {
      const std::string standby = co_await describe_synchronous_standby(*status->control.newest_record);
      co_return fmt::format("the protection mode is {}; {}", get_protection_mode_name(mode), standby);
    }
    if (status && !is_requested) {
      const Result<EmptyResponse> response = co_await send_to_coordinator(primary, *status, request);
      is_requested = response.has_value();
      if (!response) error = response.error();
    }
    const Result<> retry = co_await context_.wait_before_retry(error);
    if (!retry) co_return tl::unexpected(retry.error());
  }
}

}  // namespace redoguard
