#include "common/runtime/client_connection.h"

namespace redoguard {

std::unique_ptr<Connection> open_client_connection(EventLoop& loop, const Address& address) {
  return loop.open_connection(address);
}

}  // namespace redoguard
