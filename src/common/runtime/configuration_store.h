#pragma once

// The replicated store of the configuration record and the write lease. etcd/ implements it with etcd,
// simulated_environment/ in memory.

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/runtime/runtime.h"

namespace redoguard {

struct StoredValue {
  Bytes value;
  uint64_t revision = 0;  // Increases with every write of the key; 0 if the key is absent.
};

// Atomically: if every condition holds, applies `writes`; then, in either case, reads `read_keys`.
// A transaction with only `read_keys` is a get.
struct StoreTransaction {
  struct Condition {
    std::string key;
    uint64_t expected_revision = 0;

    friend bool operator==(const Condition&, const Condition&) = default;
  };
  struct Write {
    std::string key;
    Bytes value;
  };

  std::vector<Condition> conditions;
  std::vector<Write> writes;
  std::vector<std::string> read_keys;
};

struct StoreResponse {
  bool is_applied = false;          // Every condition held.
  std::vector<StoredValue> values;  // One for each of `read_keys`.
};

struct StoreMemberStatus {
  std::string name;  // Of a site or a witness.
  bool is_reachable = false;
  bool is_current_voter = false;  // It votes, and is or follows the leader of a majority.
  // Of a current voter. The read goes through that member; its latency is Duration::max() if it timed out.
  Duration round_trip{};
  Duration read_latency{};

  friend bool operator==(const StoreMemberStatus&, const StoreMemberStatus&) = default;
};

// Transactions with writes are linearizable. One without may return an earlier state of all its keys, as etcd
// 3.4.23 can after a pause. Used only on the loop that it was created for. Destroying it drops the pending
// callbacks.
class ConfigurationStore {
 public:
  virtual ~ConfigurationStore() = default;
  // `callback` runs exactly once, within `timeout`, and never inside this call. After kTimeout or
  // kUnavailable the transaction may have been applied, or may still be applied later. A transaction may also
  // be submitted more than once, and the response may be that of any one submission.
  virtual void execute_transaction(StoreTransaction transaction, Duration timeout,
                                   std::function<void(Result<StoreResponse>)> callback) = 0;
  // Asks each configured member for its own state. `callback` gets one entry per member. It runs exactly
  // once, within `timeout`, and never inside this call.
  virtual void probe_members(Duration timeout,
                             std::function<void(std::vector<StoreMemberStatus>)> callback) = 0;
  // A hint that the store should keep its leader at `site`, which is expected to survive the primary.
  // `on_finished` runs when the attempt has ended, possibly inside this call.
  virtual void prefer_leader_site(const std::string& /*site*/, const std::function<void()>& on_finished) {
    on_finished();
  }
};

using ConfigurationStoreFactory = std::function<std::unique_ptr<ConfigurationStore>(EventLoop&)>;

}  // namespace redoguard
