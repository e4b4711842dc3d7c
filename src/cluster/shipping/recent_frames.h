#pragma once

#include <algorithm>
#include <deque>

#include "cluster/shipping/stream_appender.h"

namespace redoguard {

// The newest frames of one stream, kept so that shippers need not read them from storage.
class RecentFrames {
 public:
  explicit RecentFrames(RedoOffset durable_tail) : durable_tail_(durable_tail) {}

  // No shipper gets the batch before one of the next two calls covers it.
  void add_batch(const FrameBatch& batch) { batches_.push_back(batch); }
  void set_durable_tail(RedoOffset tail) { durable_tail_ = tail; }
  void release_early(RedoOffset end, uint64_t early_shipping_term) {
    if (early_shipping_term == 0) return;
    early_end_ = std::max(early_end_, end);
    early_shipping_term_ = early_shipping_term;
  }

  // Drops the durable frames before `needed_offset`, and further old ones until at most `max_size` durable
  // bytes remain. Storage could not supply the others.
  void trim_batches(RedoOffset needed_offset, uint64_t max_size) {
    while (!batches_.empty() && batches_.front().end.offset <= durable_tail_ &&
           (batches_.front().end.offset <= needed_offset ||
            durable_tail_.value - batches_.front().offset.value > max_size)) {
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

  [[nodiscard]] RedoOffset get_durable_tail() const { return durable_tail_; }
  // No standby holds more of this history.
  [[nodiscard]] RedoOffset get_released_end() const { return std::max(durable_tail_, early_end_); }
  // For a standby that acknowledges with `early_shipping_term`.
  [[nodiscard]] RedoOffset get_shipping_limit(uint64_t early_shipping_term) const {
    return early_shipping_term == early_shipping_term_ ? get_released_end() : durable_tail_;
  }

 private:
  std::deque<FrameBatch> batches_;
  RedoOffset durable_tail_;
  RedoOffset early_end_;
  uint64_t early_shipping_term_ = 0;
};

}  // namespace redoguard
