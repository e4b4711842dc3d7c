#pragma once

#include <list>

#include "common/runtime/runtime.h"

namespace redoguard {

// Service::kRelay: joins each accepted connection to a new one to a standby's ingest, for a shipper whose own
// link is late or down. It closes both when one closes, so it loses no message unnoticed. It needs no role.
// While the shipper of its own instance goes through that standby's receiver, so do its connections.
class Relay {
 public:
  explicit Relay(EventLoop& loop);

 private:
  struct ConnectionPair {
    std::unique_ptr<Connection> shipper;
    std::unique_ptr<Connection> ingest;  // nullptr before the first message, and for a RedirectRelay.
    std::string site;
    std::optional<InstanceId> receiver;  // Of a RedirectRelay.
  };
  using PairIterator = std::list<ConnectionPair>::iterator;

  void accept_connection(std::unique_ptr<Connection> connection);
  void redirect_site(PairIterator pair, const Message& message);
  // Their shippers connect again.
  void close_ingest_connections(const std::string& site);
  void erase_pair(PairIterator pair);
  void connect_ingest(PairIterator pair, const Message& message);
  void forward_message(PairIterator pair, Connection& destination, const Message& message);

  EventLoop& loop_;
  std::list<ConnectionPair> pairs_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace redoguard
