#pragma once

#include "cluster/storage/redo/segment_map.h"
#include "cluster/storage/storage_settings.h"

namespace redoguard::storage {

// The slots that hold no segment. It reuses their space, or returns it to the file system.
class SlotAllocator {
 public:
  SlotAllocator(DiskClient& disk, SlotTable& table, const SegmentMap& map, const StorageSettings& settings)
      : disk_(disk), table_(table), map_(map), settings_(settings) {}

  // Takes a slot whose state in the table is kEmpty, kSpare or kDiscarded.
  void add_slot(SlotIndex slot);
  // Returns a slot with reserved space, or nothing if the disk is full. The caller changes its table entry.
  Task<std::optional<SlotIndex>> acquire_slot();
  // Required before a stream continues below its start. The caller flushes the table.
  void discard_spares();

  // The space that slots without a segment occupy.
  [[nodiscard]] uint64_t get_unused_size() const;
  // Starts to deallocate discarded slots, and spares that are old or exceed `max_spare_size`. A deallocation
  // blocks the writes to its file, so `is_paced` divides it into short steps with pauses.
  void return_space(uint64_t max_spare_size, bool is_paced);

 private:
  struct Spare {
    SlotIndex slot = 0;
    TimePoint expiry_time;
  };

  void discard_oldest_spare();
  Task<> run_deallocation();
  // Makes one discarded slot empty. Returns false if the file system lacks the space even for that.
  Task<bool> deallocate_slot(bool may_pause);

  DiskClient& disk_;
  SlotTable& table_;
  const SegmentMap& map_;
  const StorageSettings& settings_;
  absl::btree_set<SlotIndex> empty_slots_;
  std::deque<Spare> spares_;  // Oldest first.
  std::vector<SlotIndex> discarded_slots_;
  size_t deallocating_count_ = 0;
  uint64_t max_spare_size_ = 0;
  bool is_paced_ = true;
  bool is_returning_space_ = false;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
