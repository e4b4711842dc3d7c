#include "cluster/storage/redo/segment_map.h"

#include "common/base/check.h"

namespace redoguard::storage {

void SegmentMap::set_sizes(uint64_t segment_size, SlotIndex container_slot_count) {
  segment_size_ = segment_size;
  container_slot_count_ = container_slot_count;
}

FilePosition SegmentMap::get_slot_position(SlotIndex slot) const {
  return {fmt::format("redo-{:06}", slot / container_slot_count_),
          slot % container_slot_count_ * segment_size_};
}

std::optional<SlotIndex> SegmentMap::find_slot(StreamIndex stream, RedoOffset offset) const {
  const std::lock_guard lock(mutex_);
  const auto entry = slots_[stream].find(get_segment_start(offset));
  return entry == slots_[stream].end() ? std::nullopt : std::optional(entry->second);
}

std::optional<FilePosition> SegmentMap::find_position(StreamIndex stream, RedoOffset offset) const {
  const std::optional<SlotIndex> slot = find_slot(stream, offset);
  if (!slot) return std::nullopt;
  FilePosition position = get_slot_position(*slot);
  position.offset += offset.value % segment_size_;
  return position;
}

std::vector<StreamRange> SegmentMap::list_segments(const StreamRange& range, size_t max_count) const {
  const std::lock_guard lock(mutex_);
  const auto& slots = slots_[range.stream];
  std::vector<StreamRange> segments;
  for (auto entry = slots.lower_bound(range.start);
       entry != slots.end() && entry->first.value + segment_size_ <= range.end.value &&
       segments.size() < max_count;
       ++entry) {
    segments.push_back({range.stream, entry->first, {entry->first.value + segment_size_}});
  }
  return segments;
}

bool SegmentMap::is_stored(const StreamRange& range) const {
  if (range.end > durable_ends_[range.stream].load()) return false;
  for (RedoOffset offset = range.start; offset < range.end; offset = get_segment_end(offset)) {
    if (!find_slot(range.stream, offset)) return false;
  }
  return true;
}

bool SegmentMap::add_segment(StreamIndex stream, RedoOffset start, SlotIndex slot) {
  const std::lock_guard lock(mutex_);
  return slots_[stream].emplace(start, slot).second;
}

SlotIndex SegmentMap::remove_segment(StreamIndex stream, RedoOffset start) {
  const std::lock_guard lock(mutex_);
  const auto entry = slots_[stream].extract(start);
  REDOGUARD_CHECK(!entry.empty(), "thread={} start={}", stream + 1, start);
  return entry.mapped();
}

}  // namespace redoguard::storage
