#include "cluster/storage/redo/segment_migration.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

namespace redoguard::storage {
namespace {

std::optional<StreamRange> parse_file_name(const std::string& name, uint64_t segment_size) {
  const std::vector<std::string> fields = absl::StrSplit(name, '-');
  StreamIndex stream_number = 0;
  uint64_t index = 0;
  if (fields.size() == 3 && absl::SimpleAtoi(fields[1], &stream_number) && stream_number >= 1 &&
      stream_number <= kMaxStreamCount && absl::SimpleAtoi(fields[2], &index) &&
      name == fmt::format("redo-{}-{:012}", stream_number, index)) {
    return StreamRange{stream_number - 1, {index * segment_size}, {(index + 1) * segment_size}};
  }
  return std::nullopt;
}

Task<> copy_segment(DiskClient& disk, SegmentStore& segments, const std::string& name, StreamRange segment) {
  const SharedBytes bytes = co_await disk.read_range(name, 0, segment.end.value - segment.start.value);
  // No slot has been reused yet, so the new one is all zero.
  const uint64_t size = round_up(bytes.get_span().find_last_not_of('\0') + 1, kDiskBlockSize);
  const ByteSpan copied_bytes = bytes.get_span().substr(0, size);
  bool is_copied = co_await segments.prepare_segment(segment.stream, segment.start);
  if (is_copied) is_copied = co_await segments.overwrite_range(segment.stream, segment.start, copied_bytes);
  if (!is_copied) {
    disk.terminate_process(
        fmt::format("disk full: the migration of file={} needs free_size={}", name, bytes.size()));
  }
  // Recovery reverts this for the segment that holds the tail.
  segments.mark_without_values(segment.stream, segment.start);
}

}  // namespace

Task<> migrate_segment_files(DiskClient& disk, SegmentStore& segments, const ControlRecord& control,
                             const std::vector<DiskFile>& files) {
  std::vector<std::pair<std::string, StreamRange>> retained_files;
  for (const DiskFile& file : files) {
    const std::optional<StreamRange> segment = parse_file_name(file.name, control.segment_size);
    if (!segment) continue;
    if (segment->end > control.boundaries[segment->stream].front().offset) {
      retained_files.emplace_back(file.name, *segment);
    } else {
      co_await disk.remove_file(file.name);
    }
  }
  if (!retained_files.empty())
    spdlog::info("migrating redo segment files: file_count={}", retained_files.size());
  for (const auto& file : retained_files) {
    co_await copy_segment(disk, segments, file.first, file.second);
    co_await disk.remove_file(file.first);
  }
}

}  // namespace redoguard::storage
