#include "platform/config/volume.h"

#include <gtest/gtest.h>

#include <fstream>

namespace redoguard {
namespace {

using std::filesystem::path;

class VolumeTest : public testing::Test {
 protected:
  VolumeTest() { std::filesystem::create_directories(files.data_directory); }
  ~VolumeTest() override { std::filesystem::remove_all(directory); }

  static void write_table(const path& table_file, const path& mount_point) {
    std::ofstream(table_file) << "root / ext4 defaults 0 0\nvolume " << mount_point.string()
                              << " xfs nofail 0 0\n";
  }

  const path directory =
      std::filesystem::canonical(testing::TempDir()) / fmt::format("volume-test-{}", getpid());
  VolumeFiles files{directory / "volume/storage", directory / "a.volume", directory / "fstab",
                    directory / "mounts"};
};

TEST_F(VolumeTest, RequiresConfiguredMountAtFirstStart) {
  write_table(files.configured_mounts, directory / "vol");
  EXPECT_TRUE(check_volume(files));
  write_table(files.configured_mounts, directory / "volume/");
  EXPECT_FALSE(check_volume(files));
  std::filesystem::create_directory_symlink(files.data_directory, directory / "link");
  files.data_directory = directory / "link";
  EXPECT_FALSE(check_volume(files));
  write_table(files.current_mounts, directory / "volume");
  EXPECT_TRUE(check_volume(files));
}

TEST_F(VolumeTest, RequiresMountOfPreviousStartForSameDirectory) {
  write_table(files.current_mounts, files.data_directory);
  ASSERT_TRUE(record_volume(files));
  EXPECT_TRUE(check_volume(files));
  write_table(files.current_mounts, directory / "volume");
  EXPECT_FALSE(check_volume(files));
  files.data_directory = directory / "other";
  EXPECT_TRUE(check_volume(files));
}

TEST_F(VolumeTest, RefusesAnEmptyVolumeThatHidesADatabase) {
  const path redo_file = files.data_directory / "redo-000000";
  ASSERT_TRUE(record_database(files));
  write_table(files.current_mounts, directory / "volume");
  EXPECT_FALSE(check_hidden_database(files));
  std::ofstream(redo_file) << "moved to the volume";
  EXPECT_TRUE(check_hidden_database(files));
  ASSERT_TRUE(record_database(files));
  std::filesystem::remove(redo_file);
  EXPECT_TRUE(check_hidden_database(files));
}

TEST_F(VolumeTest, AcceptsAVolumeOverADirectoryThatWasEmptyAtTheLastStart) {
  ASSERT_TRUE(record_database(files));
  EXPECT_TRUE(check_hidden_database(files));
  write_table(files.current_mounts, directory / "volume");
  EXPECT_TRUE(check_hidden_database(files));
}

TEST_F(VolumeTest, WritesNoRecordOnTheVolumeItself) {
  write_table(files.current_mounts, directory);
  ASSERT_TRUE(record_volume(files));
  EXPECT_FALSE(std::filesystem::exists(files.record_file));
}

}  // namespace
}  // namespace redoguard
