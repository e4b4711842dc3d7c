#include "query/session/session_context.h"

#include "common/base/reused_buffer.h"
#include "query/program/backend_messages.h"
#include "query/session/errors.h"

namespace redoguard {
namespace {

// As in PostgreSQL, a short statement completes although its client closes without reading the response.
constexpr Duration kDisconnectionDelay = 100ms;

}  // namespace

SessionContext::SessionContext(SessionEnvironment& session_environment, SessionClient& session_client,
                               SessionIdentity session_identity)
    : environment(session_environment),
      client(session_client),
      identity(std::move(session_identity)),
      variables(identity.user_name, identity.is_read_only_user),
      is_on_standby(identity.access.mode == AccessMode::kReadOnly) {}

bool SessionContext::refresh_access() {
  const Engine::Access access = environment.engine.get_access();
  branch = access.branch.value_or(branch);
  if (access.mode != AccessMode::kUnavailable) is_on_standby = access.mode == AccessMode::kReadOnly;
  return access.generation == identity.access.generation;
}

void SessionContext::check_user() const {
  if (is_terminated)
    terminate_session(sqlstate::kAdminShutdown, "terminating connection due to administrator command");
  if (!identity.is_revoked()) return;
  terminate_session(sqlstate::kAdminShutdown,
                    R"(terminating connection because user "{}" was removed or demoted)", identity.user_name);
}

void SessionContext::check_access() {
  check_user();
  if (!refresh_access()) {
    terminate_session(sqlstate::kAdminShutdown,
                      "terminating connection because the role or history of this site has changed");
  }
}

void SessionContext::start_timer(Duration timeout, Duration extension, TimePoint max_deadline) {
  max_deadline = std::min(max_deadline, retry_deadline_);
  statement_deadline_ =
      timeout == 0s ? max_deadline : std::min(TimePoint::clock::now() + timeout + extension, max_deadline);
}

const char* SessionContext::find_cancellation_reason() {
  if (client.has_cancel_request()) return "canceling statement due to user request";
  if (identity.is_revoked()) return "canceling statement because the user was removed or demoted";
  if (disconnection_deadline_ == kNoDeadline && client.is_disconnected())
    disconnection_deadline_ = TimePoint::clock::now() + kDisconnectionDelay;
  if (get_deadline() == kNoDeadline || TimePoint::clock::now() < get_deadline()) return nullptr;
  return get_deadline() == statement_deadline_
             ? kTimeoutReason
             : "canceling statement because the client has closed the connection";
}

TimePoint SessionContext::check_for_cancellation() {
  check_user();
  if (const char* reason = find_cancellation_reason()) throw sql::SqlError(sqlstate::kQueryCanceled, reason);
  return renew_locks ? std::min(get_deadline(), renew_locks()) : get_deadline();
}

void SessionContext::yield_to_other_sessions() {
  Fiber::get_current().yield_after_time_slice();
  check_for_cancellation();
}

void SessionContext::hold_output(bool is_whole_transaction) {
  flush_threshold = kMaxProgramOutputSize;
  may_discard_rows = is_whole_transaction;
}

void SessionContext::stop_holding_output() {
  if (has_discarded_rows) terminate_session(sqlstate::kInternalError, "the output lacks discarded rows");
  flush_threshold = kFlushThreshold;
  may_discard_rows = false;
}

void SessionContext::flush_output() {
  stop_holding_output();
  client.send_bytes(output);
  clear_buffer(output, 4 * kFlushThreshold);
  held_output_charge_.release_memory();
  completed_output_size = 0;
  ++flush_count;
}

void SessionContext::append_warning(std::string_view code, std::string_view message) {
  if (variables.get_text("client_min_messages") == "error") return;
  append_report(Severity::kWarning, sql::SqlError(code, std::string(message)), output);
}

}  // namespace redoguard
