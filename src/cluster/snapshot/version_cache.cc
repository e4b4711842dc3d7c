#include "cluster/snapshot/version_cache.h"

namespace redoguard {
namespace {

// A SnapshotPage is slightly larger than a page, and allocators round it up to the next size class.
constexpr size_t kVersionMemorySize = kPageSize + kPageSize / 4;

}  // namespace

VersionCache::VersionCache(uint64_t size)
    : shard_capacity_(std::max<size_t>(size / kVersionMemorySize / kShardCount, 1)) {}

VersionCache::Shard& VersionCache::get_shard(PageId page_id) {
  return shards_[(page_id.value + page_id.value / kExtentPageCount) % kShardCount];
}

SnapshotPagePointer VersionCache::find_version(PageId page_id, Scn scn) {
  // Read first: the changes up to this SCN have then already closed their versions.
  const Scn listed_scn = listed_scn_;
  Shard& shard = get_shard(page_id);
  const std::lock_guard lock(shard.mutex);
  const auto entry = shard.entries.find(page_id);
  if (entry == shard.entries.end()) return nullptr;
  for (const Version& version : entry->second.versions) {
    if (version.first_scn <= scn && scn <= (version.last_scn == kMaxScn ? listed_scn : version.last_scn)) {
      entry->second.is_referenced = true;
      return version.page;
    }
  }
  return nullptr;
}

void VersionCache::insert_version(PageId page_id, SnapshotPagePointer version, Scn last_scn) {
  has_open_versions_ |= last_scn == kMaxScn;
  const Scn first_scn = version->page.header.scn;
  Shard& shard = get_shard(page_id);
  const std::lock_guard lock(shard.mutex);
  const auto [entry, is_new] = shard.entries.try_emplace(page_id);
  if (is_new) shard.eviction_order.push_back(page_id);
  auto& versions = entry->second.versions;
  if (const auto same = std::ranges::find(versions, first_scn, &Version::first_scn); same != versions.end()) {
    same->last_scn = std::max(same->last_scn, last_scn);
    return;
  }
  if (versions.size() == kMaxVersionsPerPage) {
    versions.erase(versions.begin());
  } else {
    ++shard.version_count;
  }
  versions.push_back({first_scn, last_scn, std::move(version)});
  evict_versions(shard);
}

// Second-chance replacement of whole pages.
void VersionCache::evict_versions(Shard& shard) const {
  while (shard.version_count > shard_capacity_) {
    const auto entry = shard.entries.find(shard.eviction_order.front());
    shard.eviction_order.pop_front();
    if (std::exchange(entry->second.is_referenced, false)) {
      shard.eviction_order.push_back(entry->first);
    } else {
      shard.version_count -= entry->second.versions.size();
      shard.entries.erase(entry);
    }
  }
}

void VersionCache::record_change(PageId page_id, Scn scn) {
  if (!has_open_versions_) return;
  Shard& shard = get_shard(page_id);
  // Other threads do not change the map, so this thread may search it without the lock.
  const auto entry = shard.entries.find(page_id);
  if (entry == shard.entries.end()) return;
  for (Version& version : entry->second.versions) {
    if (version.last_scn != kMaxScn || version.first_scn >= scn) continue;
    const std::lock_guard lock(shard.mutex);
    version.last_scn = {scn.value - 1};
  }
}

void VersionCache::record_gap() {
  if (!std::exchange(has_open_versions_, false)) return;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (auto& [page_id, entry] : shard.entries) {
      for (Version& version : entry.versions) {
        if (version.last_scn == kMaxScn) version.last_scn = listed_scn_;
      }
    }
  }
}

void VersionCache::remove_all_versions() {
  has_open_versions_ = false;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    shard.entries.clear();
    shard.eviction_order.clear();
    shard.version_count = 0;
  }
}

}  // namespace redoguard
