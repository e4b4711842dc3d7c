#pragma once

#include <list>

#include "cluster/shipping/messages.h"

namespace redoguard {

// Idle connections from a synchronous standby's instance to the ingests of the other sites. After a
// promotion, the first commit would otherwise wait for a handshake of four round trips with a distant site.
class SpareConnections {
 public:
  explicit SpareConnections(EventLoop& loop) : loop_(loop) {}

  // Opens the missing connections of one route to each other site. Call it periodically.
  void open_connections(const InstanceIdentity& identity);
  // Returns a client of `address`, with a spare connection if one has been established.
  [[nodiscard]] std::unique_ptr<RpcClient> take_client(const Address& address);

 private:
  struct Spare {
    Address address;
    std::unique_ptr<RpcClient> client;
    bool is_established = false;
  };

  EventLoop& loop_;
  std::list<Spare> spares_;
  TimePoint next_open_time_;
};

}  // namespace redoguard
