#pragma once

#include <set>

#include "cluster/control/role_context.h"

namespace redoguard {

// On the closed target of a promotion: ends the write grants of all live terms, by the rules of
// fence_rules.h.
class GrantFence {
 public:
  explicit GrantFence(RoleContext& context) : context_(context) {}

  // The sites that the promotion with `promotion_id` names as off have been off since `time`.
  void record_statement(uint64_t promotion_id, TimePoint time) {
    stated_promotion_id_ = promotion_id;
    statement_time_ = time;
  }
  // Returns for how long an instance may still reply under a grant. Releases can shorten that. Fails with
  // kConflict if a term cannot be fenced, and otherwise with kUnavailable.
  Task<Result<Duration>> fence_live_terms(const RoleInputs& inputs);

 private:
  // Returns the time from now on after which the grants of `term` have ended.
  Task<Result<Duration>> fence_term(const RoleInputs& inputs, const ProtectionTerm& term);

  RoleContext& context_;
  uint64_t stated_promotion_id_ = 0;
  TimePoint statement_time_;
  // The other members count only for this record: a cancelled promotion reopens the sites.
  RecordId record_id_;
  std::set<std::string> fenced_sites_;
  std::map<uint64_t, TimePoint> end_times_;  // By term.
};

}  // namespace redoguard
