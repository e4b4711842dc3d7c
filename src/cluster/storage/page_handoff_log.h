#pragma once

#include <deque>

#include "common/protocol/handoff_messages.h"

namespace redoguard::storage {

// The newest consecutive segments of the handoff log, in memory. Callers check the fencing token.
class PageHandoffLog {
 public:
  explicit PageHandoffLog(uint64_t max_size) : max_size_(max_size) {}

  // Returns the number of segments.
  uint32_t open_log(Epoch epoch, Scn checkpoint_scn);
  // The page writer has changed.
  void close_log() { is_open_ = false; }
  void discard_unless_open();
  [[nodiscard]] Result<HandoffSegment> read_segment(uint32_t index) const;
  void append_segment(HandoffSegment segment);

 private:
  void discard_segments();

  const uint64_t max_size_;
  std::deque<HandoffSegment> segments_;
  uint64_t size_ = 0;
  bool is_open_ = false;
};

}  // namespace redoguard::storage
