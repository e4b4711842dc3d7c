#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "common/base/check.h"
#include "common/files/directory_lock.h"
#include "common/files/private_files.h"

namespace redoguard {
namespace {

using std::filesystem::path;
using enum DirectoryLock::Mode;

constexpr uid_t kServiceId = 65534;

class FilesTest : public testing::Test {
 protected:
  FilesTest() {
    std::string name = std::filesystem::temp_directory_path() / "redoguard-files-XXXXXX";
    REDOGUARD_CHECK(::mkdtemp(name.data()) != nullptr);
    directory_ = path(name) / "data";
    std::filesystem::create_directory(directory_);
  }
  ~FilesTest() override { std::filesystem::remove_all(directory_.parent_path()); }

  [[nodiscard]] Result<DirectoryLock> acquire_lock(DirectoryLock::Mode mode) const {
    return DirectoryLock::acquire_lock(directory_, mode, 0s);
  }

  path directory_;
};

TEST_F(FilesTest, WriterExcludesOnlyWritersUntilItIsDestroyed) {
  {
    const DirectoryLock writer = acquire_lock(kWrite).value();
    EXPECT_EQ(acquire_lock(kWrite).error().code, ErrorCode::kConflict);
    EXPECT_TRUE(acquire_lock(kRead));
    EXPECT_TRUE(acquire_lock(kDelete));
  }
  EXPECT_TRUE(acquire_lock(kWrite));
}

TEST_F(FilesTest, ReaderExcludesOnlyDeletions) {
  const DirectoryLock reader = acquire_lock(kRead).value();
  EXPECT_TRUE(acquire_lock(kRead));
  EXPECT_TRUE(acquire_lock(kWrite));
  EXPECT_EQ(acquire_lock(kDelete).error().code, ErrorCode::kConflict);
}

TEST_F(FilesTest, ReaderNeedsNoLockFileInAReadOnlyDirectory) {
  using std::filesystem::perms;
  std::filesystem::permissions(directory_.parent_path(), perms::group_exec | perms::others_exec,
                               std::filesystem::perm_options::add);
  std::filesystem::permissions(directory_,
                               perms::all & ~(perms::owner_write | perms::group_write | perms::others_write));
  const auto acquire_locks = [&] {
    // Root could create the file.
    REDOGUARD_CHECK(::geteuid() != 0 || ::seteuid(kServiceId) == 0);
    std::_Exit(acquire_lock(kRead) && !acquire_lock(kWrite) && !acquire_lock(kDelete) ? 0 : 1);
  };
  EXPECT_EXIT(acquire_locks(), testing::ExitedWithCode(0), "");
}

// Like two clients of NFS, the two directories share the locks of their files, but not their own.
TEST_F(FilesTest, WriterExcludesAWriterThatSharesOnlyFileLocks) {
  const DirectoryLock writer = acquire_lock(kWrite).value();
  const path other_directory = directory_.parent_path();
  std::filesystem::create_hard_link(directory_ / kLockFileName, other_directory / kLockFileName);
  EXPECT_EQ(DirectoryLock::acquire_lock(other_directory, kWrite, 0s).error().code, ErrorCode::kConflict);
}

TEST_F(FilesTest, WriterExcludesALocalWriterAfterTheLockFileIsDeleted) {
  const DirectoryLock writer = acquire_lock(kWrite).value();
  ASSERT_TRUE(std::filesystem::remove(directory_ / kLockFileName));
  EXPECT_EQ(acquire_lock(kWrite).error().code, ErrorCode::kConflict);
}

TEST_F(FilesTest, NoDirectoryIsCreatedInPlaceOfAFile) {
  ASSERT_TRUE(write_private_file(directory_ / "file", ""));
  EXPECT_FALSE(create_private_directory(directory_ / "file"));
  EXPECT_FALSE(create_private_directory(directory_ / "file/child"));
}

class RootFilesTest : public FilesTest {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "changing the owner needs root";
  }

  static void set_access_rights(const path& file, uid_t user_id, gid_t group_id, mode_t mode) {
    ASSERT_EQ(::chown(file.c_str(), user_id, group_id), 0);
    ASSERT_EQ(::chmod(file.c_str(), mode), 0);
  }

  static std::string format_access_rights(const path& file) {
    struct stat status {};
    EXPECT_EQ(::stat(file.c_str(), &status), 0);
    return fmt::format("{}:{} {:o}", status.st_uid, status.st_gid, status.st_mode & ALLPERMS);
  }
};

TEST_F(RootFilesTest, NewEntriesBelongToTheOwnerOfTheirDirectory) {
  set_access_rights(directory_, kServiceId, kServiceId, 0700);
  ASSERT_TRUE(create_private_directory(directory_ / "parent/child/"));
  ASSERT_TRUE(write_private_file(directory_ / "parent/file", "content"));
  ASSERT_TRUE(acquire_lock(kRead));
  EXPECT_EQ(format_access_rights(directory_ / "parent/child"), "65534:65534 700");
  EXPECT_EQ(format_access_rights(directory_ / "parent/file"), "65534:65534 600");
  EXPECT_EQ(format_access_rights(directory_ / kLockFileName), "65534:65534 600");
  ASSERT_TRUE(write_private_file(directory_.parent_path() / "file", "content"));
  EXPECT_EQ(format_access_rights(directory_.parent_path() / "file"), "0:0 600");
}

TEST_F(RootFilesTest, LockFileNamesTheUserOfASharedDirectoryUnlessItIsSticky) {
  ASSERT_TRUE(acquire_lock(kWrite));
  set_access_rights(directory_ / kLockFileName, kServiceId, kServiceId, 0600);
  for (const auto& [mode, expected_rights] : {std::pair{0770, "65534:0 600"}, {01777, "0:0 600"}}) {
    set_access_rights(directory_, 0, 0, mode);
    const path file = directory_ / std::to_string(mode);
    ASSERT_TRUE(open_private_file(file, O_WRONLY | O_CREAT).is_open());
    EXPECT_EQ(format_access_rights(file), expected_rights);
  }
}

TEST_F(RootFilesTest, ReplacementKeepsTheAccessOfAGroup) {
  const path file = directory_ / "users";
  ASSERT_TRUE(write_private_file(file, "old"));
  set_access_rights(file, 0, kServiceId, 0640);
  ASSERT_TRUE(write_private_file(file, "new"));
  EXPECT_EQ(format_access_rights(file), "0:65534 640");
}

}  // namespace
}  // namespace redoguard
