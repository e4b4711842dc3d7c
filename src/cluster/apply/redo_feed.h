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
  // The size of the durable frames that are not merged, without values. An estimate for those not yet read.
  [[nodiscard]] uint64_t get_unmerged_size() const;
  // The largest known frame after `applied_scn`, which must not decrease; 0 if all are small.
  [[nodiscard]] uint64_t find_largest_frame_size(Scn applied_scn);
  // Why a stream cannot be read; empty if all can.
  [[nodiscard]] std::string get_failure() const;
  [[nodiscard]] bool is_reading() const { return std::ranges::any_of(sources_, &Source::is_reading); }

 private:
  struct Source {
    std::unique_ptr<RpcClient> storage;
    StreamPosition tail;
    std::deque<SharedBytes> offers;  // Not yet added to the merger; ascending, possibly with gaps.
    uint64_t offers_size = 0;
    // Of recent frames, without values and as stored.
    double recent_size = 1;
    double recent_stored_size = 1;
    bool has_recent_offer = false;
    int timeout_count = 0;  // Of consecutive reads.
    bool is_reading = false;
    bool is_waiting_to_retry = false;
    std::string failure;

    [[nodiscard]] double get_density() const { return recent_size / recent_stored_size; }
  };

  // Records the large frames. Returns the last header, or nothing unless `frames` is one or more whole
  // frames.
  std::optional<FrameHeader> scan_frames(ByteSpan frames);
  void record_frame_size(const FrameHeader& header);
  void probe_frame_size(StreamIndex stream);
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
  absl::btree_map<Scn, uint64_t> large_frame_sizes_;  // By last SCN.
  RpcClient status_client_;
  std::unique_ptr<Timer> poll_timer_;
  bool is_polling_ = false;
};

}  // namespace redoguard
