#pragma once

// Messages of Service::kApplier. `applier_token` is SiteView::applier.token as the sender knows it. An
// instance that is not that applier, not in `epoch` or closed, ignores notifications and answers requests
// with kUnavailable.

#include "common/protocol/apply_credit.h"
#include "common/protocol/cluster.h"
#include "common/redo/page_range.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// From a primary's writers or a standby's receiver: frames that are durable on this site. Offers save the
// applier a read; it fetches whatever it misses from storage.
struct OfferFrames {
  static constexpr uint16_t kType = 200;
  FencingToken applier_token;
  Epoch epoch;
  StreamIndex stream = 0;
  // The synchronous standby holds all redo up to this SCN, or none is required. A primary writes no newer
  // page to a data file; a standby applies no newer record. The applier keeps the maximum within an epoch.
  Scn protected_scn;
  SharedBytes frames;  // In FrameLayout::kWithoutValues. May be empty.
};

// From the senders of OfferFrames: at `time` the primary held the write lease, and `stream` had no record
// above `scn`. It advances the commit point's time as a heartbeat would, once `scn` is applied.
struct OfferLeasedTime {
  static constexpr uint16_t kType = 208;
  FencingToken applier_token;
  Epoch epoch;
  StreamIndex stream = 0;
  Scn scn;
  WallTime time{};
};

// Sent about every 10 ms, while it changes, on each connection that offered frames.
struct ApplyProgress {
  static constexpr uint16_t kType = 201;
  FencingToken applier_token;
  Scn published_scn;
  WallTime published_time{};
  // Durable record bytes that are not applied. 0 until the first commit point: redo that a predecessor had
  // applied must not throttle commits, and checkpoint_age_size bounds it.
  uint64_t backlog_size = 0;
  uint64_t checkpoint_age_size = 0;  // Durable record bytes after the checkpoint.
  bool may_delay_offers = false;     // No reader waits for the newest commit. A change is reported at once.
  ApplyCredit credit;

  friend bool operator==(const ApplyProgress&, const ApplyProgress&) = default;
};

// On a primary, follows each ApplyProgress once per transaction that has parts in `stream`, but neither a
// final record nor a rollback part up to `merged_scn`. Version 0.6.0 does not send it, and ignores it.
struct OpenParts {
  static constexpr uint16_t kType = 209;
  StreamIndex stream = 0;
  Scn first_scn;
  Scn merged_scn;
};

struct PageVersions {
  // Per page, the vector of the record that made the version, or the page's SCN in every stream where the
  // applier no longer knows that.
  std::vector<ScnVector> dependencies;
  SharedBytes pages;
};

// From a writer that owns the pages: their newest versions, once `minimum_scn` is published.
struct GetCurrentPages {
  static constexpr uint16_t kType = 202;
  using Response = PageVersions;
  FencingToken applier_token;
  Epoch epoch;
  Scn minimum_scn;
  std::vector<PageId> page_ids;
};

struct ApplierStatus {
  ApplyProgress progress;
  Scn watermark_scn;
  Scn checkpoint_scn;
  uint64_t applied_size = 0;          // Since the role was assigned.
  uint64_t applied_record_count = 0;  // Since the role was assigned.
  Duration backlog_time{};            // The estimated time to apply the backlog.
  std::string failure;                // Why apply has stopped; empty if it runs.
  // The page in `failure` is newer than the version that the primary changed. The primary's disk has then
  // lost a write, and this site holds the only correct page.
  bool has_newer_page = false;
  // The oldest snapshot that a reader of this site has registered. Its values must not be deleted.
  Scn oldest_snapshot_scn = kMaxScn;
  // Increases while the workers advance inside a batch, which publishes nothing before its end.
  uint64_t partial_progress_count = 0;
  bool is_reading_redo = false;  // A read from storage is pending.
  Epoch epoch;
  Scn protected_scn;  // The highest OfferFrames::protected_scn of `epoch`.
};

struct GetApplierStatus {
  static constexpr uint16_t kType = 203;
  using Response = ApplierStatus;
};

struct SubscriptionState {
  std::optional<Scn> registered_scn;  // The result of `registers_commit_point`.
};

// From a snapshot reader. The applier then sends CommitPointPublished on this connection, starting with its
// newest commit point: with `lists_pages` every commit point, otherwise about one every 10 ms. Repeating the
// request changes the subscription. The applier closes the connection when the role or the epoch changes.
struct SubscribeCommitPoints {
  static constexpr uint16_t kType = 204;
  using Response = SubscriptionState;
  FencingToken applier_token;
  Epoch epoch;
  bool lists_pages = false;
  bool has_waiters = false;  // Sessions wait for commit points, so a primary publishes them without delay.
  std::vector<Scn> snapshot_scns;  // The applier keeps the page versions that these need.
  InstanceId instance;  // The request replaces its earlier registrations, also those of other connections.
  // The highest commit point that the reader has received. It was protected, so a standby applies up to it.
  Scn received_scn;
  // Also registers the newest commit point, which is sent before the response.
  bool registers_commit_point = false;
};

struct CommitPointPublished {
  static constexpr uint16_t kType = 205;
  FencingToken applier_token;
  Epoch epoch;
  Scn scn;
  WallTime time{};
  // `changes` holds a PublishedChange for every page change in (listed_after_scn, scn], each page's in SCN
  // order. Without a list, listed_after_scn equals scn.
  Scn listed_after_scn;
  StreamIndex stream_count = 0;
  uint32_t checksum = 0;  // CRC32C of `changes`.
  SharedBytes changes;
};

struct PageAsOf {
  PageId page_id;
  Scn scn;

  friend auto operator<=>(const PageAsOf&, const PageAsOf&) = default;
};

struct VersionDescription {
  ScnVector dependencies;  // As in PageVersions.
  // The change that replaced the version; 0 if there is none up to the commit point that was published when
  // the request arrived.
  Scn next_change_scn;
  std::optional<Error> error;  // kSnapshotTooOld or kCorruption; the page is then all zero.
};

struct DescribedVersions {
  std::vector<VersionDescription> descriptions;
  SharedBytes pages;
};

// Each page exactly as of its SCN, once all these SCNs are published.
struct GetPagesAsOf {
  static constexpr uint16_t kType = 206;
  using Response = DescribedVersions;
  static constexpr bool kIsBulk = true;
  FencingToken applier_token;
  Epoch epoch;
  std::vector<PageAsOf> pages;
};

// The most pages that one GetCurrentPages, GetPagesAsOf or GetPageDigests may name.
inline constexpr size_t kMaxRequestPageCount = 65536;

struct PageDigest {
  Scn scn;                // Of the version; 0 if the page was never changed.
  uint32_t checksum = 0;  // CRC32C of the body.
  bool is_damaged = false;
  // The page was formatted after the requested SCN and its earlier content is gone; there is nothing to
  // compare.
  bool is_replaced = false;

  friend bool operator==(const PageDigest&, const PageDigest&) = default;
};

struct PageDigests {
  std::vector<PageDigest> digests;
  PageId page_limit;  // No page at or above it was changed by this applier; see StorageStatus::page_limit.
};

// Digests of the pages of `ranges`, as of `scn`, once it is published. Fails with
// kSnapshotTooOld if a version is no longer retained. Needs no token.
struct GetPageDigests {
  static constexpr uint16_t kType = 207;
  using Response = PageDigests;
  static constexpr bool kIsBulk = true;
  Scn scn;
  std::vector<PageRange> ranges;
};

}  // namespace redoguard
