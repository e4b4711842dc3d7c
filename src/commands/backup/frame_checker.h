#pragma once

#include <optional>

#include "common/redo/frame.h"
#include "common/redo/value_reference.h"

namespace redoguard::backup {

// Verifies the frames in stored segments, which may begin and end inside a frame.
class FrameChecker {
 public:
  // `bytes` are aligned to kFrameAlignment. Returns false if a frame that ends in them is damaged. A frame
  // whose beginning was not passed is skipped.
  [[nodiscard]] bool check_bytes(const ValuePosition& position, ByteSpan bytes);

 private:
  struct PartialFrame {
    FrameHeader header;
    uint32_t checksum = 0;
    uint32_t values_checksum = 0;
    Bytes stored_values_checksum;
  };

  [[nodiscard]] bool check_block(ByteSpan block);

  ValuePosition position_;
  bool follows_frame_ = false;
  std::optional<PartialFrame> frame_;
};

}  // namespace redoguard::backup
