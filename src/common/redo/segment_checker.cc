#include "common/redo/segment_checker.h"

#include <utility>

#include "common/base/checksum.h"

namespace redoguard {

bool SegmentChecker::check_bytes(const ValuePosition& position, ByteSpan bytes) {
  if (std::exchange(position_, position) != position) {
    follows_frame_ = false;
    frame_.reset();
  }
  bool is_intact = true;
  for (; !bytes.empty(); bytes.remove_prefix(kFrameAlignment)) {
    is_intact = check_block(bytes.substr(0, kFrameAlignment)) && is_intact;
    position_.offset.value += kFrameAlignment;
  }
  return is_intact;
}

bool SegmentChecker::check_block(ByteSpan block) {
  if (!frame_) {
    const auto header = load_unaligned<FrameHeader>(block.data());
    if (ValuePosition{header.stream, header.offset} != position_)
      return !std::exchange(follows_frame_, false);
    frame_ = PartialFrame{header};
  }
  const FrameHeader header = frame_->header;
  const uint64_t block_start = position_.offset.value - header.offset.value;
  const uint64_t block_end = block_start + block.size();
  // The part of the block between two offsets in the frame.
  const auto get_part = [&](uint64_t start, uint64_t end) {
    start = std::clamp(start, block_start, block_end);
    return block.substr(start - block_start, std::clamp(end, start, block_end) - start);
  };
  const uint64_t values_start = header.get_frame_size(FrameLayout::kWithoutValues);
  frame_->checksum = compute_crc32c(get_part(sizeof(header.checksum), values_start), frame_->checksum);
  frame_->stored_values_checksum += get_part(values_start - sizeof(uint32_t), values_start);
  frame_->values_checksum =
      compute_crc32c(get_part(values_start, values_start + header.values_size), frame_->values_checksum);
  if (block_end < header.get_frame_size()) return true;
  const PartialFrame frame = *std::exchange(frame_, std::nullopt);
  follows_frame_ = true;
  if (frame.checksum != header.checksum ||
      (header.values_size != 0 && frame.stored_values_checksum != get_object_bytes(frame.values_checksum)))
    return false;
  if (intact_frames_.empty() || intact_frames_.back().range.stream != header.stream ||
      intact_frames_.back().range.end != header.offset || intact_frames_.back().epoch != header.epoch)
    intact_frames_.push_back({{header.stream, header.offset}, header.epoch});
  intact_frames_.back().range.end = header.get_end_position().offset;
  return true;
}

}  // namespace redoguard
