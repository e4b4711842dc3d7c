#include "commands/tools/segment_verifier.h"

#include <absl/container/btree_set.h>

#include <deque>

#include "common/protocol/kept_frames.h"

namespace redoguard {
namespace {

constexpr uint64_t kChunkSize = kMaxSegmentVerificationSize;
constexpr size_t kMaxPendingChunkCount = 6;
// A frame that holds a value may begin in the previous chunk.
constexpr std::array<uint64_t, 2> kChunkDistances{0, kChunkSize};

ValuePosition get_chunk_start(const ValuePosition& position, uint64_t distance = 0) {
  const uint64_t start = position.offset.value / kChunkSize * kChunkSize;
  return {position.stream, {start - std::min(start, distance)}};
}

}  // namespace

SegmentVerifier::SegmentVerifier(BlockingClient& client, std::string site, Duration timeout,
                                 const std::vector<VerifiedChunk>& chunks)
    : client_(client), site_(std::move(site)), timeout_(timeout) {
  for (const VerifiedChunk& chunk : chunks) chunks_[chunk.start] = chunk;
}

std::vector<ValueReference> SegmentVerifier::remove_intact_values(std::vector<ValueReference> references) {
  const auto is_confirmed = std::bind_front(&SegmentVerifier::is_intact, this);
  std::erase_if(references, is_confirmed);
  for (const uint64_t distance : kChunkDistances) {
    const std::vector<StreamRange> ranges = list_unread_ranges(references, distance);
    if (ranges.empty()) continue;
    const bool is_verified = verify_ranges(ranges);
    std::erase_if(references, is_confirmed);
    if (!is_verified) break;
  }
  return references;
}

bool SegmentVerifier::is_intact(const ValueReference& reference) const {
  const RedoOffset start = reference.position.offset;
  return std::ranges::any_of(kChunkDistances, [&](uint64_t distance) {
    const auto chunk = chunks_.find(get_chunk_start(reference.position, distance));
    return chunk != chunks_.end() &&
           std::ranges::any_of(chunk->second.intact_ranges, [&](const StreamRange& range) {
             return range.start <= start && start < range.end &&
                    reference.size <= range.end.value - start.value;
           });
  });
}

std::vector<VerifiedChunk> SegmentVerifier::list_chunks() const {
  std::vector<VerifiedChunk> chunks;
  for (const auto& [start, chunk] : chunks_) chunks.push_back(chunk);
  return chunks;
}

std::vector<StreamRange> SegmentVerifier::list_unread_ranges(const std::vector<ValueReference>& references,
                                                             uint64_t distance) const {
  absl::btree_set<StreamRange> ranges;
  for (const ValueReference& reference : references) {
    const ValuePosition start = get_chunk_start(reference.position, distance);
    const auto chunk = chunks_.find(start);
    const StreamRange range{start.stream,
                            chunk == chunks_.end() ? start.offset : chunk->second.end,
                            {start.offset.value + kChunkSize}};
    if (range.start < range.end && range.start <= reference.position.offset) ranges.insert(range);
  }
  return {ranges.begin(), ranges.end()};
}

bool SegmentVerifier::verify_ranges(const std::vector<StreamRange>& ranges) {
  const Result<StorageStatus> status = client_.send_request({site_}, GetStorageStatus{}, timeout_);
  if (!status) return false;
  std::deque<std::future<Result<VerifiedSegments>>> responses;
  for (size_t index = 0; index < ranges.size(); ++index, responses.pop_front()) {
    while (responses.size() < std::min(kMaxPendingChunkCount, ranges.size() - index))
      responses.push_back(
          client_.start_request({site_}, VerifySegments{ranges[index + responses.size()]}, timeout_));
    const Result<VerifiedSegments> verified = responses.front().get();
    if (!verified) return false;
    const ValuePosition start = get_chunk_start({ranges[index].stream, ranges[index].start});
    VerifiedChunk& chunk = chunks_[start];
    chunk.start = start;
    chunk.end = std::max(verified->end, ranges[index].start);
    for (const IntactFrames& frames : verified->frames) {
      if (is_kept_by_cuts(frames, status->view.record.configuration.cuts))
        chunk.intact_ranges.push_back(frames.range);
    }
  }
  return true;
}

}  // namespace redoguard
