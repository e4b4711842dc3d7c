#pragma once

#include <optional>

#include "common/redo/frame.h"
#include "common/redo/value_reference.h"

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
  // The total size of the frames that were passed whole.
  [[nodiscard]] uint64_t get_checked_size() const { return checked_size_; }

 private:
  struct PartialFrame {
    FrameHeader header;
    uint32_t checksum = 0;
    uint32_t values_checksum = 0;
    Bytes stored_values_checksum;
  };

  [[nodiscard]] bool check_block(ByteSpan block);

  ValuePosition position_;
  uint64_t checked_size_ = 0;
  bool follows_frame_ = false;
  std::optional<PartialFrame> frame_;
};

}  // namespace redoguard
