#pragma once

#include "cluster/operator/source_client.h"
#include "common/protocol/kept_frames.h"

namespace redoguard {

struct SegmentPart {
  ValuePosition position;
  SharedBytes bytes;

  [[nodiscard]] ValuePosition get_end() const {
    return {position.stream, {position.offset.value + bytes.size()}};
  }
  [[nodiscard]] StreamRange get_range() const { return {position.stream, position.offset, get_end().offset}; }
};
using SegmentParts = std::vector<SegmentPart>;  // Ascending.

struct ValueBatch {
  SegmentParts parts;      // May be empty, and may precede those of an earlier batch.
  uint64_t read_size = 0;  // Requested from the source for this batch.
  uint64_t unread_size = 0;
  // If set, the batches so far hold exactly the bytes before this position.
  std::optional<ValuePosition> resume_position;
  bool is_last = false;
};

struct ValueReadOptions {
  uint64_t batch_size = 0;
  // These are in the epoch of the source. Their intact frames replace its corrupt ones.
  std::vector<std::string> other_sites;
  uint64_t max_partial_frame_size = 64 * kMebibyte;  // Kept in memory until the frame is complete.
};

// The part of a CheckpointReader that verifies segments, which storage returns as stored. Bytes are intact if
// their frame matches its checksums and is kept by the cuts, or if the rows' references match them. An equal
// copy on another site proves nothing. It skips a range that the source has deleted, which no row references
// from the source's deletion SCN on.
class ValueReader {
 public:
  // Has the source verify and repair the values that rows reference in the ascending ranges.
  using ReferenceCheck = std::function<Result<>(const std::vector<StreamRange>&)>;

  // Each of the ascending `ranges` fits one request. If `are_values_verified`, a check of all references has
  // just passed, and stands for the checksums of frames that lie partly in a deleted segment. Only then may a
  // batch replace bytes of an earlier one.
  ValueReader(SourceClient source, std::vector<EpochCut> cuts, EpochScnRange scn_range,
              const std::vector<StreamRange>& ranges, ValueReadOptions options, ReferenceCheck verify_values,
              bool are_values_verified);

  // Calls must not overlap, nor follow a failure.
  Task<Result<ValueBatch>> read_batch();

 private:
  struct PendingRead {
    StreamRange range;
    Future<Result<StreamBytes>> response;
  };
  // Bytes that no site has in an intact frame.
  struct DeferredBatch {
    std::vector<StreamRange> ranges;
    uint32_t checksum = 0;  // Of the last read.
    int read_count = 1;
  };

  static Task<Result<>> receive_part(PendingRead read, SegmentParts& parts);
  void start_reads();
  Task<Result<SegmentParts>> read_ranges(const std::string& site, const std::vector<StreamRange>& ranges);
  Task<Result<>> read_next_ranges(ValueBatch& batch);
  // Returns false if a frame that ends in `parts` is corrupt, or belongs to a dropped history.
  bool continue_frame_check(std::span<const SegmentPart> parts);
  Task<Result<>> read_deferred_batch(ValueBatch& batch);
  // Returns false if the frame is too large to be kept in memory.
  bool withhold_partial_frame(SegmentParts& parts);
  // Moves the ranges that another site has in intact frames from `unconfirmed_parts` to `intact_parts`.
  Task<> read_from_other_sites(SegmentParts& unconfirmed_parts, SegmentParts& intact_parts);
  Task<Result<>> verify_source_values();

  SourceClient source_;
  std::vector<EpochCut> cuts_;
  EpochScnRange scn_range_;
  ValueReadOptions options_;
  ReferenceCheck verify_values_;
  bool are_values_verified_;
  std::deque<StreamRange> unrequested_ranges_;
  std::deque<PendingRead> pending_reads_;  // These continue between the batches.
  uint64_t unread_size_;                   // Of both.
  SegmentChecker checker_;
  SegmentParts partial_frame_;  // Read, and returned once the rest of the frame has been verified with it.
  // Returned before the end of their frame. They are deferred, and so returned again, if it is corrupt.
  std::deque<DeferredBatch> provisional_batches_;
  std::deque<DeferredBatch> deferred_batches_;
  size_t verified_batch_count_ = 0;  // The first deferred batches, which were read before a verify_values_.
};

}  // namespace redoguard
