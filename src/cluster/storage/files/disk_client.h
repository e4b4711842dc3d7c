#pragma once

#include <atomic>

#include "cluster/storage/files/read_throttle.h"
#include "common/runtime/disk.h"
#include "common/runtime/task.h"

namespace redoguard::storage {

// Awaitable disk operations for one loop. Any error that a method does not return ends the process: after a
// failed write or flush the content of the disk is unknown.
class DiskClient {
 public:
  // `last_write_time` is shared by all loops and receives the time of each completed write or flush.
  DiskClient(Runtime& runtime, EventLoop& loop, Disk& disk, std::atomic<TimePoint>& last_write_time)
      : runtime_(runtime), loop_(loop), disk_(disk), last_write_time_(last_write_time) {}

  // Empty if the file is absent.
  Future<SharedBytes> read_range(const std::string& name, uint64_t offset, uint64_t size);
  Future<std::vector<DiskFile>> list_files();
  Future<std::vector<DiskRange>> list_data_ranges(const std::string& name, uint64_t offset, uint64_t size);
  Future<uint64_t> get_free_size();

  // These return false if the disk is full.
  Future<bool> write_range(const std::string& name, uint64_t offset, SharedBytes data);
  Future<bool> resize_file(const std::string& name, uint64_t size);
  Future<bool> allocate_file(const std::string& name, uint64_t size);
  Future<bool> allocate_range(const std::string& name, uint64_t offset, uint64_t size);
  Future<bool> deallocate_range(const std::string& name, uint64_t offset, uint64_t size);

  // These always return true. The written ranges must be reserved.
  Future<bool> write_durably(const std::string& name, uint64_t offset, SharedBytes data);
  Future<bool> write_in_group(const std::string& name, uint64_t offset, SharedBytes data);
  Future<bool> sync_file(const std::string& name);
  // Returns false if the file is absent.
  Future<bool> remove_file(const std::string& name);

  // The concatenation of `parts` in an aligned buffer, padded with zeros to whole blocks.
  [[nodiscard]] SharedBytes gather_bytes(std::span<const ByteSpan> parts);
  [[nodiscard]] SharedBytes gather_bytes(ByteSpan part) { return gather_bytes({&part, 1}); }

  // Learns the latency of each write_in_group.
  [[nodiscard]] ReadThrottle& get_read_throttle() { return read_throttle_; }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[noreturn]] void terminate_process(const std::string& reason) const;

 private:
  template <typename T>
  Future<T> submit_request(DiskRequest request, std::optional<ErrorCode> returned_error,
                           T DiskResponse::*field = nullptr);

  Runtime& runtime_;
  EventLoop& loop_;
  Disk& disk_;
  std::atomic<TimePoint>& last_write_time_;
  ReadThrottle read_throttle_{loop_};
};

}  // namespace redoguard::storage
