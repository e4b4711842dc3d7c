// The disk of redoguard_faulty, a build of the whole program for fault tests. It injects the faults that the
// file DIRECTORY.faults lists; README.md describes them.

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <sstream>
#include <thread>

#include "common/redo/frame.h"
#include "platform/disk/uring_disk.h"

namespace redoguard {
namespace {

using enum DiskOperation;

constexpr size_t kSectorSize = 512;
// More than the storage service writes between two flushes.
constexpr uint64_t kMaxUnsyncedSize = 64 * kMebibyte;

class FaultyDisk final : public Disk {
 public:
  FaultyDisk(std::unique_ptr<Disk> disk, std::filesystem::path directory)
      : disk_(std::move(disk)), directory_(std::move(directory)) {
    poll_faults();
    thread_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) poll_faults();
    });
  }

  void submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) override {
    const std::lock_guard lock(mutex_);
    HeldRequest held{&loop, schedule_release(request, loop.get_time()), std::move(request),
                     std::move(callback)};
    if (is_held(held)) return held_requests_.push_back(std::move(held));
    execute_request(loop, std::move(held.request), std::move(held.callback));
  }

  std::shared_ptr<char> allocate_buffer(size_t size) override { return disk_->allocate_buffer(size); }

 private:
  struct HeldRequest {
    EventLoop* loop;
    TimePoint release_time;
    DiskRequest request;
    DiskCallback callback;
  };

  [[nodiscard]] TimePoint schedule_release(const DiskRequest& request, TimePoint now) {
    for (const std::string& line : faults_) {
      std::string name;
      int first_argument = 0;
      int second_argument = 0;
      std::istringstream(line) >> name >> first_argument >> second_argument;
      // Every append starts with a write that begins with a frame header, and completes after it.
      if (name == "slow-redo" && request.operation == kWriteGrouped &&
          load_unaligned<FrameHeader>(request.data.data()).stream + 1 ==
              static_cast<StreamIndex>(first_argument)) {
        return now + second_argument * 1ms;
      }
      if (name == "slow-data" && first_argument > 0 && request.operation <= kWrite &&
          request.file_name.starts_with("data-")) {
        const auto size =
            static_cast<int64_t>(request.operation == kRead ? request.size : request.data.size());
        data_idle_time_ = std::max(data_idle_time_, now) + size * 1us / first_argument;
        return data_idle_time_;
      }
    }
    return now;
  }

  [[nodiscard]] bool is_held(const HeldRequest& held) const {
    return faults_.contains("hang") || faults_.contains("power-loss") ||
           (faults_.contains("hang-data") && held.request.file_name.starts_with("data-")) ||
           held.loop->get_time() < held.release_time;
  }

  void poll_faults() {
    std::set<std::string> faults;
    std::ifstream file(directory_.string() + ".faults");
    for (std::string line; std::getline(file, line);) faults.insert(line);
    const std::lock_guard lock(mutex_);
    // One polling interval later, so that the requests of that interval are in flight.
    if (faults_.contains("power-loss")) lose_power();
    if (faults != faults_) {
      spdlog::warn("disk faults: {}", absl::StrJoin(faults, ", "));
      faults_ = std::move(faults);
      loses_next_page_write_ = faults_.contains("lose-page-write");
    }
    std::erase_if(held_requests_, [this](const HeldRequest& held) {
      if (is_held(held)) return false;
      held.loop->post_task([this, held] {
        const std::lock_guard task_lock(mutex_);
        execute_request(*held.loop, held.request, held.callback);
      });
      return true;
    });
  }

  [[noreturn]] void lose_power() {
    for (const HeldRequest& held : held_requests_)
      unsynced_writes_.emplace(held.request.file_name, held.request);
    std::mt19937 random(std::random_device{}());
    for (const auto& [name, write] : unsynced_writes_) {
      std::fstream file(directory_ / name, std::ios::in | std::ios::out | std::ios::binary);
      for (size_t offset = 0; offset < write.data.size(); offset += kSectorSize) {
        if (random() % 2 == 0)
          file.seekp(write.offset + offset).write(write.data.data() + offset, kSectorSize);
      }
    }
    spdlog::warn("injected power loss: request_count={}", unsynced_writes_.size());
    spdlog::default_logger()->flush();
    _exit(1);
  }

  void drop_overwritten_writes(const DiskRequest& write) {
    for (auto [entry, end] = unsynced_writes_.equal_range(write.file_name); entry != end;) {
      const DiskRequest& earlier = entry->second;
      const bool is_overwritten = earlier.offset >= write.offset &&
                                  earlier.offset + earlier.data.size() <= write.offset + write.data.size();
      entry = is_overwritten ? unsynced_writes_.erase(entry) : std::next(entry);
    }
  }

  // Disk reports kDiskFull from a write and never from kSync, so a write that may not fit is not deferred.
  // It must not overtake a deferred write of its file.
  [[nodiscard]] bool may_defer_write(const std::string& file_name) const {
    std::error_code error;  // A removed directory reports the maximum size.
    return unsynced_writes_.contains(file_name) ||
           std::filesystem::space(directory_, error).available >= kMaxUnsyncedSize;
  }

  void execute_request(EventLoop& loop, DiskRequest request, DiskCallback callback) {
    const auto complete = [&](Result<DiskResponse> response) {
      loop.post_task([callback, response = std::move(response)] { callback(response); });
    };
    const DiskOperation operation = request.operation;
    const std::string name = request.file_name;
    const bool is_durable_write = operation == kWriteDurable || operation == kWriteGrouped;
    const bool is_page_write = operation == kWrite && name.starts_with("data-");
    if (faults_.contains("io-error") ||
        (faults_.contains("sync-error") && (operation == kSync || is_durable_write))) {
      return complete(make_error(ErrorCode::kIoError, "injected I/O error: file={}", name));
    }
    if (faults_.contains("full")) {
      if (operation == kGetFreeSize) return complete({});
      if (is_page_write || operation == kAllocateRange) {
        return complete(make_error(ErrorCode::kDiskFull, "injected full disk: file={}", name));
      }
    }
    if (is_page_write && std::exchange(loses_next_page_write_, false)) {
      spdlog::warn("lost page write: file={} offset={} size={}", name, request.offset, request.data.size());
      return complete({});
    }
    // Reads do not see these writes. The storage service reads no range between its write and its flush,
    // except in the version files, which it never flushes and deletes at a start.
    if (operation == kWrite && !name.starts_with("versions-") && may_defer_write(name)) {
      unsynced_writes_.emplace(name, std::move(request));
      return complete({});
    }
    if (operation == kRemove) unsynced_writes_.erase(name);
    if (is_durable_write) drop_overwritten_writes(request);
    const auto write = unsynced_writes_.lower_bound(name);
    if (operation != kSync || write == unsynced_writes_.end() || write->first != name) {
      return disk_->submit_request(loop, std::move(request), std::move(callback));
    }
    disk_->submit_request(loop, std::move(unsynced_writes_.extract(write).mapped()),
                          [this, &loop, request, callback](Result<DiskResponse> response) {
                            if (!response) return callback(std::move(response));
                            submit_request(loop, request, callback);
                          });
  }

  const std::unique_ptr<Disk> disk_;
  const std::filesystem::path directory_;
  std::mutex mutex_;
  std::set<std::string> faults_;
  bool loses_next_page_write_ = false;
  TimePoint data_idle_time_;  // When slow-data releases its last request.
  std::vector<HeldRequest> held_requests_;
  std::multimap<std::string, DiskRequest> unsynced_writes_;  // By file name, oldest first.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_uring_disk(const std::filesystem::path& directory) {
  Result<std::unique_ptr<Disk>> disk = open_direct_disk(directory, DiskBackend::kUring);
  if (!disk) return disk;
  return std::make_unique<FaultyDisk>(std::move(*disk), std::filesystem::canonical(directory));
}

}  // namespace redoguard
