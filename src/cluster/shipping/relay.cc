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
    if (!pair->ingest && message.type == RedirectRelay::kType) return redirect_site(pair, message);
    if (!pair->ingest) return connect_ingest(pair, message);
    forward_message(pair, *pair->ingest, message);
  };
  pair->shipper->set_handlers({on_message, [this, pair] { erase_pair(pair); }});
}

void Relay::redirect_site(PairIterator pair, const Message& message) {
  const auto request = decode_message<RedirectRelay>(message);
  if (!request) return erase_pair(pair);
  pair->site = request->site;
  pair->receiver = request->receiver;
  close_ingest_connections(request->site);
}

void Relay::close_ingest_connections(const std::string& site) {
  pairs_.remove_if([&](const ConnectionPair& pair) { return pair.ingest && pair.site == site; });
}

void Relay::erase_pair(PairIterator pair) {
  if (pair->receiver) close_ingest_connections(pair->site);
  pairs_.erase(pair);
}

void Relay::connect_ingest(PairIterator pair, const Message& message) {
  const auto request = decode_message<OpenRelay>(message);
  if (message.type != OpenRelay::kType || !request || pair->receiver) return erase_pair(pair);
  pair->site = request->site;
  const auto redirection = std::ranges::find_if(
      pairs_, [&](const ConnectionPair& other) { return other.receiver && other.site == pair->site; });
  const bool is_redirected = redirection != pairs_.end();
  pair->ingest =
      loop_.open_connection(is_redirected ? Address{pair->site, *redirection->receiver, Service::kRelay}
                                          : Address{pair->site, {}, Service::kIngest});
  pair->ingest->set_handlers(
      {[this, pair](const Message& reply) { forward_message(pair, *pair->shipper, reply); },
       [this, pair] { pairs_.erase(pair); }});
  if (is_redirected) pair->ingest->send_message(message);
}

void Relay::forward_message(PairIterator pair, Connection& destination, const Message& message) {
  if (destination.get_queued_size() <= kMaxQueuedSize) return destination.send_message(message);
  pairs_.erase(pair);
}

}  // namespace redoguard
