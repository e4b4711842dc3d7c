#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <deque>
#include <mutex>

#include "common/protocol/engine.h"
#include "common/protocol/published_change.h"

namespace redoguard {

// Immutable page versions. Each is cached with the changes that followed it, and the two give the page's
// content for a range of SCNs. The range of an open version extends to the listed SCN, up to which all page
// changes have been reported. A change is applied only when a read needs its result.
//
// find_version is thread-safe; all other methods are called by one thread.
class VersionCache {
 public:
  explicit VersionCache(uint64_t size);

  [[nodiscard]] SnapshotPagePointer find_version(PageId page_id, Scn scn);
  // `last_scn` is the end of the range, inclusive, or kMaxScn if the version is current at the listed SCN.
  void insert_version(PageId page_id, SnapshotPagePointer version, Scn last_scn);

  // Call for every change, each page's in SCN order, and then set_listed_scn.
  void record_change(const PublishedChange& change);
  // Changes after the listed SCN are unknown: ends all open ranges there.
  void record_gap();
  void set_listed_scn(Scn scn) { listed_scn_ = scn; }
  [[nodiscard]] Scn get_listed_scn() const { return listed_scn_; }
  void remove_all_versions();

 private:
  static constexpr size_t kShardCount = 32;

  struct Version {
    Scn first_scn;
    Scn last_scn;
    SnapshotPagePointer page;
    Scn newest_change_scn;  // `first_scn` without later changes.
    Bytes later_changes;    // PublishedChange entries.
    StreamIndex stream_count = 0;
    bool is_superseded = false;  // A newer version was derived from it.

    [[nodiscard]] size_t get_memory_size() const;
  };
  struct Entry {
    absl::InlinedVector<Version, 1> versions;  // In insertion order.
    size_t memory_size = 0;
    bool is_referenced = false;
  };
  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_map<PageId, Entry> entries;
    std::deque<PageId> eviction_order;  // Has each key of `entries` once.
    size_t memory_size = 0;
  };

  [[nodiscard]] Shard& get_shard(PageId page_id);
  // Applies the changes of `base` up to `scn` to a copy, which takes over the rest of its range.
  [[nodiscard]] static Version derive_version(Version& base, Scn scn);
  // Call after `entry` has changed. It may be evicted.
  void enforce_limits(Shard& shard, Entry& entry) const;

  const size_t shard_capacity_;
  std::array<Shard, kShardCount> shards_;
  std::atomic<Scn> listed_scn_;
  bool has_open_versions_ = false;
};

}  // namespace redoguard
