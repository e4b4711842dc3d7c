#pragma once

#include <algorithm>
#include <deque>

#include "cluster/shipping/stream_appender.h"

namespace redoguard {

// The newest durable frames of one stream, kept so that shippers need not read them from storage.
class RecentFrames {
 public:
  explicit RecentFrames(RedoOffset tail) : tail_(tail) {}

  void add_batch(const FrameBatch& batch) {
    batches_.push_back(batch);
    tail_ = batch.end.offset;
  }

  // Drops the frames before `needed_offset`, and further old ones until at most `max_size` bytes remain.
  void trim_batches(RedoOffset needed_offset, uint64_t max_size) {
    while (!batches_.empty() && (batches_.front().end.offset <= needed_offset ||
                                 tail_.value - batches_.front().offset.value > max_size)) {
      batches_.pop_front();
    }
  }

  // Returns the rest of the batch that contains `offset`, or nothing if it is not in memory.
  [[nodiscard]] SharedBytes find_frames(RedoOffset offset) const {
    const auto batch =
        std::partition_point(batches_.begin(), batches_.end(),
                             [offset](const FrameBatch& batch) { return batch.end.offset <= offset; });
    if (batch == batches_.end() || batch->offset > offset) return {};
    return batch->frames.get_slice(offset.value - batch->offset.value);
  }

  [[nodiscard]] RedoOffset get_tail() const { return tail_; }

 private:
  std::deque<FrameBatch> batches_;
  RedoOffset tail_;
};

}  // namespace redoguard
