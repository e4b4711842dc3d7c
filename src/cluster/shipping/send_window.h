#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace redoguard {

// Limits the bytes on a link to its bandwidth-delay product plus a short queue. TCP alone fills every buffer
// on the path, and probes, leases and the redo for the other standby would wait in the same buffers.
class SendWindow {
 public:
  static constexpr uint64_t kMaxChunkSize = 256 * kKibibyte;
  static constexpr Duration kDrainInterval = 3s;

  // The most that the next chunk may hold; 0 while the window is full.
  [[nodiscard]] uint64_t get_chunk_size() const;
  // Returns whether the chunk must request an outcome record.
  [[nodiscard]] bool record_send(TimePoint now, uint64_t size);
  void record_round_trip(Duration round_trip) { base_round_trip_ = std::min(base_round_trip_, round_trip); }
  // All but the last `in_flight_size` bytes have arrived.
  void record_delivery(TimePoint now, uint64_t in_flight_size);
  // Like record_delivery, for bytes that were lost or abandoned.
  void discard_samples(uint64_t in_flight_size);
  // The bytes in flight will be sent again, perhaps on a path with less capacity than the measured one.
  void restart_growth();
  // Only an empty link shows whether a delay is a queue or a longer path. So all senders that may share the
  // link call this together, once per kDrainInterval. It leaves a congested link idle for three round trips.
  void drain_if_congested();

  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] uint64_t get_in_flight_size() const { return in_flight_size_; }

 private:
  struct SentChunk {
    uint64_t end = 0;  // A value of sent_size_.
    TimePoint time;
    uint64_t in_flight_size = 0;  // Including this chunk.
    bool may_be_repeated = false;
  };
  // The best samples since `start_time`. A queue delays every chunk; a stalled thread delays only some.
  struct Period {
    TimePoint start_time;
    Duration min_round_trip = Duration::max();
    double max_rate = 0;          // All rates are in bytes per second.
    bool may_be_limited = false;  // By the window or by the backlog limit.
  };
  // Once no byte is in flight, single chunks measure the round trip.
  struct Drain {
    double rate = 0;
    int chunk_count = 0;
  };

  [[nodiscard]] Duration get_target_round_trip() const;
  void add_sample(TimePoint now, const SentChunk& chunk);

  uint64_t size_ = kMebibyte;
  uint64_t sent_size_ = 0;
  uint64_t in_flight_size_ = 0;
  uint64_t repetition_end_ = 0;  // Up to this sent_size_, an earlier copy of the bytes may still arrive.
  std::deque<SentChunk> chunks_;
  Duration base_round_trip_ = Duration::max();  // The minimum since the last drain.
  std::optional<TimePoint> drain_time_;
  std::optional<Drain> drain_;
  std::optional<double> congested_rate_;  // Of the last period with a queue in this kDrainInterval.
  std::optional<Period> period_;
  std::optional<Duration> first_delayed_round_trip_;  // Of the consecutive periods above the target.
};

}  // namespace redoguard
