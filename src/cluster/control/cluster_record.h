#pragma once

// What the control plane stores in the configuration store and in each site's record.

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

// A site that was the synchronous standby earlier.
struct ReplacedStandby {
  std::string site;
  // The first protection term in which commits did not wait for it. If its epoch ended first, the version
  // after that epoch's last.
  uint64_t end_term = 0;
};

// The protection that holds from `time` on.
struct ProtectionChange {
  WallTime time{};
  Epoch epoch;
  ProtectionMode mode = ProtectionMode::kMaximumProtection;
  std::string synchronous_site;
  bool is_degraded = false;
};

inline constexpr size_t kMaxProtectionChangeCount = 100;

// record_order.h orders records. Only stored records are passed between processes.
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
  std::vector<RecordId> superseded_ids;  // Of the newest forks that this history has ended.
  std::vector<ReplacedStandby> replaced_standbys;
  // The synchronous standby was chosen automatically and has not caught up since, so it may be replaced.
  bool is_standby_provisional = false;
  std::vector<LossStart> unreported_losses;  // Of the forks that the pending promotion has superseded.
  uint64_t previous_protection_term = 0;
  // The primary that a failover replaced. It becomes the synchronous standby once it is stable. Empty after
  // that, and after the operator has chosen a standby.
  std::string preferred_standby;
  std::vector<ProtectionChange> protection_changes;  // The newest ones, for `redoguard history` only.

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
  // Those of `replaced_standbys` that were replaced in the current epoch.
  [[nodiscard]] std::vector<ReplacedStandby> list_replaced_standbys() const;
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

inline constexpr const char* kRecordKey = "record";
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

// Gives `next`, a changed copy of `previous`, a version above both of theirs, its protection term, its
// replaced standbys and its lineage.
void advance_version(const ClusterRecord& previous, ClusterRecord& next);
// Adds a ProtectionChange to `next` if its protection differs from that of `previous`.
void record_protection_change(const ClusterRecord& previous, ClusterRecord& next, WallTime time);
[[nodiscard]] ClusterRecord cancel_role_change(ClusterRecord record);
// Reduces `cut` to what `limit` also keeps.
void clamp_cut(EpochCut& cut, const EpochCut& limit);

// ISO 8601 in UTC, with microseconds.
[[nodiscard]] std::string format_wall_time(WallTime time);
[[nodiscard]] std::string_view get_protection_mode_name(ProtectionMode mode);
[[nodiscard]] std::string_view get_promotion_reason_name(PromotionReason reason);

}  // namespace redoguard
