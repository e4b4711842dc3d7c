#pragma once

#include "query/program/service_program.h"
#include "testing/simulation/bucket_table.h"
#include "testing/simulation/workload.h"

namespace redoguard {

// Clients that write an indexed table, compare reads through its indexes with scans, and keep rebuilding one
// index online. They abandon some builds, which the collector must then abort.
class IndexWorkload {
 public:
  // The clients pause while those of `workload` are stopped.
  IndexWorkload(Scheduler& scheduler, SimulatedCluster& cluster, const Workload& workload)
      : scheduler_(scheduler), cluster_(cluster), workload_(workload) {}

  // With `forms_buckets`, the table is a BucketTable.
  void start_clients(bool forms_buckets);
  void stop_clients() { is_running_ = false; }
  // With the smallest slices or writer cache, the scans arrive faster than they finish. The clients of such a
  // run pause while `is_allowed` is false.
  void set_overload_allowed(bool is_allowed);
  [[nodiscard]] bool is_draining() const { return is_paused_ && workload_.has_pending_attempt(attempts_); }
  // Runs the simulation briefly. Returns true if the primary has confirmed that no change is pending.
  [[nodiscard]] bool confirm_no_pending_change();
  // All requests, with only their hosts, processes and times.
  [[nodiscard]] const std::deque<CommitAttempt>& get_attempts() const { return attempts_; }

 private:
  using ResultCallback = std::function<void(const SqlResult&)>;

  void run_client_step();
  [[nodiscard]] const char* get_table_name() const { return bucket_table_ ? BucketTable::kName : "entries"; }
  [[nodiscard]] bool has_backlog() const;
  void write_rows();
  void compare_reads();
  void start_change();
  void advance_change(uint64_t change_id, const sql::ChangeStatus& status);
  // `callback` runs only if all statements have succeeded.
  void submit_transaction(SqlTransaction transaction, const ResultCallback& callback = {});
  // Returns a callback that records the answer and then calls `callback`.
  CommitCallback record_attempt(const SimulatedCluster::Node& node, CommitCallback callback);
  // nullptr if no instance is writable.
  SimulatedCluster::Node* draw_writable_node();

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  const Workload& workload_;
  std::optional<BucketTable> bucket_table_;
  bool is_running_ = false;
  bool is_paused_ = false;
  std::deque<CommitAttempt> attempts_;
};

// Throws Violation if an index in `run` differs from its table.
void check_indexes(const std::string& site, const RunContext& run);

}  // namespace redoguard
