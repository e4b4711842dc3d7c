#pragma once

#include "common/protocol/status_messages.h"

namespace redoguard {

// Compares the synchronous standby with one other site, from the links of one instance of the primary. A
// stall of the primary delays both alike, and so shows no difference.
class StandbyComparison {
 public:
  static constexpr Duration kSampleInterval = 15ms;
  // The lead in answers or flushes at which the other site replaces the standby.
  static constexpr Duration kMinLead = 150ms;

  // `min_flush_lead` replaces kMinLead for flushes and protection.
  explicit StandbyComparison(Duration min_flush_lead = kMinLead) : min_flush_lead_(min_flush_lead) {}

  void add_sample(const StandbyLinkStatus& standby, const StandbyLinkStatus& other, TimePoint now);
  // As of the last sample, the other site is healthy and would let commits continue while the standby does
  // not.
  [[nodiscard]] bool is_other_site_ahead() const { return lead_count_ >= 2; }
  [[nodiscard]] bool is_other_site_healthy() const { return is_healthy_; }

 private:
  Duration min_flush_lead_;
  bool is_healthy_ = false;
  // Consecutive samples with a lead. After a pause of this instance, the first may precede the standby's
  // answer.
  int lead_count_ = 0;
  TimePoint sample_time_;
  ScnVector flush_target_;  // The other site had flushed this at `flush_time_`.
  TimePoint flush_time_;
  TimePoint protection_time_;  // When the standby last protected commits, or the other site could not.
};

}  // namespace redoguard
