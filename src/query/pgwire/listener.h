#pragma once

#include "common/base/result.h"
#include "query/pgwire/startup.h"

namespace redoguard {

struct ListeningSocket {
  OwnedDescriptor descriptor;
  uint16_t port = 0;
};

struct AcceptedClient {
  OwnedDescriptor descriptor;
  ClientAddress address;
};

[[nodiscard]] Result<ListeningSocket> open_listening_socket(const std::string& host, uint16_t port);
// Does not wait; nullopt if no client is waiting. The new socket is non-blocking.
[[nodiscard]] Result<std::optional<AcceptedClient>> accept_client(int listening_descriptor);

}  // namespace redoguard
