#pragma once

#include <liburing.h>

#include <thread>

#include "platform/disk/directory.h"

namespace redoguard {

struct DiskJob {
  EventLoop& loop;
  DiskRequest request;
  DiskCallback callback;
  std::shared_ptr<char> read_buffer;
  std::shared_ptr<OwnedDescriptor> file;

  // Posts the callback to the loop.
  void complete_job(Result<DiskResponse> response);
};

using DiskJobHandler = std::function<void(std::unique_ptr<DiskJob>)>;

inline constexpr unsigned kRingEntryCount = 512;

// Submitted writes outlive a killed process. `ring` keeps `directory` locked until they have ended; otherwise
// one could overwrite what the next process has written.
[[nodiscard]] Result<> initialize_ring(io_uring& ring, const Directory& directory);

// An io_uring and the thread that drives it, for reads, writes and flushes. Submitting pins pages and
// notifies the device, which the event loops thus do not pay for.
class Ring {
 public:
  // `run_blocking` takes the transfers that the kernel completed only in part.
  [[nodiscard]] static Result<std::unique_ptr<Ring>> create_ring(Directory& directory,
                                                                 DiskJobHandler run_blocking);
  Ring(Directory& directory, DiskJobHandler run_blocking);
  // Waits for the jobs in flight.
  ~Ring();

  // Thread-safe.
  void submit_job(std::unique_ptr<DiskJob> job);

 private:
  void run_thread();
  io_uring_sqe* get_submission_entry();
  void start_job(std::unique_ptr<DiskJob> job);
  void finish_job(std::unique_ptr<DiskJob> job, int result);

  Directory& directory_;
  DiskJobHandler run_blocking_;
  OwnedDescriptor wakeup_;
  io_uring ring_{};
  size_t in_flight_count_ = 0;
  std::thread thread_;

  std::mutex mutex_;
  std::vector<std::unique_ptr<DiskJob>> queued_jobs_;
  bool is_stopping_ = false;
};

}  // namespace redoguard
