#pragma once

#include "cluster/instance/instance.h"
#include "cluster/operator/automatic_rejoiner.h"
#include "cluster/shipping/redo_ingest.h"
#include "cluster/storage/storage_service.h"
#include "query/collector/value_collector.h"
#include "testing/simulated_environment/memory_store.h"
#include "testing/simulated_environment/simulated_disk.h"
#include "testing/simulation/redo_tracker.h"
#include "testing/simulation/sql_adapter.h"

namespace redoguard {

// Drawn per seed, so that small caches, windows and segments make rare paths common.
struct ClusterSettings {
  std::vector<SiteTopology> sites;  // The first is the primary, the second the synchronous standby.
  std::map<std::string, std::vector<SiteTopology>> outdated_sites;  // Replaces `sites` on the named sites.
  StorageSettings storage;
  InstanceSettings instance;
  CollectorSettings collector;
  // Otherwise periodic work is less frequent, because it dominates the cost of a run.
  bool has_production_timing = false;
  std::string standby_list = "b";  // As for `--sync-standby`.

  // Adds site d to the city and to the list. The distant site stays the last one.
  void add_site_d();
  // `duration` is the time in which an idle clock advances by `scn_count`.
  void set_reference_horizon(uint64_t scn_count, Duration duration);
  [[nodiscard]] static ClusterSettings draw_settings(Scheduler& scheduler, bool has_production_timing);
};

// The processes, disks and configuration store of all sites. A process that terminates itself is restarted.
class SimulatedCluster {
 public:
  // The state of one host. The pointers are null while its process is down.
  struct Node {
    Host host;
    SimulatedProcess* process = nullptr;
    EventLoop* session_loop = nullptr;
    std::unique_ptr<ProgramExecutor> executor;
    SqlReader reader;
    SqlSubmitter submitter;
    std::unique_ptr<Instance> instance;
    std::unique_ptr<ValueCollector> collector;
    bool is_collecting = false;
    std::unique_ptr<StorageService> storage;
    std::unique_ptr<RedoIngest> ingest;
    std::unique_ptr<RpcServer> process_server;
    std::unique_ptr<AutomaticRejoiner> rejoiner;
    int stop_count = 0;
    int pause_count = 0;
  };

  SimulatedCluster(Environment& environment, ClusterSettings settings, History& history);
  ~SimulatedCluster();

  [[nodiscard]] const ClusterSettings& get_settings() const { return settings_; }
  [[nodiscard]] std::vector<std::string> list_sites() const;
  [[nodiscard]] std::vector<Host> list_instances(const std::string& site) const;
  [[nodiscard]] std::vector<Host> list_instances() const;
  // The instances and the storage process.
  [[nodiscard]] std::vector<Host> list_processes(const std::string& site) const;
  // The processes and the member of the configuration store.
  [[nodiscard]] std::vector<Host> list_hosts(const std::string& site) const;
  [[nodiscard]] Node& get_node(const Host& host) { return nodes_.at(host); }
  [[nodiscard]] SimulatedDisk& get_disk(const std::string& site) { return disks_.at(site); }
  [[nodiscard]] MemoryStore& get_store() { return store_; }
  [[nodiscard]] EpochTracker& get_epoch_tracker() { return epoch_tracker_; }
  [[nodiscard]] RedoTracker& get_redo_tracker() { return redo_tracker_; }

  // Stops and pauses nest: each needs one start or resume.
  void stop_host(const Host& host);
  void start_host(const Host& host);
  void pause_host(const Host& host);
  void resume_host(const Host& host);
  // Like SIGTERM to an instance, followed by a restart.
  void drain_host(const Host& host);
  // Ends the collectors' work for good. Returns whether all have finished their last step.
  bool stop_collectors();
  // Whether the commit point of the instance `host` has reached `scn`.
  bool has_published(const Host& host, Scn scn);
  // From now on the site's storage process may terminate itself. Any other termination is a Violation.
  void allow_storage_termination(const std::string& site) { sites_with_disk_errors_.insert(site); }
  void set_export_failure(bool is_failing) { is_export_failing_ = is_failing; }
  // By site, the last cut of its own forced promotion whose void transactions it has exported.
  [[nodiscard]] const std::map<std::string, EpochCut>& get_exported_cuts() const { return exported_cuts_; }

 private:
  void set_link_delays();
  void create_process(Node& node);
  void create_rejoiner(Node& node);
  void restart_host(const Host& host);
  void restart_after_termination(const Host& host, const std::string& reason);

  Environment& environment_;
  ClusterSettings settings_;
  MemoryStore store_;
  std::map<std::string, SimulatedDisk> disks_;
  std::map<Host, Node> nodes_;
  EpochTracker epoch_tracker_;
  RedoTracker redo_tracker_;
  std::set<std::string> sites_with_disk_errors_;
  std::map<std::string, EpochCut> exported_cuts_;
  bool are_collectors_stopped_ = false;
  bool is_export_failing_ = false;
};

}  // namespace redoguard
