#include "cluster/shipping/send_window.h"

#include <utility>

namespace redoguard {
namespace {

constexpr uint64_t kMinWindowSize = 64 * kKibibyte;
constexpr uint64_t kChunksPerWindow = 4;
// The transmission time of a chunk on the drained link must not count as latency.
constexpr uint64_t kMeasuringChunkSize = 4 * kKibibyte;
// The first one may still wait behind the chunks of other senders.
constexpr int kMeasuringChunkCount = 2;
constexpr int kMaxGrowthFactor = 4;
constexpr Duration kMinQueueTime = 10ms;
constexpr Duration kPeriodDuration = 100ms;

uint64_t compute_window_size(double bytes_per_second, Duration round_trip) {
  return kMinWindowSize + static_cast<uint64_t>(bytes_per_second * (round_trip / 1.0s));
}

}  // namespace

uint64_t SendWindow::get_chunk_size() const {
  if (drain_) return in_flight_size_ == 0 ? kMeasuringChunkSize : 0;
  return in_flight_size_ < size_ ? std::min(size_ / kChunksPerWindow, kMaxChunkSize) : 0;
}

bool SendWindow::record_send(TimePoint now, uint64_t size) {
  sent_size_ += size;
  in_flight_size_ += size;
  chunks_.push_back({sent_size_, now, std::min(in_flight_size_, size_)});
  if (drain_ && drain_->chunk_count++ == 0) base_round_trip_ = Duration::max();
  return drain_ || 2 * in_flight_size_ > size_;
}

void SendWindow::record_delivery(TimePoint now, uint64_t in_flight_size) {
  in_flight_size_ = in_flight_size;
  std::optional<SentChunk> newest;
  for (; !chunks_.empty() && chunks_.front().end + in_flight_size <= sent_size_; chunks_.pop_front())
    newest = chunks_.front();
  if (!newest) return;
  record_round_trip(now - newest->time);
  if (!drain_) return add_sample(now, *newest);
  if (drain_->chunk_count < kMeasuringChunkCount) return;
  size_ = compute_window_size(drain_->rate, get_target_round_trip());
  drain_.reset();
  drain_time_ = now;
  period_.reset();
}

void SendWindow::discard_samples(uint64_t in_flight_size) {
  in_flight_size_ = in_flight_size;
  chunks_.clear();
  period_.reset();
  drain_.reset();
  drain_time_.reset();
}

void SendWindow::drain_if_congested() {
  if (const auto rate = std::exchange(congested_rate_, std::nullopt)) drain_ = Drain{*rate};
}

Duration SendWindow::get_target_round_trip() const {
  return base_round_trip_ + std::max(kMinQueueTime, base_round_trip_ / 4);
}

void SendWindow::add_sample(TimePoint now, const SentChunk& chunk) {
  const Duration round_trip = std::max<Duration>(now - chunk.time, 1us);
  const double rate = static_cast<double>(chunk.in_flight_size) / (round_trip / 1.0s);
  const Duration target = get_target_round_trip();
  // Without a queue, the window at least doubles in each round trip.
  const bool has_queue = round_trip > base_round_trip_ + base_round_trip_ / 8;
  const Duration window_time =
      std::clamp(target, has_queue ? 0ns : 2 * round_trip, kMaxGrowthFactor * round_trip);
  size_ = std::max(size_, compute_window_size(rate, window_time));

  // So few bytes cause no queue, and their acknowledgement may have been delayed.
  if (chunk.in_flight_size < kMinWindowSize) return;
  if (!period_) period_ = Period{now};
  period_->min_round_trip = std::min(period_->min_round_trip, round_trip);
  period_->max_rate = std::max(period_->max_rate, rate);
  if (chunk.time < period_->start_time + kPeriodDuration) return;
  const Period period = *std::exchange(period_, std::nullopt);
  if (period.min_round_trip <= target) return;
  congested_rate_ = period.max_rate;
  if (drain_time_ && now - *drain_time_ < 2 * kDrainInterval) {
    size_ = compute_window_size(period.max_rate, target);
  } else {
    drain_ = Drain{period.max_rate};
  }
}

}  // namespace redoguard
