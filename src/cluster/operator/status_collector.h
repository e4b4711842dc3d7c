#pragma once

// The state of all sites, for `redoguard status`, metrics and the replication view. An unknown figure is
// empty.

#include "cluster/control/messages.h"
#include "cluster/control/requests.h"
#include "common/protocol/applier_messages.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

struct ClusterState {
  std::optional<ClusterRecord> record;  // The newest in the store or on a reachable site.
  bool has_store_majority = false;
  SiteStatuses statuses;
};

struct StreamReport {
  std::optional<InstanceId> shipper;  // On the primary, the stream's writer.
  std::optional<Scn> durable_scn;
  std::optional<Duration> transport_lag;  // The age of the last durable frame.
};

struct SiteReport {
  std::string name;
  // primary, synchronous, asynchronous, promoting, deposed, empty or unreachable.
  std::string role;
  bool is_failover_ready = false;
  std::vector<std::string> reasons;  // Why the site is not ready for a lossless failover, or not healthy.
  bool needs_seed = false;
  std::optional<InstanceId> receiver;
  std::optional<Scn> watermark_scn;
  std::optional<Scn> published_scn;
  std::optional<Duration> apply_lag;           // The age of the published commit point.
  std::optional<StreamIndex> limiting_stream;  // The stream that holds back the merge.
  std::vector<StreamReport> streams;
};

struct ClusterStatus {
  ClusterState state;
  // The configured mode's name while it is met; otherwise blocked, degraded or unavailable.
  std::string actual_protection;
  bool accepts_commits = false;
  std::string refusal;            // Why commits are refused or held; empty if they are accepted.
  std::vector<SiteReport> sites;  // In the order of the topology.
};

// What the instances of one site answered.
struct InstanceAnswers {
  std::map<InstanceId, AgentStatus> agents;
  std::map<InstanceId, WriterStatus> writers;
  std::map<InstanceId, ReceiverStatus> receivers;
  std::map<InstanceId, ApplierStatus> appliers;
  WallTime storage_time{};  // When storage and the applier answered; lags are ages at these times.
  WallTime applier_time{};
};

[[nodiscard]] ClusterStatus summarize_cluster(const std::vector<SiteTopology>& sites, ClusterState state,
                                              const std::map<std::string, InstanceAnswers>& answers);

// Asks all processes concurrently, so a result takes at most `timeout` whatever has failed. Used on one loop.
// Destroying it drops the pending callbacks.
class StatusCollector {
 public:
  StatusCollector(EventLoop& loop, std::vector<SiteTopology> sites,
                  const ConfigurationStoreFactory& create_store, Duration timeout = 800ms);

  void collect_status(std::function<void(ClusterStatus)> callback);
  // Asks only the store and the storage services.
  Task<ClusterState> fetch_state();
  [[nodiscard]] ConfigurationStore& get_store() { return *store_; }

 private:
  using AnswersPointer = std::shared_ptr<std::map<std::string, InstanceAnswers>>;

  Task<ClusterState> fetch_timed_state(AnswersPointer answers);
  Task<> run_collection(std::function<void(ClusterStatus)> callback);
  template <typename Request>
  void request_from_instances(const SiteTopology& site, Service service,
                              std::vector<Future<bool>>& completions,
                              std::function<void(InstanceId, typename Request::Response)> on_response);

  EventLoop& loop_;
  std::vector<SiteTopology> sites_;
  Duration timeout_;
  std::unique_ptr<ConfigurationStore> store_;
  RpcPool clients_;
  TaskScope tasks_;
};

}  // namespace redoguard
