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

StatusCollector::StatusCollector(EventLoop& loop, std::vector<SiteTopology> sites,
                                 const ConfigurationStoreFactory& create_store, Duration timeout)
    : loop_(loop), sites_(std::move(sites)), timeout_(timeout), store_(create_store(loop)), clients_(loop) {}

void StatusCollector::collect_status(std::function<void(ClusterStatus)> callback) {
  tasks_.start_task(run_collection(std::move(callback)));
}

Task<ClusterState> StatusCollector::fetch_state() {
  return fetch_timed_state(std::make_shared<ResponsesPointer::element_type>());
}

Task<ClusterState> StatusCollector::fetch_timed_state(ResponsesPointer responses) {
  const auto store_request = start_store_transaction(*store_, {{}, {}, {kRecordKey}}, timeout_);
  std::vector<Future<Result<SiteStatus>>> site_requests(sites_.size());
  for (size_t index = 0; index < sites_.size(); ++index) {
    const auto on_response = [this, responses, index, future = site_requests[index]](auto storage) {
      (*responses)[sites_[index].name].storage_time = loop_.get_wall_time();
      future.set_value(decode_site_status(std::move(storage)));
    };
    clients_.get_client({sites_[index].name, {}, Service::kStorage})
        .send_request(GetStorageStatus{}, timeout_, on_response);
  }

  ClusterState state;
  const Result<StoreResponse> stored = co_await store_request;
  state.has_store_majority = stored.has_value();
  if (stored) {
    Result<ClusterRecord> record = decode_cluster_record(stored->values.front().value);
    if (record) state.stored_record = std::move(*record);
  }
  for (size_t index = 0; index < sites_.size(); ++index) {
    const auto& request = site_requests[index];
    Result<SiteStatus> status = co_await request;
    if (status) state.statuses.emplace(sites_[index].name, std::move(*status));
  }
  state.record = select_current_record(state.stored_record, state.statuses);
  co_return state;
}

template <typename Request>
void StatusCollector::request_from_instances(
    const SiteTopology& site, Service service, std::vector<Future<bool>>& completions,
    std::function<void(InstanceId, typename Request::Response)> on_response) {
  for (uint32_t instance = 1; instance <= site.instance_count; ++instance) {
    const auto on_result = [on_response, instance, completion = completions.emplace_back()](auto response) {
      if (response) on_response({instance}, std::move(*response));
      completion.set_value(true);
    };
    clients_.get_client({site.name, {instance}, service}).send_request(Request{}, timeout_, on_result);
  }
}

void StatusCollector::request_descriptions(const SiteTopology& site, std::vector<Future<bool>>& completions,
                                           const std::shared_ptr<ProcessDescriptions>& processes) {
  for (uint32_t instance = 0; instance <= site.instance_count; ++instance) {
    const std::string name = site.name + "." + (instance == 0 ? "storage" : std::to_string(instance));
    const auto on_result = [processes, name, completion = completions.emplace_back()](auto response) {
      if (response) (*processes)[name] = std::move(*response);
      completion.set_value(true);
    };
    clients_.get_client({site.name, {instance}, Service::kProcess})
        .send_request(GetProcessDescription{}, timeout_, on_result);
  }
}

void StatusCollector::request_rejoin_status(const SiteTopology& site, Future<bool> completion,
                                            SiteResponses* responses) {
  const auto on_result = [responses,
                          completion = std::move(completion)](const Result<RejoinStatus>& response) {
    if (response) responses->rejoin_failure = response->failure;
    completion.set_value(true);
  };
  clients_.get_client({site.name, {}, Service::kProcess})
      .send_request(GetRejoinStatus{}, timeout_, on_result);
}

// Apply keeps changes in memory for a long time, so its lag does not show that the data files hang.
void StatusCollector::probe_data_files(const SiteTopology& site, Future<bool> completion,
                                       SiteResponses* responses) {
  const auto on_result = [responses,
                          completion = std::move(completion)](const Result<EmptyResponse>& response) {
    responses->has_page_read_failed = !response;
    completion.set_value(true);
  };
  clients_.get_client({site.name, {}, Service::kStorage}).send_request(ProbeDataFiles{}, timeout_, on_result);
}

Task<> StatusCollector::run_collection(std::function<void(ClusterStatus)> callback) {
  ClusterStatus status = co_await fetch_status();
  callback(std::move(status));
}

Task<ClusterStatus> StatusCollector::fetch_status() {
  const auto responses = std::make_shared<ResponsesPointer::element_type>();
  const auto processes = std::make_shared<ProcessDescriptions>();
  const auto member_probe = start_member_probe(*store_, timeout_);
  std::vector<Future<bool>> completions;
  for (const SiteTopology& site : sites_) {
    SiteResponses* own = &(*responses)[site.name];
    request_from_instances<GetAgentStatus>(site, Service::kAgent, completions, [own](auto id, auto status) {
      own->agents[id] = std::move(status);
    });
    request_from_instances<GetLinkReport>(site, Service::kAgent, completions, [own](auto id, auto report) {
      own->links[id] = std::move(report);
    });
    request_from_instances<GetWriterStatus>(site, Service::kLog, completions, [own](auto id, auto status) {
      own->writers[id] = std::move(status);
    });
    request_from_instances<GetReceiverStatus>(
        site, Service::kReceiver, completions,
        [own](auto id, auto status) { own->receivers[id] = std::move(status); });
    request_from_instances<GetApplierStatus>(site, Service::kApplier, completions,
                                             [this, own](auto id, auto status) {
                                               own->appliers[id] = std::move(status);
                                               own->applier_time = loop_.get_wall_time();
                                             });
    request_descriptions(site, completions, processes);
    request_rejoin_status(site, completions.emplace_back(), own);
    probe_data_files(site, completions.emplace_back(), own);
  }
  ClusterState state = co_await fetch_timed_state(responses);
  for (const Future<bool>& completion : completions) co_await completion;
  state.store_members = co_await member_probe;
  ClusterStatus status = summarize_cluster(sites_, std::move(state), *responses);
  status.processes = std::move(*processes);
  status.backups = summarize_backups(status.state, loop_.get_wall_time());
  co_return status;
}

}  // namespace redoguard
