#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "common/protocol/engine.h"

namespace redoguard {

// Immutable page versions, each with the range of SCNs in which it is the page's content. The range of an
// open version extends to the listed SCN, up to which all page changes have been reported.
//
// find_version is thread-safe; all other methods are called by one thread.
class VersionCache {
 public:
  explicit VersionCache(uint64_t size);

  [[nodiscard]] SnapshotPagePointer find_version(PageId page_id, Scn scn);
  // `last_scn` is the end of the range, inclusive, or kMaxScn if the version is current at the listed SCN.
  void insert_version(PageId page_id, SnapshotPagePointer version, Scn last_scn);

  // Call for every change in SCN order, and then set_listed_scn.
  void record_change(PageId page_id, Scn scn);
  // Changes after the listed SCN are unknown: ends all open ranges there.
  void record_gap();
  void set_listed_scn(Scn scn) { listed_scn_ = scn; }
  [[nodiscard]] Scn get_listed_scn() const { return listed_scn_; }
  void remove_all_versions();

 private:
  static constexpr size_t kShardCount = 32;
  static constexpr size_t kMaxVersionsPerPage = 4;

  struct Version {
    Scn first_scn;
    Scn last_scn;
    SnapshotPagePointer page;
  };
  struct Entry {
    absl::InlinedVector<Version, 1> versions;  // In insertion order.
    bool is_referenced = false;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_map<PageId, Entry> entries;
    std::deque<PageId> eviction_order;  // Has each key of `entries` once.
    size_t version_count = 0;
  };

  [[nodiscard]] Shard& get_shard(PageId page_id);
  void evict_versions(Shard& shard) const;

  const size_t shard_capacity_;
  std::array<Shard, kShardCount> shards_;
  std::atomic<Scn> listed_scn_;
  bool has_open_versions_ = false;
};

}  // namespace redoguard
