#pragma once

// Requests to Service::kStorage. A response to a write means that the write is durable. Service::kPageStorage
// also serves ReadFrames, ReadPages and WritePages, and keeps their bytes off the loop that appends.

#include "common/protocol/corruption.h"
#include "common/protocol/line_mask.h"
#include "common/protocol/member_health.h"
#include "common/protocol/retention_hold.h"
#include "common/protocol/site_view.h"
#include "common/redo/page_range.h"
#include "common/runtime/rpc.h"

namespace redoguard {

struct Checkpoint {
  Scn scn;                             // The data files hold every kept record up to this SCN.
  std::vector<StreamPosition> starts;  // Per stream, at or before the first record above `scn`.
  // No page in the data files is newer. Made durable before such a page is written.
  Scn page_scn_limit;
};

struct MembershipResponse {
  FencingToken incarnation;
  Duration lease_duration{};           // Counts from the time at which the request was sent.
  Duration evicted_lease_remaining{};  // Counts from the time at which the response arrives.
  SiteView view;
};

// Evicts any earlier incarnation of `instance`. The member is evicted when this connection closes or stays
// silent. kConflict while a stalled loop or a failed link of the instance would stop the site.
struct JoinSite {
  static constexpr uint16_t kType = 100;
  using Response = MembershipResponse;
  InstanceId instance;
  MemberHealth health;
};

// kFenced if evicted. Not answered while the disk hangs.
struct RenewMembership {
  static constexpr uint16_t kType = 101;
  using Response = MembershipResponse;
  FencingToken incarnation;
  MemberHealth health;
};

// Sent to each member on its JoinSite connection whenever the view changes.
struct ViewChanged {
  static constexpr uint16_t kType = 102;
  Duration evicted_lease_remaining{};
  SiteView view;
};

// The member has stopped replying to clients, so nobody waits for its lease to expire.
struct LeaveSite {
  static constexpr uint16_t kType = 103;
  using Response = EmptyResponse;
  FencingToken incarnation;
};

struct StreamExtent {
  StreamPosition start;  // The oldest retained frame.
  StreamPosition tail;   // The end of the durable frames.
};

struct StorageStatus {
  SiteView view;
  std::vector<StreamExtent> streams;
  Checkpoint checkpoint;
  PageId page_limit;  // No page at or above it was written.
  uint64_t free_disk_size = 0;
  CorruptionList corruptions;  // The first known one of each kind. They survive restarts.
  // The highest ReleaseValues::scn that has deleted a segment; durable before the deletion. Pages as of a
  // lower SCN may reference deleted values, so a rewind below it needs a seed.
  Scn deletion_scn;
  // Since storage started: corrupt values and ranges of frames that were read from another site, and those
  // for which that failed.
  uint64_t repair_count = 0;
  uint64_t failed_repair_count = 0;
  // Like deletion_scn, for unused pages. Redo at or below it may change pages that now read as zero, so a
  // copy of the site's pages must not start from a lower checkpoint.
  Scn page_deletion_scn;
  std::vector<RetentionHold> holds;
  bool is_early_shipping_drained = false;  // See DrainEarlyShipping.
  // 0 unless the pages descend from data files that were accepted without their page SCNs, and so may lack
  // commits. Sites with the same identifier lack the same ones.
  uint64_t unchecked_pages_id = 0;
  uint64_t repaired_page_count = 0;  // Since storage started.

  [[nodiscard]] const RetentionHold* find_hold(std::string_view owner) const {
    const auto hold = std::ranges::find(holds, owner, &RetentionHold::owner);
    return hold == holds.end() ? nullptr : &*hold;
  }
};

struct GetStorageStatus {
  static constexpr uint16_t kType = 104;
  using Response = StorageStatus;
};

// Compare-and-swap on `record.revision`. Refuses an older configuration version and another database. If the
// role or the epoch changes, the stream writers are fenced and their writes have ended before the response.
struct UpdateSiteRecord {
  static constexpr uint16_t kType = 105;
  using Response = StorageStatus;
  SiteRecord record;
};

// `token` is the caller's incarnation on a primary, and its token of stream 0 on a standby.
struct SetSiteVerification {
  static constexpr uint16_t kType = 106;
  using Response = EmptyResponse;
  FencingToken token;
  SiteVerification verification;
};

// Returns the tail after every earlier append to the stream, by any writer, has ended. From then on, appends
// that arrive on other connections are refused. While the role is kEmpty, `token` is the record's revision.
struct OpenStream {
  static constexpr uint16_t kType = 110;
  using Response = StreamPosition;
  StreamIndex stream = 0;
  FencingToken token;
  bool reports_durable_vector = false;  // Subscribes this connection to DurableVector until it closes.
};

// `frames` must continue the previous append, which need not be durable yet. Returns the end of `frames`.
// Responses for one stream come in order. After an error the writer opens the stream again.
struct AppendFrames {
  static constexpr uint16_t kType = 111;
  using Response = StreamPosition;
  static constexpr bool kIsBulk = true;
  StreamIndex stream = 0;
  FencingToken token;
  SharedBytes frames;
  bool reports_acceptance = false;  // Requests FramesAccepted.
  bool reports_progress = false;    // Requests AppendProgress.
};

// Sent on the appending connection when the disk has completed a part of the work for an unfinished append.
struct AppendProgress {
  static constexpr uint16_t kType = 118;
};

// Sent on the appending connection before the response to an AppendFrames with reports_acceptance. All frames
// up to `end` are validated, fenced, ordered and have disk space, but need not be durable. Fencing, adoption
// and role changes keep them. Only the death of the storage process loses them, and that ends the epoch.
struct FramesAccepted {
  static constexpr uint16_t kType = 115;
  StreamIndex stream = 0;
  StreamPosition end;
  // The synchronous standby of this protection term may get the frames at once. 0 if they must be durable
  // first.
  uint64_t early_shipping_term = 0;
};

// Sent to a connection after it has opened a stream with reports_durable_vector, and then after each flush.
struct DurableVector {
  static constexpr uint16_t kType = 116;
  Epoch epoch;     // Of the site's record. Within one epoch, no element of `scns` decreases.
  ScnVector scns;  // Per stream, the SCN of the end of the durable frames.
};

struct FrameRange {
  StreamPosition tail;
  SharedBytes frames;  // Whole, durable frames with verified checksums. Empty only at or past the tail.
};

// Reads about `max_size` bytes, and at least one frame, from the frame boundary `offset`. kNotFound if
// recycled.
struct ReadFrames {
  static constexpr uint16_t kType = 112;
  using Response = FrameRange;
  static constexpr bool kIsBulk = true;
  StreamIndex stream = 0;
  RedoOffset offset;
  uint64_t max_size = 0;  // Counts stored bytes, whatever the layout of the response.
  FrameLayout layout = FrameLayout::kStored;
};

struct VerifiedFrames {
  uint64_t size = 0;  // 0 only at or past the tail.
};

// Verifies and repairs the frames that ReadFrames would return in FrameLayout::kStored.
struct VerifyFrames {
  static constexpr uint16_t kType = 145;
  using Response = VerifiedFrames;
  StreamIndex stream = 0;
  RedoOffset offset;
  uint64_t max_size = 0;
};

// Cuts each stream that is longer back to `ends`. Only while the role is kClosed or kEmpty and the record has
// `record_revision`.
struct TruncateStreams {
  static constexpr uint16_t kType = 113;
  using Response = EmptyResponse;
  uint64_t record_revision = 0;
  std::vector<StreamPosition> ends;
};

// What storage puts into the `offsets` and `scn` of a hold.
enum class HoldScope : uint8_t {
  kExplicit,          // Nothing: the sender has set them.
  kRetainedRedo,      // All redo, values and pages that the site still has.
  kCheckpoint,        // The redo after the checkpoint, and the values and pages as of it.
  kCheckpointValues,  // The same without redo.
};

// Adds `hold`, or replaces that of its owner. The response is the status at that instant, and lists the hold.
struct StoreHold {
  static constexpr uint16_t kType = 160;
  using Response = StorageStatus;
  RetentionHold hold;
  HoldScope scope = HoldScope::kExplicit;
  std::optional<DatabaseId> database_id;  // kConflict if the site has another.
};

// Also succeeds if `owner` has no hold.
struct ReleaseHold {
  static constexpr uint16_t kType = 161;
  using Response = EmptyResponse;
  std::string owner;
  std::optional<uint64_t> record_revision;  // kConflict if the site's record has another.
};

struct PageImages {
  SharedBytes pages;  // kPageSize bytes for each of `page_ids`, as stored; the caller validates them.
  std::vector<PageId> page_ids;            // Those of the request, in its order, except for omitted ones.
  std::vector<PageRange> unchanged_pages;  // Omitted because of ReadPages::unchanged_scn.
  std::vector<Scn> unchanged_scns;         // One for each page of `unchanged_pages`.
  // Only for an applier: valid pages whose last write was lost. The redo after the checkpoint changes them.
  Since<7, std::vector<PageId>> outdated_page_ids;
};

struct ReadPages {
  static constexpr uint16_t kType = 120;
  using Response = PageImages;
  static constexpr bool kIsBulk = true;
  std::vector<PageId> page_ids;
  // An applier sends its token: storage may have restarted with an old disk while its lease still holds.
  std::optional<FencingToken> token;
  bool omits_unused_pages = false;  // The extents of idle streams can be most of a data file.
  // With omits_unused_pages and ascending page_ids, also omits the valid pages that are not newer than this.
  Scn unchanged_scn;
  // With unchanged_scn, a page whose recorded SCN is not newer is omitted without being read or validated.
  bool trusts_page_scns = false;
  bool skips_repair = false;  // Two sites with the same corrupt page must not wait for each other.
};

inline constexpr uint64_t kMaxListedPageCount = uint64_t{1} << 16;

struct PageRanges {
  std::vector<PageRange> ranges;  // Ascending and disjoint.
};

// Returns the pages of `range`, which has at most kMaxListedPageCount, except for holes that should be all
// zero.
struct ListStoredPages {
  static constexpr uint16_t kType = 117;
  using Response = PageRanges;
  PageRange range;
};

// `token` is the applier's; while the role is kEmpty it is the record's revision.
struct WritePages {
  static constexpr uint16_t kType = 121;
  using Response = EmptyResponse;
  static constexpr bool kIsBulk = true;
  FencingToken token;
  // False: a crash leaves each page old or new. True: it may tear them, because redo after the checkpoint
  // formats them again.
  bool may_tear = false;
  std::vector<PageId> page_ids;
  SharedBytes pages;  // Each is sealed, or all zero and then stored as a hole.
  // Per page, the lines that may differ from the stored version. Empty: all lines of all pages.
  std::vector<LineMask> changed_lines;
  bool is_urgent = false;  // The sender waits for the write, so storage does not pace it.
  bool is_rewind = false;  // The stored versions may be newer, so a lost write may leave a higher SCN.
};

struct SkippedChange {
  PageId page_id;
  Scn scn;
};

// The applier could not apply `changes`, because it found their pages invalid. Each of these pages reads as
// invalid until it is written again. That is durable before a later WriteCheckpoint is.
struct RecordSkippedChanges {
  static constexpr uint16_t kType = 128;
  using Response = EmptyResponse;
  FencingToken token;
  std::vector<SkippedChange> changes;
};

// Assigns the applier role again, and makes every instance discard its cached pages, because one is outdated.
struct DiscardCachedPages {
  static constexpr uint16_t kType = 138;
  using Response = EmptyResponse;
};

// A change that does not continue the site's version of its page, and so has stopped apply.
struct PageMismatch {
  std::string message;
  Scn record_scn;
  bool has_newer_page = false;  // See ApplierStatus.
};

// `mismatch` counts as corruption until the checkpoint reaches its record, or the role becomes kEmpty.
struct RecordPageMismatch {
  static constexpr uint16_t kType = 127;
  using Response = EmptyResponse;
  FencingToken token;  // The applier's.
  PageMismatch mismatch;
};

// `token` as in WritePages. Page writes of earlier appliers have ended before the response.
struct ReadCheckpoint {
  static constexpr uint16_t kType = 122;
  using Response = Checkpoint;
  FencingToken token;
};

// `token` as in WritePages.
struct WriteCheckpoint {
  static constexpr uint16_t kType = 123;
  using Response = EmptyResponse;
  FencingToken token;
  Checkpoint checkpoint;
  // If not 0: kConflict while the role is kClosed or the site has another epoch. Otherwise a late request
  // could raise page_scn_limit after a role change has compared it with a cut.
  Epoch epoch;
};

// For init, seed and rewind, while the role is kEmpty and the record has `record_revision`: stores
// `checkpoint`, and lets the retained redo of each stream end at `checkpoint.starts`. The redo and values
// before those positions stay, unless `discards_pages` is set.
struct ResetStreams {
  static constexpr uint16_t kType = 124;
  using Response = EmptyResponse;
  uint64_t record_revision = 0;
  Checkpoint checkpoint;
  bool discards_pages = false;
  Scn deletion_scn;  // Raises StorageStatus::deletion_scn. A seed passes the source's from after the copy.
  uint64_t unchecked_pages_id = 0;  // Of the site from which the pages are copied.
};

// Like UpdateSiteRecord for a record with the role kEmpty, followed by the first changes of a seed or rewind,
// so that no interruption of the sender leaves an unchanged site in that role. Storage sets the revision in
// `reset` and the token in `write`.
struct BeginCopy {
  static constexpr uint16_t kType = 107;
  using Response = StorageStatus;
  SiteRecord record;
  std::optional<ResetStreams> reset;
  std::optional<WritePages> write;
};

}  // namespace redoguard
