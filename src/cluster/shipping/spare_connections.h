#pragma once

#include <list>

#include "cluster/shipping/messages.h"

namespace redoguard {

// Idle connections from a synchronous standby's instance to the ingest of another site. After a
// promotion, the first commit would otherwise wait for a handshake of four round trips with a distant site.
class SpareConnections {
 public:
  SpareConnections(EventLoop& loop, const std::string& site, size_t spare_count)
      : loop_(loop), ingest_address_{site, {}, Service::kIngest}, spare_count_(spare_count) {}

  // Opens the missing connections. Call it periodically.
  void open_connections();
  // Returns a client that reaches the ingest, with a spare connection if one has been established. `address`
  // is that of the ingest or of a relay.
  [[nodiscard]] std::unique_ptr<RpcClient> take_client(const Address& address);

 private:
  struct Spare {
    std::unique_ptr<RpcClient> client;
    bool is_established = false;
  };

  EventLoop& loop_;
  const Address ingest_address_;
  const size_t spare_count_;
  std::list<Spare> spares_;
};

}  // namespace redoguard
