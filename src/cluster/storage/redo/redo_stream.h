#pragma once

#include "cluster/storage/redo/frame_index.h"
#include "cluster/storage/redo/recent_values.h"

namespace redoguard::storage {

struct AppendCallbacks {
  std::function<void(const StreamPosition&)> on_acceptance;  // May be empty.
  ResultCallback<StreamPosition> on_completion;              // The frames are durable or refused.
  std::function<void()> on_progress;                         // See AppendProgress. May be empty.
};

// One redo stream: its writer, its append pipeline and its readable extent.
class RedoStream {
 public:
  RedoStream(RedoContext& context, StreamIndex stream);

  // Finds the tail at or after `known_tail`, up to which the stream was durable, and erases what follows it.
  Task<> recover_tail(StreamPosition known_tail);
  // Requires that no append is in progress. `boundaries` is ascending and begins at the start.
  void set_extent(std::vector<StreamPosition> boundaries, const StreamPosition& tail);

  // Moves the start to the second boundary.
  void advance_start() { boundaries_.erase(boundaries_.begin()); }

  [[nodiscard]] const StreamPosition& get_start() const { return boundaries_.front(); }
  [[nodiscard]] const StreamPosition& get_tail() const { return tail_; }
  // The start, and then at most one frame boundary per segment.
  [[nodiscard]] const std::vector<StreamPosition>& get_boundaries() const { return boundaries_; }
  // Changes whenever durable frames may have been erased.
  [[nodiscard]] uint64_t get_truncation_count() const { return truncation_count_; }
  [[nodiscard]] const FrameIndex& get_frame_index() const { return frame_index_; }
  // Thread-safe.
  [[nodiscard]] RecentValues& get_recent_values() { return recent_values_; }
  // No applier reads before `offset` any more.
  void trim_frame_index(RedoOffset offset) { frame_index_.remove_frames_before(offset); }

  void open_stream(FencingToken token, PeerId peer, ResultCallback<StreamPosition> callback);
  void append_frames(AppendFrames request, PeerId peer, AppendCallbacks callbacks);
  // Needs no token. Requires that the stream has no writer.
  Future<Result<StreamPosition>> append_copied_frames(SharedBytes frames);
  // The size of the accepted frames that wait for write_accepted_frames.
  [[nodiscard]] uint64_t get_unscheduled_size() const {
    return accepted_end_.offset.value - scheduled_end_.value;
  }
  void write_accepted_frames();
  // Completes when every earlier append has ended and the stream has no disk write in progress.
  Future<bool> wait_for_appends();
  // Returns at once if `end` is past the accepted frames.
  Task<> wait_until_durable(RedoOffset end);

 private:
  struct PendingAppend {
    SharedBytes frames;
    Result<StreamPosition> end;  // A refused append waits in the queue too, so that responses stay in order.
    ResultCallback<StreamPosition> callback;
    std::function<void()> on_progress;
  };
  struct PendingWrite {
    RedoOffset end;
    Future<bool> completion;
  };

  [[nodiscard]] Result<> check_token(FencingToken token) const;
  // An empty `peer` is storage itself.
  [[nodiscard]] bool is_writer(FencingToken token, std::optional<PeerId> peer) const;
  // Whether further redo could take the space that the checkpoint needs in order to free redo.
  [[nodiscard]] bool must_wait_for_checkpoint() const;
  Task<> run_open(FencingToken token, PeerId peer, ResultCallback<StreamPosition> callback);
  Task<> run_append(AppendFrames request, std::optional<PeerId> peer, bool is_overloaded,
                    AppendCallbacks callbacks);
  void accept_frames(ByteSpan frames, const StreamPosition& end);
  Task<> run_barrier(Future<bool> completion);
  Task<> prepare_segments();
  void start_writes();
  Task<> complete_writes();
  void finish_appends();
  void set_tail(const StreamPosition& tail);

  RedoContext& context_;
  const SegmentMap& map_;
  const StreamIndex stream_;
  std::vector<StreamPosition> boundaries_{StreamPosition{}};
  uint64_t truncation_count_ = 0;
  FrameIndex frame_index_;
  RecentValues recent_values_{context_.settings.recent_values_size};
  RedoOffset values_end_;  // No accepted frame has values past it.

  // tail_ <= written_end_ <= the ends of writes_ <= scheduled_end_ <= accepted_end_ <= prepared_end_
  StreamPosition tail_;
  RedoOffset written_end_;
  RedoOffset scheduled_end_;
  StreamPosition accepted_end_;
  RedoOffset prepared_end_;
  RedoOffset required_end_;  // Segments are prepared up to here.
  bool is_preparing_ = false;
  bool is_writing_ = false;

  FencingToken writer_token_;
  PeerId writer_peer_ = 0;
  uint64_t queued_size_ = 0;
  std::deque<PendingAppend> appends_;
  std::deque<PendingWrite> writes_;
  Condition progress_;
  SerialQueue requests_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
