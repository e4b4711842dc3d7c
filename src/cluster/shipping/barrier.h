#pragma once

#include <optional>
#include <vector>

#include "common/base/identifiers.h"

namespace redoguard {

// The SCN that a standby's watermark must reach before the standby protects commits in a protection term.
// The writer of each stream reports its clock after it has adopted the term. Everything that was acknowledged
// without this standby is at or below the highest report.
class Barrier {
 public:
  Barrier(uint64_t protection_term, StreamIndex stream_count)
      : protection_term_(protection_term), clocks_(stream_count, kMaxScn) {}

  void record_clock(uint64_t protection_term, StreamIndex stream, Scn clock) {
    // The lowest report counts: a clock can include a record that a crash then loses.
    if (protection_term == protection_term_) clocks_[stream] = std::min(clocks_[stream], clock);
  }
  // kMaxScn until every stream has reported.
  [[nodiscard]] Scn get_scn() const { return *std::ranges::max_element(clocks_); }
  [[nodiscard]] uint64_t get_protection_term() const { return protection_term_; }

 private:
  uint64_t protection_term_;
  std::vector<Scn> clocks_;
};

}  // namespace redoguard
