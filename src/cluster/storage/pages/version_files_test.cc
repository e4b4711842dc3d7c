#include "cluster/storage/test_fixture.h"
#include "common/protocol/version_messages.h"

namespace redoguard::storage {
namespace {

constexpr VersionRange kRange{{7}, {8}, {9}};

class VersionFilesTest : public StandbyTest {
 protected:
  // Each character of `contents` fills one page.
  static Bytes make_pages(std::string_view contents) {
    Bytes pages;
    for (const char content : contents) pages.append(kPageSize, content == '0' ? '\0' : content);
    return pages;
  }
  Result<EmptyResponse> write_versions(const std::vector<uint32_t>& slots, std::string_view contents) {
    const std::vector ranges(slots.size(), kRange);
    return site.send_request(
        WriteVersions{view.applier.token, 1, slots, ranges, SharedBytes(make_pages(contents))});
  }
  Bytes read_versions(const std::vector<uint32_t>& slots) {
    return Bytes(site.send_request(ReadVersions{view.applier.token, 1, slots}).value().pages.get_span());
  }
};

TEST_F(VersionFilesTest, ReturnsSlotsUntilTheFileIsRemoved) {
  ASSERT_TRUE(write_versions({0, 1, 40}, "abc"));
  EXPECT_EQ(read_versions({40, 0, 1, 2}), make_pages("cab0"));
  ASSERT_TRUE(site.send_request(RemoveVersions{view.applier.token, 1}));
  ASSERT_TRUE(write_versions({1}, "d"));
  EXPECT_EQ(read_versions({0, 1, 40}), make_pages("0d0"));
}

TEST_F(VersionFilesTest, SuccessorInheritsTheFilesOfItsWorkers) {
  ASSERT_TRUE(site.send_request(OpenVersions{view.applier.token, 1, 2}));
  ASSERT_TRUE(write_versions({1}, "a"));
  ASSERT_TRUE(site.join_site(2));
  site.close_connection(1);
  view = site.get_status().view;
  ASSERT_EQ(view.applier.instance, InstanceId{2});
  EXPECT_EQ(site.send_request(OpenVersions{view.applier.token, 1, 2}).value().ranges.get_span(),
            Bytes(sizeof(VersionRange), '\0').append(get_object_bytes(kRange)));
  EXPECT_EQ(read_versions({1}), make_pages("a"));
  ASSERT_TRUE(site.send_request(OpenVersions{view.applier.token, 0, 1}));
  EXPECT_EQ(read_versions({1}), make_pages("0"));
}

TEST_F(VersionFilesTest, FilesSurviveAnApplierThatNeverStartedButNoEmptyRole) {
  ASSERT_TRUE(write_versions({0}, "a"));
  for (const int successor : {2, 3}) {
    ASSERT_TRUE(site.join_site(successor));
    site.close_connection(successor - 1);
  }
  view = site.get_status().view;
  EXPECT_EQ(read_versions({0}), make_pages("a"));
  ASSERT_TRUE(site.set_role(SiteRole::kEmpty));
  view = site.set_role(SiteRole::kStandby).value().view;
  EXPECT_EQ(read_versions({0}), make_pages("0"));
}

TEST_F(VersionFilesTest, FilesSurviveTheAbsenceOfAllMembers) {
  ASSERT_TRUE(write_versions({0}, "a"));
  site.close_connection(1);
  ASSERT_TRUE(site.get_status().view.members.empty());
  join_and_open();
  EXPECT_EQ(read_versions({0}), make_pages("a"));
}

TEST_F(VersionFilesTest, RegistrationsSurviveAHandoffButNoEmptyRole) {
  const FencingToken first_token = view.applier.token;
  ASSERT_TRUE(site.send_request(WriteRegistrations{first_token, {{{1}, {Scn{7}}, 1h}}}));
  ASSERT_TRUE(site.join_site(2));
  site.close_connection(1);
  ASSERT_EQ(site.get_status().view.applier.instance, InstanceId{2});
  EXPECT_EQ(site.send_request(WriteRegistrations{first_token}).error().code, ErrorCode::kFenced);
  const std::vector<StoredRegistration> registrations = site.send_request(ReadRegistrations{}).value();
  ASSERT_EQ(registrations.size(), 1);
  EXPECT_EQ(registrations[0].snapshot_scns, std::vector{Scn{7}});
  EXPECT_LT(registrations[0].lifetime, 1h);
  EXPECT_GT(registrations[0].lifetime, 59min);
  ASSERT_TRUE(site.set_role(SiteRole::kEmpty));
  EXPECT_TRUE(site.send_request(ReadRegistrations{}).value().empty());
}

TEST_F(VersionFilesTest, RestartRemovesTheFiles) {
  ASSERT_TRUE(write_versions({0}, "a"));
  restart_and_open();
  ASSERT_TRUE(write_versions({1}, "b"));
  EXPECT_EQ(read_versions({0, 1}), make_pages("0b"));
}

TEST_F(VersionFilesTest, LowSpaceRemovesTheFiles) {
  ASSERT_TRUE(write_versions({0}, "a"));
  site.disk.set_capacity(site.disk.get_used_size() + site.settings.reserved_disk_size);
  EXPECT_EQ(get_error_code(write_versions({1}, "b")), ErrorCode::kDiskFull);
  EXPECT_EQ(read_versions({0}), make_pages("0"));
}

TEST_F(VersionFilesTest, FilesGrowToAQuarterOfTheFreeSpace) {
  site.settings.unconditional_versions_size = kMebibyte;
  restart_and_open();
  site.disk.set_capacity(site.disk.get_used_size() + 400 * kMebibyte);
  constexpr uint32_t kQuarterSlot = 100 * kMebibyte / kPageSize;
  EXPECT_EQ(get_error_code(write_versions({kQuarterSlot + 100}, "a")), ErrorCode::kDiskFull);
  ASSERT_TRUE(write_versions({kQuarterSlot - 100}, "b"));
  site.disk.set_capacity(site.disk.get_used_size() + 100 * kMebibyte);
  EXPECT_EQ(get_error_code(write_versions({kQuarterSlot}, "c")), ErrorCode::kDiskFull);
  ASSERT_TRUE(write_versions({0}, "d"));
  EXPECT_EQ(read_versions({0, kQuarterSlot - 100}), make_pages("db"));
}

TEST_F(VersionFilesTest, RefusesInvalidRequests) {
  EXPECT_EQ(get_error_code(write_versions({0, 1}, "a")), ErrorCode::kInvalidArgument);
  view.applier.token = {12345};
  EXPECT_EQ(get_error_code(write_versions({0}, "a")), ErrorCode::kFenced);
}

}  // namespace
}  // namespace redoguard::storage
