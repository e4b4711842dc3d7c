#include "commands/server/version_file.h"

#include <gmock/gmock.h>

#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

class VersionFileTest : public testing::Test {
 protected:
  // Returns the error of a release that starts on the directory and then receives data of `next_version`.
  std::string start_release(VersionState versions, ClusterVersion next_version, bool has_database = true) {
    VersionFile file(directory_, versions);
    const Result<> result =
        file.load_version(has_database).and_then([&] { return versions.adopt_version(next_version); });
    active_version_ = versions.get_active();
    return result ? "" : result.error().message;
  }

  TestCluster cluster_;
  std::filesystem::path directory_ = cluster_.get_config().credentials.directory;
  ClusterVersion active_version_ = 0;
};

TEST_F(VersionFileTest, PreviousReleaseStartsOnlyUntilTheFinalization) {
  EXPECT_EQ(start_release({6, 7}, 6), "");
  EXPECT_EQ(start_release({6, 6}, 6), "");
  EXPECT_EQ(start_release({6, 7}, 7), "");
  EXPECT_THAT(start_release({6, 6}, 6), testing::HasSubstr("has been finalized"));
  EXPECT_EQ(start_release({6, 7}, 6), "");
  EXPECT_EQ(active_version_, 7);
}

TEST_F(VersionFileTest, ReleaseCannotBeSkipped) {
  EXPECT_THAT(start_release({7, 8}, 7), testing::HasSubstr("finalize the upgrade to the previous release"));
  EXPECT_EQ(start_release({7, 8}, 7, /*has_database=*/false), "");
  EXPECT_EQ(start_release({7, 8}, 7), "");
}

TEST_F(VersionFileTest, VersionStaysInactiveIfItCannotBeStored) {
  directory_ /= "absent";
  EXPECT_THAT(start_release({6, 7}, 7), testing::HasSubstr("cannot open"));
  EXPECT_EQ(active_version_, 6);
}

}  // namespace
}  // namespace redoguard
