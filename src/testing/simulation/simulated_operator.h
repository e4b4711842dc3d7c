#pragma once

#include "cluster/operator/operator_client.h"
#include "testing/simulation/history.h"
#include "testing/simulation/simulated_cluster.h"

namespace redoguard {

// Runs the production operator procedures from a host that reaches every site. It watches the status, and
// rejoins and seeds sites when the status asks for that. A start_ method does nothing while the maximum
// number of commands runs, which is initially one.
class SimulatedOperator {
 public:
  static constexpr const char* kSite = kOperatorSite;

  enum class CopyKind : uint8_t { kRejoin, kSeed, kDiscardingSeed };

  struct AdvisedFailover {
    std::string site;
    std::vector<std::string> sites_off;
  };

  SimulatedOperator(Environment& environment, SimulatedCluster& cluster, History& history);
  ~SimulatedOperator() { process_.crash_process(); }

  void start_initialization();
  void start_failover(const std::string& site, const FailoverOptions& options);
  void start_switchover(const std::string& site);
  void start_protection_change(ProtectionMode mode, const std::string& synchronous_site);
  void start_copy(const std::string& site, CopyKind kind);
  // Accepts data loss to open a site, if the status advises that or meets the condition of a runbook.
  void start_forced_recovery();
  void interrupt_commands();
  void set_max_command_count(size_t count) { max_command_count_ = count; }
  void set_repair_percent(uint64_t percent) { repair_percent_ = percent; }
  // Updates get_configuration at once. Requires a healthy store without a fork.
  void read_stored_record();

  // These run the simulation: until no command runs, and until a status has been collected after the call.
  void wait_for_commands();
  void wait_for_status();

  [[nodiscard]] const Host& get_host() const { return process_.get_host(); }
  [[nodiscard]] EventLoop& get_loop() { return loop_; }
  [[nodiscard]] const ClusterStatus& get_status() const { return status_; }
  // The newest that was seen. Requires a status with a record.
  [[nodiscard]] const ClusterConfiguration& get_configuration() const { return record_.configuration; }
  // Whether a site other than `site` could be promoted.
  [[nodiscard]] bool has_copy_outside(const std::string& site) const;
  [[nodiscard]] bool is_primary_open() const;
  [[nodiscard]] bool is_synchronous_standby_empty() const;
  // A status from after `time` and the last command shows all sites following one primary with all instances,
  // and no change of the standby to come.
  [[nodiscard]] bool are_all_sites_following_since(Duration time) const;
  // Also, no automatic change of the synchronous standby is pending.
  [[nodiscard]] bool is_complete_since(Duration time) const;
  // Whether every standby is within the transport lag that a role change allows.
  [[nodiscard]] bool have_standbys_caught_up() const;
  // One of the `redoguard failover` commands that the status advises.
  [[nodiscard]] std::optional<AdvisedFailover> find_advised_failover() const;
  [[nodiscard]] std::string describe_status() const;
  // Throws Violation if data may have been lost without the operator's consent.
  [[nodiscard]] std::vector<PermittedLoss> list_reported_losses() const;
  // Throws Violation if a site had to copy pages although every commit was protected.
  void check_rewinds() const;

 private:
  using Procedure = std::function<void(OperatorClient&, OperatorClient::Callback)>;

  void start_command(const std::string& name, const std::string& site, const Procedure& procedure);
  [[nodiscard]] std::optional<std::string> find_successor_of_old_disk() const;
  void poll_status();
  void adopt_record(const ClusterRecord& record);
  void record_lags();
  void repair_site(const SiteReport& report);

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  History& history_;
  SimulatedProcess& process_;
  EventLoop& loop_;
  ConfigurationStoreFactory create_store_;
  StatusCollector collector_;
  std::unique_ptr<Timer> poll_timer_;
  ClusterStatus status_;
  ClusterRecord record_;
  std::map<Epoch, EpochRecord> epochs_;  // Also those that the record has dropped.
  Duration status_time_{};               // When the collection of `status_` started.
  std::map<uint64_t, std::unique_ptr<OperatorClient>> commands_;
  size_t max_command_count_ = 1;
  uint64_t last_command_id_ = 0;
  Duration command_end_time_{};
  uint64_t repair_percent_ = 100;  // The chance per status that a due repair starts.
  bool is_rewind_expected_ = false;
  bool has_rewound_site_ = false;
  std::set<std::string> sites_accepting_loss_;
  std::set<std::string> sites_to_discard_;  // A refusal has advised `seed --discard-data`.
};

}  // namespace redoguard
