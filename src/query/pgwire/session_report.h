#pragma once

#include "query/pgwire/startup.h"
#include "query/session/session.h"

namespace redoguard {

// The row of pg_stat_activity for `session`. Call it on the session's thread.
[[nodiscard]] sql::SessionDescription make_session_description(Session& session, const ClientAddress& address,
                                                               WallTime login_time);

}  // namespace redoguard
