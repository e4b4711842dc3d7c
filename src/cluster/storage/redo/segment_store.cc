#include "cluster/storage/redo/segment_store.h"

#include <deque>

#include "common/base/check.h"

namespace redoguard::storage {
namespace {

// Bounds the time for which the loop copies bytes.
constexpr uint64_t kMaxCopySize = kMebibyte;
constexpr size_t kMaxOverwriteCount = 4;  // Writes in flight.

}  // namespace

Task<bool> SegmentStore::load_segments(const std::vector<DiskFile>& files, const ControlRecord& control) {
  map_.set_sizes(control.segment_size, control.container_slot_count);
  co_await table_.load_table(files, control.slot_count);
  const SlotTableState& expected = control.slot_table.value;
  const bool has_lost_segments = expected.has_lost_segments || table_.is_outdated(expected.sequence_sums);
  for (SlotIndex index = 0; index < table_.get_slot_count(); ++index) {
    const Slot slot = table_.get_slot(index);
    const bool has_segment =
        slot.state == SlotState::kSegment || slot.state == SlotState::kSegmentWithoutValues;
    if (has_segment && map_.add_segment(slot.stream, slot.start, index)) continue;
    if (has_lost_segments) {
      // An outdated entry can name a segment that a truncation has moved to another slot.
      table_.set_slot(withheld_slots_.emplace_back(index), {SlotState::kDiscarded});
    } else if (!has_segment) {
      allocator_.add_slot(index);
    } else {
      disk_.terminate_process(
          fmt::format("two slots hold one segment: thread={} offset={}", slot.stream + 1, slot.start));
    }
  }
  for (SlotIndex first = 0; first < table_.get_slot_count(); first += control.container_slot_count) {
    const std::string name = map_.get_slot_position(first).file_name;
    const uint64_t size =
        std::min(control.container_slot_count, table_.get_slot_count() - first) * control.segment_size;
    const auto file = std::ranges::find(files, name, &DiskFile::name);
    if (file == files.end() || file->size < size) {
      // Lost segments become holes, which are repaired from other sites as they are read.
      const bool is_resized = co_await disk_.resize_file(name, size);
      if (!is_resized) disk_.terminate_process(fmt::format("disk full: cannot resize file={}", name));
    }
    // A killed process leaves frames that are readable but not durable.
    co_await disk_.sync_file(name);
  }
  co_return has_lost_segments;
}

Task<> SegmentStore::release_withheld_slots() {
  co_await table_.flush_changes();
  for (const SlotIndex slot : std::exchange(withheld_slots_, {})) allocator_.add_slot(slot);
}

Task<bool> SegmentStore::prepare_segment(StreamIndex stream, RedoOffset offset) {
  const RedoOffset start = map_.get_segment_start(offset);
  if (const std::optional<FilePosition> position = map_.find_position(stream, start)) {
    // Only a sparse copy of the directory lacks the reservation. A full XFS refuses the call even with it.
    co_await disk_.allocate_range(position->file_name, position->offset, map_.get_segment_size());
    co_return true;
  }
  const std::optional<SlotIndex> slot = co_await allocator_.acquire_slot();
  if (!slot) co_return false;
  table_.set_slot(*slot, {SlotState::kSegment, stream, start});
  co_await table_.flush_changes();
  const bool is_new = map_.add_segment(stream, start, *slot);
  REDOGUARD_CHECK(is_new, "thread={} start={}", stream + 1, start);
  co_return true;
}

Task<bool> SegmentStore::has_space_for(StreamIndex stream, RedoOffset start, RedoOffset end) {
  uint64_t needed_size = 0;
  for (RedoOffset offset = start; offset < end; offset = map_.get_segment_end(offset)) {
    if (!map_.find_slot(stream, offset)) needed_size += map_.get_segment_size();
  }
  const uint64_t unused_size = allocator_.get_unused_size();
  const uint64_t free_size = co_await disk_.get_free_size();
  co_return needed_size <= free_size + unused_size;
}

void SegmentStore::mark_without_values(StreamIndex stream, RedoOffset start) {
  if (const std::optional<SlotIndex> slot = map_.find_slot(stream, start)) {
    table_.set_slot(*slot, {SlotState::kSegmentWithoutValues, stream, start});
  }
}

Future<bool> SegmentStore::append_range(StreamIndex stream, RedoOffset offset, SharedBytes data) {
  const std::optional<FilePosition> position = map_.find_position(stream, offset);
  REDOGUARD_CHECK(position, "thread={} offset={}", stream + 1, offset);
  return disk_.write_in_group(position->file_name, position->offset, std::move(data));
}

Task<bool> SegmentStore::overwrite_range(StreamIndex stream, RedoOffset offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const std::optional<FilePosition> position = map_.find_position(stream, offset);
    REDOGUARD_CHECK(position, "thread={} offset={}", stream + 1, offset);
    const ByteSpan part = bytes.substr(0, map_.get_segment_end(offset).value - offset.value);
    std::deque<Future<bool>> writes;
    bool has_space = true;
    for (size_t started_size = 0; started_size < part.size() || !writes.empty();) {
      if (started_size < part.size() && writes.size() < kMaxOverwriteCount) {
        const SharedBytes data = disk_.gather_bytes(part.substr(started_size, kMaxCopySize));
        writes.push_back(disk_.write_range(position->file_name, position->offset + started_size, data));
        started_size += kMaxCopySize;
        continue;
      }
      const Future<bool> write = writes.front();
      writes.pop_front();
      const bool is_written = co_await write;
      has_space = has_space && is_written;
    }
    if (!has_space) co_return false;
    co_await disk_.sync_file(position->file_name);
    offset.value += part.size();
    bytes.remove_prefix(part.size());
  }
  co_return true;
}

Task<SharedBytes> SegmentStore::read_range(StreamIndex stream, RedoOffset offset, uint64_t size) {
  const bool spans_segments = offset.value + size > map_.get_segment_end(offset).value;
  Bytes bytes;
  if (spans_segments) bytes.reserve(size);
  while (bytes.size() < size) {
    const RedoOffset part_offset{offset.value + bytes.size()};
    const uint64_t part_size = std::min({size - bytes.size(), spans_segments ? kMaxCopySize : size,
                                         map_.get_segment_end(part_offset).value - part_offset.value});
    SharedBytes part;
    if (const std::optional<FilePosition> position = map_.find_position(stream, part_offset)) {
      part = co_await disk_.read_range(position->file_name, position->offset, part_size);
    }
    if (part.size() == size) co_return part;
    bytes.append(part.get_span()).append(part_size - part.size(), '\0');
  }
  co_return SharedBytes(std::move(bytes));
}

void SegmentStore::remove_segment(const StreamRange& segment, SlotState new_state) {
  const SlotIndex slot = map_.remove_segment(segment.stream, segment.start);
  table_.set_slot(slot, {new_state});
  allocator_.add_slot(slot);
}

Task<> SegmentStore::delete_segments(const std::vector<StreamRange>& segments) {
  for (const StreamRange& segment : segments) remove_segment(segment, SlotState::kSpare);
  if (!segments.empty()) co_await table_.flush_changes();
}

Task<> SegmentStore::delete_segments_without_values(StreamRange range) {
  range.start = map_.get_segment_start(range.start);
  std::vector<StreamRange> segments = map_.list_segments(range);
  std::erase_if(segments, [this](const StreamRange& segment) {
    return table_.get_slot(*map_.find_slot(segment.stream, segment.start)).state == SlotState::kSegment;
  });
  co_await delete_segments(segments);
}

Task<> SegmentStore::erase_from(StreamIndex stream, RedoOffset end) {
  for (const StreamRange& segment : map_.list_segments({stream, end, {UINT64_MAX}})) {
    remove_segment(segment, SlotState::kDiscarded);
  }
  if (const std::optional<SlotIndex> slot = map_.find_slot(stream, end)) {
    if (table_.get_slot(*slot).state != SlotState::kSegment) {
      table_.set_slot(*slot, {SlotState::kSegment, stream, map_.get_segment_start(end)});
    }
    const RedoOffset segment_end = map_.get_segment_end(end);
    co_await erase_frame_headers(stream, end, segment_end);
  }
  co_await table_.flush_changes();
}

// Unlike a deallocation, this keeps the space reserved and works on a full file system.
Task<> SegmentStore::erase_frame_headers(StreamIndex stream, RedoOffset start, RedoOffset end) {
  const SharedBytes bytes = co_await read_range(stream, start, end.value - start.value);
  const auto has_header = [&](uint64_t index) {
    const auto header = load_unaligned<FrameHeader>(bytes.data() + index);
    return header.stream == stream && header.offset.value == start.value + index &&
           header.format_version != 0;
  };
  uint64_t erased_size = bytes.size();
  while (erased_size > 0 && !has_header(erased_size - kFrameAlignment)) erased_size -= kFrameAlignment;
  const Bytes zeros(erased_size, '\0');
  const bool is_erased = co_await overwrite_range(stream, start, zeros);
  if (!is_erased) {
    disk_.terminate_process(fmt::format("disk full: cannot erase thread={} offset={}", stream + 1, start));
  }
}

}  // namespace redoguard::storage
