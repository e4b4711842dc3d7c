#include "cluster/shipping/frame_assembler.h"

#include <utility>

namespace redoguard {
namespace {

// More than a shipper's window allows. The shipper's timeout repairs a dropped chunk.
constexpr uint64_t kMaxStoredSize = 512 * kMebibyte;

// The size of the frame that begins with `bytes` at `offset`. If they are too few to tell, or no frame begins
// there, it is the size of a header, so that invalid bytes are refused without waiting for more.
uint64_t get_frame_size(ByteSpan bytes, RedoOffset offset) {
  if (bytes.size() < sizeof(FrameHeader)) return sizeof(FrameHeader);
  const auto header = load_unaligned<FrameHeader>(bytes.data());
  return header.offset == offset ? header.get_frame_size() : sizeof(FrameHeader);
}

}  // namespace

void FrameAssembler::add_chunk(RedoOffset offset, SharedBytes bytes) {
  if (bytes.empty() || (offset > received_offset_ && stored_size_ > kMaxStoredSize)) return;
  SharedBytes& stored = chunks_[offset];
  if (stored.size() >= bytes.size()) return;
  stored_size_ += bytes.size() - stored.size();
  stored = std::move(bytes);
}

SharedBytes FrameAssembler::take_frames() {
  for (SharedBytes bytes = take_next_chunk(); !bytes.empty(); bytes = take_next_chunk()) {
    const size_t whole_size = incomplete_frame_.empty() ? measure_whole_frames(bytes.get_span()) : 0;
    const size_t used_size = whole_size > 0 ? whole_size : extend_incomplete_frame(bytes.get_span());
    received_offset_.value += used_size;
    add_chunk(received_offset_, bytes.get_slice(used_size));
    if (whole_size > 0) return bytes.get_slice(0, whole_size);
    if (incomplete_frame_.size() == get_incomplete_frame_size())
      return SharedBytes(std::exchange(incomplete_frame_, {}));
  }
  return {};
}

SharedBytes FrameAssembler::take_next_chunk() {
  while (!chunks_.empty() && chunks_.begin()->first <= received_offset_) {
    const auto chunk = chunks_.extract(chunks_.begin());
    stored_size_ -= chunk.mapped().size();
    const uint64_t duplicate_size = received_offset_.value - chunk.key().value;
    if (duplicate_size < chunk.mapped().size()) return chunk.mapped().get_slice(duplicate_size);
  }
  return {};
}

size_t FrameAssembler::measure_whole_frames(ByteSpan bytes) const {
  size_t size = 0;
  while (true) {
    const uint64_t frame_size = get_frame_size(bytes.substr(size), {received_offset_.value + size});
    if (size + frame_size > bytes.size()) return size;
    size += frame_size;
  }
}

size_t FrameAssembler::extend_incomplete_frame(ByteSpan bytes) {
  if (incomplete_frame_.empty()) incomplete_offset_ = received_offset_;
  const uint64_t frame_size = get_incomplete_frame_size();
  bytes = bytes.substr(0, frame_size - incomplete_frame_.size());
  incomplete_frame_.reserve(frame_size);
  incomplete_frame_.append(bytes);
  return bytes.size();
}

uint64_t FrameAssembler::get_incomplete_frame_size() const {
  return get_frame_size(incomplete_frame_, incomplete_offset_);
}

std::optional<FrameHeader> FrameAssembler::find_incomplete_header() const {
  if (incomplete_frame_.size() < sizeof(FrameHeader)) return std::nullopt;
  return load_unaligned<FrameHeader>(incomplete_frame_.data());
}

}  // namespace redoguard
