#include "cluster/apply/credit_controller.h"

#include <algorithm>
#include <utility>

namespace redoguard {
namespace {

constexpr size_t kMaxSampleCount = 1024;
// A short time without progress says little about the apply rate.
constexpr double kMaxTimePerLag = 3;
// A record shows no progress until all of it is applied. It may take this long per byte.
constexpr Duration kLargeFrameTimePerByte = 5ns;
// The time limit falls by half of the time that apply is behind, and rises by a tenth of the other time.
constexpr int kFallDivisor = 2;
constexpr int kRiseDivisor = 10;
// After this lag, the primary may have queued far more transactions than apply handles within the time limit.
constexpr Duration kStallLag = 1s;
constexpr uint64_t kMinWindowSizeAfterStall = 64 * kKibibyte;

uint64_t subtract_saturating(uint64_t size, uint64_t subtrahend) { return size - std::min(size, subtrahend); }

}  // namespace

void CreditController::add_sample(const Sample& sample) {
  const Sample previous = std::exchange(last_sample_, sample);
  const uint64_t backlog_size = subtract_saturating(sample.backlog_size, sample.largest_frame_size);
  const Duration lag = estimate_backlog_time(sample, backlog_size);

  const Duration step = std::min(sample.time - previous.time, lag > 0s ? lag : settings_->max_backlog_time);
  time_limit_ += lag > settings_->overload_backlog_time ? -step / kFallDivisor : step / kRiseDivisor;
  time_limit_ =
      std::min(std::max(time_limit_, settings_->overload_backlog_time), settings_->max_backlog_time);
  follows_stall_ = lag >= kStallLag || (follows_stall_ && time_limit_ < settings_->max_backlog_time);
  update_window(backlog_size, sample.applied_size - previous.applied_size);

  credit_ = {sample.received_scns};
  limit_credit(ApplyLimit::kBacklogSize, settings_->max_backlog_size, backlog_size);
  limit_credit(ApplyLimit::kCheckpointAge, settings_->max_checkpoint_age_size,
               subtract_saturating(sample.checkpoint_age_size, sample.largest_frame_size));
  if (sample.paces_commits) limit_credit(ApplyLimit::kApplyRate, window_size_, backlog_size);
}

Duration CreditController::estimate_backlog_time(const Sample& sample, uint64_t backlog_size) {
  if (unapplied_samples_.size() == kMaxSampleCount) unapplied_samples_.pop_back();
  unapplied_samples_.push_back(sample);
  while (!unapplied_samples_.empty() && unapplied_samples_.front().available_scn <= sample.applied_scn)
    unapplied_samples_.pop_front();

  // Apply has had work since the oldest sample, so its progress since then gives its rate.
  const Sample& oldest = unapplied_samples_.empty() ? sample : unapplied_samples_.front();
  const Duration large_frame_time = kLargeFrameTimePerByte * static_cast<int64_t>(sample.largest_frame_size);
  const Duration lag = std::max(sample.time - oldest.time - large_frame_time, Duration::zero());
  const double time_per_lag =
      static_cast<double>(backlog_size) / static_cast<double>(sample.applied_size - oldest.applied_size + 1);
  backlog_time_ = std::chrono::duration_cast<Duration>(lag * std::min(time_per_lag, kMaxTimePerLag));
  return lag;
}

void CreditController::update_window(uint64_t backlog_size, uint64_t applied_size) {
  // Below this, the estimate measures the interval between batches and not the apply rate.
  if (backlog_time_ < settings_->overload_backlog_time / 4) {
    const bool grows_gradually = follows_stall_ && window_size_ < settings_->max_backlog_size;
    window_size_ =
        grows_gradually ? std::max(window_size_ + applied_size, kMinWindowSizeAfterStall) : UINT64_MAX;
    return;
  }
  const auto get_size_applied_in = [&](std::chrono::duration<double> duration) {
    return static_cast<uint64_t>(static_cast<double>(backlog_size) * (duration / backlog_time_));
  };
  // The margin covers the redo that is on its way to the applier.
  const uint64_t needed_size = backlog_size + get_size_applied_in(settings_->overload_backlog_time);
  window_size_ = std::max(get_size_applied_in(time_limit_),
                          subtract_saturating(std::min(window_size_, needed_size), applied_size / 2));
}

void CreditController::limit_credit(ApplyLimit limit, uint64_t max_size, uint64_t used_size) {
  const uint64_t size = subtract_saturating(max_size, used_size);
  if (size < credit_.size) credit_ = {credit_.received_scns, size, limit};
}

}  // namespace redoguard
