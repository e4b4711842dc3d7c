#include "cluster/shipping/relay.h"

#include "cluster/shipping/messages.h"

namespace redoguard {
namespace {

constexpr size_t kMaxQueuedSize = 256 * kMebibyte;  // More than a shipper's window allows.

}  // namespace

Relay::Relay(EventLoop& loop)
    : loop_(loop),
      listener_(loop.listen_for_service(Service::kRelay, std::bind_front(&Relay::accept_connection, this))) {}

void Relay::accept_connection(std::unique_ptr<Connection> connection) {
  const auto pair = pairs_.insert(pairs_.end(), {std::move(connection)});
  const auto on_message = [this, pair](const Message& message) {
    if (!pair->ingest) return connect_ingest(pair, message);
    forward_message(pair, *pair->ingest, message);
  };
  pair->shipper->set_handlers({on_message, [this, pair] { pairs_.erase(pair); }});
}

void Relay::connect_ingest(PairIterator pair, const Message& message) {
  const auto request = decode_value<OpenRelay>(message.header);
  if (message.type != OpenRelay::kType || !request) {
    pairs_.erase(pair);
    return;
  }
  pair->ingest = loop_.open_connection({request->site, {}, Service::kIngest});
  pair->ingest->set_handlers(
      {[this, pair](const Message& reply) { forward_message(pair, *pair->shipper, reply); },
       [this, pair] { pairs_.erase(pair); }});
}

void Relay::forward_message(PairIterator pair, Connection& destination, const Message& message) {
  if (destination.get_queued_size() <= kMaxQueuedSize) return destination.send_message(message);
  pairs_.erase(pair);
}

}  // namespace redoguard
