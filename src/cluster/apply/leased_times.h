#pragma once

#include "common/base/wall_time.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {

// The time up to which all commits are applied. The primary reports times in frames and in offers, each of
// which counts once its SCN is applied.
class LeasedTimes {
 public:
  void add_time(const OfferLeasedTime& offer) {
    std::deque<std::pair<Scn, WallTime>>& pending = streams_[offer.stream].pending;
    if (pending.size() == kMaxPendingCount) pending.pop_back();
    pending.emplace_back(offer.scn, offer.time);
  }

  void advance_to(Scn applied_scn, TimePoint now) {
    for (auto& [frame_time, offered_time, pending] : streams_) {
      for (; !pending.empty() && pending.front().first <= applied_scn; pending.pop_front())
        offered_time.set_time(pending.front().second, now);
    }
  }

  // The records that they wait for may be void in the next epoch.
  void discard_pending_times() {
    for (Stream& stream : streams_) stream.pending.clear();
  }

  // `positions` are the ends of the applied frames.
  void update_time(const std::vector<StreamPosition>& positions, TimePoint now, WallTime wall_now) {
    time_ = WallTime::max();
    for (StreamIndex index = 0; index < positions.size(); ++index) {
      Stream& stream = streams_[index];
      stream.frame_time.set_time(positions[index].time, now);
      WallTime time = stream.frame_time.get_valid_time(now, wall_now);
      if (time == positions[index].time)
        time = std::max(time, stream.offered_time.get_valid_time(now, wall_now));
      time_ = std::min(time_, time);
    }
  }

  // As of update_time. Unset if a stream's last frame is dated after its arrival.
  [[nodiscard]] WallTime get_time() const { return time_; }

 private:
  static constexpr size_t kMaxPendingCount = 256;

  struct Stream {
    ReceivedTime frame_time;
    ReceivedTime offered_time;
    std::deque<std::pair<Scn, WallTime>> pending;
  };

  std::array<Stream, kMaxStreamCount> streams_;
  WallTime time_{};
};

}  // namespace redoguard
