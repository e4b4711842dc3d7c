#include "cluster/control/standby_comparison.h"

#include "common/protocol/failure_timing.h"

namespace redoguard {

void StandbyComparison::add_sample(const StandbyLinkStatus& standby, const StandbyLinkStatus& other,
                                   TimePoint now) {
  const bool is_continuous = now - std::exchange(sample_time_, now) < kMinLead;
  is_healthy_ = other.is_protecting && other.silence < failure_timing::kStandbySilenceLimit &&
                !other.needs_seed && !other.is_backlog_full &&
                other.apply_stall_time < failure_timing::kLoopStallTimeout;
  const bool restarts_comparison = !is_continuous || !is_healthy_;
  if (restarts_comparison) lead_count_ = 0;
  if (restarts_comparison || standby.is_protecting) protection_time_ = now;
  if (restarts_comparison || flush_target_.is_covered_by(standby.durable)) {
    flush_target_ = other.durable;
    flush_time_ = now;
  }
  const bool has_lead = standby.silence - other.silence >= kMinLead - kSampleInterval ||
                        now - std::min(flush_time_, protection_time_) >= min_flush_lead_ - kSampleInterval ||
                        standby.apply_stall_time >= failure_timing::kDowngradeTimeout;
  lead_count_ = is_healthy_ && has_lead ? std::min(lead_count_ + 1, 2) : 0;
}

}  // namespace redoguard
