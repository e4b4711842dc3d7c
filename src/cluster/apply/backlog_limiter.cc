#include "cluster/apply/backlog_limiter.h"

#include <algorithm>
#include <utility>

namespace redoguard {
namespace {

constexpr size_t kMaxSampleCount = 1024;
// One large record or a delayed stream shows no progress for a while, which says little about the apply rate.
constexpr double kMaxTimePerLag = 3;
// The time limit falls by half of the time that apply is behind, and rises by a tenth of the other time.
constexpr int kFallDivisor = 2;
constexpr int kRiseDivisor = 10;

}  // namespace

void BacklogLimiter::add_sample(const Sample& sample) {
  const Sample previous = std::exchange(last_sample_, sample);
  if (unapplied_samples_.size() == kMaxSampleCount) unapplied_samples_.pop_back();
  unapplied_samples_.push_back(sample);
  while (!unapplied_samples_.empty() && unapplied_samples_.front().available_scn <= sample.applied_scn)
    unapplied_samples_.pop_front();

  // Apply has had work since the oldest sample, so its progress since then gives its rate.
  const Sample& oldest = unapplied_samples_.empty() ? sample : unapplied_samples_.front();
  const Duration lag = sample.time - oldest.time;
  const double time_per_lag = static_cast<double>(sample.backlog_size) /
                              static_cast<double>(sample.applied_offset - oldest.applied_offset + 1);
  backlog_time_ = std::chrono::duration_cast<Duration>(lag * std::min(time_per_lag, kMaxTimePerLag));

  const Duration step = std::min(sample.time - previous.time, lag > 0s ? lag : max_time_);
  time_limit_ += lag > overload_time_ ? -step / kFallDivisor : step / kRiseDivisor;
  time_limit_ = std::min(std::max(time_limit_, overload_time_), max_time_);

  if (backlog_time_ <= time_limit_) {
    size_limit_ = sample.backlog_size;
  } else {
    size_limit_ -= std::min(size_limit_, (sample.applied_offset - previous.applied_offset) / 2);
  }
  should_pause_commits_ = sample.backlog_size > size_limit_;
}

}  // namespace redoguard
