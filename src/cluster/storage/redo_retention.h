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
  // segments before them.
  bool advance_starts(const ControlRecord& control, bool is_disk_full);

 private:
  const StorageSettings& settings_;
  std::deque<RedoStream>& streams_;
  std::array<RedoOffset, kMaxStreamCount> released_offsets_{};
};

}  // namespace redoguard::storage
