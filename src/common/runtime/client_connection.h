#pragma once

#include "common/runtime/runtime.h"

namespace redoguard {

// A connection whose handshake takes longer is closed.
inline constexpr Duration kConnectionSetupTimeout = 10s;

// The connection of an RpcClient. It has its own translation unit, which redoguard_faulty replaces at link
// time.
[[nodiscard]] std::unique_ptr<Connection> open_client_connection(EventLoop& loop, const Address& address);

}  // namespace redoguard
