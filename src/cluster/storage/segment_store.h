#pragma once

#include <absl/container/btree_map.h>

#include "cluster/storage/disk_client.h"

namespace redoguard::storage {

// The segment files of all streams. Segment n of a stream holds its bytes from n * segment_size, with no
// header. A segment before its stream's start is a spare, which any stream reuses by renaming it: the stale
// frames in it name another offset or stream, so they are never valid.
class SegmentStore {
 public:
  explicit SegmentStore(DiskClient& disk) : disk_(disk) {}

  void load_segments(const std::vector<DiskFile>& files, uint64_t segment_size);
  [[nodiscard]] uint64_t get_segment_size() const { return segment_size_; }
  [[nodiscard]] uint64_t get_segment_end(RedoOffset offset) const {
    return round_up(offset.value + 1, segment_size_);
  }
  [[nodiscard]] uint64_t get_spare_size() const { return spares_.size() * segment_size_; }
  // The end of the stream's last segment, or 0.
  [[nodiscard]] RedoOffset get_files_end(StreamIndex stream) const;

  // Reserves the space of the segment that holds `offset`. Returns false if the disk is full.
  Task<bool> prepare_segment(StreamIndex stream, RedoOffset offset);
  // The range lies in one prepared segment.
  Future<bool> write_range(StreamIndex stream, RedoOffset offset, SharedBytes data);
  // Bytes of absent segments are zero.
  Task<SharedBytes> read_range(StreamIndex stream, RedoOffset offset, uint64_t size);
  Task<> sync_range(StreamIndex stream, RedoOffset start, RedoOffset end);

  // Makes spares of the segments that end at or before `start`, which the control record must hold already.
  void release_segments(StreamIndex stream, RedoOffset start);
  // Removes one spare if all of them together exceed `max_spare_size`.
  Task<> remove_spare(uint64_t max_spare_size);
  // Destroys every byte of the stream from `end` on.
  Task<> erase_from(StreamIndex stream, RedoOffset end);
  // Removes the spares too, because the stream may write their offsets again with another history.
  Task<> erase_stream(StreamIndex stream);

 private:
  [[nodiscard]] std::string get_file_name(StreamIndex stream, RedoOffset offset) const;

  DiskClient& disk_;
  uint64_t segment_size_ = 0;
  std::array<absl::btree_map<RedoOffset, DiskFile>, kMaxStreamCount> segments_;  // By first offset.
  std::vector<DiskFile> spares_;
};

}  // namespace redoguard::storage
