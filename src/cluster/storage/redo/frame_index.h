#pragma once

#include "cluster/storage/redo/frame_scanner.h"
#include "cluster/storage/redo/verified_read.h"

namespace redoguard::storage {

// The headers of a stream's newest frames. With them, a read without values needs only the records from the
// disk, which are about a tenth of the bytes.
class FrameIndex {
 public:
  explicit FrameIndex(uint64_t max_size) : max_entry_count_(max_size / sizeof(Entry)) {}

  // `frames` are valid and continue the indexed ones.
  void add_frames(ByteSpan frames);
  void remove_frames_before(RedoOffset offset);
  void clear_frames() { entries_.clear(); }

  // Like FrameScanner::read_valid_frames with FrameLayout::kWithoutValues. Empty if no indexed frame begins
  // at `offset`, or if the records of any frame are corrupt.
  Task<ValidFrames> read_frames(BlockSource source, RedoOffset offset, RedoOffset limit,
                                uint64_t max_size) const;

 private:
  // Also the whole frame without values if it has no records.
  struct Entry {
    FrameHeader header;
    uint32_t values_checksum;
  };

  size_t max_entry_count_;
  std::deque<Entry> entries_;
};

}  // namespace redoguard::storage
