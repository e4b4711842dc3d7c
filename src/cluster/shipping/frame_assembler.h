#pragma once

#include <map>
#include <optional>

#include "common/redo/frame.h"

namespace redoguard {

// Turns chunks of one stream into whole frames. Chunks may arrive in any order, overlap, and end inside a
// frame. Only a frame that spans chunks is copied.
class FrameAssembler {
 public:
  // `offset` is a frame boundary.
  explicit FrameAssembler(RedoOffset offset = {}) : received_offset_(offset) {}

  void add_chunk(RedoOffset offset, SharedBytes bytes);
  // Returns the next frames, or nothing until one is complete. The caller validates them, and replaces the
  // assembler if they are invalid. Call it after each add_chunk until it returns nothing.
  [[nodiscard]] SharedBytes take_frames();

  [[nodiscard]] RedoOffset get_received_offset() const { return received_offset_; }
  // The bytes that wait behind a gap.
  [[nodiscard]] uint64_t get_reordered_size() const { return stored_size_; }
  [[nodiscard]] std::optional<FrameHeader> find_incomplete_header() const;

 private:
  // Removes and returns the stored bytes that begin at received_offset_.
  [[nodiscard]] SharedBytes take_next_chunk();
  // Each returns how many bytes of `bytes` it has used.
  [[nodiscard]] size_t measure_whole_frames(ByteSpan bytes) const;
  size_t extend_incomplete_frame(ByteSpan bytes);
  [[nodiscard]] uint64_t get_incomplete_frame_size() const;

  RedoOffset received_offset_;
  std::map<RedoOffset, SharedBytes> chunks_;
  uint64_t stored_size_ = 0;  // Of chunks_.
  RedoOffset incomplete_offset_;
  Bytes incomplete_frame_;
};

}  // namespace redoguard
