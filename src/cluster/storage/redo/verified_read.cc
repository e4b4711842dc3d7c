#include "cluster/storage/redo/verified_read.h"

#include <numeric>

#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

// Reading a gap of this size occupies a disk for less time than another request does.
constexpr uint64_t kMaxGapSize = 16 * kKibibyte;
constexpr size_t kMaxInFlightCount = 64;
constexpr uint64_t kMaxInFlightSize = 4 * kMebibyte;

// The part of one read that lies in one unit of the source.
struct ReadPart {
  StreamRange range;
  size_t read_index = 0;
};

// One request to the source, for the sorted parts up to `end_index`.
struct BlockRead {
  StreamRange range;
  size_t end_index = 0;
  Future<SharedBytes> bytes;
};

std::vector<ReadPart> split_reads(const std::vector<VerifiedRead>& reads, uint64_t unit_size) {
  std::vector<ReadPart> parts;
  parts.reserve(reads.size());
  for (size_t index = 0; index < reads.size(); ++index) {
    for (StreamRange rest = reads[index].get_range(); rest.start < rest.end;
         rest.start = parts.back().range.end) {
      const RedoOffset unit_end{round_up(rest.start.value + 1, unit_size)};
      parts.push_back({{rest.stream, rest.start, std::min(rest.end, unit_end)}, index});
    }
  }
  std::ranges::sort(parts, {}, &ReadPart::range);
  return parts;
}

BlockRead start_block_read(const BlockSource& source, const std::vector<ReadPart>& parts, size_t index) {
  StreamRange range = align_range(parts[index].range);
  const uint64_t unit_end = round_up(range.start.value + 1, source.unit_size);
  for (; index < parts.size(); ++index) {
    const StreamRange next = align_range(parts[index].range);
    if (next.stream != range.stream || next.start.value > range.end.value + kMaxGapSize ||
        next.end.value > unit_end)
      break;
    range.end = std::max(range.end, next.end);
  }
  return {range, index, source.read_blocks(range)};
}

}  // namespace

BlockSource make_local_source(DiskClient& disk, const SegmentMap& map) {
  const auto read_blocks = [&disk, &map](const StreamRange& range) {
    const std::optional<FilePosition> position = map.find_position(range.stream, range.start);
    if (position && map.is_stored(range)) {
      return disk.read_range(position->file_name, position->offset, range.end.value - range.start.value);
    }
    Future<SharedBytes> absent_bytes;
    absent_bytes.set_value({});
    return absent_bytes;
  };
  return {read_blocks, std::gcd(map.get_segment_size(), kMebibyte)};
}

Task<std::vector<VerifiedRead>> execute_reads(BlockSource source, std::vector<VerifiedRead> reads) {
  const std::vector<ReadPart> parts = split_reads(reads, source.unit_size);
  // The parts of one read finish in order. An absent part clears the checksum.
  std::vector<std::optional<uint32_t>> checksums(reads.size(), 0);
  std::deque<BlockRead> block_reads;
  uint64_t in_flight_size = 0;
  for (size_t started_count = 0, finished_count = 0; finished_count < parts.size(); block_reads.pop_front()) {
    while (started_count < parts.size() && block_reads.size() < kMaxInFlightCount &&
           in_flight_size < kMaxInFlightSize) {
      const BlockRead& started = block_reads.emplace_back(start_block_read(source, parts, started_count));
      started_count = started.end_index;
      in_flight_size += started.range.end.value - started.range.start.value;
    }
    const BlockRead& block_read = block_reads.front();
    const SharedBytes blocks = co_await block_read.bytes;
    in_flight_size -= block_read.range.end.value - block_read.range.start.value;
    for (; finished_count < block_read.end_index; ++finished_count) {
      const ReadPart& part = parts[finished_count];
      std::optional<uint32_t>& checksum = checksums[part.read_index];
      if (blocks.empty()) checksum.reset();
      if (!checksum) continue;
      const VerifiedRead& read = reads[part.read_index];
      const uint64_t start = part.range.start.value;
      const ByteSpan bytes =
          blocks.get_span().substr(start - block_read.range.start.value, part.range.end.value - start);
      checksum = compute_crc32c(bytes, *checksum);
      bytes.copy(read.destination + (start - read.reference.position.offset.value), bytes.size());
    }
  }
  std::vector<VerifiedRead> failed_reads;
  for (size_t index = 0; index < reads.size(); ++index) {
    if (checksums[index] != reads[index].reference.checksum) failed_reads.push_back(reads[index]);
  }
  co_return failed_reads;
}

}  // namespace redoguard::storage
