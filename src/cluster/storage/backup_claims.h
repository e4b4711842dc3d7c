#pragma once

#include "cluster/storage/record_file.h"
#include "common/protocol/backup_messages.h"

namespace redoguard::storage {

// The claims of backup directories on this site. They are durable, because a backup that has stopped must
// keep its redo and its alert when storage restarts. Calls of the methods that return a task must not
// overlap.
class BackupClaims {
 public:
  BackupClaims(DiskClient& disk, const ClusterConfiguration& configuration);

  Task<> load_claims();
  Task<Result<EmptyResponse>> execute_request(StoreBackupClaim request);
  Task<Result<EmptyResponse>> execute_request(RemoveBackupClaim request);
  void remove_expired_claims();
  [[nodiscard]] const std::vector<BackupClaim>& get_claims() const { return claims_; }

 private:
  // Returns false if the disk has no space for the files.
  Task<bool> open_files();
  Task<> write_claims(std::vector<BackupClaim> claims);

  DiskClient& disk_;
  const ClusterConfiguration& configuration_;
  RecordFile file_;
  bool is_open_ = false;
  std::vector<BackupClaim> claims_;
};

}  // namespace redoguard::storage
