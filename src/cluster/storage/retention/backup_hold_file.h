#pragma once

#include "cluster/storage/files/record_file.h"
#include "common/protocol/retention_hold.h"

namespace redoguard::storage {

// The stored holds of backup directories. A backup that has stopped must keep its redo and its alert when
// storage restarts. Calls must not overlap.
class BackupHoldFile {
 public:
  BackupHoldFile(DiskClient& disk, const DatabaseId& database_id);

  Task<std::vector<RetentionHold>> load_holds();
  // Replaces the stored holds. Each of `holds` has `backup`.
  Task<Result<>> write_holds(const std::vector<RetentionHold>& holds);

 private:
  // Returns nothing if the disk has no space for the files.
  Task<std::optional<std::vector<RetentionHold>>> open_files();

  DiskClient& disk_;
  const DatabaseId& database_id_;
  RecordFile file_;
  bool is_open_ = false;
};

}  // namespace redoguard::storage
