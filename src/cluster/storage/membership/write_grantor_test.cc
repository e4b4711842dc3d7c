#include "cluster/storage/membership/write_grantor.h"

#include <gtest/gtest.h>

namespace redoguard::storage {
namespace {

class WriteGrantorTest : public testing::Test {
 protected:
  static constexpr TimePoint kStartTime{1h};

  WriteGrantorTest() {
    view_.storage_start_id = 7;
    view_.record = {.role = SiteRole::kStandby,
                    .configuration = {.primary_site = "a", .synchronous_site = "b", .protection_term = 3}};
  }
  bool request_grant(uint64_t holder_id, uint64_t request_number, Duration time) {
    return grantor_.grant_lease({7, "a", 3, holder_id, request_number}, kStartTime + time).has_value();
  }

  SiteView view_;
  WriteGrantor grantor_{view_, "b", kStartTime};
};

TEST_F(WriteGrantorTest, GrantsOnlyAsTheNamedOpenStandbyOfTheTerm) {
  EXPECT_TRUE(request_grant(1, 1, 0s));
  for (const RequestWriteGrant& request :
       {RequestWriteGrant{8, "a", 3}, {0, "a", 3}, {7, "c", 3}, {7, "a", 2}})
    EXPECT_FALSE(grantor_.grant_lease(request, kStartTime));
  view_.record.role = SiteRole::kClosed;
  EXPECT_FALSE(request_grant(1, 2, 0s));
  view_.record.role = SiteRole::kStandby;
  view_.record.configuration.is_degraded = true;
  EXPECT_FALSE(request_grant(1, 3, 0s));
}

TEST_F(WriteGrantorTest, ConfirmationCountsForOneProcessPredecessorAndTerm) {
  EXPECT_FALSE(grantor_.accept_confirmation({8, 6, 3}));
  EXPECT_FALSE(grantor_.accept_confirmation({7, 0, 3}));
  ASSERT_TRUE(grantor_.accept_confirmation({7, 6, 2}));
  EXPECT_FALSE(grantor_.grant_lease({6, "a", 3}, kStartTime));
  ASSERT_TRUE(grantor_.accept_confirmation({7, 6, 3}));
  EXPECT_TRUE(grantor_.grant_lease({6, "a", 3}, kStartTime));
  EXPECT_FALSE(grantor_.grant_lease({5, "a", 3}, kStartTime));
  view_.record.role = SiteRole::kClosed;
  EXPECT_FALSE(grantor_.grant_lease({6, "a", 3}, kStartTime));
}

TEST_F(WriteGrantorTest, CountsItsStartAsAGrant) {
  EXPECT_EQ(grantor_.get_grant_age(kStartTime + 10ms), 10ms - kMaxExtensionWaitTime);
}

TEST_F(WriteGrantorTest, ExtendedGrantOutlastsALaterShortOne) {
  ASSERT_TRUE(grantor_.grant_lease({7, "a", 3, 1, 1, {550ms}}, kStartTime + 5s));
  ASSERT_TRUE(request_grant(1, 2, 5100ms));
  EXPECT_EQ(grantor_.get_grant_age(kStartTime + 5200ms), -451ms);
  for (const Duration extension : {-1ms, 801ms})
    EXPECT_FALSE(grantor_.grant_lease({7, "a", 3, 1, 3, {extension}}, kStartTime + 6s));
}

TEST_F(WriteGrantorTest, ReleaseEndsNeitherALaterGrantNorThatOfAnotherHolder) {
  ASSERT_TRUE(request_grant(2, 1, 1900ms));
  ASSERT_TRUE(request_grant(1, 2, 1950ms));
  // A request from an earlier connection.
  ASSERT_TRUE(request_grant(1, 1, 1960ms));
  grantor_.release_lease({1, 1});
  EXPECT_EQ(grantor_.get_grant_age(kStartTime + 2s), 40ms);
  grantor_.release_lease({1, 2});
  EXPECT_EQ(grantor_.get_grant_age(kStartTime + 2s), 100ms);
  grantor_.release_lease({2, 1});
  EXPECT_EQ(grantor_.get_grant_age(kStartTime + 2s), 2s - kMaxExtensionWaitTime);
}

}  // namespace
}  // namespace redoguard::storage
