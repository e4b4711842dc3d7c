#include "cluster/shipping/large_frame_tracker.h"

namespace redoguard {
namespace {

// Smaller frames are late only on a link or a disk that is unusable.
constexpr uint64_t kMinTransferSize = 512 * kKibibyte;
constexpr uint64_t kMinFlushSize = 32 * kMebibyte;
constexpr Duration kMinTransferTime = 250ms;
constexpr Duration kMinPauseTime = 1s;
// Together these are below the timeout of the frame's commit, so that a degradation precedes it.
constexpr Duration kBaseTransferTime = 5s;
constexpr Duration kTransferTimePerMebibyte = 40ms;
constexpr Duration kFlushTimePerMebibyte = 10ms;

int64_t count_mebibytes(uint64_t size) { return static_cast<int64_t>(size / kMebibyte); }

// One data connection can be far ahead of the other.
uint64_t get_received_size(const AcknowledgedStream& stream) {
  return stream.received_offset.value + stream.reordered_size;
}

uint64_t get_incomplete_size(const AcknowledgedStream& stream) {
  return get_received_size(stream) - stream.appended_offset.value;
}

}  // namespace

void LargeFrameTracker::process_acknowledgement(const std::vector<AcknowledgedStream>& streams,
                                                TimePoint now) {
  streams_.resize(streams.size(), {.frame_start_time = now});
  const bool has_disk_progress = !std::ranges::equal(
      streams, streams_, {}, &AcknowledgedStream::write_progress_count,
      [](const StreamProgress& stream) { return stream.acknowledged.write_progress_count; });
  for (size_t index = 0; index < streams.size(); ++index) {
    const AcknowledgedStream& current = streams[index];
    StreamProgress& progress = streams_[index];
    const AcknowledgedStream previous = std::exchange(progress.acknowledged, current);
    const bool has_completed_frame = current.appended_offset > previous.appended_offset;
    if (const uint64_t size = get_incomplete_size(previous); has_completed_frame && size >= kMinFlushSize)
      flush_deadline_ = std::max(flush_deadline_, now + count_mebibytes(size) * kFlushTimePerMebibyte);
    const uint64_t incomplete_size = get_incomplete_size(current);
    // Consecutive slow frames share one time limit, or an overloaded link would never cause a degradation.
    const bool follows_slow_frame = progress.progress_time && now - *progress.progress_time < kMinPauseTime;
    if ((has_completed_frame || incomplete_size == 0) && !follows_slow_frame) progress.frame_start_time = now;

    const Duration transfer_time = now - progress.frame_start_time;
    const bool is_receiving =
        incomplete_size >= kMinTransferSize && get_received_size(current) > get_received_size(previous) &&
        transfer_time >= kMinTransferTime &&
        transfer_time < kBaseTransferTime + count_mebibytes(incomplete_size) * kTransferTimePerMebibyte;
    const bool is_flushing =
        has_disk_progress && current.durable_offset < current.appended_offset && now < flush_deadline_;
    if ((is_receiving || is_flushing) && !current.is_refusing) progress.progress_time = now;
  }
}

std::vector<Duration> LargeFrameTracker::get_idle_times(TimePoint now) const {
  std::vector<Duration> idle_times;
  idle_times.reserve(streams_.size());
  for (const StreamProgress& stream : streams_)
    idle_times.push_back(stream.progress_time ? now - *stream.progress_time : Duration::max());
  return idle_times;
}

}  // namespace redoguard
