#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "common/protocol/cluster.h"
#include "common/redo/record_parts.h"

namespace redoguard {

// Borrows from the merger until its next take_next_record.
struct MergedRecord {
  ByteSpan bytes;  // One record, for take_record.
  Scn scn;
  StreamIndex stream = 0;
  bool is_void = false;  // The cut of its epoch dropped it; it is no part of commit order.
  const FrameHeader* frame = nullptr;
  const SharedBytes* buffer = nullptr;  // Owns `bytes`.
};

// Merges the frames of all streams into one sequence of records in SCN order. Does no I/O. All frames are
// in FrameLayout::kWithoutValues.
class RedoMerger {
 public:
  using MarkerVisitor =
      std::function<void(StreamIndex, Scn, const PartMarker&, const StreamPosition& frame_start)>;

  // `starts` has one position per stream. Records up to `merged_scn` are skipped, and `on_skipped_marker`
  // gets the markers of those that are not void.
  RedoMerger(ClusterConfiguration configuration, const std::vector<StreamPosition>& starts, Scn merged_scn,
             MarkerVisitor on_skipped_marker = {});

  // `frames` must continue get_queue_end(stream). Fails and adds nothing if a frame or record is invalid
  // (kCorruption) or belongs to an epoch after that of the configuration (kConflict).
  [[nodiscard]] Result<> add_frames(StreamIndex stream, SharedBytes frames);
  // The next frames continue `position` instead. For a reader that gives up damaged frames.
  void skip_frames(StreamIndex stream, const StreamPosition& position) { streams_[stream].end = position; }
  // No more frames will follow, so `stream` stops limiting the watermark.
  void finish_stream(StreamIndex stream) { streams_[stream].is_finished = true; }

  // The next record, unless its SCN exceeds `limit_scn` or the watermark.
  [[nodiscard]] std::optional<MergedRecord> take_next_record(Scn limit_scn = kMaxScn);

  // All records up to this SCN have been added.
  [[nodiscard]] Scn get_watermark() const;
  // All records up to this SCN have been taken, and no later one.
  [[nodiscard]] Scn get_merged_scn() const { return merged_scn_; }
  // Per stream, the end of the frames whose records have all been taken.
  [[nodiscard]] std::vector<StreamPosition> get_merged_positions() const;
  [[nodiscard]] const StreamPosition& get_queue_end(StreamIndex stream) const { return streams_[stream].end; }
  // The size in memory of the frames after the merged position.
  [[nodiscard]] uint64_t get_queued_size(StreamIndex stream) const { return streams_[stream].queued_size; }

 private:
  struct QueuedFrame {
    FrameHeader header;
    SharedBytes records;

    [[nodiscard]] uint64_t get_size() const {
      return header.get_frame_size(FrameLayout::kWithoutValues) - header.records_size + records.size();
    }
  };
  struct StreamQueue {
    StreamPosition merged;
    StreamPosition end;
    uint64_t queued_size = 0;
    std::deque<QueuedFrame> later_frames;
    std::optional<QueuedFrame> frame;  // The frame that starts at `merged`.
    ByteSpan records;                  // The rest of `frame`.
    const EpochCut* cut = nullptr;     // Of the epoch of `frame`.
    bool is_finished = false;
  };

  // Passes exhausted frames that end at or below `limit_scn`. Returns whether `queue.records` has a record.
  bool seek_record(StreamQueue& queue, Scn limit_scn) const;
  void skip_record(StreamQueue& queue) const;

  ClusterConfiguration configuration_;
  std::vector<StreamQueue> streams_;
  Scn skipped_scn_;
  Scn merged_scn_;
  MarkerVisitor on_skipped_marker_;
};

}  // namespace redoguard
