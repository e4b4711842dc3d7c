#pragma once

#include "cluster/storage/redo/redo_context.h"

namespace redoguard::storage {

struct ValidFrames {
  SharedBytes frames;
  StreamPosition end;
};

// Finds the valid frames in the stored bytes of one stream. With FrameLayout::kWithoutValues it ignores the
// values, so a corrupt value does not stop apply.
class FrameScanner {
 public:
  // Returns `size` bytes at an offset, or none.
  using RangeReader = std::function<Task<SharedBytes>(RedoOffset, uint64_t size)>;

  // Reads the site's own segments.
  FrameScanner(const RedoContext& context, StreamIndex stream, FrameLayout layout);
  FrameScanner(const RedoContext& context, StreamIndex stream, FrameLayout layout, RangeReader read_range)
      : context_(context), stream_(stream), layout_(layout), read_range_(std::move(read_range)) {}

  // The valid frames that begin at `offset` and end by `limit`; empty if the first one is invalid.
  Task<ValidFrames> read_valid_frames(RedoOffset offset, RedoOffset limit, uint64_t max_size) const;
  // The same, but also empty if they do not continue the checksum chain of `start`.
  Task<ValidFrames> read_next_frames(StreamPosition start, RedoOffset limit, uint64_t max_size) const;
  // Follows the checksum chain from `start` until it breaks or reaches `target`.
  Task<StreamPosition> scan_frames(StreamPosition start, RedoOffset target, RedoOffset limit) const;

 private:
  [[nodiscard]] ValidFrames remove_dropped_frames(const ValidFrames& valid) const;

  const RedoContext& context_;
  StreamIndex stream_;
  FrameLayout layout_;
  RangeReader read_range_;
};

}  // namespace redoguard::storage
