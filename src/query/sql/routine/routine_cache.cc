#include "query/sql/routine/routine_cache.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace redoguard::sql {
namespace {

struct CacheRegistry {
  std::mutex mutex;
  absl::flat_hash_set<RoutineCache*> caches;  // Those that have a plan.
  size_t total_size = 0;
  std::atomic<uint64_t> store_count = 0;
};

// Never destroyed, because a thread can release a plan during the exit of the process.
CacheRegistry& get_registry() {
  static CacheRegistry& registry = *new CacheRegistry;
  return registry;
}

}  // namespace

RoutineCache::~RoutineCache() {
  EntryMap entries;
  const std::lock_guard lock(get_registry().mutex);
  entries = take_entries();
}

PlanPointer RoutineCache::find_plan(Key key, std::span<const Type> types,
                                    std::span<const RoutineBindings::Record> records) {
  last_use_.store(get_registry().store_count.load(std::memory_order_relaxed), std::memory_order_relaxed);
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(key);
  if (found == entries_.end() || !std::ranges::equal(found->second.types, types) ||
      !std::ranges::equal(found->second.records, records))
    return nullptr;
  return found->second.plan;
}

void RoutineCache::store_plan(Key key, Entry entry) {
  // A plan owns a cache too, so the replaced and the evicted ones are destroyed without a lock.
  std::vector<EntryMap> evicted_entries;
  CacheRegistry& registry = get_registry();
  const std::lock_guard registry_lock(registry.mutex);
  last_use_ = ++registry.store_count;
  const size_t added_size = entry.plan->memory_size;
  while (!registry.caches.empty() && registry.total_size + added_size > kMaxTotalSize) {
    RoutineCache* oldest = *std::ranges::min_element(
        registry.caches, {}, [](RoutineCache* cache) { return cache->last_use_.load(); });
    evicted_entries.push_back(oldest->take_entries());
  }
  const std::lock_guard lock(mutex_);
  Entry& stored = entries_[key];
  const size_t removed_size = stored.plan != nullptr ? stored.plan->memory_size : 0;
  evicted_entries.emplace_back()[key] = std::exchange(stored, std::move(entry));
  memory_size_ += added_size - removed_size;
  registry.total_size += added_size - removed_size;
  registry.caches.insert(this);
}

void RoutineCache::merge_enum_types(std::span<const EnumType> types) {
  const std::lock_guard lock(mutex_);
  for (const EnumType& type : types) {
    std::erase_if(enum_types_, [&](const EnumType& other) { return other.oid == type.oid; });
    enum_types_.push_back(type);
  }
}

std::vector<EnumType> RoutineCache::list_enum_types() {
  const std::lock_guard lock(mutex_);
  return enum_types_;
}

size_t RoutineCache::get_total_size() {
  const std::lock_guard lock(get_registry().mutex);
  return get_registry().total_size;
}

RoutineCache::EntryMap RoutineCache::take_entries() {
  get_registry().caches.erase(this);
  get_registry().total_size -= std::exchange(memory_size_, 0);
  const std::lock_guard lock(mutex_);
  return std::exchange(entries_, {});
}

}  // namespace redoguard::sql
