#pragma once

#include "commands/admin/progress_bar.h"
#include "commands/backup/backup_readers.h"
#include "commands/backup/cluster_connection.h"
#include "commands/backup/restore_plan.h"

namespace redoguard::backup {

// Writes a base backup and the redo up to the target to one site, under the identity of a new database. As in
// a seed, the site's role is kEmpty, and its record holds the progress.
class SiteLoader {
 public:
  SiteLoader(ClusterConnection& cluster, const BackupDirectory& directory, const RestorePlan& plan,
             std::string site, SiteStatus status);

  // Fences an earlier command, and empties the site unless it holds a part of the same copy.
  void begin_copy(DatabaseId database_id);
  void finish_copy();
  // Gives the site its role in `record`.
  void open_site(const ClusterRecord& record);
  [[nodiscard]] const SiteStatus& get_status() const { return status_; }

 private:
  void update_record(SiteRole role, const ClusterConfiguration& configuration,
                     const SiteControlState& control);
  void store_progress();
  template <typename Request>
  void send_write(Service service, const Request& request, uint64_t size);
  void wait_for_writes(size_t max_pending_count);
  void write_pages();
  void write_values();
  void write_redo();
  // Returns the next frames after `tail` with the new identity, and advances it. Empty at the target.
  [[nodiscard]] Bytes read_frames(StreamIndex stream, StreamPosition& tail);
  void report_progress();

  ClusterConnection& cluster_;
  const RestorePlan& plan_;
  std::string site_;
  SiteStatus status_;
  CopyProgress progress_;
  PageReader pages_;
  RangeReader values_;
  RangeReader redo_;
  std::deque<std::function<void()>> pending_writes_;  // Each waits for its response.
  uint64_t unrecorded_size_ = 0;                      // Written since the progress was stored.
  uint64_t copied_redo_size_ = 0;
  uint64_t total_size_ = 0;
  ProgressCallback on_progress_ = make_progress_bar();
};

}  // namespace redoguard::backup
