#pragma once

// The state of all sites, for `redoguard status`, metrics and the replication view. An unknown figure is
// empty.

#include "cluster/control/link_reporter.h"
#include "cluster/control/messages.h"
#include "cluster/control/requests.h"
#include "cluster/operator/status_rounds.h"
#include "common/protocol/applier_messages.h"
#include "common/protocol/process_messages.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

struct ClusterState {
  std::optional<ClusterRecord> record;  // The newest in the store or on a reachable site.
  bool has_store_majority = false;
  SiteStatuses statuses;
  std::vector<StoreMemberStatus> store_members;  // Empty after StatusCollector::fetch_state.
  std::optional<ClusterRecord> stored_record;

  [[nodiscard]] Result<> check_record_found() const;
  // The records of the same database, in the store or on a reachable site, that `known_record` does not
  // include.
  [[nodiscard]] std::vector<ClusterRecord> list_unknown_records(const ClusterRecord& known_record) const;
};

using ProcessDescriptions = std::map<std::string, ProcessDescription>;  // By process name.

struct StreamReport {
  std::optional<InstanceId> shipper;  // On the primary, the stream's writer.
  std::optional<Scn> durable_scn;
  std::optional<Duration> transport_lag;  // Since the stream last lacked no commit.
};

struct SiteReport {
  std::string name;
  // primary, synchronous, asynchronous, promoting, deposed, empty or unreachable.
  std::string role;
  bool holds_all_commits = false;        // Promoting the site loses nothing.
  std::optional<LossStart> branch_loss;  // See find_branch_loss.
  // If the primary site were lost now, this site would acknowledge commits within the takeover time.
  std::optional<bool> is_failover_ready;
  std::vector<std::string> reasons;  // Why the site is not ready for a failover, then its other problems.
  bool needs_seed = false;
  Result<> role_readiness;  // See check_role_readiness.
  std::optional<InstanceId> receiver;
  std::optional<Scn> watermark_scn;
  std::optional<Scn> published_scn;
  std::optional<Duration> apply_lag;           // The age of the published commit point.
  std::optional<StreamIndex> limiting_stream;  // The stream that holds back the merge.
  std::vector<StreamReport> streams;
  uint32_t instance_count = 0;                 // In the configuration file.
  std::vector<std::string> unreachable_sites;  // From one of its instances.

  // For holds_all_commits and needs_seed, which are also false if the site cannot be asked.
  [[nodiscard]] std::optional<bool> get_known_value(bool value) const {
    return value || role != "unreachable" ? std::optional(value) : std::nullopt;
  }
};

struct BackupReport {
  BackupProgress progress;      // The newest on any reachable site.
  std::optional<Duration> lag;  // Empty if the archived redo is dated ahead of a clock that has read it.
  std::string gap;  // Describes a gap that is certain to arise, or that was detected in the last 24 hours.
};

struct ClusterStatus {
  ClusterState state;
  // The configured mode's name while it is met; otherwise blocked, degraded or unavailable. Empty if unknown.
  std::string actual_protection;
  std::optional<bool> accepts_commits;
  std::string refusal;                        // Why `accepts_commits` is false or unknown.
  std::vector<SiteReport> sites;              // In the order of the topology.
  std::optional<bool> is_failover_automatic;  // The setting of the synchronous standby's coordinator.
  ProcessDescriptions processes;
  std::vector<BackupReport> backups;
};

// What the instances of one site answered.
struct SiteResponses {
  std::map<InstanceId, AgentStatus> agents;
  std::map<InstanceId, WriterStatus> writers;
  std::map<InstanceId, ReceiverStatus> receivers;
  std::map<InstanceId, ApplierStatus> appliers;
  WallTime storage_time{};  // When storage and the applier answered; lags are ages at these times.
  WallTime applier_time{};
  std::map<InstanceId, LinkReport> links;
  bool has_page_read_failed = false;  // Storage has not read a page of the data files within the timeout.
  std::string rejoin_failure;         // See RejoinStatus.

  [[nodiscard]] const LinkReport* find_coordinator() const;
  // Whether a writer's link to the standby `site` satisfies `predicate`.
  [[nodiscard]] bool has_link(const std::string& site,
                              const std::function<bool(const StandbyLinkStatus&)>& predicate) const;
};

using ClusterResponses = std::map<std::string, SiteResponses>;  // Has every configured site.

[[nodiscard]] ClusterStatus summarize_cluster(const std::vector<SiteTopology>& sites, ClusterState state,
                                              const ClusterResponses& responses);
// Requires a member that is not a current voter.
[[nodiscard]] std::string describe_store_member(const StoreMemberStatus& member);
// One sentence for the program version and for each setting in which `processes` differ.
[[nodiscard]] std::vector<std::string> list_differences(const ProcessDescriptions& processes);

// Asks all processes concurrently, so a round takes at most `timeout` whatever has failed. StatusRounds may
// repeat it with up to `max_timeout`. Used on one loop. Destroying it drops the pending callbacks.
class StatusCollector {
 public:
  StatusCollector(EventLoop& loop, std::vector<SiteTopology> sites,
                  const ConfigurationStoreFactory& create_store, Duration timeout, Duration max_timeout = {});

  void collect_status(std::function<void(ClusterStatus)> callback);
  Task<ClusterStatus> fetch_status();
  // Asks only the store and the storage services.
  Task<ClusterState> fetch_state();
  [[nodiscard]] ConfigurationStore& get_store() { return *store_; }
  // The longest timeout that a round has needed, for further requests from this machine.
  [[nodiscard]] Duration get_adapted_timeout() const { return adapted_timeout_; }

 private:
  class RequestGroup;

  [[nodiscard]] bool start_next_round(StatusRounds& rounds);
  Task<ClusterState> fetch_state_once(StatusRounds& rounds, ClusterResponses& responses);
  Task<ClusterStatus> fetch_status_once(StatusRounds& rounds);
  Task<> run_collection(std::function<void(ClusterStatus)> callback);
  void request_site_status(const SiteTopology& site, RequestGroup& requests, SiteResponses& responses,
                           ProcessDescriptions& processes);

  EventLoop& loop_;
  std::vector<SiteTopology> sites_;
  Duration timeout_;
  Duration max_timeout_;
  Duration adapted_timeout_;
  std::unique_ptr<ConfigurationStore> store_;
  RpcPool clients_;
  TaskScope tasks_;
};

}  // namespace redoguard
