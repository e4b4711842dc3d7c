#include "platform/disk/group_writer.h"

#include <utility>

#include "common/base/check.h"
#include "common/base/thread_setup.h"

namespace redoguard {
namespace {

// A write that takes longer joins a later flush, so that it does not delay the other streams.
constexpr Duration kWriteTimeout = 2ms;

}  // namespace

Result<std::unique_ptr<GroupWriter>> GroupWriter::create_writer(Directory& directory,
                                                                DiskJobHandler write_durably) {
  auto writer = std::make_unique<GroupWriter>(directory, std::move(write_durably));
  if (Result<> result = initialize_ring(writer->ring_, directory); !result)
    return tl::unexpected(result.error());
  writer->thread_ = std::thread(&GroupWriter::run_thread, writer.get());
  return writer;
}

GroupWriter::~GroupWriter() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
  io_uring_queue_exit(&ring_);
}

void GroupWriter::submit_job(std::unique_ptr<DiskJob> job) {
  EventLoop& loop = job->loop;
  std::unique_lock lock(mutex_);
  queued_jobs_.push_back(std::move(job));
  const bool is_first = queued_jobs_.size() == 1;
  lock.unlock();
  if (is_first) loop.post_task([this] { condition_.notify_one(); });
}

GroupWriter::Jobs GroupWriter::take_jobs(bool waits) {
  std::unique_lock lock(mutex_);
  if (waits) condition_.wait(lock, [this] { return is_stopping_ || !queued_jobs_.empty(); });
  Jobs jobs;
  for (; !is_stopping_ && !queued_jobs_.empty() && jobs.size() < kRingEntryCount / 2;
       queued_jobs_.pop_front()) {
    jobs.push_back(std::move(queued_jobs_.front()));
  }
  return jobs;
}

void GroupWriter::run_thread() {
  set_up_thread("durable-write");
  for (;; ++group_number_) {
    Jobs jobs = take_jobs(in_flight_count_ == 0);
    if (jobs.empty() && in_flight_count_ == 0) return;
    const unsigned started_count = start_writes(std::move(jobs));
    in_flight_count_ += started_count;
    flush_writes(wait_for_writes(started_count));
  }
}

// Completions of earlier groups do not count. Otherwise, after one timeout, each group would end the wait of
// the next one, and every write would miss its flush.
GroupWriter::Jobs GroupWriter::wait_for_writes(unsigned pending_count) {
  const auto deadline = std::chrono::steady_clock::now() + kWriteTimeout;
  Jobs written_jobs;
  for (Duration remaining_time = kWriteTimeout; remaining_time > 0ns;
       remaining_time = deadline - std::chrono::steady_clock::now()) {
    io_uring_cqe* completion = nullptr;
    __kernel_timespec timeout{0, remaining_time / 1ns};
    const int result =
        io_uring_submit_and_wait_timeout(&ring_, &completion, std::max(pending_count, 1U), &timeout, nullptr);
    REDOGUARD_CHECK(
        result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN || result == -EBUSY,
        "result={}", result);
    for (; io_uring_peek_cqe(&ring_, &completion) == 0; --in_flight_count_) {
      const std::unique_ptr<MergedWrite> write(static_cast<MergedWrite*>(io_uring_cqe_get_data(completion)));
      if (write->group_number == group_number_) --pending_count;
      finish_write(*write, completion->res, written_jobs);
      io_uring_cqe_seen(&ring_, completion);
    }
    if (pending_count == 0) break;
  }
  return written_jobs;
}

unsigned GroupWriter::start_writes(Jobs jobs) {
  std::ranges::sort(jobs, {},
                    [](const auto& job) { return std::tie(job->request.file_name, job->request.offset); });
  unsigned started_count = 0;
  for (auto job = jobs.begin(); job != jobs.end();) {
    const DiskRequest& first = (*job)->request;
    const auto file = directory_.open_file_for_thread(first.file_name);
    if (!file) {
      (*job++)->complete_job(tl::unexpected(file.error()));
      continue;
    }
    auto write = std::make_unique<MergedWrite>();
    write->group_number = group_number_;
    for (; job != jobs.end() && (*job)->request.offset == first.offset + write->size &&
           (*job)->request.file_name == first.file_name;
         ++job) {
      const SharedBytes& data = (*job)->request.data;
      write->buffers.push_back({const_cast<char*>(data.data()), data.size()});
      write->size += data.size();
      write->jobs.emplace_back(std::move(*job))->file = *file;
    }
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    REDOGUARD_CHECK(entry != nullptr, "started_count={}", started_count);
    io_uring_prep_writev(entry, (*file)->get_number(), write->buffers.data(), write->buffers.size(),
                         first.offset);
    io_uring_sqe_set_data(entry, write.release());
    ++started_count;
  }
  return started_count;
}

void GroupWriter::finish_write(MergedWrite& write, int result, Jobs& written_jobs) {
  for (std::unique_ptr<DiskJob>& job : write.jobs) {
    if (std::cmp_equal(result, write.size)) {
      written_jobs.push_back(std::move(job));
    } else if (result >= 0 || result == -EAGAIN || result == -EINTR) {
      write_durably_(std::move(job));
    } else {
      job->complete_job(directory_.make_system_error("write", job->request.file_name, -result));
    }
  }
}

void GroupWriter::flush_writes(Jobs jobs) {
  while (!jobs.empty()) {
    const DiskJob& first = *jobs.front();
    Result<DiskResponse> response;
    if (fdatasync(first.file->get_number()) != 0) {
      response = directory_.make_system_error("fsync", first.request.file_name, errno);
    }
    // One task runs all callbacks, so the loop wakes once and sends its responses together.
    std::vector<DiskCallback> callbacks;
    Jobs other_jobs;
    for (std::unique_ptr<DiskJob>& job : jobs) {
      if (job->request.file_name == first.request.file_name && &job->loop == &first.loop) {
        callbacks.push_back(std::move(job->callback));
      } else {
        other_jobs.push_back(std::move(job));
      }
    }
    first.loop.post_task([callbacks = std::move(callbacks), response] {
      for (const DiskCallback& callback : callbacks) callback(response);
    });
    jobs = std::move(other_jobs);
  }
}

}  // namespace redoguard
