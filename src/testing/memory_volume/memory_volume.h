#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "testing/memory_volume/memory_files.h"

namespace redoguard {

// A disk in memory that is never faster than an NVMe device.
class MemoryVolume : public Disk {
 public:
  static constexpr uint64_t kBytesPerSecond = 2'000'000'000;
  static constexpr Duration kLatency = 100us;
  static constexpr Duration kHistogramBucketWidth = 50us;

  struct Statistics {
    std::atomic<uint64_t> written_size = 0;
    std::atomic<uint64_t> used_size = 0;
    // Durable writes by the time until their callback. The last bucket has no upper limit.
    std::array<std::atomic<uint64_t>, 1000> durable_write_counts{};
  };

  explicit MemoryVolume(uint64_t capacity);
  ~MemoryVolume() override;

  void submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) override;
  [[nodiscard]] const Statistics& get_statistics() const { return *statistics_; }

 private:
  using Clock = std::chrono::steady_clock;
  struct Job {
    EventLoop* loop = nullptr;
    DiskRequest request;
    DiskCallback callback;
    Clock::time_point submission_time;
    std::shared_ptr<char> read_buffer;
    Result<DiskResponse> response;
  };

  void run_thread();
  // Returns when the job may complete.
  Clock::time_point execute_job(Job& job);
  void post_completions();

  MemoryFiles files_;
  const std::shared_ptr<Statistics> statistics_ = std::make_shared<Statistics>();
  Clock::time_point idle_time_;  // When the device will have made all transfers so far.
  std::multimap<Clock::time_point, Job> executed_jobs_;  // By completion time.

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Job> submitted_jobs_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace redoguard
