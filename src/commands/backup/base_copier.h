#pragma once

#include "cluster/operator/checkpoint_reader.h"
#include "commands/admin/progress_bar.h"
#include "commands/backup/backup_directory.h"
#include "commands/backup/throttle.h"

namespace redoguard::backup {

enum class CopyState : uint8_t {
  kIdle,
  kReading,  // Nothing is stored yet, for example because the source verifies values.
  kAdvanced,
};

// Continues the newest base backup of a directory from one site. It must be replaced when the site changes or
// the directory discards its changes.
class BaseCopier {
 public:
  // `other_sites` are in the same epoch as `site`, and replace its corrupt values. A verification of values
  // blocks `cluster`, also between the calls of copy_until.
  BaseCopier(ClusterConnection& cluster, BackupDirectory& directory, Throttle& throttle, std::string site,
             std::vector<std::string> other_sites);

  // `source` is the status of the site. The caller commits the changes.
  CopyState copy_until(const StorageStatus& source, TimePoint deadline);

 private:
  struct ValueRead {
    ValueBatch batch;
    Scn consistent_scn;
  };

  static Task<Result<ValueRead>> read_value_batch(OperatorContext& context,
                                                  std::shared_ptr<CheckpointReader> reader,
                                                  std::optional<std::vector<StreamRange>> stored_ranges);
  void start_value_read();
  [[nodiscard]] BaseBackup& get_base() { return directory_.get_catalog().series.back().bases.back(); }
  void open_reader(const StorageStatus& source);
  void copy_pages(TimePoint deadline);
  void raise_first_scn(Scn scn);
  CopyState copy_values(TimePoint deadline);
  void store_values(const SegmentParts& parts);
  void report_progress();

  ClusterConnection& cluster_;
  BackupDirectory& directory_;
  Throttle& throttle_;
  std::string site_;
  std::vector<std::string> other_sites_;
  std::shared_ptr<CheckpointReader> reader_;  // Used on the loop, where a read may outlive this object.
  // Those of the source, until the first read of values has verified that they are complete.
  std::optional<std::vector<StreamRange>> stored_ranges_;
  std::future<Result<ValueRead>> value_read_;
  bool are_values_copied_ = false;
  uint64_t value_size_ = 0;
  uint64_t remaining_value_size_ = 0;
  std::vector<StreamFile> new_value_files_;  // These are also the last value files of the base backup.
  ValuePosition stored_end_;                 // Of the last block in `new_value_files_`.
  ProgressCallback on_progress_ = make_progress_bar();
};

}  // namespace redoguard::backup
