#include "cluster/storage/redo/frame_index.h"

namespace redoguard::storage {

void FrameIndex::add_frames(ByteSpan frames) {
  while (!frames.empty()) {
    const Frame frame = take_frame(frames);
    entries_.push_back(
        {frame.header,
         frame.values.empty() ? 0 : load_unaligned<uint32_t>(frame.values.data() - sizeof(uint32_t))});
    if (entries_.size() > max_entry_count_) entries_.pop_front();
  }
}

void FrameIndex::remove_frames_before(RedoOffset offset) {
  while (!entries_.empty() && entries_.front().header.offset < offset) entries_.pop_front();
}

Task<ValidFrames> FrameIndex::read_frames(BlockSource source, RedoOffset offset, RedoOffset limit,
                                          uint64_t max_size) const {
  const auto first =
      std::ranges::lower_bound(entries_, offset, {}, [](const Entry& entry) { return entry.header.offset; });
  if (first == entries_.end() || first->header.offset != offset) co_return ValidFrames{};
  StreamPosition end;
  uint64_t output_size = 0;
  auto last = first;
  for (; last != entries_.end(); ++last) {
    const StreamPosition frame_end = last->header.get_end_position();
    if (frame_end.offset > limit || (last != first && frame_end.offset.value - offset.value > max_size))
      break;
    end = frame_end;
    output_size += last->header.get_frame_size(FrameLayout::kWithoutValues);
  }
  const auto buffer = std::make_shared_for_overwrite<char[]>(output_size);
  std::vector<VerifiedRead> reads;
  char* destination = buffer.get();
  for (auto entry = first; entry != last; ++entry) {
    const FrameHeader& header = entry->header;
    const uint64_t size = header.get_frame_size(FrameLayout::kWithoutValues);
    // The frame's checksum covers exactly the bytes that follow it in this layout.
    constexpr uint64_t kChecksumSize = sizeof(header.checksum);
    get_object_bytes(*entry).copy(destination, header.records_size == 0 ? size : kChecksumSize);
    if (header.records_size != 0) {
      const ValuePosition position{header.stream, {header.offset.value + kChecksumSize}};
      reads.push_back({{position, static_cast<uint32_t>(size - kChecksumSize), header.checksum},
                       destination + kChecksumSize});
    }
    destination += size;
  }
  const std::vector<VerifiedRead> failed_reads = co_await execute_reads(std::move(source), std::move(reads));
  if (!failed_reads.empty()) co_return ValidFrames{};
  co_return ValidFrames{{buffer, {buffer.get(), output_size}}, end};
}

}  // namespace redoguard::storage
