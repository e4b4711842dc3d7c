// The disk of redoguard_faulty, a build of the whole program for fault tests. It injects the faults that the
// JSON file DIRECTORY.faults names; README.md lists the keys.

#include <atomic>
#include <fstream>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "disk/uring_disk.h"

namespace redoguard {
namespace {

using enum DiskOperation;

struct DiskFaults {
  bool fail_writes = false;
  bool fail_syncs = false;
  bool hang = false;
  int64_t free_size = -1;
  int64_t delay_ms = 0;
  int slow_thread = 0;
  bool lose_page_writes = false;
  bool lose_unsynced_writes = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskFaults, fail_writes, fail_syncs, hang, free_size,
                                                delay_ms, slow_thread, lose_page_writes, lose_unsynced_writes)

class FaultyDisk final : public Disk {
 public:
  FaultyDisk(std::unique_ptr<Disk> disk, std::filesystem::path faults_path)
      : disk_(std::move(disk)), faults_path_(std::move(faults_path)) {
    load_faults();
    thread_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(5ms)) {
        load_faults();
        release_requests();
      }
    });
  }

  void submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) override {
    std::unique_lock lock(mutex_);
    const DiskFaults faults = faults_;
    const bool is_slow = faults.delay_ms > 0 && request.operation == kWriteDurable &&
                         (faults.slow_thread == 0 ||
                          request.file_name.starts_with(fmt::format("redo-{}-", faults.slow_thread)));
    if (faults.hang || is_slow) {
      const TimePoint release_time = loop.get_time() + (is_slow ? faults.delay_ms : 0) * 1ms;
      held_requests_.push_back({&loop, release_time, std::move(request), std::move(callback)});
      return;
    }
    lock.unlock();
    execute_request(loop, std::move(request), std::move(callback), faults);
  }

  std::shared_ptr<char> allocate_buffer(size_t size) override { return disk_->allocate_buffer(size); }

 private:
  struct HeldRequest {
    EventLoop* loop;
    TimePoint release_time;
    DiskRequest request;
    DiskCallback callback;
  };

  // A file that does not parse is being written, and changes nothing.
  void load_faults() {
    std::ifstream file(faults_path_);
    const nlohmann::json json = file ? nlohmann::json::parse(file, nullptr, false) : nlohmann::json::object();
    const std::lock_guard lock(mutex_);
    if (json.is_object()) faults_ = json.get<DiskFaults>();
  }

  void release_requests() {
    const std::lock_guard lock(mutex_);
    std::erase_if(held_requests_, [this](const HeldRequest& held) {
      if (faults_.hang || (faults_.delay_ms > 0 && held.loop->get_time() < held.release_time)) return false;
      held.loop->post_task([this, held, faults = faults_] {
        execute_request(*held.loop, held.request, held.callback, faults);
      });
      return true;
    });
  }

  void execute_request(EventLoop& loop, DiskRequest request, DiskCallback callback,
                       const DiskFaults& faults) {
    const auto complete = [&](Result<DiskResponse> response) {
      loop.post_task([callback, response] { callback(response); });
    };
    const DiskOperation operation = request.operation;
    const bool is_page_write = operation == kWrite && request.file_name.starts_with("data-");
    if ((faults.fail_writes && (operation == kWrite || operation == kWriteDurable)) ||
        (faults.fail_syncs && (operation == kSync || operation == kWriteDurable))) {
      return complete(make_error(ErrorCode::kIoError, "injected I/O error: file={}", request.file_name));
    }
    if (faults.free_size == 0 &&
        (is_page_write || (operation == kAllocate && request.file_name.starts_with("redo-")))) {
      return complete(make_error(ErrorCode::kDiskFull, "injected full disk: file={}", request.file_name));
    }
    if (faults.free_size >= 0 && operation == kGetFreeSize) {
      return complete(DiskResponse{.free_size = static_cast<uint64_t>(faults.free_size)});
    }
    if (faults.lose_page_writes && is_page_write) return complete({});
    if (operation == kSync) return flush_writes(loop, std::move(request), std::move(callback));
    if (faults.lose_unsynced_writes && (operation == kWrite || operation == kWriteDurable)) {
      return write_first_block(loop, std::move(request), std::move(callback));
    }
    disk_->submit_request(loop, std::move(request), std::move(callback));
  }

  // The rest follows only with the flush, so killing the process tears the write. Reads do not see the rest;
  // the storage service reads no range between its write and its flush.
  void write_first_block(EventLoop& loop, DiskRequest request, DiskCallback callback) {
    const DiskRequest first_block{kWrite, request.file_name, request.offset, kDiskBlockSize,
                                  request.data.get_slice(0, kDiskBlockSize)};
    disk_->submit_request(loop, first_block, [this, &loop, request, callback](Result<DiskResponse> response) {
      if (!response) return callback(std::move(response));
      if (request.operation == kWriteDurable) return disk_->submit_request(loop, request, callback);
      {
        const std::lock_guard lock(mutex_);
        unsynced_writes_.emplace(request.file_name, request);
      }
      callback({});
    });
  }

  void flush_writes(EventLoop& loop, DiskRequest sync, DiskCallback callback) {
    std::unique_lock lock(mutex_);
    const auto entry = unsynced_writes_.lower_bound(sync.file_name);
    if (entry == unsynced_writes_.end() || entry->first != sync.file_name) {
      return disk_->submit_request(loop, std::move(sync), std::move(callback));
    }
    disk_->submit_request(loop, std::move(unsynced_writes_.extract(entry).mapped()),
                          [this, &loop, sync, callback](Result<DiskResponse> response) {
                            if (!response) return callback(std::move(response));
                            flush_writes(loop, sync, callback);
                          });
  }

  const std::unique_ptr<Disk> disk_;
  const std::filesystem::path faults_path_;
  std::mutex mutex_;
  DiskFaults faults_;
  std::vector<HeldRequest> held_requests_;
  std::multimap<std::string, DiskRequest> unsynced_writes_;  // By file name, oldest first.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_uring_disk(const std::filesystem::path& directory) {
  Result<std::unique_ptr<Disk>> disk = open_direct_disk(directory, DiskBackend::kUring);
  if (!disk) return disk;
  return std::make_unique<FaultyDisk>(std::move(*disk), std::filesystem::canonical(directory) += ".faults");
}

}  // namespace redoguard
