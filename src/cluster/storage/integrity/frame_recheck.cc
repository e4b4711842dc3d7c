#include "cluster/storage/integrity/frame_recheck.h"

namespace redoguard::storage {

Task<> recheck_invalid_frame(SiteStore& store, Corruption frame) {
  CorruptionRegistry& registry = store.get_corruption_registry();
  const StreamIndex stream = frame.frames.stream;
  // The entry may be extended or removed during a read.
  const auto get_end = [&] {
    const Corruption* entry = registry.find_corruption(frame);
    return entry == nullptr ? RedoOffset{} : entry->frames.end;
  };
  for (RedoOffset offset = frame.frames.start;;) {
    offset = std::max(offset, store.get_stream(stream).get_start().offset);
    if (offset >= get_end()) break;
    const ReadFrames request{stream, offset, 1};
    StreamPosition corruption_start;
    const Result<FrameRange> range = co_await store.get_reader(stream).read_frames(request, corruption_start);
    if (!range && range.error().code == ErrorCode::kCorruption && offset < get_end()) {
      Corruption found = make_frame_corruption({stream, corruption_start.offset}, range.error().message);
      found.frames.end = std::max(found.frames.end, get_end());
      co_return registry.move_frame(frame, std::move(found));
    }
    // Recycling or a truncation has interrupted the read.
    if (!range && range.error().code != ErrorCode::kInvalidArgument) continue;
    if (!range || range->frames.empty()) break;
    offset.value += range->frames.size();
  }
  registry.remove_corruption(frame);
}

}  // namespace redoguard::storage
