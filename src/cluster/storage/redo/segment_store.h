#pragma once

#include "cluster/storage/control_record.h"
#include "cluster/storage/redo/slot_allocator.h"

namespace redoguard::storage {

// The segments of all streams, in the slots of container files. One flush of such a file covers all streams.
class SegmentStore {
 public:
  SegmentStore(DiskClient& disk, const StorageSettings& settings)
      : disk_(disk), table_(disk), allocator_(disk, table_, map_, settings) {}

  // Returns whether segments may be absent because of lost writes of the slot table. The free slots may then
  // hold the last copy of those, and stay unchanged until release_withheld_slots.
  Task<bool> load_segments(const std::vector<DiskFile>& files, const ControlRecord& control);
  Task<> release_withheld_slots();
  [[nodiscard]] const SegmentMap& get_map() const { return map_; }
  [[nodiscard]] SlotAllocator& get_allocator() { return allocator_; }
  [[nodiscard]] const SlotTable& get_table() const { return table_; }
  void set_durable_end(StreamIndex stream, RedoOffset end) { map_.set_durable_end(stream, end); }

  // Gives the segment that holds `offset` a slot with reserved space, durably. Returns false if the disk is
  // full.
  Task<bool> prepare_segment(StreamIndex stream, RedoOffset offset);
  // Whether the absent segments between `start` and `end` fit into the free space and the unused slots.
  Task<bool> has_space_for(StreamIndex stream, RedoOffset start, RedoOffset end);
  // The complete segment at `start` has no byte of any value, so it needs no ReleaseValues.
  void mark_without_values(StreamIndex stream, RedoOffset start);

  // Durably writes `data`, which is aligned and lies in one prepared segment.
  Future<bool> append_range(StreamIndex stream, RedoOffset offset, SharedBytes data);
  // Durably writes whole blocks of present segments. Returns false if the disk is full.
  Task<bool> overwrite_range(StreamIndex stream, RedoOffset offset, ByteSpan bytes);
  // Bytes of absent segments are zero.
  Task<SharedBytes> read_range(StreamIndex stream, RedoOffset offset, uint64_t size);

  // These remove segments that lie before the start of their stream in the stored control record.
  Task<> delete_segments(const std::vector<StreamRange>& segments);
  Task<> delete_segments_without_values(StreamRange range);
  // Destroys every frame of the stream from `end` on, so that none is valid after later appends.
  Task<> erase_from(StreamIndex stream, RedoOffset end);

 private:
  void remove_segment(const StreamRange& segment, SlotState new_state);
  Task<> erase_frame_headers(StreamIndex stream, RedoOffset start, RedoOffset end);

  DiskClient& disk_;
  SlotTable table_;
  SegmentMap map_;
  SlotAllocator allocator_;
  std::vector<SlotIndex> withheld_slots_;
};

}  // namespace redoguard::storage
