#pragma once

#include "common/runtime/client_connection.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// Connections that are established before anything waits for them. The next RpcClient of the loop that
// connects to one of their addresses takes that connection. A loop has at most one such object.
class PreparedConnections {
 public:
  // A connection is closed when it has had no request for this long, so none is taken without recent use.
  static constexpr Duration kMaxIdleDuration = 2s;

  explicit PreparedConnections(EventLoop& loop);
  ~PreparedConnections();
  PreparedConnections(const PreparedConnections&) = delete;
  PreparedConnections& operator=(const PreparedConnections&) = delete;

  // Sends `request` on the connection to `address`, which it opens if necessary. `callback` does not run if
  // the connection is taken or closed by this object first.
  template <typename Request>
  void send_request(const Address& address, const Request& request,
                    std::function<void(Result<typename Request::Response>)> callback) {
    get_client(address).send_request(request, kConnectionSetupTimeout, std::move(callback));
  }
  void close_connection(const Address& address) { entries_.erase(address); }
  // nullptr if there is none.
  [[nodiscard]] std::unique_ptr<Connection> take_connection(const Address& address);

 private:
  struct Entry {
    std::unique_ptr<RpcClient> client;
    std::unique_ptr<Timer> idle_timer;
  };

  RpcClient& get_client(const Address& address);

  EventLoop& loop_;
  std::map<Address, Entry> entries_;
};

}  // namespace redoguard
