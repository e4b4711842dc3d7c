#pragma once

#include <list>

#include "common/runtime/runtime.h"

namespace redoguard {

// Service::kRelay: joins each accepted connection to a new one to a standby's ingest, for a shipper whose own
// link is late or down. It closes both when one closes, so it loses no message unnoticed. It needs no role.
class Relay {
 public:
  explicit Relay(EventLoop& loop);

 private:
  struct ConnectionPair {
    std::unique_ptr<Connection> shipper;
    std::unique_ptr<Connection> ingest;
  };
  using PairIterator = std::list<ConnectionPair>::iterator;

  void accept_connection(std::unique_ptr<Connection> connection);
  void connect_ingest(PairIterator pair, const Message& message);
  void forward_message(PairIterator pair, Connection& destination, const Message& message);

  EventLoop& loop_;
  std::list<ConnectionPair> pairs_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace redoguard
