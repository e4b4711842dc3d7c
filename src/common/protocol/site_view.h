#pragma once

// What a site's storage service tells its instances about the site.

#include "common/protocol/cluster.h"
#include "common/protocol/history_branch.h"

namespace redoguard {

enum class SiteRole : uint8_t {
  kEmpty,   // Not initialized, or a seed or rewind is incomplete. No applier and no stream writers.
  kClosed,  // Changing roles, or deposed. The applier keeps its role; no stream has a writer.
  kStandby,
  kPrimary,
};

// The durable control record of a site.
struct SiteRecord {
  uint64_t revision = 0;  // Incremented by storage on every update.
  SiteRole role = SiteRole::kEmpty;
  ClusterConfiguration configuration;  // The newest that the site has adopted.
  Bytes control_state;                 // Progress of role changes; opaque outside control/.
};

// Storage keeps this in memory only, so a restart, possibly with an old disk, clears it.
struct SiteVerification {
  // The protection_term in which the site was last known to hold every acknowledged commit; 0 if none since
  // storage started. The site serves no client while it is 0.
  uint64_t protection_term = 0;
  Scn scn;  // Reads must not run below this SCN.
};

struct Assignment {
  InstanceId instance;
  FencingToken token;  // A new one for each assignment.

  friend bool operator==(const Assignment&, const Assignment&) = default;
};

struct SiteView {
  uint64_t sequence = 0;  // Increases with every change of the view while storage runs.
  // Random; changes whenever `members` or `stream_writers` changes, and with `cache_discard_count`.
  uint64_t membership_id = 0;
  std::vector<Assignment> members;  // Ascending by instance; the token is the incarnation.
  // The instance that applies redo and writes data files; on a standby it is also the receiver. It changes
  // only when that member leaves, the role becomes kEmpty, or the primary cannot reach that receiver.
  // DiscardCachedPages changes only its token.
  Assignment applier;
  // Empty unless the role is kStandby, or kPrimary and verified. On a standby, all are the applier's
  // instance. On a primary, a member writes its own stream and keeps that token while it is a member; other
  // streams are adopted. All tokens change with the role or the epoch.
  std::vector<Assignment> stream_writers;
  SiteRecord record;
  SiteVerification verification;
  bool is_disk_full = false;      // Free space is below the reserve; a primary refuses commits.
  uint64_t storage_start_id = 0;  // Random; changes whenever the storage service starts.
  // The disk space that transactions may still take; unlimited while none could come near it.
  uint64_t usable_disk_size = UINT64_MAX;
  uint64_t cache_discard_count = 0;  // Of the DiscardCachedPages requests since storage started.
};

// What the agent tells the other components of its instance, after every change and lease renewal.
struct InstanceState {
  std::optional<SiteView> view;  // Empty while the instance is not a member.
  // The instance replies to clients only before this time.
  TimePoint membership_deadline;
  // Until this time an evicted member may still hold its lease, so no commit is acknowledged.
  TimePoint evicted_lease_deadline;
  // A primary replies to clients only before this time.
  TimePoint write_lease_deadline;
  // The instance is about to leave: it finishes its commits and takes no new ones.
  bool is_draining = false;
  bool has_stalled_loop = false;
  // Grows when the site adopts an epoch that does not descend from its own. Epoch numbers and cuts cannot
  // show that, because two forks may have equal ones.
  uint64_t abandoned_fork_count = 0;
  uint64_t stored_barrier_term =
      0;  // The last protection term whose barrier the site's disk records as passed.
  // The random identifier of the view's epoch. Two forks may use the same epoch number.
  uint64_t epoch_id = 0;
  Duration log_stall_time{};    // How long the log's loop has not advanced; 0 unless that counts as a stall.
  Duration apply_stall_time{};  // The same for the loops of the applier.
  bool is_rejoining = false;    // The membership has just ended, and no known fault prevents a new one.
  bool reaches_other_site = false;      // Otherwise the instance would not learn of a promotion.
  std::optional<HistoryBranch> branch;  // Of the view's epoch, if that is the newest.
};

}  // namespace redoguard
