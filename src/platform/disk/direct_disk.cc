#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <map>

#include "common/base/thread_setup.h"
#include "platform/disk/buffer_pool.h"
#include "platform/disk/group_writer.h"
#include "platform/disk/uring_disk.h"

namespace redoguard {
namespace {

// Enough for a batch of page writes, and the operations on names and sizes.
constexpr size_t kBlockingThreadCount = 20;
// Two for each redo stream if there is no GroupWriter, and one each for the tail record and the control
// record.
constexpr size_t kDurableWriteThreadCount = 2 * kMaxStreamCount + 2;

class DirectDisk final : public Disk {
 public:
  DirectDisk(std::unique_ptr<Directory> directory, DiskBackend backend)
      : directory_(std::move(directory)), backend_(backend) {
    if (backend == DiskBackend::kUring) {
      group_writer_ = GroupWriter::create_writer(*directory_, [this](auto job) {
                        write_durably(std::move(job));
                      }).value_or(nullptr);
    }
  }

  void submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) override {
    const DiskOperation operation = request.operation;
    auto read_buffer = operation == DiskOperation::kRead ? allocate_buffer(request.size) : nullptr;
    auto job =
        std::make_unique<DiskJob>(loop, std::move(request), std::move(callback), std::move(read_buffer));

    const bool is_grouped = operation == DiskOperation::kWriteGrouped;
    if (is_grouped && group_writer_) return group_writer_->submit_job(std::move(job));
    if (is_grouped || operation == DiskOperation::kWriteDurable) return write_durably(std::move(job));
    Ring* ring = operation <= DiskOperation::kSync ? find_ring(loop) : nullptr;
    if (ring != nullptr) return ring->submit_job(std::move(job));
    run_blocking(std::move(job));
  }

  std::shared_ptr<char> allocate_buffer(size_t size) override { return buffers_->allocate_buffer(size); }

 private:
  // Each loop has its own ring, so that submitting page writes never delays redo.
  Ring* find_ring(const EventLoop& loop) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = rings_.try_emplace(&loop);
    if (is_new && backend_ == DiskBackend::kUring) {
      auto ring = Ring::create_ring(*directory_, [this](auto job) { run_blocking(std::move(job)); });
      if (ring) entry->second = std::move(*ring);
      if (!ring) spdlog::warn("{}; using blocking system calls", ring.error().message);
    }
    return entry->second.get();
  }

  void run_blocking(std::unique_ptr<DiskJob> job) {
    asio::post(threads_, [this, job = std::move(job)] { execute_job(*job); });
  }

  // io_uring flushes a direct write in a kernel worker, which takes 5 ms at p99 where a blocking call takes 1
  // ms.
  void write_durably(std::unique_ptr<DiskJob> job) {
    asio::post(durable_write_threads_, [this, job = std::move(job)] {
      [[maybe_unused]] thread_local const BusyPoller poller = set_up_thread("durable-write");
      execute_job(*job);
    });
  }

  void execute_job(DiskJob& job) {
    job.complete_job(directory_->execute_request(job.request, job.read_buffer.get()));
  }

  const std::unique_ptr<Directory> directory_;
  const DiskBackend backend_;
  const std::shared_ptr<BufferPool> buffers_ = std::make_shared<BufferPool>();
  asio::thread_pool threads_{kBlockingThreadCount};
  asio::thread_pool durable_write_threads_{kDurableWriteThreadCount};
  std::unique_ptr<GroupWriter> group_writer_;  // Needs io_uring.
  std::mutex mutex_;
  std::map<const EventLoop*, std::unique_ptr<Ring>> rings_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_direct_disk(const std::filesystem::path& directory, DiskBackend backend) {
  Result<std::unique_ptr<Directory>> opened = Directory::open_directory(directory);
  if (!opened) return tl::unexpected(opened.error());
  return std::make_unique<DirectDisk>(std::move(*opened), backend);
}

}  // namespace redoguard
