#pragma once

#include <deque>

#include "common/protocol/handoff_messages.h"
#include "common/redo/change_list.h"

namespace redoguard::storage {

// The newest consecutive segments of the handoff log, in memory and indexed by page, so that a successor
// reads only what it needs next. Callers check the fencing token.
class PageHandoffLog {
 public:
  explicit PageHandoffLog(uint64_t max_size) : max_size_(max_size) {}

  std::vector<HandoffSegment> open_log(Epoch epoch, Scn checkpoint_scn);
  // The page writer has changed.
  void close_log() { is_open_ = false; }
  void invalidate_log() { is_invalid_ = true; }
  void discard_unless_open();
  [[nodiscard]] Result<HandoffChanges> read_changes(const ReadHandoffChanges& request) const;
  void append_segment(const AppendHandoffSegment& message);

 private:
  struct PageEntry {
    // A change list of up to two chains without gaps: one that continues a stored version, and one that
    // starts with a format. Only the first change of a chain can stand for several.
    Bytes changes;
    Scn first_scn;  // Of the oldest change for which the list stands.
    Scn last_scn;
    Scn combined_scn = kMaxScn;  // See HandoffPage.
    Scn format_scn = kMaxScn;    // Of the oldest format for which the second chain stands.
    uint32_t last_chain_size = 0;

    // Returns the changes after `written_scn`, which is below `last_scn`, and a lower bound of their SCNs.
    [[nodiscard]] std::pair<ByteSpan, Scn> get_unwritten_changes(Scn written_scn) const;
    [[nodiscard]] Scn get_combined_scn(ByteSpan suffix) const {
      return suffix.size() == changes.size() ? combined_scn : kMaxScn;
    }
  };
  using Bucket = absl::flat_hash_map<PageId, PageEntry>;

  // These return false if a change continues an outdated version of its page.
  bool add_changes(ByteSpan changes);
  bool add_change(const ListedChange& listed);
  void drop_written_changes(uint32_t bucket_count);
  void discard_segments();

  const uint64_t max_size_;
  std::deque<HandoffSegment> segments_;
  std::array<Bucket, kHandoffBucketCount> buckets_;
  uint32_t next_pruned_bucket_ = 0;
  uint64_t size_ = 0;  // Of the entries.
  bool is_open_ = false;
  bool is_invalid_ = false;
};

}  // namespace redoguard::storage
