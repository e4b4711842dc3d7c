#pragma once

#include <absl/container/btree_map.h>

#include <mutex>

#include "cluster/storage/redo/slot_table.h"
#include "common/redo/value_reference.h"

namespace redoguard::storage {

struct FilePosition {
  std::string file_name;
  uint64_t offset = 0;
};

// Where the bytes of the streams are stored. Segment n of a stream holds its bytes from n * segment_size,
// with no header. The main loop changes the map, and any loop may read it.
class SegmentMap {
 public:
  // Call it before any other method.
  void set_sizes(uint64_t segment_size, SlotIndex container_slot_count);
  [[nodiscard]] uint64_t get_segment_size() const { return segment_size_; }
  [[nodiscard]] RedoOffset get_segment_start(RedoOffset offset) const {
    return {offset.value / segment_size_ * segment_size_};
  }
  [[nodiscard]] RedoOffset get_segment_end(RedoOffset offset) const {
    return {get_segment_start(offset).value + segment_size_};
  }
  [[nodiscard]] FilePosition get_slot_position(SlotIndex slot) const;

  // These return nothing if the segment that holds `offset` is absent.
  [[nodiscard]] std::optional<SlotIndex> find_slot(StreamIndex stream, RedoOffset offset) const;
  [[nodiscard]] std::optional<FilePosition> find_position(StreamIndex stream, RedoOffset offset) const;
  // The present segments that lie wholly within `range`, ascending, up to `max_count`.
  [[nodiscard]] std::vector<StreamRange> list_segments(const StreamRange& range,
                                                       size_t max_count = SIZE_MAX) const;
  // Whether all of `range` is in present segments and before the durable end.
  [[nodiscard]] bool is_stored(const StreamRange& range) const;

  // Returns false if the segment is present already.
  bool add_segment(StreamIndex stream, RedoOffset start, SlotIndex slot);
  SlotIndex remove_segment(StreamIndex stream, RedoOffset start);
  void set_durable_end(StreamIndex stream, RedoOffset end) { durable_ends_[stream] = end; }

 private:
  uint64_t segment_size_ = 0;
  SlotIndex container_slot_count_ = 0;
  std::array<std::atomic<RedoOffset>, kMaxStreamCount> durable_ends_{};
  mutable std::mutex mutex_;
  std::array<absl::btree_map<RedoOffset, SlotIndex>, kMaxStreamCount> slots_;  // By the segment's start.
};

}  // namespace redoguard::storage
