#pragma once

#include "common/protocol/applier_messages.h"

namespace redoguard {

// The times that the primary vouches for outside frames. Each counts once its SCN is applied.
class LeasedTimes {
 public:
  void add_time(const OfferLeasedTime& offer) {
    std::deque<std::pair<Scn, WallTime>>& pending = streams_[offer.stream].pending;
    if (pending.size() == kMaxPendingCount) pending.pop_back();
    pending.emplace_back(offer.scn, offer.time);
  }

  void advance_to(Scn applied_scn) {
    for (auto& [time, pending] : streams_) {
      for (; !pending.empty() && pending.front().first <= applied_scn; pending.pop_front())
        time = std::max(time, pending.front().second);
    }
  }

  // The records that they wait for may be void in the next epoch.
  void discard_pending_times() {
    for (Stream& stream : streams_) stream.pending.clear();
  }

  // The time up to which all commits are applied, given the ends of the applied frames.
  [[nodiscard]] WallTime get_time(const std::vector<StreamPosition>& positions) const {
    WallTime time = WallTime::max();
    for (StreamIndex stream = 0; stream < positions.size(); ++stream)
      time = std::min(time, std::max(positions[stream].time, streams_[stream].time));
    return time;
  }

 private:
  static constexpr size_t kMaxPendingCount = 256;

  struct Stream {
    WallTime time{};
    std::deque<std::pair<Scn, WallTime>> pending;
  };

  std::array<Stream, kMaxStreamCount> streams_;
};

}  // namespace redoguard
