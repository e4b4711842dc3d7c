#pragma once

#include <optional>

#include "common/protocol/value_messages.h"
#include "common/redo/frame.h"

namespace redoguard {

// Verifies the frames in stored segments, which may begin and end inside a frame.
class SegmentChecker {
 public:
  // `bytes` are aligned to kFrameAlignment. Returns false if a frame that ends in them is damaged. A frame
  // whose beginning was not passed is skipped.
  [[nodiscard]] bool check_bytes(const ValuePosition& position, ByteSpan bytes);
  // The start of the frame whose end has not been passed yet, or the end of the passed bytes.
  [[nodiscard]] ValuePosition get_unchecked_start() const {
    return {position_.stream, frame_ ? frame_->header.offset : position_.offset};
  }
  // The frames that were passed whole.
  [[nodiscard]] const std::vector<StreamRange>& get_checked_ranges() const { return checked_ranges_; }

 private:
  struct PartialFrame {
    FrameHeader header;
    uint32_t checksum = 0;
    uint32_t values_checksum = 0;
    Bytes stored_values_checksum;
  };

  [[nodiscard]] bool check_block(ByteSpan block);

  ValuePosition position_;
  std::vector<StreamRange> checked_ranges_;
  bool follows_frame_ = false;
  std::optional<PartialFrame> frame_;
};

}  // namespace redoguard
