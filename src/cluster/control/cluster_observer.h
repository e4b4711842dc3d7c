#pragma once

#include "cluster/control/agent_settings.h"
#include "cluster/control/requests.h"
#include "common/runtime/failure_detector.h"

namespace redoguard {

// What one agent knows about the cluster: the newest record from any source, the last snapshot of the
// configuration store, and the storage status of the other sites.
class ClusterObserver {
 public:
  struct ObservedLease {
    uint64_t revision = 0;
    WriteLease lease{.is_released = true};
    TimePoint change_time;  // When this revision was first seen; the holder's lease began earlier.
  };

  // The result of one transaction, so its parts are consistent with each other.
  struct StoreSnapshot {
    uint64_t record_revision = 0;  // Of kRecordKey. While it is 0, `record` is that of kReleasedRecordKey.
    std::optional<ClusterRecord> record;
    TimePoint record_change_time;
    std::optional<uint64_t> restored_epoch_id;  // See SiteCoordinator::restore_stored_record.
    std::vector<ObservedLease> leases;          // Instance n has index n - 1.

    [[nodiscard]] uint64_t get_newest_revision() const;
  };

  struct Peer {
    std::optional<SiteStatus> last_status;
    bool is_reachable = false;                 // The last finished poll succeeded.
    std::optional<TimePoint> poll_start_time;  // Of the last finished poll.
    Duration round_trip = 1h;                  // The minimum of the recent polls.
  };

  // `on_record` runs when the newest record changes, `on_snapshot` after every accepted answer of the store.
  ClusterObserver(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                  ConfigurationStore& store, std::function<void()> on_record,
                  std::function<void()> on_snapshot);

  // Takes the record of the own site, and ignores records of other databases from then on.
  void observe_own_site(const SiteView& view);
  // Also tracks the epoch of the site's redo. Only the views of SiteMember arrive in order, and an earlier
  // epoch after a later one would count as a fork.
  void observe_member_view(const SiteView& view);
  // A coordinator polls the other sites more often.
  void set_coordinator(bool is_coordinator);
  // Takes `record` if it descends from the newest one.
  void offer_record(const ClusterRecord& record);
  // This agent has accepted the operator's statement that a site or its storage is off.
  void record_statement() { promotion_time_ = loop_.get_time(); }
  // Until `deadline`, this agent may accept a statement with the evidence that it has collected so far.
  void record_pending_statement(TimePoint deadline) { pending_statement_deadline_ = deadline; }
  // Also refreshes the snapshot. Returns whether the conditions held.
  Task<Result<bool>> execute_transaction(StoreTransaction transaction) {
    return execute_transaction(std::move(transaction), store_, settings_.store_timeout);
  }
  // The same through `store`, which may be another view of the same store.
  Task<Result<bool>> execute_transaction(StoreTransaction transaction, ConfigurationStore& store,
                                         Duration timeout);

  [[nodiscard]] ConfigurationStore& get_store() const { return store_; }
  [[nodiscard]] const std::optional<ClusterRecord>& get_newest_record() const { return newest_record_; }
  // For how long this process has run without an accepted statement and without a pending promotion in its
  // record. It is zero while a statement is pending.
  [[nodiscard]] Duration get_promotion_age() const {
    const TimePoint now = loop_.get_time();
    return has_pending_promotion() || now <= pending_statement_deadline_ ? Duration::zero()
                                                                         : now - promotion_time_;
  }
  [[nodiscard]] const StoreSnapshot& get_snapshot() const { return snapshot_; }
  [[nodiscard]] uint64_t get_storage_epoch_id() const { return storage_epoch_id_; }
  [[nodiscard]] uint64_t get_stored_barrier_term() const { return stored_barrier_term_; }
  [[nodiscard]] uint64_t get_abandoned_fork_count() const { return abandoned_fork_count_; }
  // The records, in the store or last seen on another site, that the newest one does not include.
  [[nodiscard]] std::vector<ClusterRecord> list_forks() const;
  // This agent has seen the primary renew a lease, and has had the store without a long gap
  // since. So the store has not accepted and then lost a record that this agent missed.
  [[nodiscard]] bool is_store_continuous() const;
  // An instance of the primary has renewed its lease within the last lease duration.
  [[nodiscard]] bool has_recent_renewal() const;
  // For how long the store has answered every request, or has answered none.
  [[nodiscard]] Duration get_store_uptime() const;
  [[nodiscard]] Duration get_store_downtime() const { return loop_.get_time() - last_answer_time_; }
  [[nodiscard]] bool has_store_answered() const { return snapshot_time_.has_value(); }
  // How long an instance may still hold a write lease, if none is renewed.
  [[nodiscard]] Duration get_remaining_lease_time() const;

  [[nodiscard]] const std::map<std::string, Peer>& get_peers() const { return peers_; }
  [[nodiscard]] SiteStatuses get_reachable_peers() const;
  // Every other site has answered or failed a poll that started at or after `time`.
  [[nodiscard]] bool are_peers_polled_since(TimePoint time) const;
  // False after a start or a pause, until a record that another site wrote without the store would be known.
  [[nodiscard]] bool are_peers_current() const;

 private:
  Task<> poll_peer(std::string site);
  void offer_peer_records();
  [[nodiscard]] bool has_pending_promotion() const { return newest_record_ && newest_record_->promotion; }
  void set_newest_record(const ClusterRecord& record);
  [[nodiscard]] bool is_before_snapshot(const std::vector<StoredValue>& values) const;
  void accept_snapshot(const std::vector<StoredValue>& values);
  void accept_lease(ObservedLease& observed, const StoredValue& stored);

  EventLoop& loop_;
  const AgentSettings& settings_;
  ConfigurationStore& store_;
  std::function<void()> on_record_;
  std::function<void()> on_snapshot_;

  DatabaseId own_database_id_;
  Bytes own_control_state_;
  Bytes member_control_state_;
  uint64_t abandoned_fork_count_ = 0;
  uint64_t storage_epoch_id_ = 0;
  uint64_t stored_barrier_term_ = 0;
  bool is_own_site_open_primary_ = false;
  std::optional<ClusterRecord> newest_record_;
  StoreSnapshot snapshot_;
  Bytes stored_record_value_;
  std::optional<TimePoint> snapshot_time_;
  std::optional<TimePoint> renewal_time_;  // Of the last renewal seen since the store became continuous.
  TimePoint last_answer_time_;
  TimePoint promotion_time_;
  TimePoint pending_statement_deadline_;
  // Answers are further apart than its timeout only if this process was paused.
  FailureDetector store_detector_{settings_.store_timeout + 4 * settings_.store_poll_interval, {}, {}};
  std::optional<TimePoint> first_outdated_read_time_;  // Of the consecutive reads that were ignored.
  std::map<std::string, Peer> peers_;
  bool is_coordinator_ = false;
  std::map<std::string, InterruptibleTimer> poll_timers_;
  RpcPool clients_;
  TaskScope tasks_;
};

}  // namespace redoguard
