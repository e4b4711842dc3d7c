#pragma once

// The decisions of role changes, as functions without side effects. Agents and operator commands share them.
// A failed Result carries the reason for the operator.

#include "cluster/control/epoch_history.h"
#include "cluster/control/record_order.h"
#include "cluster/control/recovery_plan.h"
#include "cluster/control/standby_selection.h"

namespace redoguard {

struct FailoverOptions {
  bool accepts_data_loss = false;
  std::vector<std::string> sites_off;
  std::optional<ProtectionMode> protection_mode;
  // Set by OperatorClient: the sites that it could not see to be standbys.
  std::vector<std::string> possible_primaries;
  std::vector<std::string> storage_off_sites;  // Only their storage services are stated to be off.
};

// What running agents add to the statuses of the sites.
struct RecordConfirmations {
  std::vector<std::string> sites;    // Every instance of these has answered, and knows of no other record.
  bool is_store_continuous = false;  // See ClusterObserver::is_store_continuous.
  std::vector<std::string> sites_in_epoch;  // The storage of these has adopted the current epoch.
  bool has_outstanding_answer = false;
};

[[nodiscard]] Result<> check_no_corruption(const std::string& site, const SiteStatus& status);
// Fails if the storage of `site` is damaged or its disk is full.
[[nodiscard]] Result<> check_storage_writable(const std::string& site, const SiteStatus& status);
// Whether `site` runs, and holds a consistent copy of the database in any epoch.
[[nodiscard]] Result<> check_complete_copy(const ClusterRecord& record, const std::string& site,
                                           const SiteStatuses& statuses);
// Whether `site` holds a complete copy of the current epoch's database, as every promotion requires.
[[nodiscard]] Result<> check_promotable(const ClusterRecord& record, const std::string& site,
                                        const SiteStatuses& statuses);
// Whether `site` holds a complete copy of another epoch that it cannot leave without a running primary.
[[nodiscard]] bool is_deposed(const ClusterRecord& record, const std::string& site,
                              const SiteStatuses& statuses);
// Fails if an unreachable site may have been promoted, or may have protected commits, under a later record.
// The error is kUnavailable while an answer is outstanding.
[[nodiscard]] Result<> check_record_current(const ClusterRecord& record,
                                            const std::vector<SiteTopology>& sites,
                                            const SiteStatuses& statuses,
                                            const RecordConfirmations& confirmations);
// The site whose forced promotion loses least, if any can be promoted.
[[nodiscard]] std::optional<std::string> find_newest_site(const ClusterRecord& record,
                                                          const SiteStatuses& statuses);
// Tells the operator how to open `site` without the evidence that it waits for.
[[nodiscard]] std::string describe_forced_promotion(const ClusterRecord& record, const std::string& site,
                                                    const std::vector<SiteTopology>& sites,
                                                    const SiteStatuses& statuses, bool has_store_majority);

// Returns `record` with a pending manual failover to `site`. The caller sets the promotion's id and time.
[[nodiscard]] Result<ClusterRecord> plan_failover(const ClusterRecord& record,
                                                  const std::vector<SiteTopology>& sites,
                                                  const std::string& site, const SiteStatuses& statuses,
                                                  const FailoverOptions& options, bool has_store_majority);
[[nodiscard]] Result<> check_switchover(const ClusterRecord& record, const std::string& site,
                                        const SiteStatuses& statuses);
// Refuses a site that cannot store the primary's redo, because every commit would wait for it.
[[nodiscard]] Result<> check_new_synchronous_standby(const ClusterRecord& record, const std::string& site,
                                                     const SiteStatuses& statuses);
// Whether `site` could become the synchronous standby without waiting for a backlog.
[[nodiscard]] bool is_current_standby_candidate(const ClusterRecord& record, const std::string& site,
                                                const SiteStatuses& statuses);
// Exceeds every limit.
inline constexpr Duration kUnknownLag = Duration::max();
// Of the stream that is furthest behind, on the primary's clock; kUnknownLag if that has stepped back since.
[[nodiscard]] Duration get_transport_lag(const SiteStatus& primary, const SiteStatus& standby);
[[nodiscard]] std::string describe_transport_lag(const std::string& site, Duration lag);
// Fails with kUnavailable, so that a command retries while the site receives its backlog.
[[nodiscard]] Result<> check_transport_lag(const std::string& site, Duration lag);
// The arguments are those of ChangeProtection. A list that lacks the primary gets it as its first site, so
// that it becomes the synchronous standby again after a failover.
[[nodiscard]] Result<ClusterRecord> plan_protection_change(const ClusterRecord& record,
                                                           const std::vector<SiteTopology>& sites,
                                                           ProtectionMode mode,
                                                           const std::string& synchronous_site,
                                                           std::vector<std::string> standby_sites = {});

// Whether `status` is that of a site that was promoted without the configuration store, and whose storage has
// restarted and not opened since. It may be a clone, so it does not displace an open primary of another
// history.
[[nodiscard]] bool is_unverified_detached_site(const SiteStatus& status);
// Whether one of `statuses` is an open primary, with running instances, in an epoch other than that of
// `record`.
[[nodiscard]] bool has_other_open_primary(const ClusterRecord& record, const SiteStatuses& statuses);

// Whether `primary` has recycled redo that `standby` has not received.
[[nodiscard]] bool has_redo_gap(const SiteStatus& primary, const SiteStatus& standby);

}  // namespace redoguard
