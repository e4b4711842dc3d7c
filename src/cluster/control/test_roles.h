#pragma once

#include <gtest/gtest.h>

#include "cluster/control/agent_settings.h"
#include "cluster/control/role_rules.h"

namespace redoguard {

inline constexpr StreamIndex kStreamCount = 2;

inline StreamPosition make_position(uint64_t scn) {
  return {{scn * kFrameAlignment}, {scn}, static_cast<uint32_t>(scn), WallTime(scn * 1ms)};
}

template <typename T>
std::string get_refusal(const Result<T>& result) {
  return result ? "accepted" : result.error().message;
}

// Site a is the primary and site b its synchronous standby. All sites are verified and at SCN 10.
class RoleRulesTest : public testing::Test {
 protected:
  RoleRulesTest() {
    record_.configuration = {1,     {7}, kStreamCount, {1}, "a", "b", ProtectionMode::kMaximumProtection,
                             false, 1};
    record_.history.push_back({Promotion{.id = 100, .target = "a", .is_lossless = true}});
    for (const SiteTopology& site : sites_) {
      adopt_record(site.name);
      set_tails(site.name, 10, 10);
      statuses_[site.name].storage.view.members = {{{1}, {1}}};
    }
  }

  void adopt_record(const std::string& site) {
    SiteStatus& status = statuses_[site];
    const bool is_primary = site == record_.configuration.primary_site;
    status.storage.view.record = {1, is_primary ? SiteRole::kPrimary : SiteRole::kStandby,
                                  record_.configuration};
    status.storage.view.verification.protection_term = record_.configuration.protection_term;
    status.control = {record_, record_.get_epoch_ids(), record_.configuration.protection_term};
  }

  void set_tails(const std::string& site, uint64_t first_scn, uint64_t second_scn) {
    statuses_[site].storage.streams = {{{}, make_position(first_scn)}, {{}, make_position(second_scn)}};
  }

  void restart_storage(const std::string& site) { statuses_[site].storage.view.verification = {}; }

  void store_record(ClusterRecord next) {
    advance_version(record_, next);
    record_ = std::move(next);
  }

  void promote_site(const std::string& site, const FailoverOptions& options = {}) {
    ClusterRecord next = plan_failover(record_, sites_, site, statuses_, options, true).value();
    next.promotion->id = ++last_promotion_id_;
    store_record(next);
    next = begin_epoch(record_, sites_, statuses_);
    trim_history(next, statuses_[site], max_epoch_count_);
    store_record(next);
    EXPECT_EQ(get_refusal(plan_following(record_, site, statuses_[site])), "accepted");
    adopt_record(site);
  }

  // Also checks that a promotion, which sees only the consulted sites, does not cancel a complete plan.
  RecoveryPlan plan_site_recovery(const std::string& site) {
    RecoveryPlan plan = plan_recovery(record_, sites_, statuses_, site);
    if (!plan.completeness) return plan;
    SiteStatuses fenced{{site, statuses_.at(site)}};
    for (const std::string& other : list_consulted_sites(record_, sites_, statuses_, site))
      fenced.emplace(other, statuses_.at(other));
    const RecoveryPlan final_plan = plan_recovery(record_, sites_, fenced, site);
    EXPECT_EQ(get_refusal(final_plan.completeness), "accepted");
    EXPECT_EQ(final_plan.sources, plan.sources);
    return plan;
  }
  std::string get_ineligibility(const std::string& site) {
    plan_site_recovery(site);
    return get_refusal(check_all_commits_held(record_, sites_, statuses_, site));
  }
  std::string get_verification_refusal() {
    return get_refusal(plan_site_recovery(record_.configuration.primary_site).completeness);
  }
  FollowPlan get_follow_plan(const std::string& site) {
    return plan_following(record_, site, statuses_[site]).value();
  }

  std::vector<SiteTopology> sites_{{"a", 2}, {"b", 2}, {"c", 1}};
  ClusterRecord record_;
  SiteStatuses statuses_;
  uint64_t last_promotion_id_ = 100;
  size_t max_epoch_count_ = AgentSettings().max_epoch_count;
};

}  // namespace redoguard
