#pragma once

#include <deque>

#include "common/protocol/storage_messages.h"

namespace redoguard {

struct FrameBatch {
  RedoOffset offset;
  StreamPosition end;
  SharedBytes frames;
};

// Appends to one stream on the site's storage, for a writer or a receiver. After an error it opens the stream
// again and repeats what is missing, until it is destroyed. The callbacks must not destroy it.
class StreamAppender {
 public:
  struct Callbacks {
    std::function<void()> on_open;  // Once, when the tail is known.
    std::function<void(const FrameBatch&)> on_durable;
    // These three are optional.
    std::function<void(const FramesAccepted&)> on_accepted;
    std::function<void(const DurableVector&)> on_durable_vector;
    std::function<void(const AppendProgress&)> on_progress;
  };

  StreamAppender(EventLoop& loop, const std::string& site, StreamIndex stream, FencingToken token,
                 Callbacks callbacks);

  // Requires is_open. `frames` continues get_appended_tail and ends at `end`.
  void append_frames(SharedBytes frames, const StreamPosition& end);
  // See SetDurabilityReportDelay. It applies from the next append on.
  void set_report_delay(Duration max_delay) { report_delay_ = max_delay; }

  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] FencingToken get_token() const { return token_; }
  [[nodiscard]] const StreamPosition& get_durable_tail() const { return durable_tail_; }
  // Only the death of the storage process can lose the frames up to the first one with this SCN.
  [[nodiscard]] Scn get_accepted_scn() const { return std::max(accepted_end_.scn, durable_tail_.scn); }
  [[nodiscard]] RedoOffset get_accepted_offset() const {
    return std::max(accepted_end_.offset, durable_tail_.offset);
  }
  [[nodiscard]] const StreamPosition& get_appended_tail() const {
    return pending_.empty() ? durable_tail_ : pending_.back().batch.end;
  }
  [[nodiscard]] size_t get_pending_count() const { return pending_.size(); }
  [[nodiscard]] uint64_t get_pending_size() const {
    return get_appended_tail().offset.value - durable_tail_.offset.value;
  }
  // The pending size without the bytes that still wait for the link to storage.
  [[nodiscard]] uint64_t get_sent_size() const;
  [[nodiscard]] Duration get_oldest_pending_age() const;
  // The last error of storage; empty once an append has succeeded again.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

 private:
  struct PendingAppend {
    FrameBatch batch;
    TimePoint start_time;
  };

  void open_stream();
  void send_append(const FrameBatch& batch);
  void complete_appends(RedoOffset durable_offset);
  void schedule_reopen(const Error& error);

  EventLoop& loop_;
  Address storage_address_;
  StreamIndex stream_;
  FencingToken token_;
  Callbacks callbacks_;
  std::optional<RpcClient> storage_;
  std::unique_ptr<Timer> reopen_timer_;
  bool is_open_ = false;
  bool is_connected_ = false;
  Duration report_delay_{};
  Duration sent_report_delay_{};  // On the current connection.
  StreamPosition accepted_end_;
  StreamPosition durable_tail_;
  std::deque<PendingAppend> pending_;
  std::string failure_;
};

}  // namespace redoguard
