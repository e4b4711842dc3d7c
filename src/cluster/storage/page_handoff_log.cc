#include "cluster/storage/page_handoff_log.h"

namespace redoguard::storage {
namespace {

// A smaller payload is a slice that retains a whole receive buffer.
constexpr size_t kMinRetainedPayloadSize = 256 * kKibibyte;

uint64_t get_memory_size(const HandoffSegment& segment) {
  return sizeof(segment) + segment.starts.size() * sizeof(StreamPosition) + segment.changes.size();
}

}  // namespace

uint32_t PageHandoffLog::open_log(Epoch epoch, Scn checkpoint_scn) {
  is_open_ = true;
  if (!segments_.empty() &&
      !is_handoff_log_usable(segments_.front(), segments_.back(), epoch, checkpoint_scn))
    discard_segments();
  return segments_.size();
}

void PageHandoffLog::discard_unless_open() {
  if (!is_open_) discard_segments();
}

void PageHandoffLog::discard_segments() {
  segments_.clear();
  size_ = 0;
}

Result<HandoffSegment> PageHandoffLog::read_segment(uint32_t index) const {
  if (index < segments_.size()) return segments_[index];
  return make_error(ErrorCode::kNotFound, "no such handoff segment: index={} segment_count={}", index,
                    segments_.size());
}

void PageHandoffLog::append_segment(HandoffSegment segment) {
  if (!segments_.empty() && !segment.is_successor_of(segments_.back())) discard_segments();
  if (segment.changes.size() < kMinRetainedPayloadSize)
    segment.changes = SharedBytes(Bytes(segment.changes.get_span()));
  size_ += get_memory_size(segment);
  const Scn written_scn = segment.written_scn;
  segments_.push_back(std::move(segment));
  while (size_ > max_size_ || (segments_.size() > 1 && segments_.front().scn <= written_scn)) {
    size_ -= get_memory_size(segments_.front());
    segments_.pop_front();
  }
}

}  // namespace redoguard::storage
