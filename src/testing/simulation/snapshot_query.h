#pragma once

#include "testing/simulation/history.h"

namespace redoguard {

struct QueryHooks {
  // Gets the step that follows the opening of the snapshot, and calls it at once or later.
  std::function<void(std::function<void()>)> delay_statements;
  // Runs before the query fails because the snapshot with this SCN lacks pages.
  std::function<void(Scn)> check_deleted_pages;
};

// Runs `query` on `engine` the way a session does. `callback` runs on `loop` with the snapshot and the
// result, once they may go to a client, or with an error. It is dropped if the process of `loop` ends.
void start_snapshot_query(Engine& engine, EventLoop& loop, SqlReader reader, Query query, QueryHooks hooks,
                          std::function<void(Result<CompletedRead>)> callback);

}  // namespace redoguard
