#include "platform/disk/directory.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>

#include "platform/io/test_cluster.h"

namespace {

thread_local std::function<void(int descriptor)> on_fsync;

}  // namespace

// Replaces the function of libc in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc uses a reserved name.
extern "C" int fsync(int descriptor) {
  if (on_fsync) on_fsync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

namespace redoguard {
namespace {

class DirectoryTest : public testing::Test {
 protected:
  DirectoryTest() {
    on_fsync = [this](int descriptor) {
      flushed_descriptors.push_back(descriptor);
      flushed_paths.push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
    };
  }
  ~DirectoryTest() override { on_fsync = nullptr; }

  TestCluster cluster;
  const std::filesystem::path root =
      std::filesystem::canonical(cluster.get_config().credentials.directory.parent_path());
  std::vector<int> flushed_descriptors;
  std::vector<std::filesystem::path> flushed_paths;
};

TEST_F(DirectoryTest, FlushesTheAncestorsThatItCreates) {
  ASSERT_TRUE(Directory::open_directory(root / "a/b/c"));
  EXPECT_THAT(flushed_paths, testing::IsSupersetOf({root, root / "a", root / "a/b", root / "a/b/c"}));
}

TEST_F(DirectoryTest, ConcurrentFlushesShareNoDescriptor) {
  const auto directory = Directory::open_directory(root / "data").value();
  ASSERT_TRUE(directory->execute_request({DiskOperation::kAllocate, "file", 0, kMebibyte}, nullptr));
  const auto get_descriptor = [&] { return directory->open_file_for_thread("file").value()->get_number(); };
  const int shared_descriptor = directory->open_file("file").value()->get_number();
  EXPECT_THAT(
      get_descriptor(),
      testing::Not(testing::AnyOf(shared_descriptor, std::async(std::launch::async, get_descriptor).get())));
  flushed_descriptors.clear();
  ASSERT_TRUE(
      directory->execute_request({DiskOperation::kDeallocateRange, "file", 0, kDiskBlockSize}, nullptr));
  EXPECT_THAT(flushed_descriptors,
              testing::ElementsAre(testing::Not(testing::AnyOf(shared_descriptor, get_descriptor()))));
}

}  // namespace
}  // namespace redoguard
