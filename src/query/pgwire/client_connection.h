#pragma once

#include "query/pgwire/startup.h"

namespace redoguard {

// Serves one client on the current fiber until the connection ends. Throws only FiberStopped. A connection
// with `is_excess` can only cancel a statement.
void serve_connection(ServerState& server, SessionEnvironment& environment, OwnedDescriptor descriptor,
                      const ClientAddress& address, bool is_excess = false);

}  // namespace redoguard
