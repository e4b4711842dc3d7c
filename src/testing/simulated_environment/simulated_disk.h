#pragma once

#include <map>
#include <optional>
#include <set>

#include "testing/simulated_environment/simulated_file.h"

namespace redoguard {

// A directory in memory that survives its processes. Requests take effect at a random time before they
// complete, and not at all if their process has ended by then. It must outlive the running of its
// Environment.
class SimulatedDisk final : public Disk {
 public:
  struct Image : std::map<std::string, SimulatedFile> {
    using map::map;

    Duration copy_time{};
  };
  // One restore_image, which destroys the writes between these times.
  struct Restoration {
    Duration copy_time{};
    Duration restore_time{};
  };
  static constexpr uint64_t kDefaultCapacity = 1024 * kGibibyte;

  explicit SimulatedDisk(Scheduler& scheduler) : scheduler_(scheduler) {}

  void submit_request(EventLoop& loop, DiskRequest request, DiskCallback callback) override;

  // Requests that start meanwhile, for files whose names start with `file_prefix`, wait until the disk stops
  // hanging.
  void set_hanging(bool is_hanging, std::string file_prefix = {});
  // The share of requests that fail with kIoError. A failed write may have been applied.
  void set_failure_percent(uint64_t percent) { failure_percent_ = percent; }
  void set_extra_latency(Duration latency) { extra_latency_ = latency; }
  // Each of the next `count` requests has an even chance to start `delay` late, so that later ones pass it.
  void delay_requests(uint64_t count, Duration delay) {
    delayed_request_count_ = count;
    request_delay_ = delay;
  }
  // The next kWrite to a file whose name starts with `file_prefix` succeeds without any effect.
  void lose_next_write(std::string file_prefix) { lost_write_prefix_ = std::move(file_prefix); }
  void stop_losing_writes() { lost_write_prefix_.reset(); }
  [[nodiscard]] bool has_lost_write() const { return has_lost_write_; }
  // `observer` gets the data of each write that takes effect.
  void set_write_observer(std::function<void(ByteSpan)> observer) { write_observer_ = std::move(observer); }
  void set_capacity(uint64_t capacity) { capacity_ = capacity; }
  [[nodiscard]] uint64_t get_used_size() const;

  // The effect of a power loss. Crash the process first.
  void lose_unsynced_writes();
  [[nodiscard]] Image copy_image() const;
  // Crash the process first. An empty image wipes the disk.
  void restore_image(const Image& image);
  [[nodiscard]] const std::vector<Restoration>& get_restorations() const { return restorations_; }
  // Durably inverts the lowest bit of one byte.
  void flip_bit(const std::string& file_name, uint64_t offset);

 private:
  struct Operation;
  using OperationPointer = std::shared_ptr<Operation>;

  void start_operation(const OperationPointer& operation);
  void complete_operation(const OperationPointer& operation);
  Result<DiskResponse> execute_request(Operation& operation);
  Result<DiskResponse> execute_file_request(Operation& operation);
  [[nodiscard]] uint64_t get_free_size() const { return capacity_ - std::min(capacity_, get_used_size()); }

  Scheduler& scheduler_;
  std::map<std::string, std::shared_ptr<SimulatedFile>> files_;
  std::vector<Restoration> restorations_;
  uint64_t last_operation_id_ = 0;
  std::set<uint64_t> pending_operation_ids_;
  bool is_hanging_ = false;
  std::string hanging_file_prefix_;
  std::vector<OperationPointer> hanging_operations_;
  uint64_t failure_percent_ = 0;
  Duration extra_latency_{};
  uint64_t delayed_request_count_ = 0;
  Duration request_delay_{};
  std::optional<std::string> lost_write_prefix_;
  bool has_lost_write_ = false;
  std::function<void(ByteSpan)> write_observer_;
  uint64_t capacity_ = kDefaultCapacity;
};

}  // namespace redoguard
