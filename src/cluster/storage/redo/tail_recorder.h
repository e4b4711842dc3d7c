#pragma once

#include "cluster/storage/files/record_file.h"
#include "common/redo/frame.h"

namespace redoguard::storage {

// Records how far each stream is durable. Recovery searches for the tails from there, so an invalid frame
// before them is corruption and not the end of the stream. The writes are also the probe for a hung disk.
class TailRecorder {
 public:
  TailRecorder(DiskClient& disk, const DatabaseId& database_id,
               std::function<std::vector<StreamPosition>()> get_tails)
      : disk_(disk),
        file_(disk, "tails", kDiskBlockSize),
        database_id_(database_id),
        get_tails_(std::move(get_tails)) {}

  // Empty if there is no record.
  Task<std::vector<StreamPosition>> load_tails();
  // Replaces both copies, so that no tail from before a truncation survives.
  Future<bool> overwrite_tails();
  // Unless a write is pending, starts a durable one if `probe_interval` has passed since the last, and
  // otherwise one without a flush if the tails have moved. The flushes of the redo then empty the device's
  // cache anyway.
  void refresh_tails(Duration probe_interval);
  // When the pending write started.
  [[nodiscard]] std::optional<TimePoint> get_pending_write_time() const {
    return writes_.get_task_count() == 0 ? std::nullopt : std::optional(write_time_);
  }

 private:
  Task<> write_tails(int copy_count, Future<bool> completion);
  Task<> write_unflushed_tails();
  // Marks the start of a write and returns its body.
  Bytes capture_tails();

  DiskClient& disk_;
  RecordFile file_;
  const DatabaseId& database_id_;
  std::function<std::vector<StreamPosition>()> get_tails_;
  std::vector<StreamPosition> recorded_tails_;
  TimePoint write_time_;
  TimePoint durable_write_time_;
  SerialQueue writes_;
};

}  // namespace redoguard::storage
