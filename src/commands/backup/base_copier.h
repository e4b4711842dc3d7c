#pragma once

#include <deque>

#include "commands/admin/progress_bar.h"
#include "commands/backup/backup_directory.h"
#include "commands/backup/throttle.h"

namespace redoguard::backup {

// Continues the newest base backup of a directory from one site. It must be replaced when the site changes or
// the directory discards its changes.
class BaseCopier {
 public:
  using ValueBatch = std::vector<std::pair<ValuePosition, SharedBytes>>;

  // `other_sites` are in the same epoch as `site`, and replace its damaged values.
  BaseCopier(ClusterConnection& cluster, BackupDirectory& directory, Throttle& throttle, std::string site,
             std::vector<std::string> other_sites);

  // Returns whether it has advanced. The caller checks the source afterwards, and commits the changes.
  bool copy_until(TimePoint deadline);

 private:
  // Bytes that neither frame checksums nor another site could confirm.
  struct DeferredBatch {
    std::vector<StreamRange> ranges;
    uint32_t checksum = 0;  // Of the last read.
    int read_count = 1;
  };

  [[nodiscard]] BaseBackup& get_base() { return directory_.get_catalog().series.back().bases.back(); }
  void copy_pages(TimePoint deadline);
  void copy_values(TimePoint deadline);
  void defer_partial_frame(ValueBatch& batch);
  // Returns whether `batch` is known to be intact, possibly after replacing it with another site's copy.
  [[nodiscard]] bool select_intact_copy(ValueBatch& batch);
  void store_values(const ValueBatch& batch);
  void check_referenced_values();
  void copy_deferred_values(TimePoint deadline);
  void report_progress();

  ClusterConnection& cluster_;
  BackupDirectory& directory_;
  Throttle& throttle_;
  std::string site_;
  std::vector<std::string> other_sites_;
  std::optional<std::vector<StreamRange>> missing_ranges_;
  std::span<const StreamRange> remaining_ranges_;
  uint64_t value_size_ = 0;
  uint64_t remaining_value_size_ = 0;
  std::vector<StreamFile> new_value_files_;  // These are also the last value files of the base backup.
  ValueBatch partial_frame_;  // Read, and stored once the rest of the frame has been verified with it.
  std::deque<DeferredBatch> deferred_batches_;
  size_t checked_batch_count_ = 0;  // The first deferred batches, which were read before the last check.
  ProgressCallback on_progress_ = make_progress_bar();
};

}  // namespace redoguard::backup
