#include "common/runtime/prepared_connections.h"

namespace redoguard {
namespace {

// The client that takes a connection ignores the responses to these requests, because its own count from 1.
constexpr uint64_t kFirstRequestId = uint64_t{1} << 62;

}  // namespace

PreparedConnections::PreparedConnections(EventLoop& loop) : loop_(loop) {
  loop_.set_prepared_connections(this);
}

PreparedConnections::~PreparedConnections() { loop_.set_prepared_connections(nullptr); }

RpcClient& PreparedConnections::get_client(const Address& address) {
  Entry& entry = entries_[address];
  if (!entry.client) {
    entry.client = std::make_unique<RpcClient>(loop_, address, kFirstRequestId);
    entry.idle_timer = loop_.create_timer([this, address] { close_connection(Address(address)); });
  }
  entry.idle_timer->start_after(kMaxIdleDuration);
  return *entry.client;
}

std::unique_ptr<Connection> PreparedConnections::take_connection(const Address& address) {
  const auto entry = entries_.find(address);
  if (entry == entries_.end() || !entry->second.client->has_connection()) return nullptr;
  std::unique_ptr<Connection> connection = std::move(*entry->second.client).release_connection();
  entries_.erase(entry);
  return connection;
}

}  // namespace redoguard
