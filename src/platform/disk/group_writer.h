#pragma once

#include <condition_variable>
#include <deque>

#include "platform/disk/ring.h"

namespace redoguard {

// A thread that submits all waiting writes together, and then flushes their file once. The flush is a
// blocking call, because io_uring runs it in a kernel worker, which has the higher tail latency.
class GroupWriter {
 public:
  // `write_durably` takes the writes that the kernel completed only in part.
  [[nodiscard]] static Result<std::unique_ptr<GroupWriter>> create_writer(Directory& directory,
                                                                          DiskJobHandler write_durably);
  GroupWriter(Directory& directory, DiskJobHandler write_durably)
      : directory_(directory), write_durably_(std::move(write_durably)) {}
  // Waits for the writes in flight.
  ~GroupWriter();

  // Called on the loop of `job`. The writes of the loop's ready events start together.
  void submit_job(std::unique_ptr<DiskJob> job);

 private:
  using Jobs = std::vector<std::unique_ptr<DiskJob>>;
  // Adjacent writes of one file, as one request.
  struct MergedWrite {
    Jobs jobs;
    std::vector<iovec> buffers;
    uint64_t size = 0;
    uint64_t group_number = 0;
  };

  void run_thread();
  // Empty if the writer stops, or if no job is queued and `waits` is false.
  Jobs take_jobs(bool waits);
  // Returns the number of requests.
  unsigned start_writes(Jobs jobs);
  // Waits for the `pending_count` requests of the current group, or for any request if that is 0. Returns the
  // jobs of all groups that were written before the timeout.
  Jobs wait_for_writes(unsigned pending_count);
  // Moves the jobs that succeeded to `written_jobs`.
  void finish_write(MergedWrite& write, int result, Jobs& written_jobs);
  void flush_writes(Jobs jobs);

  Directory& directory_;
  DiskJobHandler write_durably_;
  io_uring ring_{};
  uint64_t group_number_ = 0;
  unsigned in_flight_count_ = 0;
  std::thread thread_;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::unique_ptr<DiskJob>> queued_jobs_;
  bool is_stopping_ = false;
};

}  // namespace redoguard
