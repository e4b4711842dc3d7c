#pragma once

#include <optional>

#include "common/redo/frame.h"
#include "common/redo/value_reference.h"

namespace redoguard {

// Consecutive frames of one epoch with valid checksums.
struct IntactFrames {
  StreamRange range;
  Epoch epoch;
};

// Verifies the frames in stored segments, which may begin and end inside a frame.
class SegmentChecker {
 public:
  // `bytes` are aligned to kFrameAlignment. Returns false if a frame that ends in them is corrupt. A frame
  // whose beginning was not passed is skipped.
  [[nodiscard]] bool check_bytes(const ValuePosition& position, ByteSpan bytes);
  // The start of the frame whose end has not been passed yet, or the end of the passed bytes.
  [[nodiscard]] ValuePosition get_unchecked_start() const {
    return {position_.stream, frame_ ? frame_->header.offset : position_.offset};
  }
  // Ascending. Only frames that were passed whole count.
  [[nodiscard]] const std::vector<IntactFrames>& get_intact_frames() const { return intact_frames_; }

 private:
  struct PartialFrame {
    FrameHeader header;
    uint32_t checksum = 0;
    uint32_t values_checksum = 0;
    Bytes stored_values_checksum;
  };

  [[nodiscard]] bool check_block(ByteSpan block);

  ValuePosition position_;
  std::vector<IntactFrames> intact_frames_;
  bool follows_frame_ = false;
  std::optional<PartialFrame> frame_;
};

}  // namespace redoguard
