#pragma once

#include "query/pgwire/startup.h"

namespace redoguard {

// Serves one client on the current fiber until the connection ends. Throws only FiberStopped.
void serve_connection(ServerState& server, SessionEnvironment& environment, OwnedDescriptor descriptor,
                      const ClientAddress& address);

}  // namespace redoguard
