#pragma once

#include "commands/backup/base_checker.h"
#include "commands/backup/expiry_plan.h"

namespace redoguard::backup {

struct ExpiryOutcome {
  std::string summary;                           // For the operator. Empty if nothing has expired.
  std::optional<BaseDefect> newest_base_defect;  // Prevents every expiry.
};

// Executes plan_expiry in steps of bounded duration: verifies the replacing base backups, and then deletes.
class Expirer {
 public:
  Expirer(BackupDirectory& directory, Duration age) : directory_(directory), age_(age) {}

  // Requires that all changes of the catalog are committed. ExpiryClocks describes the times.
  [[nodiscard]] ExpiryOutcome continue_expiry(WallTime primary_time, WallTime host_time,
                                              TimePoint deadline = TimePoint::max());
  // Whether the last step has stopped at its deadline.
  [[nodiscard]] bool is_verifying() const { return checker_.has_value(); }
  // Forgets all results. Required after a base backup or series has been added, removed or cut.
  void reset_verification();

 private:
  [[nodiscard]] WallTime limit_host_time(WallTime primary_time, WallTime host_time);
  [[nodiscard]] std::string delete_expired_data(const ExpiryPlan& plan, WallTime current_time);

  BackupDirectory& directory_;
  const Duration age_;
  std::optional<std::pair<WallTime, TimePoint>> first_step_times_;
  std::set<BaseIndex> verified_bases_;
  std::set<BaseIndex> defective_bases_;
  std::optional<BaseChecker> checker_;
  BaseIndex checked_base_;  // Of `checker_`.
};

// Keeps what a restore to any time within the last `age` needs. Returns the text for the operator. Throws
// BackupError, and removes nothing, if the newest base backup would have to replace another and is defective.
[[nodiscard]] std::string expire_directory(BackupDirectory& directory, Duration age, WallTime primary_time);

}  // namespace redoguard::backup
