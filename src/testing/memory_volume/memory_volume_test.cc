#include "testing/memory_volume/memory_volume.h"

#include <gtest/gtest.h>

#include <future>
#include <random>

#include "platform/io/io_runtime.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

using enum DiskOperation;

TEST(MemoryFilesTest, MatchesAByteArrayUnderRandomRequests) {
  constexpr uint64_t kBlockCount = 300;
  MemoryFiles files(2 * kMebibyte);
  Bytes expected(kBlockCount * kDiskBlockSize, 0);
  Bytes actual(expected.size(), 1);
  std::mt19937_64 random(1);
  ASSERT_TRUE(files.execute_request({kResize, "file", 0, expected.size()}, nullptr));
  for (int step = 0; step < 300; ++step) {
    const uint64_t first_block = random() % kBlockCount;
    const uint64_t offset = first_block * kDiskBlockSize;
    const uint64_t size = (1 + random() % (kBlockCount - first_block)) * kDiskBlockSize;
    if (const uint64_t choice = random() % 4; choice == 0) {
      const Bytes data(size, static_cast<char>(step | 1));
      ASSERT_TRUE(files.execute_request({kWrite, "file", offset, 0, SharedBytes(data)}, nullptr));
      expected.replace(offset, size, data);
    } else if (choice == 1) {
      ASSERT_TRUE(files.execute_request({kDeallocateRange, "file", offset + 5, size - 9}, nullptr));
      expected.replace(offset + 5, size - 9, size - 9, 0);
    } else if (choice == 2) {
      ASSERT_TRUE(files.execute_request({kAllocateRange, "file", offset, size}, nullptr));
    } else {
      ASSERT_TRUE(files.execute_request({kResize, "file", 0, offset + 7}, nullptr));
      ASSERT_TRUE(files.execute_request({kResize, "file", 0, expected.size()}, nullptr));
      std::fill(expected.begin() + static_cast<ptrdiff_t>(offset + 7), expected.end(), 0);
    }
    ASSERT_TRUE(files.execute_request({kRead, "file", 0, actual.size()}, actual.data()));
    ASSERT_TRUE(actual == expected) << "step=" << step;
    const auto listing = files.execute_request({kListDataRanges, "file", 0, actual.size()}, nullptr);
    for (const auto [start, end] : listing->ranges) actual.replace(start, end - start, end - start, 0);
    ASSERT_EQ(actual.find_first_not_of('\0'), Bytes::npos) << "step=" << step;
  }
}

TEST(MemoryFilesTest, RefusesAllocationsUntilSpaceIsFreed) {
  MemoryFiles files(kMebibyte);
  ASSERT_TRUE(files.execute_request({kAllocate, "first", 0, kMebibyte}, nullptr));
  EXPECT_EQ(files.execute_request({kAllocate, "second", 0, 1}, nullptr).error().code, ErrorCode::kDiskFull);
  ASSERT_TRUE(files.execute_request({kRemove, "first"}, nullptr));
  EXPECT_EQ(files.execute_request({kGetFreeSize}, nullptr)->free_size, kMebibyte);
  EXPECT_EQ(files.execute_request({kSync, "first"}, nullptr).error().code, ErrorCode::kNotFound);
}

TEST(MemoryVolumeTest, ConcurrentWritesShareTheBandwidth) {
  constexpr int kWriteCount = 500;
  constexpr uint64_t kWriteSize = 64 * kKibibyte;
  TestCluster cluster;
  const auto runtime = IoRuntime::create_for_client(cluster.get_config()).value();
  EventLoop& loop = runtime->create_loop("test");
  runtime->start_threads();
  MemoryVolume volume(kMebibyte);
  std::promise<void> completion;
  int completed_count = 0;
  const auto start_time = std::chrono::steady_clock::now();
  loop.post_task([&] {
    volume.submit_request(loop, {kAllocate, "file", 0, kWriteSize}, [](auto) {});
    const SharedBytes data(Bytes(kWriteSize, 'x'));
    for (int index = 0; index < kWriteCount; ++index) {
      volume.submit_request(loop, {kWriteGrouped, "file", 0, 0, data}, [&](const auto& response) {
        EXPECT_TRUE(response);
        if (++completed_count == kWriteCount) completion.set_value();
      });
    }
  });
  completion.get_future().wait();
  // 2 GB/s is 2 bytes per nanosecond.
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, Duration(kWriteCount * kWriteSize / 2) + 100us);
  EXPECT_EQ(volume.get_statistics().durable_write_counts[0] + volume.get_statistics().durable_write_counts[1],
            0);
  runtime->stop_threads();
}

}  // namespace
}  // namespace redoguard
