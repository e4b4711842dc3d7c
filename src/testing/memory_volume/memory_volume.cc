#include "testing/memory_volume/memory_volume.h"

#include <sys/prctl.h>

#include "common/base/thread_setup.h"

namespace redoguard {

MemoryVolume::MemoryVolume(uint64_t capacity) : files_(capacity), thread_(&MemoryVolume::run_thread, this) {}

MemoryVolume::~MemoryVolume() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void MemoryVolume::submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) {
  auto read_buffer = request.operation == DiskOperation::kRead ? allocate_buffer(request.size) : nullptr;
  std::unique_lock lock(mutex_);
  submitted_jobs_.push_back(
      {&loop, std::move(request), std::move(callback), Clock::now(), std::move(read_buffer)});
  const bool is_first = submitted_jobs_.size() == 1;
  lock.unlock();
  if (is_first) condition_.notify_one();
}

void MemoryVolume::run_thread() {
  set_up_thread("durable-write");
  prctl(PR_SET_TIMERSLACK, 1UL);
  const auto is_woken = [this] { return is_stopping_ || !submitted_jobs_.empty(); };
  while (true) {
    std::unique_lock lock(mutex_);
    if (executed_jobs_.empty()) {
      condition_.wait(lock, is_woken);
    } else {
      condition_.wait_until(lock, executed_jobs_.begin()->first, is_woken);
    }
    if (is_stopping_) return;
    std::deque<Job> jobs;
    jobs.swap(submitted_jobs_);
    lock.unlock();
    post_completions();
    for (Job& job : jobs) {
      const Clock::time_point completion_time = execute_job(job);
      executed_jobs_.emplace(completion_time, std::move(job));
      post_completions();
    }
  }
}

MemoryVolume::Clock::time_point MemoryVolume::execute_job(Job& job) {
  const uint64_t transfer_size = job.read_buffer ? job.request.size : job.request.data.size();
  idle_time_ =
      std::max(idle_time_, job.submission_time) + Duration(transfer_size * (1s / 1ns) / kBytesPerSecond);
  job.response = files_.execute_request(job.request, job.read_buffer.get());
  if (job.response && job.read_buffer)
    job.response->data = {job.read_buffer, {job.read_buffer.get(), job.request.size}};
  statistics_->written_size += job.request.data.size();
  statistics_->used_size = files_.get_used_size();
  job.request.data = {};
  return idle_time_ + (job.request.operation == DiskOperation::kWrite ? 0us : kLatency);
}

void MemoryVolume::post_completions() {
  for (const Clock::time_point now = Clock::now();
       !executed_jobs_.empty() && executed_jobs_.begin()->first <= now;) {
    Job job = std::move(executed_jobs_.extract(executed_jobs_.begin()).mapped());
    EventLoop& loop = *job.loop;
    loop.post_task([job = std::move(job), statistics = statistics_]() mutable {
      const DiskOperation operation = job.request.operation;
      if (operation == DiskOperation::kWriteDurable || operation == DiskOperation::kWriteGrouped) {
        auto& counts = statistics->durable_write_counts;
        ++counts[std::min<size_t>((Clock::now() - job.submission_time) / kHistogramBucketWidth,
                                  counts.size() - 1)];
      }
      job.callback(std::move(job.response));
    });
  }
}

}  // namespace redoguard
