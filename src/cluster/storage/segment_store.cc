#include "cluster/storage/segment_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace redoguard::storage {
namespace {

// Bounds the time for which the loop copies bytes of a frame that spans segments.
constexpr uint64_t kMaxCopySize = kMebibyte;

}  // namespace

std::string SegmentStore::get_file_name(StreamIndex stream, RedoOffset offset) const {
  return fmt::format("redo-{}-{:012}", stream + 1, offset.value / segment_size_);
}

void SegmentStore::load_segments(const std::vector<DiskFile>& files, uint64_t segment_size) {
  segment_size_ = segment_size;
  for (const DiskFile& file : files) {
    const std::vector<std::string> fields = absl::StrSplit(file.name, '-');
    StreamIndex stream_number = 0;
    uint64_t index = 0;
    if (fields.size() == 3 && absl::SimpleAtoi(fields[1], &stream_number) && stream_number >= 1 &&
        stream_number <= kMaxStreamCount && absl::SimpleAtoi(fields[2], &index) &&
        file.name == get_file_name(stream_number - 1, {index * segment_size})) {
      segments_[stream_number - 1][{index * segment_size}] = file;
    }
  }
}

RedoOffset SegmentStore::get_files_end(StreamIndex stream) const {
  return {segments_[stream].empty() ? 0 : get_segment_end(segments_[stream].rbegin()->first)};
}

Task<bool> SegmentStore::prepare_segment(StreamIndex stream, RedoOffset offset) {
  const RedoOffset start{get_segment_end(offset) - segment_size_};
  DiskFile file{get_file_name(stream, offset)};
  if (const auto existing = segments_[stream].find(start); existing != segments_[stream].end()) {
    file = existing->second;
  } else if (!spares_.empty()) {
    const DiskFile spare = std::move(spares_.back());
    spares_.pop_back();
    co_await disk_.rename_file(spare.name, file.name);
    file.size = spare.size;
  }
  if (file.size < segment_size_) {
    const bool is_allocated = co_await disk_.allocate_file(file.name, segment_size_);
    if (!is_allocated) {
      if (!segments_[stream].contains(start)) co_await disk_.remove_file(file.name);
      co_return false;
    }
    file.size = segment_size_;
  }
  segments_[stream][start] = file;
  co_return true;
}

Future<bool> SegmentStore::write_range(StreamIndex stream, RedoOffset offset, SharedBytes data) {
  return disk_.write_durably(get_file_name(stream, offset), offset.value % segment_size_, std::move(data));
}

Task<SharedBytes> SegmentStore::read_range(StreamIndex stream, RedoOffset offset, uint64_t size) {
  const bool spans_segments = offset.value + size > get_segment_end(offset);
  Bytes bytes;
  if (spans_segments) bytes.reserve(size);
  while (bytes.size() < size) {
    const RedoOffset part_offset{offset.value + bytes.size()};
    const uint64_t part_size = std::min({size - bytes.size(), spans_segments ? kMaxCopySize : size,
                                         get_segment_end(part_offset) - part_offset.value});
    const std::string name = get_file_name(stream, part_offset);
    SharedBytes part = co_await disk_.read_range(name, part_offset.value % segment_size_, part_size);
    if (part.size() == size) co_return part;
    bytes.append(part.get_span()).append(part_size - part.size(), '\0');
  }
  co_return SharedBytes(std::move(bytes));
}

Task<> SegmentStore::sync_range(StreamIndex stream, RedoOffset start, RedoOffset end) {
  for (RedoOffset offset = start; offset < end; offset.value = get_segment_end(offset)) {
    const std::string name = get_file_name(stream, offset);
    co_await disk_.sync_file(name);
  }
}

void SegmentStore::release_segments(StreamIndex stream, RedoOffset start) {
  auto& segments = segments_[stream];
  while (!segments.empty() && get_segment_end(segments.begin()->first) <= start.value) {
    spares_.push_back(std::move(segments.begin()->second));
    segments.erase(segments.begin());
  }
}

Task<> SegmentStore::remove_spare(uint64_t max_spare_size) {
  if (get_spare_size() > max_spare_size) {
    const DiskFile spare = std::move(spares_.back());
    spares_.pop_back();
    co_await disk_.remove_file(spare.name);
  }
}

Task<> SegmentStore::erase_from(StreamIndex stream, RedoOffset end) {
  auto& segments = segments_[stream];
  while (get_files_end(stream) > end) {
    const RedoOffset start = segments.rbegin()->first;
    const std::string name = segments[start].name;
    if (start >= end) {
      segments.erase(start);
      co_await disk_.remove_file(name);
      continue;
    }
    segments[start].size = end.value - start.value;
    const bool is_resized = co_await disk_.resize_file(name, end.value - start.value);
    if (!is_resized) disk_.terminate_process(fmt::format("disk full: cannot truncate file={}", name));
    break;
  }
}

Task<> SegmentStore::erase_stream(StreamIndex stream) {
  const RedoOffset stream_start;
  co_await erase_from(stream, stream_start);
  while (!spares_.empty()) co_await remove_spare(0);
}

}  // namespace redoguard::storage
