#pragma once

#include "cluster/storage/control_record.h"
#include "cluster/storage/redo_thread.h"

namespace redoguard::storage {

// Decides how much redo before the checkpoint the threads retain for other sites.
class RedoRetention {
 public:
  RedoRetention(const StorageSettings& settings, std::deque<RedoThread>& threads)
      : settings_(settings), threads_(threads) {}

  // No other site needs the redo of `thread` before `offset`.
  void set_released_offset(ThreadIndex thread, RedoOffset offset) { released_offsets_[thread] = offset; }
  // Returns whether the start of any thread moved. The caller stores the new starts before it recycles the
  // segments before them.
  bool advance_starts(const ControlRecord& control, bool is_disk_full);

 private:
  const StorageSettings& settings_;
  std::deque<RedoThread>& threads_;
  std::array<RedoOffset, kMaxThreadCount> released_offsets_{};
};

}  // namespace redoguard::storage
