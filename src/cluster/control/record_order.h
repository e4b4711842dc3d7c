#pragma once

// The order of configuration records, which is that of descent, and what happens where two have forked. A
// fork comes from a promotion without the configuration store, or from a store that has lost writes.

#include "cluster/control/site_status.h"

namespace redoguard {

enum class RecordOrder : uint8_t { kSame, kAncestor, kDescendant, kForked };

// What `record` is to `other`. A record descends from the forks that it has superseded.
[[nodiscard]] RecordOrder compare_records(const ClusterRecord& record, const ClusterRecord& other);
// Whether `record` is `other` or descends from it.
[[nodiscard]] bool includes_record(const ClusterRecord& record, const ClusterRecord& other);

// The site that is an open primary with running instances in the epoch of `record`, if there is one.
[[nodiscard]] std::optional<std::string> find_running_primary(const ClusterRecord& record,
                                                              const SiteStatuses& statuses);

// Whether the primary of `record` may end `fork` without the operator. `statuses` includes that primary, and
// `is_serving` means that it holds write leases.
[[nodiscard]] bool can_supersede_fork(const ClusterRecord& record, const ClusterRecord& fork,
                                      const SiteStatuses& statuses, bool is_serving);
// Makes `record` a descendant of `fork`, so that the sites of `fork` adopt it and are deposed.
void supersede_fork(ClusterRecord& record, const ClusterRecord& fork);
[[nodiscard]] std::string describe_unresolved_fork(const ClusterRecord& record, const ClusterRecord& fork);

// The record for commands to report and act on: the last descendant, and of two forks the serving one.
[[nodiscard]] std::optional<ClusterRecord> select_current_record(std::optional<ClusterRecord> stored,
                                                                 const SiteStatuses& statuses);
// The sites whose record or redo belongs to a history that has forked from `record`.
[[nodiscard]] std::vector<std::string> list_forked_sites(const ClusterRecord& record,
                                                         const SiteStatuses& statuses);
[[nodiscard]] std::string describe_fork(const ClusterRecord& record, const std::string& site,
                                        const SiteStatus& status);

}  // namespace redoguard
