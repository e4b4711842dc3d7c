#include "cluster/snapshot/version_cache.h"

#include "common/base/check.h"

namespace redoguard {
namespace {

// A SnapshotPage is slightly larger than a page, and allocators round it up to the next size class.
constexpr size_t kVersionMemorySize = kPageSize + kPageSize / 4;
constexpr size_t kMaxVersionsPerPage = 4;
// A page that changes this much without a read is cheaper to fetch again.
constexpr size_t kMaxLaterChangesSize = 4 * kPageSize;

}  // namespace

VersionCache::VersionCache(uint64_t size)
    : shard_capacity_(std::max<size_t>(size / kShardCount, 2 * kVersionMemorySize)) {}

size_t VersionCache::Version::get_memory_size() const {
  return kVersionMemorySize + later_changes.capacity();
}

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
  auto& versions = entry->second.versions;
  const auto version = std::ranges::find_if(versions, [&](const Version& candidate) {
    return candidate.first_scn <= scn &&
           scn <= (candidate.last_scn == kMaxScn ? listed_scn : candidate.last_scn);
  });
  if (version == versions.end()) return nullptr;
  entry->second.is_referenced = true;
  if (version->later_changes.empty() || load_unaligned<Scn>(version->later_changes.data()) > scn)
    return version->page;

  Version derived = derive_version(*version, scn);
  SnapshotPagePointer page = derived.page;
  // Running transactions may still need the base. They rarely need the version before it.
  const auto older = std::ranges::find_if(versions, &Version::is_superseded);
  version->is_superseded = true;
  if (older != versions.end() && older != version) versions.erase(older);
  versions.push_back(std::move(derived));
  enforce_limits(shard, entry->second);
  return page;
}

VersionCache::Version VersionCache::derive_version(Version& base, Scn scn) {
  const auto derived = std::make_shared<SnapshotPage>(*base.page);
  ByteSpan changes = base.later_changes;
  while (!changes.empty() && load_unaligned<Scn>(changes.data()) <= scn) {
    const PublishedChange change = take_published_change(changes, base.stream_count);
    REDOGUARD_CHECK(apply_page_change(derived->page, change.change, change.scn) == ChangeOutcome::kApplied);
    std::memcpy(derived->dependencies.scns.data(), change.dependencies.data(), change.dependencies.size());
  }
  const Scn first_scn = derived->page.header.scn;
  Version version{first_scn,      base.last_scn,    derived, base.newest_change_scn,
                  Bytes(changes), base.stream_count};
  base.last_scn = {first_scn.value - 1};
  return version;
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
  versions.push_back({first_scn, last_scn, std::move(version), first_scn});
  enforce_limits(shard, entry->second);
}

// Second-chance replacement of whole pages.
void VersionCache::enforce_limits(Shard& shard, Entry& entry) const {
  if (entry.versions.size() > kMaxVersionsPerPage) entry.versions.erase(entry.versions.begin());
  shard.memory_size -= std::exchange(entry.memory_size, 0);
  for (const Version& version : entry.versions) entry.memory_size += version.get_memory_size();
  shard.memory_size += entry.memory_size;
  while (shard.memory_size > shard_capacity_) {
    const auto victim = shard.entries.find(shard.eviction_order.front());
    shard.eviction_order.pop_front();
    if (std::exchange(victim->second.is_referenced, false)) {
      shard.eviction_order.push_back(victim->first);
    } else {
      shard.memory_size -= victim->second.memory_size;
      shard.entries.erase(victim);
    }
  }
}

void VersionCache::record_change(const PublishedChange& change) {
  // A successor of the applier lists some changes again.
  if (!has_open_versions_ || change.scn <= listed_scn_.load()) return;
  Shard& shard = get_shard(change.change.header.page_id);
  const std::lock_guard lock(shard.mutex);
  const auto entry = shard.entries.find(change.change.header.page_id);
  if (entry == shard.entries.end()) return;
  for (Version& version : entry->second.versions) {
    if (version.last_scn != kMaxScn || version.newest_change_scn >= change.scn) continue;
    if (!change.has_content() || change.change.header.previous_scn != version.newest_change_scn ||
        version.later_changes.size() > kMaxLaterChangesSize) {
      version.last_scn = {change.scn.value - 1};
      continue;
    }
    version.later_changes += change.bytes;
    version.newest_change_scn = change.scn;
    version.stream_count = change.dependencies.size() / sizeof(Scn);
  }
  enforce_limits(shard, entry->second);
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
    shard.memory_size = 0;
  }
}

}  // namespace redoguard
