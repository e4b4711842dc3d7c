#pragma once

#include "testing/simulation/history.h"

namespace redoguard {

// Runs `query` on `engine` the way a session does. `callback` runs on `loop` with the snapshot and the
// result, once they may go to a client, or with an error. It is dropped if the process of `loop` ends.
void start_snapshot_query(Engine& engine, EventLoop& loop, SqlReader reader, Query query,
                          std::function<void(Result<CompletedRead>)> callback);

}  // namespace redoguard
