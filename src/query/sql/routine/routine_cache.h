#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "query/sql/planner/plan.h"
#include "query/sql/routine/function_record.h"

namespace redoguard::sql {

// The plans of the routines that one statement runs, at any depth. Thread-safe, since its Plan is shared.
// It fills after a PlanCache has counted that Plan, so all objects of the process share a limit of their own.
class RoutineCache {
 public:
  // Beyond it, the caches that were used least recently lose their plans.
  static constexpr size_t kMaxTotalSize = 128 * kMebibyte;

  // StoredFunction::id plus a hash of the domains of the parameters, and RoutineSql::index.
  using Key = std::pair<uint64_t, size_t>;

  struct Entry {
    PlanPointer plan;
    std::vector<Type> types;  // Of its parameters, and then RoutineBindings::result_types.
    std::vector<RoutineBindings::Record> records;
  };

  RoutineCache() = default;
  RoutineCache(const RoutineCache&) = delete;
  RoutineCache& operator=(const RoutineCache&) = delete;
  ~RoutineCache();

  // nullptr unless the entry of `key` has `types` and `records`.
  [[nodiscard]] PlanPointer find_plan(Key key, std::span<const Type> types,
                                      std::span<const RoutineBindings::Record> records);
  void store_plan(Key key, Entry entry);
  // These are the types that a variable can have.
  void merge_enum_types(std::span<const EnumType> types);
  [[nodiscard]] std::vector<EnumType> list_enum_types();

  // Of the plans of all caches.
  [[nodiscard]] static size_t get_total_size();

 private:
  using EntryMap = absl::flat_hash_map<Key, Entry>;

  // Requires the mutex of the registry. The caller destroys the result after releasing that.
  [[nodiscard]] EntryMap take_entries();

  std::mutex mutex_;  // Taken after that of the registry.
  EntryMap entries_;
  std::vector<EnumType> enum_types_;
  std::atomic<uint64_t> last_use_ = 0;  // The number of plans that the process had stored then.
  size_t memory_size_ = 0;              // Guarded by the mutex of the registry.
};

}  // namespace redoguard::sql
