#pragma once

#include "testing/simulation/index_workload.h"
#include "testing/simulation/simulated_operator.h"

namespace redoguard {

// Starts random, overlapping faults and role changes, and ends each after a random time. Each seed uses a
// random subset of the kinds. Disks are lost only while all sites follow one primary.
class FaultInjector {
 public:
  // What must hold besides that all sites follow one primary.
  enum class RecoveryGoal : uint8_t {
    kFinalRoles,  // No return of an old primary as the synchronous standby is pending.
    kNoOverload,  // Such a return may be pending, but the paused index clients have no requests left.
    kNoBacklog,   // As kNoOverload, and no standby lags.
  };

  FaultInjector(Environment& environment, SimulatedCluster& cluster, SimulatedOperator& cluster_operator,
                Workload& workload, IndexWorkload& index_workload, History& history,
                const std::vector<std::string>& fault_names);

  [[nodiscard]] static std::vector<std::string> list_fault_names();

  // Runs the simulation for about `duration`, and ends all faults.
  void run_faults(Duration duration);
  // A short power loss on all sites, after which they have only their disks.
  void restart_all_sites();
  // Runs the simulation until all sites follow one primary. The operator forces a promotion only if a fault
  // has left no site that is known to hold every commit.
  void wait_for_complete_cluster(RecoveryGoal goal = RecoveryGoal::kFinalRoles);

 private:
  using Fault = void (FaultInjector::*)();
  struct FaultKind;

  // The duration of a fault that only end_all_faults ends.
  static constexpr Duration kUntilEnded = 1h;

  static std::span<const FaultKind> get_fault_kinds();

  void wait_for_next_fault();
  void inject_fault(Fault fault);
  void schedule_recovery(std::function<void()> recover);
  // For a fault that ends by itself and cannot be ended early.
  void schedule_expiry() { expiry_time_ = std::max(expiry_time_, scheduler_.get_time() + fault_duration_); }
  void end_fault(uint64_t fault_id);
  void end_all_faults();
  [[nodiscard]] bool has_recovered_since(Duration time, RecoveryGoal goal) const;
  // Ends all faults and waits for a complete cluster. Returns false instead while a disk is damaged.
  bool restore_cluster(RecoveryGoal goal = RecoveryGoal::kFinalRoles);
  void run_load();
  void observe_message(const Host& source, const Host& destination, const Message& message);

  Duration draw_fault_duration();
  std::string draw_site();
  std::string draw_other_site(const std::string& site);
  Host draw_process(const std::string& site);
  [[nodiscard]] std::vector<std::string> list_other_sites(const std::string& site) const;
  [[nodiscard]] std::string get_third_site(const std::string& first, const std::string& second) const;
  [[nodiscard]] std::string get_asynchronous_site() const;
  [[nodiscard]] bool is_writable(const std::string& site) const;
  [[nodiscard]] bool may_lose_disk() const;

  void stop_hosts(const std::vector<Host>& hosts);
  void pause_hosts(const std::vector<Host>& hosts);
  void cut_links(const std::vector<Host>& sources, const std::vector<Host>& destinations, bool is_one_way);
  void isolate_hosts(const std::vector<Host>& hosts);
  void cut_site_link(const std::string& source, const std::string& destination);
  void cut_host_link(const Host& source, const Host& destination);
  void stall_host_thread(const Host& host);
  void hang_site_disk(const std::string& site);
  void stop_store_member(const std::string& site);
  void restore_disk(const std::string& site, const SimulatedDisk::Image& image);
  void cut_power(const std::string& site);
  void replace_disk(const std::string& site, bool may_be_old_copy = true);

  // fault_kinds.cc
  void crash_process();
  void crash_with_unsent_appends();
  void crash_at_protocol_step();
  void replace_applier();
  void drain_instance();
  void pause_process();
  void pause_site();
  void stall_thread();
  void stall_connections();
  void stall_disk_requests();
  void lose_power();
  void lose_power_everywhere();
  void cut_between_sites();
  void cut_instance_from_site();
  void cut_inside_site();
  void isolate_site();
  void delay_link();
  void limit_bandwidth();
  void reset_connections();
  void hang_disk();
  void slow_down_disk();
  void fail_disk();
  void fill_disk();
  void lose_disk();
  void damage_disk();
  void lose_page_write();
  void disturb_store();
  void shift_wall_clock();
  void lose_primary();
  void lose_primary_with_unshipped_redo();
  void depose_running_primary();
  void request_switchover();
  void request_failover();
  void request_forced_failover();
  void request_synchronous_standby();
  void request_protection_mode();

  // stale_state_faults.cc
  void lose_city();
  void restart_without_one_site();
  void form_outdated_majority();
  void restore_old_disks();
  void lose_unflushed_redo();
  void restart_standby_during_takeover();
  void begin_lossless_epoch();
  void miss_epochs(const std::string& site);
  void return_other_sites(const std::string& promoted_site);
  void attempt_false_statement(const std::string& site);
  // These return whether a site opened. They switch the named sites off until all faults end.
  bool follow_advice();
  bool force_promotion(const std::string& site, const std::vector<std::string>& sites_off);

  // copy_faults.cc
  void promote_during_seed();
  void promote_during_rewind();
  void promote_during_copy(const std::string& target, SimulatedOperator::CopyKind kind);

  // store_outage_faults.cc
  void restart_standby_without_store();
  void lose_store_in_switchover();
  void disturb_grants_without_store();
  void cut_off_store(const std::vector<std::string>& sites);
  void cut_service(const std::vector<Host>& sources, const std::vector<Host>& destinations, Service service);
  void force_promotion_beside_city(const std::string& target, const ClusterConfiguration& configuration);
  void run_repeated_load(Duration duration);

  // availability_faults.cc
  void check_progress_during_fault();
  void check_reported_readiness();
  bool prepare_timed_check();
  void finish_timed_check();
  void require_commit(Duration timeout, const std::string& failure, size_t pair_count = 1);
  // These return the longest permitted commit gap, or nothing if commits may stop.
  // `prepare_takeover` runs before a fault that disables the primary site.
  std::optional<Duration> inject_lasting_fault(const std::function<void()>& prepare_takeover);
  std::optional<Duration> cut_off_receiver();
  [[nodiscard]] std::optional<Duration> get_max_gap_without(const std::string& site) const;

  Scheduler& scheduler_;
  Network& network_;
  SimulatedCluster& cluster_;
  SimulatedOperator& operator_;
  Workload& workload_;
  IndexWorkload& index_workload_;
  History& history_;
  std::vector<Fault> enabled_faults_;
  bool allows_disk_loss_;  // Otherwise the operator may lower the protection or accept data loss.
  bool has_store_anomalies_;
  // After a power loss. Otherwise a store member votes at once, as when only its process has restarted.
  bool suspends_store_votes_;
  bool has_stated_sites_off_ = false;
  uint64_t last_fault_id_ = 0;
  std::map<uint64_t, std::function<void()>> recoveries_;
  Duration fault_duration_{};     // Of the fault that is being injected.
  uint64_t role_step_count_ = 0;  // Changes of any site's record or verification.
  uint64_t copy_step_count_ = 0;  // The operator's changes of any site's record or streams.
  Duration expiry_time_{};
  std::vector<Link*> limited_links_;  // Those that had a bottleneck since the last timed check.
  std::map<std::string, std::vector<SimulatedDisk::Image>> disk_images_;
  bool has_lost_disk_ = false;
  std::optional<std::string> damaged_site_;  // Its disk is replaced when the faults end.
  Duration disk_return_time_{};              // When the site that last lost its disk runs again.
  // The message type and the number of its deliveries after which a process crashes.
  std::map<uint16_t, uint64_t> crash_triggers_;
  // By site, the sender of the last handoff segment that has changes.
  std::map<std::string, Host> handoff_senders_;
};

}  // namespace redoguard
