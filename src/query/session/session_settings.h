#pragma once

#include <functional>
#include <vector>

#include "query/sql/functions/execution_context.h"

namespace redoguard {

class SiteSessions;

struct SessionSettings {
  // The instance's identifier; see sql::ExecutionContext::origin.
  uint8_t origin = 0;
  // Called on a session thread. The callback must run exactly once, on any thread.
  std::function<void(std::function<void(std::vector<sql::ReplicationRow>)>)> fetch_replication_rows;
  // Without it, sessions can be neither listed nor signalled by SQL.
  SiteSessions* site_sessions = nullptr;
  Duration slow_transaction_threshold = 1s;
  // A transaction loses its row locks if it is idle for this long while another one waits for them.
  Duration row_lock_idle_timeout = 10s;
  // The statements, parameters and COPY data of one transaction; past it the answer is 54000.
  uint64_t max_program_size = 2 * kGibibyte;
  // The rows of one portal that cannot be produced on demand; past it the answer is 54000.
  uint64_t max_buffered_result_size = 64 * kMebibyte;
};

}  // namespace redoguard
