#pragma once

#include "cluster/log/log_context.h"
#include "cluster/shipping/recent_frames.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {

// The bytes that may be added to a stream. One request or batch may exceed each. With a common credit, the
// values of waiting requests would use it all, and no program would run.
struct RedoCredit {
  uint64_t values_size = 0;
  uint64_t records_size = 0;
};

// Seals the frames of one stream, own or adopted, and appends them to storage.
class LogStream {
 public:
  LogStream(LogContext& context, StreamIndex stream, FencingToken token, StreamAppender::Callbacks callbacks);

  // Standbys compute their lag from a frame's time, and without the write lease another site may be
  // acknowledging commits. So the next frames get `leased_time`, or the time of their predecessor if that is
  // 0.
  void set_leased_time(WallTime leased_time) { leased_time_ = leased_time; }
  void set_report_delay(Duration max_delay) { appender_.set_report_delay(max_delay); }
  // `frame` has room for the header, and then the records. Returns the offset of the values.
  // `has_request_values` means that programs will refer to some of `value_blocks`.
  RedoOffset append_frame(Bytes frame, Scn last_scn, std::span<const ByteSpan> value_blocks,
                          bool has_request_values);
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
  // What remains of `limit` after the unprotected values, and after the unprotected records.
  [[nodiscard]] RedoCredit get_credit(uint64_t limit) const;
  // Whether `parts` of this stream can never get a final record.
  [[nodiscard]] bool are_parts_abandoned(const OpenParts& parts) const {
    return parts.first_scn <= inherited_scn_ && inherited_scn_ <= parts.merged_scn;
  }

  [[nodiscard]] const StreamAppender& get_appender() const { return appender_; }
  // Requires an open appender.
  [[nodiscard]] RecentFrames& get_recent_frames() { return *recent_frames_; }

 private:
  struct SealedFrame {
    Scn scn;
    RedoOffset offset;
    TimePoint time;
    uint64_t values_size = 0;  // The value of values_size_ before this frame.
  };

  [[nodiscard]] const SealedFrame* find_oldest_unprotected_frame() const;

  LogContext& context_;
  StreamIndex stream_;
  CreditAccount primary_account_{stream_};
  CreditAccount standby_account_{stream_};
  StreamAppender appender_;
  // The records of all earlier writers are at or below it, and those of this one above. 0 until the stream is
  // open.
  Scn inherited_scn_;
  std::optional<RecentFrames> recent_frames_;
  std::deque<SealedFrame> sealed_frames_;  // Those that raised the SCN; at least the unprotected ones.
  uint64_t values_size_ = 0;               // Of all frames with request values, except their records.
  WallTime leased_time_;
  bool has_inherited_time_ = false;  // The last frame has the time of its predecessor.
  TimePoint heartbeat_time_;
  // Until then an evicted writer of this stream may serve reads at its own clock. A heartbeat would let the
  // standbys publish later commits.
  const TimePoint first_heartbeat_time_ = context_.state.evicted_lease_deadline;
};

}  // namespace redoguard
