#include "cluster/operator/status_collector.h"

#include "cluster/operator/backup_status.h"
#include "cluster/operator/rejoin_messages.h"
#include "common/protocol/probe_messages.h"

namespace redoguard {

Result<> ClusterState::check_record_found() const {
  if (record) return {};
  if (has_store_majority) {
    return make_error(ErrorCode::kNotFound, "there is no configuration record; run `redoguard init`");
  }
  return make_error(ErrorCode::kUnavailable, "neither etcd nor a site with a database is reachable");
}

std::vector<ClusterRecord> ClusterState::list_unknown_records(const ClusterRecord& known_record) const {
  std::vector<ClusterRecord> records;
  const auto add_if_unknown = [&](const std::optional<ClusterRecord>& other) {
    if (other && other->configuration.database_id == known_record.configuration.database_id &&
        !includes_record(known_record, *other) &&
        std::ranges::count(records, other->get_id(), &ClusterRecord::get_id) == 0) {
      records.push_back(*other);
    }
  };
  for (const auto& [site, status] : statuses) add_if_unknown(status.control.newest_record);
  add_if_unknown(stored_record);
  return records;
}

// The concurrent requests of one round.
class StatusCollector::RequestGroup {
 public:
  RequestGroup(RpcPool& clients, StatusRounds& rounds) : clients_(clients), rounds_(rounds) {}

  template <typename Request>
  void send_request(const Address& address,
                    std::function<void(Result<typename Request::Response>)> on_result) {
    clients_.get_client(address).send_request(
        Request{}, rounds_.get_timeout(),
        [this, on_result = std::move(on_result), completion = completions_.emplace_back()](auto result) {
          rounds_.record_result(result);
          on_result(std::move(result));
          completion.set_value(true);
        });
  }

  template <typename Request>
  void send_to_instances(const SiteTopology& site, Service service,
                         const std::function<void(InstanceId, typename Request::Response)>& on_response) {
    for (InstanceId instance{1}; instance.value <= site.instance_count; ++instance.value) {
      send_request<Request>({site.name, instance, service}, [on_response, instance](auto response) {
        if (response) on_response(instance, std::move(*response));
      });
    }
  }

  Task<> wait_for_results() {
    for (const Future<bool>& completion : completions_) co_await completion;
  }

 private:
  RpcPool& clients_;
  StatusRounds& rounds_;
  std::vector<Future<bool>> completions_;
};

StatusCollector::StatusCollector(EventLoop& loop, std::vector<SiteTopology> sites,
                                 const ConfigurationStoreFactory& create_store, Duration timeout,
                                 Duration max_timeout)
    : loop_(loop),
      sites_(std::move(sites)),
      timeout_(timeout),
      max_timeout_(max_timeout),
      adapted_timeout_(timeout),
      store_(create_store(loop)),
      clients_(loop) {}

void StatusCollector::collect_status(std::function<void(ClusterStatus)> callback) {
  tasks_.start_task(run_collection(std::move(callback)));
}

Task<> StatusCollector::run_collection(std::function<void(ClusterStatus)> callback) {
  ClusterStatus status = co_await fetch_status();
  callback(std::move(status));
}

bool StatusCollector::start_next_round(StatusRounds& rounds) {
  adapted_timeout_ = std::max(adapted_timeout_, rounds.get_timeout());
  return rounds.start_next_round();
}

Task<ClusterState> StatusCollector::fetch_state() {
  StatusRounds rounds(loop_, timeout_, max_timeout_);
  while (true) {
    ClusterResponses responses;
    ClusterState state = co_await fetch_state_once(rounds, responses);
    if (!start_next_round(rounds)) co_return state;
  }
}

Task<ClusterStatus> StatusCollector::fetch_status() {
  StatusRounds rounds(loop_, timeout_, max_timeout_);
  while (true) {
    ClusterStatus status = co_await fetch_status_once(rounds);
    if (!start_next_round(rounds)) co_return status;
  }
}

Task<ClusterState> StatusCollector::fetch_state_once(StatusRounds& rounds, ClusterResponses& responses) {
  const auto store_request = start_store_transaction(*store_, {{}, {}, {kRecordKey}}, rounds.get_timeout());
  ClusterState state;
  RequestGroup requests(clients_, rounds);
  for (const SiteTopology& site : sites_) {
    requests.send_request<GetStorageStatus>(
        {site.name, {}, Service::kStorage}, [&, name = site.name](auto storage) {
          responses[name].storage_time = loop_.get_wall_time();
          Result<SiteStatus> status = decode_site_status(std::move(storage));
          if (status) state.statuses.emplace(name, std::move(*status));
        });
  }

  const Result<StoreResponse> stored = co_await store_request;
  if (stored) rounds.record_store_response();
  state.has_store_majority = stored.has_value();
  if (stored) {
    Result<ClusterRecord> record = decode_cluster_record(stored->values.front().value);
    if (record) state.stored_record = std::move(*record);
  }
  co_await requests.wait_for_results();
  state.record = select_current_record(state.stored_record, state.statuses);
  co_return state;
}

void StatusCollector::request_site_status(const SiteTopology& site, RequestGroup& requests,
                                          SiteResponses& responses, ProcessDescriptions& processes) {
  requests.send_to_instances<GetAgentStatus>(
      site, Service::kAgent, [&](auto id, auto status) { responses.agents[id] = std::move(status); });
  requests.send_to_instances<GetLinkReport>(
      site, Service::kAgent, [&](auto id, auto report) { responses.links[id] = std::move(report); });
  requests.send_to_instances<GetWriterStatus>(
      site, Service::kLog, [&](auto id, auto status) { responses.writers[id] = std::move(status); });
  requests.send_to_instances<GetReceiverStatus>(
      site, Service::kReceiver, [&](auto id, auto status) { responses.receivers[id] = std::move(status); });
  requests.send_to_instances<GetApplierStatus>(site, Service::kApplier, [&](auto id, auto status) {
    responses.appliers[id] = std::move(status);
    responses.applier_time = loop_.get_wall_time();
  });
  for (uint32_t instance = 0; instance <= site.instance_count; ++instance) {
    const std::string name = site.name + "." + (instance == 0 ? "storage" : std::to_string(instance));
    requests.send_request<GetProcessDescription>({site.name, {instance}, Service::kProcess},
                                                 [&processes, name](auto response) {
                                                   if (response) processes[name] = std::move(*response);
                                                 });
  }
  requests.send_request<GetRejoinStatus>({site.name, {}, Service::kProcess}, [&](const auto& response) {
    if (response) responses.rejoin_failure = response->failure;
  });
  // Apply keeps changes in memory for a long time, so its lag does not show that the data files hang.
  requests.send_request<ProbeDataFiles>({site.name, {}, Service::kStorage}, [&](const auto& response) {
    responses.has_page_read_failed = !response;
  });
}

Task<ClusterStatus> StatusCollector::fetch_status_once(StatusRounds& rounds) {
  ClusterResponses responses;
  ProcessDescriptions processes;
  const auto member_probe = start_member_probe(*store_, rounds.get_timeout());
  RequestGroup requests(clients_, rounds);
  for (const SiteTopology& site : sites_)
    request_site_status(site, requests, responses[site.name], processes);
  ClusterState state = co_await fetch_state_once(rounds, responses);
  co_await requests.wait_for_results();
  state.store_members = co_await member_probe;
  ClusterStatus status = summarize_cluster(sites_, std::move(state), responses);
  status.processes = std::move(processes);
  status.backups = summarize_backups(status.state, loop_.get_wall_time());
  co_return status;
}

}  // namespace redoguard
