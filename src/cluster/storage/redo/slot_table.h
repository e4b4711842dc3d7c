#pragma once

#include <absl/container/btree_set.h>

#include "cluster/storage/files/disk_client.h"

namespace redoguard::storage {

// A slot is a part of a container file with the size of one segment.
using SlotIndex = uint32_t;

// The numeric values are part of the stored format.
enum class SlotState : uint8_t {
  kEmpty = 1,  // All zero.
  kSpare = 2,  // Allocated. Its frames precede the starts of their streams, so they never become valid again.
  kDiscarded = 3,  // Its frames could become valid again, so it is deallocated before it is reused.
  kSegment = 4,
  kSegmentWithoutValues = 5,
};

struct Slot {
  SlotState state = SlotState::kEmpty;
  StreamIndex stream = 0;  // Of the segment, as is `start`.
  RedoOffset start;
};

// What each slot holds, in two identical files that are updated in place, one after the other.
class SlotTable {
 public:
  explicit SlotTable(DiskClient& disk) : disk_(disk), flush_finished_(disk.get_loop()) {}

  // Repairs each copy from the other. Ends the process if both lack one of the first `expected_count`
  // entries, because reusing that slot could destroy values.
  Task<> load_table(const std::vector<DiskFile>& files, SlotIndex expected_count);
  [[nodiscard]] SlotIndex get_slot_count() const { return entries_.size(); }
  [[nodiscard]] SlotIndex get_durable_slot_count() const { return durable_slot_count_; }
  // For each group of blocks, the sum of the sequence numbers of its durable entries. A sum decreases only if
  // the disk loses a write of both files.
  [[nodiscard]] const std::vector<uint64_t>& get_durable_sums() const { return durable_sums_; }
  // Whether the table lacks a change that `expected_sums`, an earlier get_durable_sums, includes.
  [[nodiscard]] bool is_outdated(const std::vector<uint64_t>& expected_sums) const;
  [[nodiscard]] Slot get_slot(SlotIndex index) const;

  // Appends an empty slot, unless the disk is full.
  Task<std::optional<SlotIndex>> add_slot();
  void set_slot(SlotIndex index, const Slot& slot);
  // Makes all earlier changes durable. Calls may overlap.
  Task<> flush_changes();

 private:
  struct Entry {
    uint32_t checksum;  // CRC32C of the rest of the entry.
    uint32_t format_version;
    uint64_t sequence;  // Counts the changes of this entry.
    RedoOffset start;
    SlotIndex index;
    uint16_t stream;
    uint16_t state;
  };
  static_assert(sizeof(Entry) == 32);
  static constexpr size_t kEntriesPerBlock = kDiskBlockSize / sizeof(Entry);
  // A change after the last control record can hide a lost write only within its group.
  static constexpr size_t kMaxGroupCount = 256;

  [[nodiscard]] std::optional<Entry> parse_entry(ByteSpan file, SlotIndex index) const;
  Task<bool> allocate_files(uint64_t size);
  void add_to_sum(SlotIndex index, uint64_t change_count);

  DiskClient& disk_;
  std::vector<Entry> entries_;
  SlotIndex durable_slot_count_ = 0;
  std::vector<uint64_t> sums_;  // Of `entries_`.
  std::vector<uint64_t> durable_sums_;
  uint64_t file_size_ = 0;
  absl::btree_set<uint64_t> changed_blocks_;
  bool is_flushing_ = false;
  Condition flush_finished_;
};

}  // namespace redoguard::storage
