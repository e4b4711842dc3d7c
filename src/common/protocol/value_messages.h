#pragma once

// Requests about the segments of the streams as the store of referenced values. A segment outlives the
// retained redo, which starts at StreamExtent::start, while rows reference its values. Service::kStorage and
// Service::kPageStorage both serve them; the latter keeps their bytes off the loop that appends.

#include "common/protocol/storage_messages.h"
#include "common/redo/segment_checker.h"

namespace redoguard {

struct StreamBytes {
  SharedBytes bytes;
};

struct StoredRanges {
  std::vector<StreamRange> ranges;  // Ascending and disjoint. Each lies within one segment.
};

// Returns the values concatenated in the order of `references`, each verified against its checksum. It also
// serves accepted frames that are not yet durable. A damaged value is read from another site and rewritten.
// Fails as a whole: kNotFound if a value is in a deleted segment or past the accepted frames, kCorruption if
// no site has it intact, kUnavailable if only an unreachable site may have it, kLimitExceeded if the sizes
// add up to more than kMaxPayloadSize.
struct ReadValues {
  static constexpr uint16_t kType = 140;
  using Response = StreamBytes;
  static constexpr bool kIsBulk = true;
  std::vector<ValueReference> references;
  bool omits_bytes = false;  // Only verifies and repairs the values, and fails if one stays damaged.
};

// As of the commit point (`epoch`, `scn`), rows reference only bytes within `referenced_ranges`. Storage
// deletes a segment only if it lies before the retained redo, no range overlaps it, all its frames are at
// least kReferenceHorizon below `scn`, and the site's retention SCN has reached `scn` in the same history.
// Storage keeps the request until then, and applies it also to segments that leave the retained redo later.
// kFenced unless `applier_token`
// is current, and kConflict if the site has another epoch or record revision.
struct ReleaseValues {
  static constexpr uint16_t kType = 141;
  using Response = EmptyResponse;
  FencingToken applier_token;
  Epoch epoch;
  Scn scn;
  std::vector<StreamRange> referenced_ranges;  // Ascending and disjoint.
  uint64_t record_revision = 0;  // Of the site's record, because forked histories can have equal epochs.
  // Ascending and disjoint. The next change of each of these pages is a format. Once the retention SCN has
  // reached `scn`, storage makes holes of those that are not newer.
  std::vector<PageRange> unused_pages;
};

// Bounds the time for which one request occupies the loop that appends.
inline constexpr size_t kMaxListedSegmentCount = 4096;

// Returns the first durable ranges from the segment boundary `start` on, those of the retained redo included.
struct ListSegments {
  static constexpr uint16_t kType = 142;
  using Response = StoredRanges;
  ValuePosition start;

  // Returns false if `response` is the last. Otherwise this becomes the request for the rest.
  bool advance_past(const StoredRanges& response) {
    if (response.ranges.size() < kMaxListedSegmentCount) return false;
    start = {response.ranges.back().stream, response.ranges.back().end};
    return true;
  }
};

// Returns the bytes of `range` as stored and unverified, because a range need not start at a frame. `range`
// is part of one result of ListSegments, with bounds that are multiples of kFrameAlignment. kNotFound if the
// segment has been deleted since.
struct ReadSegment {
  static constexpr uint16_t kType = 143;
  using Response = StreamBytes;
  static constexpr bool kIsBulk = true;
  StreamRange range;
};

struct VerifiedSegments {
  RedoOffset end;  // That of the request, or the stream's tail if that is lower.
  std::vector<IntactFrames> frames;
};

inline constexpr uint64_t kMaxSegmentVerificationSize = 16 * kMebibyte;

// Reads the stored parts of `range` in sequence and with low priority, and verifies the frames that start in
// it. Repairs nothing. The bounds are multiples of kFrameAlignment.
struct VerifySegments {
  static constexpr uint16_t kType = 165;
  using Response = VerifiedSegments;
  StreamRange range;
};

// For a seed: durably stores the result of a ReadSegment at the same position, except for bytes past the
// stream's tail, which arrive as redo. Only while the role is kEmpty and the record has `record_revision`.
struct WriteSegment {
  static constexpr uint16_t kType = 144;
  using Response = EmptyResponse;
  static constexpr bool kIsBulk = true;
  uint64_t record_revision = 0;
  ValuePosition position;
  SharedBytes bytes;
};

}  // namespace redoguard
