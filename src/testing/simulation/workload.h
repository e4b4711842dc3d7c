#pragma once

#include "testing/simulation/protection_checker.h"
#include "testing/simulation/retention_checker.h"
#include "testing/simulation/simulated_cluster.h"

namespace redoguard {

// Clients that pay, retry and read on every instance, and record what they see. They run inside the
// instances, so a site that is cut off keeps its clients.
class Workload {
 public:
  Workload(Environment& environment, SimulatedCluster& cluster, History& history);

  [[nodiscard]] uint32_t get_account_count() const { return account_count_; }
  [[nodiscard]] ProtectionChecker& get_protection_checker() { return protection_checker_; }
  void start_clients();
  [[nodiscard]] bool is_running() const { return is_running_; }
  void stop_clients() { is_running_ = false; }
  // The clients stop pausing between operations for this long. Load is most useful just before a fault.
  void start_burst(Duration duration);

  // `callback` runs when the answer has been recorded, and never if the process ends first.
  // With `tries_cache`, a lookup goes to a writer only if the instance's cached pages cannot answer it.
  void submit_program(const Host& host, Program program, std::function<void(const CommitAttempt&)> callback,
                      bool tries_cache = false);
  [[nodiscard]] uint64_t get_cached_lookup_count() const { return cached_lookup_count_; }
  // `callback` gets nullptr after an error. `host` is running. The snapshot stays open for `idle_time` before
  // the first statement.
  void submit_query(const Host& host, Query query, std::function<void(const CompletedRead*)> callback,
                    Duration idle_time = {});
  // Runs the simulation, and repeats payments between two accounts on every writable instance. Returns
  // whether one was acknowledged within `timeout`. `pair_count` pairs of accounts are tried concurrently.
  bool wait_for_commit(Duration timeout, size_t pair_count = 1);
  // Whether one of `attempts` is unanswered and may still commit.
  [[nodiscard]] bool has_pending_attempt(const std::deque<CommitAttempt>& attempts) const;
  [[nodiscard]] Program draw_payment(uint64_t client_index);
  [[nodiscard]] AccessMode get_access_mode(const Host& host);

 private:
  struct Client {
    uint64_t index = 0;
    uint64_t step = 0;  // Identifies the wait that may continue the client; later ones are ignored.
    bool is_idle = false;
    std::optional<Program> unresolved_payment;
  };

  void schedule_step(Client& client, Duration delay);
  void finish_step(Client& client, uint64_t step);
  void run_step(Client& client);
  void start_write(Client& client);
  void submit_write(Client& client, uint64_t step, const Host& host, const Program& program);
  void release_row_locks(const CommitAttempt& locking_read);
  void start_read(Client& client);
  std::optional<Host> draw_host(uint64_t client_index, bool is_for_write);
  uint32_t draw_account(uint64_t client_index);
  uint32_t draw_message_size();
  // Replaces the message of a payment, or deletes it.
  Program draw_revision();
  Payment draw_recent_payment();
  Query draw_query();

  Scheduler& scheduler_;
  SimulatedCluster& cluster_;
  History& history_;
  ProtectionChecker protection_checker_;
  RetentionChecker retention_checker_;
  std::vector<Host> instances_;
  std::deque<Client> clients_;
  uint32_t account_count_;
  uint64_t hot_account_percent_;
  uint64_t large_message_percent_;
  uint64_t scratch_percent_;
  uint64_t revision_percent_;
  uint64_t locking_read_percent_;
  uint64_t long_read_percent_;
  Duration max_idle_time_;  // Between two operations of a client, outside bursts.
  bool is_running_ = false;
  uint64_t cached_lookup_count_ = 0;
  Duration burst_end_time_{};
  std::vector<Payment> payments_;
  std::map<uint32_t, uint64_t> account_versions_;  // That the last acknowledged payment returned.
  std::set<PaymentId> retried_payments_;
  // Acknowledged, and without a retry that could insert the payment again after its deletion.
  std::vector<Program> revisable_payments_;
  // Per process and Engine::Access::generation, the highest snapshot of a completed read.
  std::map<std::pair<const SimulatedProcess*, uint64_t>, Scn> snapshot_floors_;
};

}  // namespace redoguard
