#pragma once

#include <absl/container/btree_set.h>

#include "cluster/apply/shard_protocol.h"
#include "common/protocol/version_messages.h"

namespace redoguard {

// One shard's old page versions on the site's disk, and their index in memory. It starts with the versions
// that the predecessor stored.
class VersionStore {
 public:
  // `image` is nullptr unless the version is stored and valid.
  using ReadCallback = std::function<void(const char* image, Scn next_change_scn)>;

  VersionStore(EventLoop& loop, const ShardContext& context, uint32_t worker_index);

  // Until then, only reads may be started.
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] bool has_version(const PageAsOf& key) const { return find_version(key) != nullptr; }
  [[nodiscard]] size_t get_free_slot_count() const {
    return capacity_ - std::min(capacity_, versions_.size());
  }
  // Stores the results of `query` that are neither errors, current versions nor unused pages. They must not
  // be stored yet, and fit into the free slots. No other write may be in flight. `callback` may run inside
  // the call.
  void write_versions(const PageQuery& query, std::function<void(const Result<>&)> callback);
  // Drops the versions that none of `snapshot_scns`, which ascend, reads. No write may be in flight.
  void retain_versions(const std::vector<Scn>& snapshot_scns);
  // The read starts with send_reads at the latest. `callback` may run inside the call.
  void read_version(const PageAsOf& key, ReadCallback callback);
  void send_reads();

 private:
  struct Location {
    Scn next_change_scn;
    uint32_t slot = 0;
  };
  using Index = absl::btree_map<PageAsOf, Location>;  // By the SCN of the version.
  struct PendingRead {
    PageAsOf version;
    Location location;
    ReadCallback callback;
  };

  [[nodiscard]] const Index::value_type* find_version(const PageAsOf& key) const;
  uint32_t allocate_slot();
  void inherit_versions(ByteSpan ranges);

  const ShardContext& context_;
  const uint32_t file_index_;
  const size_t capacity_;
  RpcClient storage_;
  Index versions_;
  uint32_t slot_count_ = 0;
  absl::btree_set<uint32_t> free_slots_;  // Below `slot_count_`.
  std::vector<PendingRead> unsent_reads_;
  bool is_open_ = false;
  std::vector<std::pair<PageAsOf, ReadCallback>> deferred_reads_;  // Until the store is open.
};

}  // namespace redoguard
