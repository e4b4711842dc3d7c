#pragma once

#include "testing/simulated_environment/environment.h"
#include "testing/simulation/history.h"

namespace redoguard {

// Decides whether a read may fail with 72000 because its site has deleted the pages of a dropped table.
class RetentionChecker {
 public:
  // With `is_space_low`, every site deletes pages regardless of open snapshots.
  RetentionChecker(Environment& environment, const History& history, bool is_space_low);

  // Throws Violation unless the scratch table was dropped after `snapshot_scn`, and the site either lacked
  // disk space or had an applier that did not know of the snapshot at the start of that drop.
  void check_deleted_pages(const Host& host, Scn snapshot_scn) const;

 private:
  struct Registration {
    FencingToken applier_token;
    Duration time{};
  };

  void observe_message(const Host& source, const Message& message, Duration time);
  // Drops that start from then on must not affect the snapshot.
  [[nodiscard]] Duration get_retention_start_time(const Host& host, Scn snapshot_scn) const;

  const History& history_;
  bool is_space_low_;
  std::set<std::string> sites_with_full_disks_;         // At any time so far.
  std::map<std::string, FencingToken> release_tokens_;  // Of each site's last ReleaseValues.
  std::map<std::pair<Host, Scn>, Registration> registrations_;
};

}  // namespace redoguard
