#include "cluster/storage/redo/recent_values.h"

#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

// Copying more would delay the appends of all streams.
constexpr size_t kMaxCopiedSize = 4 * kMebibyte;

}  // namespace

void RecentValues::append_frames(RedoOffset offset, ByteSpan frames) {
  const std::lock_guard lock(mutex_);
  if (offset != end_) start_ = offset;
  end_.value = offset.value + frames.size();
  if (offset >= fill_limit_ || frames.size() > std::min(capacity_, kMaxCopiedSize)) {
    start_ = end_;
    return;
  }
  if (!buffer_) buffer_ = std::make_unique_for_overwrite<char[]>(capacity_);
  const size_t index = offset.value % capacity_;
  frames.remove_prefix(frames.copy(&buffer_[index], capacity_ - index));
  frames.copy(buffer_.get(), frames.size());
  start_.value = end_.value - std::min(end_.value - start_.value, capacity_);
}

bool RecentValues::copy_value(const VerifiedRead& read) {
  const StreamRange range = read.get_range();
  const size_t size = read.reference.size;
  {
    const std::lock_guard lock(mutex_);
    if (range.start.value + capacity_ >= end_.value) fill_limit_.value = end_.value + capacity_;
    if (!buffer_ || range.start < start_ || range.end > end_ || size > kMaxCopiedSize) return false;
    const ByteSpan buffer(buffer_.get(), capacity_);
    const size_t first_size = buffer.copy(read.destination, size, range.start.value % capacity_);
    buffer.copy(read.destination + first_size, size - first_size);
  }
  return compute_crc32c({read.destination, size}) == read.reference.checksum;
}

}  // namespace redoguard::storage
