#pragma once

#include "cluster/storage/control_record.h"
#include "cluster/storage/redo_stream.h"

namespace redoguard::storage {

// Decides how much redo before the checkpoint the streams retain for other sites.
class RedoRetention {
 public:
  RedoRetention(const StorageSettings& settings, std::deque<RedoStream>& streams)
      : settings_(settings), streams_(streams) {}

  // No other site needs the redo of `stream` before `offset`.
  void set_released_offset(StreamIndex stream, RedoOffset offset) { released_offsets_[stream] = offset; }
  // Returns whether the start of any stream moved. The caller stores the new starts before it recycles the
  // segments before them. `missing_size` is the disk space that the site must regain.
  bool advance_starts(const ControlRecord& control, uint64_t missing_size);

 private:
  const StorageSettings& settings_;
  std::deque<RedoStream>& streams_;
  std::array<RedoOffset, kMaxStreamCount> released_offsets_{};
};

}  // namespace redoguard::storage
