#pragma once

#include <vector>

#include "cluster/shipping/messages.h"

namespace redoguard {

// The SCN that a standby's watermark must reach before the standby protects commits in a protection term.
// The writer of each stream reports its clock after it has adopted the term. Everything that was acknowledged
// without this standby is at or below the highest report. One of the writers must hold the write lease: a
// deposed primary would otherwise verify a standby that has returned with an old disk.
class Barrier {
 public:
  Barrier(uint64_t protection_term, StreamIndex stream_count)
      : protection_term_(protection_term), clocks_(stream_count, kMaxScn) {}

  void record_state(StreamIndex stream, const ShipperState& state) {
    if (state.protection_term != protection_term_) return;
    // The lowest report counts: a clock can include a record that a crash then loses.
    clocks_[stream] = std::min(clocks_[stream], state.clock);
    has_leased_writer_ = has_leased_writer_ || state.holds_write_lease;
  }
  // kMaxScn until every stream and a writer with the lease have reported.
  [[nodiscard]] Scn get_scn() const {
    return has_leased_writer_ ? *std::ranges::max_element(clocks_) : kMaxScn;
  }
  [[nodiscard]] uint64_t get_protection_term() const { return protection_term_; }

 private:
  uint64_t protection_term_;
  std::vector<Scn> clocks_;
  bool has_leased_writer_ = false;
};

}  // namespace redoguard
