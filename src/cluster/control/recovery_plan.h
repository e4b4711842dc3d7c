#pragma once

// Which redo a promotion needs, and whether it keeps every commit that was acknowledged under a record.

#include "cluster/control/site_status.h"

namespace redoguard {

struct RecoveryPlan {
  // Succeeds if the target holds every acknowledged commit once it has copied the tails of `sources`.
  Result<> completeness;
  std::vector<std::string> sources;
  // The intact standbys from which the target can repair its corrupt pages. Empty if it has none.
  std::vector<std::string> repair_sources;
  // No running storage process vouches for one of the live terms, so `completeness` rests on all disks.
  bool compares_all_sites = false;
  // The target may hold acknowledged commits above its watermark, which a forced cut must keep.
  bool has_protected_commits = false;
};

// For the promotion of `target`, which is a restart if that is the primary. The result is final once the
// target and the sites that it depends on are fenced.
[[nodiscard]] RecoveryPlan plan_recovery(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                                         const SiteStatuses& statuses, const std::string& target);
// The other sites on whose statuses a successful plan_recovery rests. The promotion fences them, and repeats
// the plan with only their statuses and the target's.
[[nodiscard]] std::vector<std::string> list_consulted_sites(const ClusterRecord& record,
                                                            const std::vector<SiteTopology>& sites,
                                                            const SiteStatuses& statuses,
                                                            const std::string& target);
// Succeeds if `site` is a standby whose promotion would be lossless without a copy.
[[nodiscard]] Result<> check_all_commits_held(const ClusterRecord& record,
                                              const std::vector<SiteTopology>& sites,
                                              const SiteStatuses& statuses, const std::string& site);

// The site protected commits in the current term, although its storage may have restarted since.
[[nodiscard]] bool has_passed_barrier(const ClusterConfiguration& configuration, const std::string& site,
                                      const SiteStatus& status);
// Fails if a reachable site holds redo of the current epoch, or has applied a commit, that `site` lacks.
// Frames that a primary may have shipped early do not count; it copies them. `statuses` includes `site`.
[[nodiscard]] Result<> check_disk_current(const ClusterRecord& record, const std::string& site,
                                          const SiteStatuses& statuses);

}  // namespace redoguard
