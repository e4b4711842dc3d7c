#pragma once

#include "cluster/log/log_context.h"
#include "cluster/shipping/recent_frames.h"

namespace redoguard {

// Seals the frames of one stream, own or adopted, and appends them to storage.
class LogStream {
 public:
  LogStream(LogContext& context, StreamIndex stream, FencingToken token, StreamAppender::Callbacks callbacks);

  // Standbys compute their lag from a frame's time, and without the write lease another site may be
  // acknowledging commits. So the next frames get `leased_time`, or the time of their predecessor if that is
  // 0.
  void set_leased_time(WallTime leased_time) { leased_time_ = leased_time; }
  // `frame` has room for the header, and then the records. Returns the offset of the values.
  RedoOffset append_frame(Bytes frame, Scn last_scn, std::span<const ByteSpan> value_blocks);
  // Lets the stream follow `scn` within `delay`. Returns when it needs to be called again, unless an append
  // completes or `scn` advances earlier.
  TimePoint append_heartbeat_if_due(Scn scn, TimePoint now, Duration delay);
  // Whether a commit that depends on the newest frames would wait much longer than others.
  [[nodiscard]] bool is_late() const;
  void update_apply_credits(const ApplyCredit& primary_credit, const ApplyCredit& standby_credit) {
    primary_account_.update_credit(primary_credit);
    standby_account_.update_credit(standby_credit);
  }
  [[nodiscard]] const CreditAccount& get_lowest_credit_account() const {
    return std::ranges::min(primary_account_, standby_account_, {}, &CreditAccount::get_remaining_size);
  }

  [[nodiscard]] const StreamAppender& get_appender() const { return appender_; }
  // Requires an open appender.
  [[nodiscard]] RecentFrames& get_recent_frames() { return *recent_frames_; }

 private:
  struct SealedFrame {
    Scn scn;
    RedoOffset offset;
    TimePoint time;
  };

  LogContext& context_;
  StreamIndex stream_;
  CreditAccount primary_account_{stream_};
  CreditAccount standby_account_{stream_};
  StreamAppender appender_;
  std::optional<RecentFrames> recent_frames_;
  std::deque<SealedFrame> sealed_frames_;  // Those that raised the SCN; at least the unprotected ones.
  WallTime leased_time_;
  TimePoint heartbeat_time_;
};

}  // namespace redoguard
