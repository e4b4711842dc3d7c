#include "cluster/control/record_order.h"

#include <gmock/gmock.h>

#include "cluster/control/protection_terms.h"
#include "cluster/control/test_roles.h"
#include "common/base/checksum.h"

namespace redoguard {
namespace {

class RecordOrderTest : public RoleRulesTest {
 protected:
  ClusterRecord change_protection(ClusterRecord record, ProtectionMode mode, const std::string& standby) {
    record_ = std::move(record);
    store_record(*plan_protection_change(record_, sites_, mode, standby));
    return record_;
  }

  // Promotes `site` from its own record, with all other sites declared off.
  ClusterRecord promote_detached(const std::string& site) {
    FailoverOptions options{true};
    for (const SiteTopology& other : sites_) {
      if (other.name != site) options.sites_off.push_back(other.name);
    }
    const SiteStatuses own_status{{site, statuses_[site]}};
    record_ = *statuses_[site].control.newest_record;
    ClusterRecord next = plan_failover(record_, sites_, site, own_status, options, false).value();
    next.promotion->id = ++last_promotion_id_;
    next.promotion->requested_time = WallTime(last_promotion_id_ * 1s);
    store_record(next);
    store_record(begin_epoch(record_, sites_, own_status));
    adopt_record(site);
    return record_;
  }

  const ClusterRecord initial_record_ = record_;
};

TEST_F(RecordOrderTest, RecordDescendsFromAncestorsBeyondItsLineage) {
  for (size_t index = 0; index < 2 * kMaxLineageLength; ++index) {
    change_protection(record_, ProtectionMode::kMaximumProtection, index % 2 == 0 ? "c" : "b");
    ASSERT_EQ(compare_records(record_, initial_record_), RecordOrder::kDescendant);
    ASSERT_EQ(compare_records(initial_record_, record_), RecordOrder::kAncestor);
    ASSERT_EQ(compare_records(record_, record_), RecordOrder::kSame);
  }
  EXPECT_EQ(record_.lineage.size(), kMaxLineageLength);
}

TEST_F(RecordOrderTest, VersionDoesNotOrderTheRecordsOfARegressedStore) {
  const ClusterRecord current = change_protection(initial_record_, ProtectionMode::kMaximumProtection, "c");
  change_protection(initial_record_, ProtectionMode::kMaximumAvailability, "");
  ASSERT_EQ(record_.configuration.version, current.configuration.version);
  EXPECT_EQ(compare_records(record_, current), RecordOrder::kForked);
  promote_site("b");
  EXPECT_EQ(compare_records(record_, current), RecordOrder::kForked);
  restart_storage("a");
  EXPECT_FALSE(can_supersede_fork(record_, current, statuses_, false));
}

TEST_F(RecordOrderTest, PromotionUnderAReplacedRecordIsReportedAsLossyAndExported) {
  const ClusterRecord current = change_protection(initial_record_, ProtectionMode::kMaximumProtection, "c");
  adopt_record("c");
  set_tails("c", 30, 30);
  record_ = initial_record_;
  promote_site("b");
  supersede_fork(record_, current);
  EXPECT_FALSE(record_.history.back().promotion.is_lossless);
  EXPECT_TRUE(get_follow_plan("c").needs_export);
}

TEST_F(RecordOrderTest, ServingSiteContinuesWhicheverForkHasTheHigherVersion) {
  const std::map<std::string, ClusterRecord> records{{"b", promote_detached("b")},
                                                     {"c", promote_detached("c")}};
  restart_storage("a");
  for (const auto& [serving, returning] : {std::pair("b", "c"), std::pair("c", "b")}) {
    record_ = records.at(serving);
    const ClusterRecord& fork = records.at(returning);
    adopt_record(serving);
    restart_storage(returning);
    EXPECT_TRUE(can_supersede_fork(record_, fork, statuses_, true));
    EXPECT_FALSE(can_supersede_fork(fork, record_, statuses_, false));
    EXPECT_EQ(select_current_record(fork, statuses_)->configuration.primary_site, serving);
    EXPECT_THAT(list_forked_sites(record_, statuses_), testing::ElementsAre(returning));

    ClusterRecord next = record_;
    supersede_fork(next, fork);
    store_record(next);
    EXPECT_EQ(compare_records(record_, fork), RecordOrder::kDescendant);
    EXPECT_TRUE(get_follow_plan(returning).needs_export);
  }
}

TEST_F(RecordOrderTest, LossReportCoversASupersededForkWithLowerScns) {
  const ClusterRecord fork = promote_detached("b");
  const uint64_t start_scn = promote_detached("c").configuration.get_start_scn().value;
  set_tails("c", start_scn, start_scn);
  for (const SiteTopology& site : sites_) restart_storage(site.name);
  const ClusterRecord planned = plan_failover(record_, sites_, "c", statuses_, {true}, true).value();

  ClusterRecord pending = planned;
  supersede_fork(pending, fork);
  EXPECT_EQ(begin_epoch(pending, sites_, statuses_).history.back().complete_scn, Scn{10});
  ClusterRecord serving = begin_epoch(planned, sites_, statuses_);
  supersede_fork(serving, fork);
  EXPECT_EQ(serving.history.back().complete_scn, Scn{10});
}

TEST_F(RecordOrderTest, ReportedLossTimePrecedesTheCommitsOfASupersededFork) {
  ClusterRecord fork = promote_detached("c");
  fork.history.back().cut_time = WallTime(15ms);
  set_tails("b", 30, 30);
  restart_storage("b");
  ClusterRecord pending =
      plan_failover(initial_record_, sites_, "b", {{"b", statuses_["b"]}}, {true}, true).value();
  supersede_fork(pending, fork);
  EXPECT_EQ(begin_epoch(pending, sites_, statuses_).history.back().complete_time, WallTime(15ms));

  ClusterRecord second = promote_detached("b");
  second.history.back().cut_time = WallTime(35ms);
  supersede_fork(second, fork);
  EXPECT_EQ(second.history.back().complete_time, WallTime(15ms));
  EXPECT_EQ(second.history.back().complete_scn, Scn{30});

  // Site a learns of the first fork only from the report of the second.
  set_tails("a", 32, 32);
  ClusterRecord third = promote_detached("a");
  supersede_fork(third, second);
  EXPECT_EQ(third.history.back().complete_time, WallTime(15ms));
}

TEST_F(RecordOrderTest, ForkThatBeganAfterTheReportedLossTimeLeavesTheReportUnchanged) {
  ClusterRecord fork = promote_detached("c");
  fork.history.back().cut_time = WallTime(40ms);
  set_tails("b", 30, 30);
  ClusterRecord record = promote_detached("b");
  const std::string expected_report = record.history.back().describe_loss();
  supersede_fork(record, fork);
  EXPECT_EQ(record.history.back().describe_loss(), expected_report);
}

TEST_F(RecordOrderTest, ExactlyOneOfTwoServingForksContinues) {
  const ClusterRecord earlier = promote_detached("c");
  const ClusterRecord later = promote_detached("b");
  EXPECT_TRUE(can_supersede_fork(later, earlier, statuses_, true));
  EXPECT_FALSE(can_supersede_fork(earlier, later, statuses_, true));
}

TEST_F(RecordOrderTest, RestartedSitesResolveAForkOnlyIfOneBranchWasForced) {
  const ClusterRecord unforced = change_protection(initial_record_, ProtectionMode::kMaximumAvailability, "");
  const ClusterRecord first = promote_detached("b");
  const ClusterRecord second = promote_detached("c");
  for (const SiteTopology& site : sites_) restart_storage(site.name);
  EXPECT_FALSE(can_supersede_fork(first, second, statuses_, false));
  EXPECT_FALSE(can_supersede_fork(second, first, statuses_, false));
  EXPECT_FALSE(can_supersede_fork(unforced, second, statuses_, false));
  EXPECT_TRUE(can_supersede_fork(second, unforced, statuses_, false));
  statuses_.erase("a");
  EXPECT_FALSE(can_supersede_fork(second, unforced, statuses_, false));
}

TEST_F(RecordOrderTest, SiteWithMoreEpochsThanThePrimaryRejoinsFromTheCommonOne) {
  set_tails("c", 4, 4);
  for (const char* site : {"b", "a"}) {
    promote_site(site, {true});
    adopt_record("a");
  }
  promote_detached("c");
  ASSERT_GT(statuses_["a"].get_configuration().epoch, record_.configuration.epoch);
  EXPECT_TRUE(get_follow_plan("a").needs_export);
  EXPECT_EQ(get_follow_plan("a").limit.ends, statuses_["c"].get_tails());
}

TEST_F(RecordOrderTest, SeparatelyPromotedSiteRejoinsTheEpochThatItLeft) {
  set_tails("c", 4, 6);
  promote_detached("c");
  record_ = initial_record_;
  EXPECT_TRUE(get_follow_plan("c").needs_export);
  EXPECT_EQ(get_follow_plan("c").limit.kept, ScnVector::make_uniform({4}, kStreamCount));
}

TEST_F(RecordOrderTest, EpochsStartAboveEachOtherAlthoughTheTargetsReceivedNoRedo) {
  constexpr uint64_t kScnsPerMonth = uint64_t{120'000} * kMaxStreamCount * 86'400 * 30;
  uint64_t previous_scn = 0;
  const auto check_start_scn = [&] {
    const uint64_t start_scn = record_.configuration.get_start_scn().value;
    EXPECT_GT(start_scn, std::exchange(previous_scn, start_scn) + kScnsPerMonth);
  };
  for (const char* site : {"b", "a"}) {
    restart_storage(site);
    promote_site(site, {true});
    for (const char* follower : {"a", "b"}) adopt_record(follower);
    check_start_scn();
  }
  for (const char* site : {"a", "b", "c"}) {
    promote_detached(site);
    check_start_scn();
  }
}

// The encodings of release 0.3.0.
Bytes encode_version_1_record(const ClusterRecord& record) {
  return encode_value(record.configuration) + encode_value(record.is_initialized) +
         encode_value(record.is_detached) + encode_value(record.promotion) + encode_value(record.history);
}

Bytes seal_value(Bytes body, uint32_t format_version) {
  body += encode_value(format_version);
  return body + encode_value(compute_crc32c(body));
}

// Site b was the synchronous standby until term 5.
Bytes encode_version_2_record(const ClusterRecord& record) {
  return encode_version_1_record(record) + encode_value(record.lineage) +
         encode_value(record.superseded_ids) + encode_value(uint32_t{1}) + encode_value(std::string("b")) +
         encode_value(uint64_t{5}) + encode_value(true) + encode_value(record.unreported_losses);
}

TEST_F(RecordOrderTest, ValuesOfFormatVersion2AreMigrated) {
  promote_site("b");
  record_.superseded_ids = {{3, 4}};
  record_.unreported_losses = {{Scn{6}}};
  const Bytes body = encode_version_2_record(record_);
  const ClusterRecord record = decode_cluster_record(seal_value(body, 2)).value();
  EXPECT_EQ(encode_version_2_record(record), body);
  EXPECT_TRUE(record.allows_unlisted_standby);
  EXPECT_EQ(find_last_ended_term(record, "b")->id, 4);
  EXPECT_EQ(list_live_terms(record).size(), 1);
  const Bytes state_body = encode_value(true) + body + encode_value(record_.get_epoch_ids()) +
                           encode_value(uint64_t{7}) + encode_value(uint64_t{8}) +
                           encode_value(std::optional(CopyProgress{.deletion_scn = {9}}));
  const SiteControlState state = decode_site_control_state(seal_value(state_body, 2)).value();
  EXPECT_EQ(encode_version_2_record(*state.newest_record), body);
  EXPECT_EQ(state.exported_epoch_id, 8);
  EXPECT_EQ(state.copy->deletion_scn, Scn{9});
}

TEST_F(RecordOrderTest, FlagsOfFormatVersion3BecomeTermsAndAList) {
  record_.configuration.version = record_.configuration.protection_term = 5;
  record_.configuration.synchronous_site = "c";
  const std::vector<ProtectionChange> changes{
      {WallTime(1s), {1}, ProtectionMode::kMaximumAvailability, "b", true},
      {WallTime(2s), {1}, ProtectionMode::kMaximumProtection, "c"}};
  const Bytes body = encode_version_2_record(record_) + encode_value(uint64_t{1}) +
                     encode_value(std::string("b")) + encode_value(changes);
  record_ = decode_cluster_record(seal_value(body, 3)).value();
  EXPECT_EQ(encode_value(list_protection_changes(record_)), encode_value(changes));
  EXPECT_EQ(get_standby_sites(record_), (std::vector<std::string>{"a", "b"}));
  EXPECT_TRUE(is_live_standby(record_, "b"));
  EXPECT_THAT(get_ineligibility("c"), testing::HasSubstr("has not caught up"));
  adopt_record("c");
  EXPECT_EQ(get_ineligibility("c"), "accepted");
  EXPECT_THAT(get_refusal(decode_cluster_record(seal_value(body + "x", 3))), testing::HasSubstr("malformed"));
}

TEST_F(RecordOrderTest, ValuesOfFormatVersion1AreMigratedAndKeepTheirOrder) {
  promote_site("b");
  const Bytes body = encode_version_1_record(record_);
  const SiteControlState state =
      decode_site_control_state(seal_value(encode_value(true) + body + encode_value(record_.get_epoch_ids()) +
                                               encode_value(uint64_t{3}) + encode_value(uint64_t{4}) +
                                               encode_value(false),
                                           1))
          .value();
  EXPECT_EQ(encode_version_1_record(*state.newest_record), body);
  EXPECT_EQ(state.epoch_ids, record_.get_epoch_ids());
  EXPECT_EQ(state.verified_term, 3);
  EXPECT_EQ(state.exported_epoch_id, 4);
  EXPECT_TRUE(
      decode_write_lease(seal_value(encode_value(std::array<uint64_t, 2>{1, 2}) + encode_value(true), 1))
          ->is_released);
  EXPECT_THAT(get_refusal(decode_cluster_record(seal_value(body, 5))),
              testing::HasSubstr("format_version=5"));

  record_ = decode_cluster_record(seal_value(body, 1)).value();
  EXPECT_EQ(compare_records(record_, *state.newest_record), RecordOrder::kSame);
  EXPECT_EQ(compare_records(record_, initial_record_), RecordOrder::kDescendant);
  change_protection(record_, ProtectionMode::kMaximumAvailability, "");
  EXPECT_EQ(compare_records(record_, *state.newest_record), RecordOrder::kDescendant);
  EXPECT_EQ(compare_records(record_, initial_record_), RecordOrder::kDescendant);
}

}  // namespace
}  // namespace redoguard
