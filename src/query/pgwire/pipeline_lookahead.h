#pragma once

#include "common/base/time.h"
#include "query/pgwire/message_reader.h"

namespace redoguard {

// Finds out whether a client has sent another transaction without waiting for the current one.
class PipelineLookahead {
 public:
  explicit PipelineLookahead(MessageReader& reader) : reader_(reader) {}

  // Whether the unread input is a Sync if `needs_sync`, and then a complete round trip that executes a
  // statement. With `is_expected` it waits for a fraction of a commit's latency. Invalidates the last
  // message.
  [[nodiscard]] bool has_next_request(bool needs_sync, bool is_expected);
  // Called when the client gets responses.
  void reset_wait_time() { wait_time_ = {}; }

 private:
  bool wait_for_input();

  MessageReader& reader_;
  Duration wait_time_{};
};

}  // namespace redoguard
