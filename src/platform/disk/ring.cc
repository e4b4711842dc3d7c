#include "platform/disk/ring.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <deque>
#include <utility>

#include "common/base/check.h"

namespace redoguard {

using enum DiskOperation;

void DiskJob::complete_job(Result<DiskResponse> response) {
  if (response && read_buffer) response->data = {read_buffer, {read_buffer.get(), request.size}};
  request.data = {};
  loop.post_task([callback = std::move(callback), response = std::move(response)]() mutable {
    callback(std::move(response));
  });
}

Result<> initialize_ring(io_uring& ring, const Directory& directory) {
  int error_number = -io_uring_queue_init(kRingEntryCount, &ring, 0);
  if (error_number == 0) {
    const auto lock_descriptors = directory.get_lock().get_descriptors();
    error_number = -io_uring_register_files(&ring, lock_descriptors.data(), lock_descriptors.size());
    if (error_number == 0) return {};
    io_uring_queue_exit(&ring);
  }
  return make_error(ErrorCode::kUnavailable, "io_uring is unavailable: {}",
                    std::system_category().message(error_number));
}

Ring::Ring(Directory& directory, DiskJobHandler run_blocking)
    : directory_(directory),
      run_blocking_(std::move(run_blocking)),
      wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

Result<std::unique_ptr<Ring>> Ring::create_ring(Directory& directory, DiskJobHandler run_blocking) {
  auto ring = std::make_unique<Ring>(directory, std::move(run_blocking));
  REDOGUARD_CHECK(ring->wakeup_.get_number() >= 0, "eventfd failed: errno={}", errno);
  if (Result<> result = initialize_ring(ring->ring_, directory); !result)
    return tl::unexpected(result.error());
  ring->thread_ = std::thread(&Ring::run_thread, ring.get());
  return ring;
}

Ring::~Ring() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  eventfd_write(wakeup_.get_number(), 1);
  thread_.join();
  io_uring_queue_exit(&ring_);
}

void Ring::submit_job(std::unique_ptr<DiskJob> job) {
  std::unique_lock lock(mutex_);
  queued_jobs_.push_back(std::move(job));
  const bool is_first = queued_jobs_.size() == 1;
  lock.unlock();
  if (is_first) eventfd_write(wakeup_.get_number(), 1);
}

io_uring_sqe* Ring::get_submission_entry() {
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  REDOGUARD_CHECK(entry != nullptr, "in_flight_count={}", in_flight_count_);
  return entry;
}

void Ring::run_thread() {
  pthread_setname_np(pthread_self(), "disk");
  std::deque<std::unique_ptr<DiskJob>> jobs;
  bool is_stopping = false;
  for (bool is_woken = true; !is_stopping || in_flight_count_ != 0;) {
    if (std::exchange(is_woken, false)) {
      eventfd_t wakeup_count = 0;
      eventfd_read(wakeup_.get_number(), &wakeup_count);
      io_uring_sqe* entry = get_submission_entry();
      io_uring_prep_poll_add(entry, wakeup_.get_number(), POLLIN);
      io_uring_sqe_set_data(entry, nullptr);
      const std::lock_guard lock(mutex_);
      std::ranges::move(queued_jobs_, std::back_inserter(jobs));
      queued_jobs_.clear();
      is_stopping = is_stopping_;
      if (is_stopping) continue;
    }
    // One entry stays free for the wakeup.
    for (; !is_stopping && !jobs.empty() && in_flight_count_ + 1 < kRingEntryCount; jobs.pop_front()) {
      start_job(std::move(jobs.front()));
    }
    const int result = io_uring_submit_and_wait(&ring_, 1);
    REDOGUARD_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN || result == -EBUSY, "result={}",
                    result);
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      std::unique_ptr<DiskJob> job(static_cast<DiskJob*>(io_uring_cqe_get_data(completion)));
      is_woken = is_woken || !job;
      if (job) finish_job(std::move(job), completion->res);
      io_uring_cqe_seen(&ring_, completion);
    }
  }
}

void Ring::start_job(std::unique_ptr<DiskJob> job) {
  const DiskRequest& request = job->request;
  auto file = directory_.open_file(request.file_name);
  if (!file) return job->complete_job(tl::unexpected(file.error()));
  job->file = std::move(*file);
  const int descriptor = job->file->get_number();
  io_uring_sqe* entry = get_submission_entry();
  if (request.operation == kSync) {
    io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
  } else if (request.operation == kRead) {
    io_uring_prep_read(entry, descriptor, job->read_buffer.get(), request.size, request.offset);
  } else {
    io_uring_prep_write(entry, descriptor, request.data.data(), request.data.size(), request.offset);
  }
  io_uring_sqe_set_data(entry, job.release());
  ++in_flight_count_;
}

void Ring::finish_job(std::unique_ptr<DiskJob> job, int result) {
  --in_flight_count_;
  const DiskRequest& request = job->request;
  const uint64_t expected_size = request.operation == kRead ? request.size : request.data.size();
  if (result >= 0 && static_cast<uint64_t>(result) == expected_size) return job->complete_job({});
  if (result >= 0 || result == -EAGAIN || result == -EINTR) return run_blocking_(std::move(job));
  const char* call = request.operation == kSync ? "fsync" : request.operation == kRead ? "read" : "write";
  job->complete_job(directory_.make_system_error(call, request.file_name, -result));
}

}  // namespace redoguard
