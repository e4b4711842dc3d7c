#pragma once

#include "cluster/storage/control_record.h"
#include "cluster/storage/redo_stream.h"

namespace redoguard::storage {

// Decides how much history before the checkpoint the site retains for other sites and for backups.
class RedoRetention {
 public:
  RedoRetention(const StorageSettings& settings, std::deque<RedoStream>& streams)
      : settings_(settings), streams_(streams) {}

  // `release` has at most one offset per stream; an empty one withdraws the previous.
  void set_release(ReleaseRedo release);
  void set_backup_claims(const std::vector<BackupClaim>& claims) { backup_claims_ = claims; }
  // Returns whether the start of any stream moved. The caller stores the new starts before it recycles the
  // segments before them. `missing_size` is the disk space that the site must regain.
  bool advance_starts(const ControlRecord& control, uint64_t missing_size);
  // The site retains the values that rows reference as of this SCN or a later one. It is the lowest
  // checkpoint of all sites, or the site's own once the others have lost their claim in advance_starts.
  // An unfinished base backup counts as a site.
  [[nodiscard]] Scn get_retention_scn(const ControlRecord& control, uint64_t missing_size) const;
  [[nodiscard]] bool has_seeding_peer() const { return has_seeding_peer_; }

 private:
  // What all backups permit. One that lacks redo from before the retained redo gains nothing from the rest.
  [[nodiscard]] ReleaseRedo get_backup_release(const ControlRecord& control) const;
  // Void records of a forced cut may be the last copy of acknowledged commits until they are exported.
  [[nodiscard]] bool has_unreleased_void_redo(const ClusterConfiguration& configuration) const;

  const StorageSettings& settings_;
  std::deque<RedoStream>& streams_;
  std::vector<BackupClaim> backup_claims_;
  std::array<RedoOffset, kMaxStreamCount> released_offsets_{};
  std::vector<RedoOffset> received_offsets_;  // May omit streams.
  Epoch epoch_;                               // Of the last call of advance_starts.
  bool has_release_in_epoch_ = false;
  Scn released_scn_;
  bool has_seeding_peer_ = false;
  bool has_dropped_needed_redo_ = false;
};

}  // namespace redoguard::storage
