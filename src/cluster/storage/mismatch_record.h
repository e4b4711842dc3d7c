#pragma once

#include "cluster/storage/damage_file.h"
#include "cluster/storage/site_store.h"

namespace redoguard::storage {

// The durable PageMismatch at which the site's apply has stopped, if any. It is thus also known while no
// applier runs.
class MismatchRecord {
 public:
  explicit MismatchRecord(SiteStore& store);

  Task<> load_mismatch();
  Task<Result<EmptyResponse>> execute_request(RecordPageMismatch request);
  // Call after each change of the role or the checkpoint.
  void remove_outdated_mismatch();
  void add_status(StorageStatus& status) const;

 private:
  SiteStore& store_;
  std::optional<PageMismatch> mismatch_;
  DamageFile file_;
};

}  // namespace redoguard::storage
