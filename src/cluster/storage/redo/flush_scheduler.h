#pragma once

#include "cluster/storage/redo/redo_stream.h"

namespace redoguard::storage {

// Decides when accepted frames are written. No commit waits for an asynchronous standby, so such a site
// collects larger groups, which cost its disk and its cores less.
class FlushScheduler {
 public:
  FlushScheduler(const RedoContext& context, std::deque<RedoStream>& streams)
      : context_(context), streams_(streams), timer_(context.loop.create_timer([this] { start_writes(); })) {}

  void schedule_writes();

 private:
  void start_writes();

  const RedoContext& context_;
  std::deque<RedoStream>& streams_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard::storage
