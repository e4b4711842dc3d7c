#pragma once

#include "common/redo/change_list.h"

namespace redoguard {

// One shard's part of a handoff segment.
struct HandoffPart {
  Scn previous_scn;  // Changes up to this SCN may be missing.
  Bytes changes;
};

// The changes of one shard that belong in the handoff log and were not sent yet, in SCN order.
class HandoffBuffer {
 public:
  // Changes up to `start_scn` are ignored. Beyond `max_size` the buffer drops its content, which leaves a gap
  // in the log.
  HandoffBuffer(Scn start_scn, uint64_t max_size) : start_scn_(start_scn), max_size_(max_size) {}

  void add_change(Scn scn, const PageChange& change) {
    if (scn <= start_scn_) return;
    const size_t previous_size = changes_.size();
    append_listed_change(changes_, scn, change);
    total_size_ += changes_.size() - previous_size;
    last_scn_ = scn;
    if (changes_.size() <= max_size_) return;
    Bytes().swap(changes_);
    start_scn_ = scn;
  }

  // Removes the changes up to `scn`, all of which were added.
  [[nodiscard]] HandoffPart take_changes(Scn scn) {
    ByteSpan later_changes = changes_;
    while (!later_changes.empty() && load_unaligned<Scn>(later_changes.data()) <= scn)
      take_listed_change(later_changes);
    const size_t size = changes_.size() - later_changes.size();
    HandoffPart part{start_scn_, changes_.substr(0, size)};
    changes_.erase(0, size);
    start_scn_ = std::max(start_scn_, scn);
    return part;
  }

  // Leaves a gap in the log.
  void discard_changes() {
    changes_.clear();
    start_scn_ = std::max(start_scn_, last_scn_);
  }

  // Of all changes that were ever added.
  [[nodiscard]] uint64_t get_total_size() const { return total_size_; }

 private:
  Scn start_scn_;
  Scn last_scn_;
  const uint64_t max_size_;
  Bytes changes_;
  uint64_t total_size_ = 0;
};

}  // namespace redoguard
