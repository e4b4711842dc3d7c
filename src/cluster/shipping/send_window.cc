#include "cluster/shipping/send_window.h"

#include <utility>

#include "cluster/shipping/backlog_limit.h"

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

Duration add_queue_time(Duration round_trip) { return round_trip + std::max(kMinQueueTime, round_trip / 4); }

}  // namespace

uint64_t SendWindow::get_chunk_size() const {
  if (drain_) return in_flight_size_ == 0 ? kMeasuringChunkSize : 0;
  return in_flight_size_ < size_ ? std::min(size_ / kChunksPerWindow, kMaxChunkSize) : 0;
}

bool SendWindow::record_send(TimePoint now, uint64_t size) {
  sent_size_ += size;
  in_flight_size_ += size;
  chunks_.push_back({sent_size_, now, std::min(in_flight_size_, size_), sent_size_ - size < repetition_end_});
  if (drain_ && drain_->chunk_count++ == 0) base_round_trip_ = Duration::max();
  return drain_ || 2 * in_flight_size_ > size_;
}

void SendWindow::record_delivery(TimePoint now, uint64_t in_flight_size) {
  in_flight_size_ = in_flight_size;
  std::optional<SentChunk> newest;
  for (; !chunks_.empty() && chunks_.front().end + in_flight_size <= sent_size_; chunks_.pop_front())
    newest = chunks_.front();
  if (!newest) return;
  // The acknowledgement of an earlier copy would make every later round trip look like a queue.
  if (!newest->may_be_repeated || drain_) record_round_trip(now - newest->time);
  if (base_round_trip_ == Duration::max()) return;
  if (!drain_) return add_sample(now, *newest);
  if (drain_->chunk_count < kMeasuringChunkCount) return;
  size_ = compute_window_size(drain_->rate, get_target_round_trip());
  drain_.reset();
  drain_time_ = now;
  // That delay was relative to the previous base_round_trip_.
  congested_rate_.reset();
  period_.reset();
}

void SendWindow::discard_samples(uint64_t in_flight_size) {
  const uint64_t discarded_size = in_flight_size_ - std::min(in_flight_size_, in_flight_size);
  repetition_end_ = std::max(repetition_end_, sent_size_ + discarded_size);
  in_flight_size_ = in_flight_size;
  chunks_.clear();
  period_.reset();
  drain_.reset();
  drain_time_.reset();
}

void SendWindow::restart_growth() {
  if (in_flight_size_ > kMinWindowSize) size_ = kMinWindowSize;
}

void SendWindow::drain_if_congested() {
  if (const auto rate = std::exchange(congested_rate_, std::nullopt)) drain_ = Drain{*rate};
}

Duration SendWindow::get_target_round_trip() const { return add_queue_time(base_round_trip_); }

void SendWindow::add_sample(TimePoint now, const SentChunk& chunk) {
  const Duration round_trip = std::max<Duration>(now - chunk.time, 1us);
  const double rate = static_cast<double>(chunk.in_flight_size) / (round_trip / 1.0s);
  const Duration target = get_target_round_trip();
  // Without a queue, the window at least doubles in each round trip. Until the first drain, a moderate delay
  // is taken for TCP's slow start.
  const bool has_queue = round_trip > base_round_trip_ + base_round_trip_ / (drain_time_ ? 8 : 1);
  const Duration window_time =
      std::clamp(target, has_queue ? 0ns : 2 * round_trip, kMaxGrowthFactor * round_trip);
  size_ = std::max(size_, compute_window_size(rate, window_time));

  // So few bytes cause no queue, and their acknowledgement may have been delayed.
  if (chunk.in_flight_size < kMinWindowSize) return;
  if (!period_) period_ = Period{now};
  period_->min_round_trip = std::min(period_->min_round_trip, round_trip);
  period_->max_rate = std::max(period_->max_rate, rate);
  period_->may_be_limited |= chunk.in_flight_size >= std::min(size_ / 2, BacklogLimit::kMinSize * 3 / 4);
  if (chunk.time < period_->start_time + kPeriodDuration) return;
  const Period period = *std::exchange(period_, std::nullopt);
  if (period.min_round_trip <= target) return first_delayed_round_trip_.reset();
  if (!first_delayed_round_trip_) first_delayed_round_trip_ = period.min_round_trip;
  // The queue of a sender that nothing limits keeps growing. A constant delay is therefore not its
  // queue, and a drain would only delay its commits by three more round trips.
  if (!period.may_be_limited && period.min_round_trip <= add_queue_time(*first_delayed_round_trip_)) return;
  congested_rate_ = period.max_rate;
  if (drain_time_ && now - *drain_time_ < 2 * kDrainInterval) {
    size_ = compute_window_size(period.max_rate, target);
  } else {
    drain_ = Drain{period.max_rate};
  }
}

}  // namespace redoguard
