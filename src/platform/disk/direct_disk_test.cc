#include <gtest/gtest.h>
#include <sys/stat.h>

#include <future>

#include "platform/disk/ring.h"
#include "platform/disk/uring_disk.h"
#include "platform/io/io_runtime.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

using enum DiskOperation;

class DirectDiskTest : public testing::TestWithParam<DiskBackend> {
 protected:
  DirectDiskTest() { runtime->start_threads(); }
  ~DirectDiskTest() override { runtime->stop_threads(); }

  std::future<Result<DiskResponse>> start_request(DiskRequest request) {
    const auto promise = std::make_shared<std::promise<Result<DiskResponse>>>();
    auto future = promise->get_future();
    loop.post_task([this, request, promise] {
      disk->submit_request(loop, request,
                           [promise](auto response) { promise->set_value(std::move(response)); });
    });
    return future;
  }
  Result<DiskResponse> execute_request(DiskRequest request) {
    return start_request(std::move(request)).get();
  }
  Bytes read_range(const std::string& name, uint64_t offset, uint64_t size) {
    return Bytes(execute_request({kRead, name, offset, size}).value().data.get_span());
  }
  SharedBytes make_data(size_t size, char value) {
    const std::shared_ptr<char> buffer = disk->allocate_buffer(size);
    std::memset(buffer.get(), value, size);
    return {buffer, {buffer.get(), size}};
  }

  TestCluster cluster;
  const std::filesystem::path directory = cluster.get_config().credentials.directory.parent_path() / "data";
  std::unique_ptr<IoRuntime> runtime = IoRuntime::create_for_client(cluster.get_config()).value();
  EventLoop& loop = runtime->create_loop("test");
  std::unique_ptr<Disk> disk = open_direct_disk(directory, GetParam()).value();
};

TEST_P(DirectDiskTest, ReadsHolesAndBytesPastEndAsZeros) {
  const uint64_t offset = 5 * kGibibyte;
  ASSERT_TRUE(execute_request({kResize, "file", 0, offset + 8192}));
  ASSERT_TRUE(execute_request({kWrite, "file", offset + 4096, 0, make_data(4096, 'x')}));
  ASSERT_TRUE(execute_request({kSync, "file"}));
  EXPECT_EQ(read_range("file", offset, 16384), Bytes(4096, '\0') + Bytes(4096, 'x') + Bytes(8192, '\0'));
}

TEST_P(DirectDiskTest, ShrinkingAndAllocatingErasesBytes) {
  ASSERT_TRUE(execute_request({kAllocate, "file", 0, 3 * kMebibyte}));
  ASSERT_TRUE(execute_request({kWriteDurable, "file", 0, 0, make_data(3 * kMebibyte, 'x')}));
  ASSERT_TRUE(execute_request({kResize, "file", 0, 4096}));
  ASSERT_TRUE(execute_request({kAllocate, "file", 0, 8192}));
  EXPECT_EQ(read_range("file", 0, 8192), Bytes(4096, 'x') + Bytes(4096, '\0'));
}

TEST_P(DirectDiskTest, GroupedWritesReachTheirFilesAndOffsets) {
  constexpr size_t kBlockCount = 1500;
  const std::array<std::string, 2> names = {"first", "second"};
  for (const std::string& name : names)
    ASSERT_TRUE(execute_request({kAllocate, name, 0, kBlockCount * 4096}));
  std::vector<std::future<Result<DiskResponse>>> writes;
  std::array<Bytes, 2> expected_bytes;
  for (size_t index = 0; index < kBlockCount; ++index) {
    const size_t file_index = index / 3 % 2;
    const auto value = static_cast<char>(index | 1);
    writes.push_back(
        start_request({kWriteGrouped, names[file_index], index * 4096, 0, make_data(4096, value)}));
    expected_bytes[file_index].append(4096, value);
    expected_bytes[1 - file_index].append(4096, '\0');
  }
  EXPECT_EQ(execute_request({kWriteGrouped, "absent", 0, 0, make_data(4096, 'x')}).error().code,
            ErrorCode::kNotFound);
  for (auto& write : writes) ASSERT_TRUE(write.get());
  for (size_t index = 0; index < names.size(); ++index) {
    EXPECT_TRUE(read_range(names[index], 0, kBlockCount * 4096) == expected_bytes[index]);
  }
}

TEST_P(DirectDiskTest, AllocatesAndDeallocatesRanges) {
  const auto get_allocated_size = [&] {
    struct stat status {};
    EXPECT_EQ(stat((directory / "file").c_str(), &status), 0);
    return status.st_blocks * S_BLKSIZE / kMebibyte * kMebibyte;
  };
  ASSERT_TRUE(execute_request({kAllocateRange, "file", 8 * kMebibyte, 3 * kMebibyte}));
  EXPECT_EQ(get_allocated_size(), 3 * kMebibyte);
  ASSERT_TRUE(execute_request({kWriteDurable, "file", 8 * kMebibyte, 0, make_data(3 * kMebibyte, 'x')}));
  ASSERT_TRUE(execute_request({kDeallocateRange, "file", 9 * kMebibyte, kMebibyte}));
  EXPECT_EQ(get_allocated_size(), 2 * kMebibyte);
  EXPECT_EQ(read_range("file", 9 * kMebibyte - 4096, 8192), Bytes(4096, 'x') + Bytes(4096, '\0'));
  const auto ranges = execute_request({kListDataRanges, "file", 0, 10 * kMebibyte + 4096}).value().ranges;
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_EQ(std::pair(ranges[0].start, ranges[0].end), std::pair(8 * kMebibyte, 9 * kMebibyte));
  EXPECT_EQ(std::pair(ranges[1].start, ranges[1].end), std::pair(10 * kMebibyte, 10 * kMebibyte + 4096));
}

TEST_P(DirectDiskTest, ListsAndRemovesOpenFiles) {
  ASSERT_TRUE(execute_request({kAllocate, "new", 0, 4096}));
  ASSERT_TRUE(execute_request({kWriteDurable, "new", 0, 0, make_data(4096, 'x')}));
  const std::vector<DiskFile> files = execute_request({kListFiles}).value().files;
  ASSERT_EQ(files.size(), 1);
  EXPECT_EQ(files[0].name, "new");
  EXPECT_EQ(files[0].size, 4096);
  ASSERT_TRUE(execute_request({kRemove, "new"}));
  EXPECT_EQ(execute_request({kSync, "new"}).error().code, ErrorCode::kNotFound);
  EXPECT_GT(execute_request({kGetFreeSize}).value().free_size, 0);
}

TEST_P(DirectDiskTest, CompletesMoreRequestsThanRingEntries) {
  constexpr size_t kBlockCount = 2000;
  ASSERT_TRUE(execute_request({kAllocate, "file", 0, kBlockCount * 4096}));
  std::vector<std::future<Result<DiskResponse>>> writes;
  Bytes expected_bytes;
  for (size_t index = 0; index < kBlockCount; ++index) {
    writes.push_back(
        start_request({kWrite, "file", index * 4096, 0, make_data(4096, static_cast<char>(index))}));
    expected_bytes.append(4096, static_cast<char>(index));
  }
  for (auto& write : writes) ASSERT_TRUE(write.get());
  EXPECT_TRUE(read_range("file", 0, expected_bytes.size()) == expected_bytes);
}

TEST_P(DirectDiskTest, AllocatesHolesOfSparseFile) {
  ASSERT_TRUE(execute_request({kResize, "file", 0, kMebibyte}));
  ASSERT_TRUE(execute_request({kAllocate, "file", 0, kMebibyte}));
  struct stat status {};
  ASSERT_EQ(stat((directory / "file").c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * S_BLKSIZE, status.st_size);
}

TEST_P(DirectDiskTest, FailsAfterDirectoryIsReplaced) {
  std::filesystem::rename(directory, directory.string() + ".hidden");
  std::filesystem::create_directory(directory);
  EXPECT_EQ(execute_request({kGetFreeSize}).error().code, ErrorCode::kIoError);
}

TEST_P(DirectDiskTest, LocksDirectoryUntilDestroyed) {
  EXPECT_EQ(open_uring_disk(directory).error().code, ErrorCode::kConflict);
  disk.reset();
  EXPECT_TRUE(open_uring_disk(directory));
}

TEST(RingTest, KeepsDirectoryLockedAfterItsDescriptorIsClosed) {
  TestCluster cluster;
  const std::filesystem::path path = cluster.get_config().credentials.directory.parent_path() / "data";
  const std::unique_ptr<Directory> directory = Directory::open_directory(path).value();
  auto ring = Ring::create_ring(*directory, {});
  if (!ring) GTEST_SKIP() << ring.error().message;
  // Drops the descriptors' references to the lock, as the end of a process does.
  const OwnedDescriptor unlocked(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  for (const int descriptor : directory->get_lock().get_descriptors())
    ASSERT_GE(dup2(unlocked.get_number(), descriptor), 0);
  EXPECT_FALSE(Directory::open_directory(path));
  ring->reset();
  EXPECT_TRUE(Directory::open_directory(path));
}

INSTANTIATE_TEST_SUITE_P(Backends, DirectDiskTest,
                         testing::Values(DiskBackend::kUring, DiskBackend::kThreads));

}  // namespace
}  // namespace redoguard
