#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "cluster/apply/handoff_reader.h"
#include "cluster/apply/page_cache.h"

namespace redoguard {

// Reads pages from the data files into the cache of one shard, in batches, and retries until it succeeds.
// Pages that nobody waits for are queued, and read one request at a time in the order of their identifiers,
// so that adjacent pages share a disk read.
class PageLoader {
 public:
  // `on_loaded` runs with pages that have become kValid or kDamaged, before any can be evicted.
  PageLoader(EventLoop& loop, const ShardContext& context, PageCache& cache, HandoffReader& handoff_reader,
             std::function<void(const std::vector<CachedPage*>&)> on_loaded);

  // Half of the load slots are reserved for urgent pages.
  [[nodiscard]] bool can_load_page(bool is_urgent) const {
    return load_count_ < (is_urgent ? 2 : 1) * load_limit_;
  }
  // `page_id` must not be cached.
  CachedPage& queue_page(PageId page_id);
  // Requires can_load_page. The read of the queued `page` starts with send_reads at the latest.
  void load_page(CachedPage& page);
  void send_reads();
  // Starts to read queued pages, unless such a read is in flight.
  void send_queued_reads();
  // Reads a page that may be cached, without changing the cache. `callback` gets nullptr unless the stored
  // page is valid.
  void read_stored_page(PageId page_id, std::function<void(const char*)> callback);

  // The page stays damaged until it is formatted, even if a later read succeeds, because it misses changes.
  void mark_damaged(CachedPage& page);
  // Returns whether the page was damaged.
  bool clear_damage(PageId page_id) { return damaged_page_ids_.erase(page_id) != 0; }

 private:
  void send_read(std::vector<CachedPage*> pages, bool is_background);
  void install_page(CachedPage& page, ByteSpan image);

  const ShardContext& context_;
  PageCache& cache_;
  HandoffReader& handoff_reader_;
  std::function<void(const std::vector<CachedPage*>&)> on_loaded_;
  RpcClient storage_;
  std::unique_ptr<Timer> retry_timer_;
  size_t load_limit_;
  size_t load_count_ = 0;  // Excludes the queue.
  std::vector<CachedPage*> unsent_pages_;
  absl::btree_map<PageId, CachedPage*> queued_pages_;
  PageId next_queued_page_id_;
  bool is_reading_queued_pages_ = false;
  std::vector<std::pair<std::vector<CachedPage*>, bool>> failed_reads_;  // The arguments of send_read.
  bool has_read_failed_ = false;
  absl::flat_hash_set<PageId> damaged_page_ids_;
};

}  // namespace redoguard
