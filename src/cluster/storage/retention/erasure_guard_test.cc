#include "cluster/control/test_roles.h"
#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

// Site a has the redo up to SCN 15, and the promotion of site b has kept that up to SCN 10.
class ErasureGuardTest : public RoleRulesTest, public TestStandby {
 protected:
  void SetUp() override {
    record_.configuration.database_id = kTestDatabaseId;
    for (const SiteTopology& topology : sites_) adopt_record(topology.name);
    start_standby();
    ends_ = {append_frames(10), {}};
    append_frames(5);
    promote_site("b");
    control_ = statuses_["a"].control;
    ASSERT_TRUE(site.send_request(UpdateSiteRecord{make_record(SiteRole::kClosed)}));
    control_.newest_record = record_;
  }
  SiteRecord make_record(SiteRole role) {
    return {get_revision(), role, statuses_["a"].get_configuration(), encode_control_value(control_)};
  }
  uint64_t get_revision() { return site.get_status().view.record.revision; }

  std::vector<StreamPosition> ends_;
  SiteControlState control_;
};

TEST_F(ErasureGuardTest, TruncatesOnlyAfterTheExportIsRecorded) {
  ASSERT_TRUE(site.send_request(UpdateSiteRecord{make_record(SiteRole::kClosed)}));
  ASSERT_TRUE(site.restart_storage());
  EXPECT_EQ(get_error_code(site.send_request(TruncateStreams{get_revision(), ends_})), ErrorCode::kConflict);
  EXPECT_EQ(site.get_status().streams[0].tail, tails[0]);
  control_.exported_epoch_id = record_.get_epoch_id();
  ASSERT_TRUE(site.send_request(UpdateSiteRecord{make_record(SiteRole::kClosed)}));
  EXPECT_TRUE(site.send_request(TruncateStreams{get_revision(), ends_}));
  EXPECT_EQ(site.get_status().streams[0].tail, ends_[0]);
}

TEST_F(ErasureGuardTest, BeginsACopyOnlyIfTheRequestRecordsTheExport) {
  const ResetStreams reset{.checkpoint = {{}, ends_}, .discards_pages = true};
  const SiteRecord record = make_record(SiteRole::kEmpty);
  EXPECT_EQ(get_error_code(site.send_request(UpdateSiteRecord{record})), ErrorCode::kConflict);
  for (const BeginCopy& request :
       {BeginCopy{record, reset}, BeginCopy{record, {}, make_page_write({{3}}, 1)}})
    EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kConflict);
  EXPECT_EQ(site.get_status().view.record.role, SiteRole::kClosed);
  EXPECT_EQ(site.get_status().streams[0].tail, tails[0]);
  control_.exported_epoch_id = record_.get_epoch_id();
  EXPECT_TRUE(site.send_request(BeginCopy{make_record(SiteRole::kEmpty), reset}));
  EXPECT_EQ(site.get_status().streams[0].tail, ends_[0]);
}

}  // namespace
}  // namespace redoguard::storage
