#pragma once

#include "platform/io/service_registry.h"

namespace redoguard {

// A connection from `loop` to a service of the same process. It uses no socket and copies no payload.
[[nodiscard]] std::unique_ptr<Connection> open_local_connection(LoopThread& loop, ServiceRegistry& registry,
                                                                Service service);

}  // namespace redoguard
