#pragma once

// Messages of Service::kPageStorage. Storage keeps the handoff log in memory for the next applier, which can
// then skip most of the redo after the checkpoint. Losing the log costs only time.

#include "common/protocol/storage_messages.h"

namespace redoguard {

// One apply worker owns each aligned group of this many pages, so that it can write them with one request.
inline constexpr uint64_t kGroupPageCount = 32;
inline constexpr uint32_t kHandoffBucketCount = 256;

// The apply worker or the bucket of the handoff log that a page belongs to.
[[nodiscard]] constexpr uint32_t get_partition_index(PageId page_id, uint32_t partition_count) {
  constexpr uint64_t kGoldenRatioMultiplier = 0x9e3779b97f4a7c15;
  return ((page_id.value / kGroupPageCount * kGoldenRatioMultiplier) >> 32) * partition_count >> 32;
}

// A transaction with parts, before which the checkpoint keeps the start of its stream.
struct RetainedTransaction {
  StreamIndex stream = 0;
  StreamPosition start;
  Scn first_scn;
  Scn end_scn;  // Of the final record, or from which the transaction counts as rolled back.
};

// Every page change in (previous_scn, scn] is in the log or in the data files.
struct HandoffSegment {
  Epoch epoch;
  Scn previous_scn;
  Scn scn;                             // At most the durable Checkpoint::page_scn_limit.
  std::vector<StreamPosition> starts;  // As in Checkpoint.
  Scn written_scn;                     // The data files hold every change up to it. At most `scn`.
  PageId page_limit;                   // The log has no change of a page at or above it.
  std::vector<RetainedTransaction> retained_transactions;  // Those whose first part is at most `scn`.

  [[nodiscard]] bool is_successor_of(const HandoffSegment& previous) const {
    return epoch == previous.epoch && previous_scn == previous.scn;
  }
};

// Whether the consecutive segments from `first` to `last` replace the redo from the checkpoint to `last.scn`.
[[nodiscard]] inline bool is_handoff_log_usable(const HandoffSegment& first, const HandoffSegment& last,
                                                Epoch epoch, Scn checkpoint_scn) {
  return last.epoch == epoch && last.scn > checkpoint_scn &&
         first.previous_scn <= std::max(checkpoint_scn, last.written_scn);
}

// Returns the segments, after discarding a log that is not usable; `epoch` 0 discards any log. A
// page write with a token that has not opened the log discards it too, because it may store older versions.
struct OpenHandoffLog {
  static constexpr uint16_t kType = 130;
  using Response = std::vector<HandoffSegment>;
  FencingToken token;
  Epoch epoch;
  Scn checkpoint_scn;
};

struct HandoffPage {
  PageId page_id;
  Scn first_scn;  // The data files hold the page's earlier changes.
  uint32_t changes_size = 0;
  // If the first change combines several, the SCN of the oldest. It then also applies to the versions from
  // that SCN on.
  Scn combined_scn = kMaxScn;
};

struct HandoffChanges {
  std::vector<HandoffPage> pages;  // Only those with changes.
  uint32_t checksum = 0;           // CRC32C of `changes`.
  // A change list for each page. Its first change and a format may combine consecutive changes.
  SharedBytes changes;
};

// Returns the changes in (written_scn, scn] of `page_ids` and of the pages in `bucket`. kNotFound unless the
// log ends at `scn`.
struct ReadHandoffChanges {
  static constexpr uint16_t kType = 131;
  using Response = HandoffChanges;
  FencingToken token;
  Scn written_scn;
  Scn scn;
  std::vector<PageId> page_ids;
  std::optional<uint32_t> bucket;
};

// A notification. A segment that is not the successor of the last one replaces the log.
struct AppendHandoffSegment {
  static constexpr uint16_t kType = 132;
  FencingToken token;
  HandoffSegment segment;
  uint32_t checksum = 0;  // CRC32C of `changes`.
  SharedBytes changes;    // A change list; each page's in SCN order.
};

// A notification. The next OpenHandoffLog discards the log, so that a successor checks all redo after the
// checkpoint.
struct InvalidateHandoffLog {
  static constexpr uint16_t kType = 137;
  FencingToken token;
};

}  // namespace redoguard
