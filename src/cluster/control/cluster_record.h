#pragma once

// What the control plane stores in the configuration store and in each site's record.

#include "common/protocol/history_branch.h"
#include "common/protocol/storage_messages.h"
#include "common/redo/value_reference.h"

namespace redoguard {

enum class PromotionReason : uint8_t {
  kInitialization,
  kAutomaticFailover,
  kManualFailover,
  kSwitchover,
  kRestart,  // The primary succeeds itself after its storage has restarted, possibly with an old disk.
  kUnknown,  // An epoch of a superseded fork that a forced promotion brought back. Only its cut was kept.
};

struct Promotion {
  uint64_t id = 0;  // Random. It identifies the resulting epoch, whose number another history may reuse.
  std::string target;
  PromotionReason reason = PromotionReason::kInitialization;
  bool is_lossless = false;           // The target holds every acknowledged commit.
  bool keeps_durable_vector = false;  // Otherwise the cut is the target's watermark.
  uint64_t storage_start_id = 0;      // Of the target's storage when its redo was judged.
  ProtectionMode protection_mode = ProtectionMode::kMaximumProtection;
  std::vector<std::string> sites_off;
  WallTime requested_time{};
  // The target cannot follow the current epoch, so the new one continues the target's history instead.
  bool abandons_epochs = false;

  [[nodiscard]] bool is_failover() const {
    return reason == PromotionReason::kAutomaticFailover || reason == PromotionReason::kManualFailover;
  }
};

// Commits after these may be lost.
struct LossStart {
  Scn scn;  // kMaxScn if every report covers the SCNs of these commits.
  WallTime time{};
};

struct EpochRecord {
  Promotion promotion;
  // The target's watermark at the cut. A promotion that is not lossless may lose commits after these.
  Scn complete_scn;
  WallTime complete_time{};
  WallTime fenced_time{};  // The target had stopped accepting redo.
  WallTime cut_time{};     // The previous primary's write leases had ended.
  std::optional<WallTime> opened_time;

  [[nodiscard]] std::string describe_loss() const;
  // Makes the loss report start no later than `start`, and no longer exact. Requires that the cut is made.
  void extend_loss(const LossStart& start);
};

struct RecordId {
  uint64_t version = 0;
  uint32_t checksum = 0;  // Of the record, because two forks can reach the same version.

  friend bool operator==(const RecordId&, const RecordId&) = default;
};

inline constexpr size_t kMaxLineageLength = 64;

// A period in which every commit needs the same sites. ClusterConfiguration has the fields of the current
// one.
struct ProtectionTerm {
  uint64_t id = 0;  // The version of the record that began it.
  Epoch epoch;
  ProtectionMode mode = ProtectionMode::kMaximumProtection;
  std::string synchronous_site;
  bool is_degraded = false;
  Duration isolation_timeout{};  // See ClusterRecord.
  WallTime end_time{};           // 0 if unknown.

  // The site besides the primary that has flushed each commit of the term; empty if there is none.
  [[nodiscard]] std::string get_standby() const {
    return mode == ProtectionMode::kMaximumPerformance || is_degraded ? std::string() : synchronous_site;
  }
};

// See branch_rules.h.
struct BranchRecord {
  uint32_t generation = 0;  // With `path`, the HistoryBranch of the current epoch.
  uint64_t path = 0;
  uint32_t child_generation = 1;        // 0 until the store has issued one to this branch.
  uint32_t last_generation = 1;         // The highest that is known to be issued.
  std::vector<std::string> site_slots;  // The sites, by their slots. It only grows within a branch.

  friend bool operator==(const BranchRecord&, const BranchRecord&) = default;
};

// record_order.h orders records. Only stored records are passed between processes.
// A site between `maintenance begin` and `maintenance end`, with the roles that it then gets back.
struct MaintenanceEntry {
  std::string site;
  bool was_primary = false;
  bool was_synchronous = false;
};

struct ClusterRecord {
  ClusterConfiguration configuration;
  bool is_initialized = false;
  // Written without the configuration store, on the operator's statement that the other sites are off. The
  // site record of the primary or of the promotion's target is then the authoritative copy.
  bool is_detached = false;
  // While this is set no write lease is renewed. The epoch changes only together with its cut, so a promotion
  // can be cancelled or replaced at any step.
  std::optional<Promotion> promotion;
  std::vector<EpochRecord> history;  // The newest epochs, up to configuration.epoch.
  // The newest ancestors, and this record last. Empty until the first change after `init` or an upgrade.
  std::vector<RecordId> lineage;
  std::vector<RecordId> superseded_ids;      // Of the newest forks that this history has ended.
  std::vector<LossStart> unreported_losses;  // Of the forks that the pending promotion has superseded.
  std::vector<ProtectionTerm> ended_terms;   // Ascending by id; see protection_terms.h.
  uint64_t first_live_term = 0;              // The terms with lower ids are retired.
  // The operator's ordered list of synchronous standbys, in which the primary skips itself. Empty stands for
  // the current primary and its synchronous standby.
  std::vector<std::string> standby_sites;
  // Set from a failover until a listed standby has passed its barrier: any other site may be chosen.
  bool allows_unlisted_standby = false;
  // The storage process of the synchronous standby that may grant write leases; see
  // SiteView::storage_start_id.
  uint64_t grantor_start_id = 0;
  // In the current term, an instance uses grants only this long after its last write to the store. 0 is
  // unlimited.
  Duration isolation_timeout{};
  // For the pending promotion, the operator has stated that the storage services of these sites are off.
  std::vector<std::string> storage_off_sites;
  BranchRecord branch;
  std::vector<MaintenanceEntry> maintenance_sites;

  [[nodiscard]] RecordId get_id() const {
    return lineage.empty() ? RecordId{configuration.version} : lineage.back();
  }
  [[nodiscard]] bool is_in_lineage(RecordId id) const {
    return id == get_id() || std::ranges::count(lineage, id) != 0;
  }
  [[nodiscard]] Epoch get_first_epoch() const { return {configuration.epoch.value + 1 - history.size()}; }
  // Requires that `history` lists `epoch`.
  [[nodiscard]] const EpochRecord& get_epoch(Epoch epoch) const {
    return history[epoch.value - get_first_epoch().value];
  }
  [[nodiscard]] std::span<const EpochRecord> get_epochs_after(Epoch epoch) const {
    return std::span(history).last(std::min(history.size(), configuration.epoch.value - epoch.value));
  }
  [[nodiscard]] uint64_t get_epoch_id() const { return history.back().promotion.id; }
  [[nodiscard]] std::vector<uint64_t> get_epoch_ids() const;
  // The primary once a pending promotion has finished.
  [[nodiscard]] const std::string& get_next_primary() const {
    return promotion ? promotion->target : configuration.primary_site;
  }
  [[nodiscard]] bool is_restart_pending() const {
    return promotion && promotion->reason == PromotionReason::kRestart;
  }
};

// Each primary instance renews its own key.
struct WriteLease {
  uint64_t epoch_id = 0;
  uint64_t holder_id = 0;  // Random for each process.
  bool is_released = false;
  bool is_idle = false;  // The holder runs, but replies only under grants.
};

// An unfinished seed or rewind.
struct CopyProgress {
  bool is_rewind = false;
  uint64_t source_start_id = 0;  // SiteView::storage_start_id of the source.
  // Where the site continues when the copy is complete. Until then a rewind sets only `scn`, its lowest
  // target.
  Checkpoint checkpoint;
  PageId next_page_id;
  PageId page_limit;
  bool are_pages_copied = false;  // In a seed, the segments too.
  ValuePosition next_position;    // A seed has copied the segments before it.
  uint64_t copied_segment_size = 0;
  Scn deletion_scn;  // Of the source, after the copy.
};

// A primary has begun to copy frames from its synchronous standby, and has finished once it holds `target`.
struct TailCopy {
  ScnVector start;  // Where the site could be cut before the copy.
  ScnVector target;
};

// The content of SiteRecord::control_state.
struct SiteControlState {
  std::optional<ClusterRecord> newest_record;  // Possibly of an epoch that the site has not adopted.
  std::vector<uint64_t> epoch_ids;             // Of the site's redo, up to the epoch of its record.
  uint64_t verified_term = 0;                  // The last protection term whose barrier the site passed.
  uint64_t exported_epoch_id = 0;              // What the site must drop to follow this epoch was exported.
  std::optional<CopyProgress> copy;
  std::optional<TailCopy> tail_copy;
  // The file on the storage host with the transactions that the site last dropped, if it exported them
  // itself.
  std::string export_file;
};

inline constexpr const char* kRecordKey = "configuration";
// Where releases up to 0.6 keep the record. They would overwrite one of a later format, so it counts only
// while kRecordKey is absent.
inline constexpr const char* kReleasedRecordKey = "record";
[[nodiscard]] std::string get_lease_key(InstanceId instance);

// Adds a format version and a checksum.
[[nodiscard]] Bytes seal_control_value(Bytes body);

template <typename T>
[[nodiscard]] Bytes encode_control_value(const T& value) {
  return seal_control_value(encode_value(value));
}

// Checks the invariants that the other functions rely on.
[[nodiscard]] bool is_record_valid(const ClusterRecord& record);
// These accept every released format version.
[[nodiscard]] Result<ClusterRecord> decode_cluster_record(ByteSpan sealed);
[[nodiscard]] Result<SiteControlState> decode_site_control_state(ByteSpan sealed);
[[nodiscard]] Result<WriteLease> decode_write_lease(ByteSpan sealed);

// Gives `next`, a changed copy of `previous`, a version above both of theirs and its lineage. If its
// protection differs, the term of `previous` ends at `time`.
void advance_version(const ClusterRecord& previous, ClusterRecord& next, WallTime time = {});
[[nodiscard]] ClusterRecord cancel_role_change(ClusterRecord record);
// Reduces `cut` to what `limit` also keeps.
void clamp_cut(EpochCut& cut, const EpochCut& limit);

// ISO 8601 in UTC, with microseconds.
[[nodiscard]] std::string format_wall_time(WallTime time);
[[nodiscard]] std::string_view get_protection_mode_name(ProtectionMode mode);
[[nodiscard]] std::string_view get_promotion_reason_name(PromotionReason reason);

}  // namespace redoguard
