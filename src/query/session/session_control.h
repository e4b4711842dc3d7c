#pragma once

// pg_stat_activity, pg_cancel_backend and pg_terminate_backend. A role that is no administrator has access
// only to its own sessions. Functions wait for other instances, append warnings, and throw sql::SqlError.

#include "query/session/session_context.h"
#include "query/session/site_sessions.h"

namespace redoguard {

[[nodiscard]] std::vector<sql::InstanceSessions> list_visible_sessions(SessionContext& context,
                                                                       const sql::ActingRole& role);
// Returns false if no session has `process_id`.
[[nodiscard]] bool send_session_signal(SessionContext& context, const sql::ActingRole& role,
                                       int32_t process_id, sql::SessionSignal signal);

}  // namespace redoguard
