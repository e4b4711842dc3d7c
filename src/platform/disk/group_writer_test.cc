#include "platform/disk/group_writer.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <future>

#include "platform/io/io_runtime.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kWriteTimeout = 2ms;

// A write to a full pipe completes only when the test reads from it.
class GroupWriterTest : public testing::Test {
 protected:
  GroupWriterTest() { runtime->start_threads(); }
  ~GroupWriterTest() override { runtime->stop_threads(); }

  void SetUp() override {
    auto created = GroupWriter::create_writer(*directory, [](std::unique_ptr<DiskJob>) { std::abort(); });
    if (!created) GTEST_SKIP() << created.error().message;
    writer = std::move(*created);
    for (const char* name : {"first", "second"}) {
      ASSERT_EQ(mkfifo((path / name).c_str(), 0600), 0);
      block.resize(fcntl(get_descriptor(name), F_SETPIPE_SZ, 1));
      ASSERT_EQ(write(get_descriptor(name), block.data(), block.size()), block.size());
    }
  }

  int get_descriptor(const std::string& name) { return directory->open_file(name).value()->get_number(); }

  // Returns once the write has started. The result becomes the time of its callback.
  std::future<Clock::time_point> start_write(const std::string& name) {
    const auto completion = std::make_shared<std::promise<Clock::time_point>>();
    const auto start = std::make_shared<std::promise<Clock::time_point>>();
    std::future<Clock::time_point> start_time = start->get_future();
    std::future<Clock::time_point> completion_time = completion->get_future();
    loop.post_task([=, this, data = SharedBytes(block)] {
      // The write of an absent file fails when its group starts.
      for (const auto& [file_name, promise] : {std::pair(name, completion), {"absent", start}}) {
        writer->submit_job(std::make_unique<DiskJob>(
            DiskJob{loop,
                    {DiskOperation::kWriteGrouped, file_name, 0, 0, data},
                    [promise = promise](const Result<DiskResponse>&) { promise->set_value(Clock::now()); }}));
      }
    });
    start_time.wait();
    return completion_time;
  }

  void unblock_write(const std::string& name) {
    EXPECT_EQ(read(get_descriptor(name), block.data(), block.size()), block.size());
  }

  TestCluster cluster;
  const std::filesystem::path path = cluster.get_config().credentials.directory.parent_path() / "data";
  std::unique_ptr<IoRuntime> runtime = IoRuntime::create_for_client(cluster.get_config()).value();
  EventLoop& loop = runtime->create_loop("test");
  std::unique_ptr<Directory> directory = Directory::open_directory(path).value();
  std::unique_ptr<GroupWriter> writer;
  Bytes block;
};

// The time is only a lower bound, so load cannot fail the test. Load can hide the fault, hence the
// repetitions.
TEST_F(GroupWriterTest, LateWriteOfAnEarlierGroupDoesNotEndTheWaitOfTheNext) {
  for (int repetition = 0; repetition < 20; ++repetition) {
    const Clock::time_point start_time = Clock::now();
    auto first_write = start_write("first");
    auto second_write = start_write("second");
    unblock_write("first");
    EXPECT_GE((first_write.get() - start_time) / 1us, 2 * kWriteTimeout / 1us);
    unblock_write("second");
    second_write.wait();
  }
}

}  // namespace
}  // namespace redoguard
