#pragma once

#include "cluster/storage/control_record.h"
#include "cluster/storage/integrity/corruption_registry.h"
#include "cluster/storage/retention/backup_hold_file.h"

namespace redoguard::storage {

// The holds on a site: those of clients, and those that follow from the state of the site.
class RetentionHolds {
 public:
  RetentionHolds(DiskClient& disk, const ControlRecord& control, const CorruptionRegistry& corruptions)
      : loop_(disk.get_loop()),
        control_(control),
        corruptions_(corruptions),
        file_(disk, control.site.configuration.database_id) {}

  // Adds `hold`, which has no `backup`, or replaces that of its owner. `peer` is the sender's connection.
  Result<> store_hold(RetentionHold hold, PeerId peer);
  Result<> release_hold(const ReleaseHold& request);

  // The durable counterparts. Their calls must not overlap.
  Task<> load_backup_holds();
  Task<Result<>> store_backup_hold(const RetentionHold& hold);
  Task<Result<>> release_backup_hold(const std::string& owner);

  void release_reader_holds(PeerId peer);
  void release_expired_holds();
  // Retains everything for the other sites until the coordinator reports what they need.
  void reset_site_holds();
  // Retains everything until kVoidExportHoldOwner is released, if a cut may have voided retained records.
  void reset_void_export_hold();

  [[nodiscard]] std::vector<RetentionHold> list_holds() const;

 private:
  struct Entry {
    RetentionHold hold;
    TimePoint store_time;
    PeerId peer = 0;
  };

  [[nodiscard]] Result<> validate_hold(const RetentionHold& hold) const;
  [[nodiscard]] std::vector<RetentionHold> list_other_backup_holds(const std::string& owner) const;

  EventLoop& loop_;
  const ControlRecord& control_;
  const CorruptionRegistry& corruptions_;
  BackupHoldFile file_;
  std::map<std::string, Entry> entries_;  // By owner.
};

}  // namespace redoguard::storage
