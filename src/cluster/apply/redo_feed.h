#pragma once

#include "cluster/apply/applier_settings.h"
#include "cluster/apply/redo_merger.h"
#include "common/protocol/storage_messages.h"

namespace redoguard {

// Keeps the queues of a merger filled, from offered frames where they fit and otherwise from storage. Valid
// only while the streams are not truncated.
class RedoFeed {
 public:
  // `on_frames_added` runs after frames from storage were added.
  RedoFeed(EventLoop& loop, const ApplierSettings& settings, const std::string& site, RedoMerger& merger,
           StreamIndex stream_count, std::function<void()> on_frames_added);

  // `frames` are durable and in FrameLayout::kWithoutValues.
  void offer_frames(StreamIndex stream, const SharedBytes& frames);
  // Call after records were taken from the merger. Returns whether it added frames.
  bool fill_queues();

  // The highest known durable position.
  [[nodiscard]] const StreamPosition& get_tail(StreamIndex stream) const { return sources_[stream].tail; }
  // Why a stream cannot be read; empty if all can.
  [[nodiscard]] std::string get_failure() const;

 private:
  struct Source {
    std::unique_ptr<RpcClient> storage;
    StreamPosition tail;
    std::deque<SharedBytes> offers;  // Not yet added to the merger; ascending, possibly with gaps.
    uint64_t offers_size = 0;
    bool has_recent_offer = false;
    bool is_reading = false;
    bool is_waiting_to_retry = false;
    std::string failure;
  };

  void fill_queue(StreamIndex stream);
  void read_frames(StreamIndex stream, uint64_t max_size);
  // Skips the frames that the merger already has.
  void add_frames(StreamIndex stream, const SharedBytes& frames);
  void record_error(StreamIndex stream, const Error& error);
  void raise_tail(StreamIndex stream, const StreamPosition& tail);
  void poll_tails();

  EventLoop& loop_;
  const ApplierSettings& settings_;
  RedoMerger& merger_;
  std::function<void()> on_frames_added_;
  uint64_t queue_limit_;  // Per stream, for the merger and again for `offers`.
  std::vector<Source> sources_;
  RpcClient status_client_;
  std::unique_ptr<Timer> poll_timer_;
  bool is_polling_ = false;
};

}  // namespace redoguard
