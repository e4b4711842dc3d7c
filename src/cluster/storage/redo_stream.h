#pragma once

#include "cluster/storage/segment_store.h"
#include "cluster/storage/storage_settings.h"
#include "common/protocol/storage_messages.h"

namespace redoguard::storage {

// What all streams of a site share.
struct RedoContext {
  const StorageSettings& settings;
  EventLoop& loop;
  EventLoop& checksum_loop;  // Verifies large ranges, which would delay appends and lease renewals.
  DiskClient& disk;
  SegmentStore& segments;
  const SiteView& view;
  bool are_appends_suspended = false;  // The role or epoch is changing.
  std::string damage;                  // The first damaged frame that was found.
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

  void open_stream(FencingToken token, PeerId peer, ResultCallback<StreamPosition> callback);
  void append_frames(AppendFrames request, PeerId peer, ResultCallback<StreamPosition> callback);
  // Completes when every earlier append has ended and the stream has no disk write in progress.
  Future<bool> wait_for_appends();
  Task<Result<FrameRange>> read_frames(RedoOffset offset, uint64_t max_size,
                                       FrameLayout layout = FrameLayout::kStored);

 private:
  struct PendingAppend {
    SharedBytes frames;
    Result<StreamPosition> end;  // A refused append waits in the queue too, so that responses stay in order.
    ResultCallback<StreamPosition> callback;
  };
  struct PendingWrite {
    RedoOffset end;
    Future<bool> completion;
  };
  struct ValidFrames {
    SharedBytes frames;
    StreamPosition end;
  };
  struct ReadAhead {
    RedoOffset offset;
    uint64_t max_size = 0;
    Future<ValidFrames> frames;
  };

  [[nodiscard]] Result<> check_token(FencingToken token) const;
  [[nodiscard]] bool is_writer(FencingToken token, PeerId peer) const;
  Task<> run_open(FencingToken token, PeerId peer, ResultCallback<StreamPosition> callback);
  Task<> run_append(AppendFrames request, PeerId peer, bool is_overloaded,
                    ResultCallback<StreamPosition> callback);
  Task<> run_barrier(Future<bool> completion);
  Task<> prepare_segments();
  void start_writes();
  Task<> complete_writes();
  void finish_appends();
  void set_tail(const StreamPosition& tail);

  // The valid frames that begin at `offset` and end by `limit`; empty if the first one is invalid.
  Task<ValidFrames> read_valid_frames(RedoOffset offset, RedoOffset limit, uint64_t max_size);
  // A reader learns its next offset only from a response, so it cannot overlap its reads by itself.
  void start_read_ahead(RedoOffset offset, uint64_t max_size);
  Task<> run_read_ahead();
  // Follows the checksum chain from `start` until it breaks or reaches `target`.
  Task<StreamPosition> scan_frames(StreamPosition start, RedoOffset target, RedoOffset limit);
  template <typename Function>
  auto run_checksum_function(size_t size, Function function);

  RedoContext& context_;
  const StreamIndex stream_;
  std::vector<StreamPosition> boundaries_{StreamPosition{}};
  uint64_t truncation_count_ = 0;
  std::optional<ReadAhead> read_ahead_;
  std::unique_ptr<Timer> read_ahead_timer_;  // Releases an unused one, which holds at least a whole frame.

  // tail_ <= written_end_ <= the ends of writes_ <= accepted_end_ <= prepared_end_
  StreamPosition tail_;
  RedoOffset written_end_;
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
