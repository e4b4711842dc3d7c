#include "testing/simulated_environment/network.h"

#include <deque>

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/runtime/rpc.h"
#include "testing/simulated_environment/simulated_process.h"

namespace redoguard {
namespace {

constexpr int kClient = 0;
constexpr int kServer = 1;
constexpr size_t kSocketBufferSize = 128 * kKibibyte;
constexpr size_t kPartialReadSize = 64 * kKibibyte;

}  // namespace

struct Network::Packet {
  enum class Kind : uint8_t { kOpen, kMessage, kClose } kind;
  uint16_t type = 0;
  uint64_t request_id = 0;
  Bytes header;
  SharedBytes payload;
  Duration arrival_time{};
  // Behind a bottleneck, when the next kPartialReadSize bytes arrive, and how long they take.
  Duration next_read_time = Duration::max();
  Duration read_interval{};

  [[nodiscard]] size_t get_size() const { return header.size() + payload.size(); }
  [[nodiscard]] Message get_message() const { return {type, request_id, header, payload}; }
};

struct Network::Endpoint {
  Host host;
  const Link* link = nullptr;     // Towards the peer.
  SimulatedLoop* loop = nullptr;  // nullptr on a server that has not accepted.
  std::shared_ptr<Connection::Handlers> handlers;
  bool is_closed = false;
  std::vector<Packet> unsent_packets;
  std::deque<Packet> packets_in_flight;
  size_t undelivered_size = 0;
  bool is_delivery_pending = false;
  Duration stall_end_time{};
  uint64_t read_count = 0;  // Of parts of messages.
};

struct Network::Stream {
  Address address;
  std::array<Endpoint, 2> endpoints;
  std::map<uint64_t, Packet> observed_requests;  // Unanswered, by request_id.
};

struct Network::Acceptor {
  SimulatedLoop* loop;
  std::function<void(std::unique_ptr<Connection>)> on_accept;
  bool is_listening = true;
};

class Network::SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(Network& network, StreamPointer stream, int side)
      : network_(network), stream_(std::move(stream)), side_(side), endpoint_(stream_->endpoints[side]) {}
  ~SimulatedConnection() override {
    network_.close_endpoint(stream_, side_);
    endpoint_.handlers.reset();
  }

  void set_handlers(Handlers handlers) override {
    endpoint_.handlers = std::make_shared<Handlers>(std::move(handlers));
  }

  void send_message(Message message) override {
    if (endpoint_.is_closed) return;
    if (endpoint_.unsent_packets.empty()) {
      endpoint_.loop->defer_output([&network = network_, stream = stream_, side = side_] {
        std::vector<Packet>& packets = stream->endpoints[side].unsent_packets;
        for (Packet& packet : packets) network.transmit_packet(stream, side, std::move(packet));
        packets.clear();
      });
    }
    endpoint_.unsent_packets.push_back({Packet::Kind::kMessage, message.type, message.request_id,
                                        Bytes(message.header), std::move(message.payload)});
    endpoint_.undelivered_size += endpoint_.unsent_packets.back().get_size();
  }

  [[nodiscard]] size_t get_queued_size() const override {
    return endpoint_.undelivered_size - std::min(endpoint_.undelivered_size, kSocketBufferSize);
  }

  [[nodiscard]] uint64_t get_read_count() const override {
    Endpoint& sender = stream_->endpoints[1 - side_];
    const Duration now = network_.scheduler_.get_time();
    if (sender.packets_in_flight.empty() || now < sender.stall_end_time || sender.link->cut_count != 0 ||
        sender.link->cut_services.contains(stream_->address.service))
      return endpoint_.read_count;
    if (Packet& packet = sender.packets_in_flight.front(); packet.next_read_time <= now) {
      packet.next_read_time = now + packet.read_interval;
      ++endpoint_.read_count;
    }
    return endpoint_.read_count;
  }

 private:
  Network& network_;
  StreamPointer stream_;
  int side_;
  Endpoint& endpoint_;
};

class Network::SimulatedListener final : public Listener {
 public:
  explicit SimulatedListener(std::shared_ptr<Acceptor> acceptor) : acceptor_(std::move(acceptor)) {}
  ~SimulatedListener() override { acceptor_->is_listening = false; }

 private:
  std::shared_ptr<Acceptor> acceptor_;
};

void Network::heal_link(const Host& source, const Host& destination) {
  Link& link = get_link(source, destination);
  REDOGUARD_CHECK(link.cut_count > 0, "source={} destination={}", source.get_name(), destination.get_name());
  if (--link.cut_count == 0) resume_senders(link);
}

void Network::set_service_cut(const Host& source, const Host& destination, Service service, bool is_cut) {
  Link& link = get_link(source, destination);
  if (is_cut) {
    link.cut_services.insert(service);
    return;
  }
  link.cut_services.erase(service);
  resume_senders(link);
}

void Network::resume_senders(const Link& link) {
  for (const auto& [stream, side] : std::exchange(blocked_senders_[&link], {})) {
    // Each stream resumes at its own retransmission timeout.
    scheduler_.schedule_after(link.delay + scheduler_.draw_duration(0ms, 30ms),
                              [this, stream = stream, side = side] { deliver_packets(stream, side); });
  }
}

void Network::remove_bottleneck(Link& link) {
  link.bottleneck.reset();
  for (const StreamPointer& stream : list_streams()) {
    for (const int side : {kClient, kServer}) {
      Endpoint& sender = stream->endpoints[side];
      if (sender.link != &link || sender.packets_in_flight.empty()) continue;
      const Duration max_time =
          std::max(scheduler_.get_time() + link.delay + link.extra_delay, sender.stall_end_time);
      const bool is_delivery_late = sender.packets_in_flight.front().arrival_time > max_time;
      for (Packet& packet : sender.packets_in_flight)
        packet.arrival_time = std::min(packet.arrival_time, max_time);
      if (is_delivery_late) schedule_delivery(stream, side);
    }
  }
}

void Network::add_exchange_observer(uint16_t type, std::function<void(const Exchange&)> observer) {
  const bool is_new = exchange_observers_.emplace(type, std::move(observer)).second;
  REDOGUARD_CHECK(is_new, "type={} has an exchange observer already", type);
}

void Network::reset_connections(const Host& first, const Host& second) {
  for (const StreamPointer& stream : list_streams()) {
    if (std::minmax(stream->endpoints[0].host, stream->endpoints[1].host) != std::minmax(first, second))
      continue;
    for (const int side : {kClient, kServer}) {
      stream->endpoints[side].packets_in_flight.clear();
      transmit_packet(stream, side, {Packet::Kind::kClose});
    }
  }
}

void Network::stall_connections(const Host& host, uint64_t percent, Duration duration) {
  for (const StreamPointer& stream : list_streams()) {
    const auto& [client, server] = stream->endpoints;
    if ((client.host == host) == (server.host == host) || !scheduler_.draw_percent(percent)) continue;
    stream->endpoints[scheduler_.draw_below(2)].stall_end_time = scheduler_.get_time() + duration;
  }
}

void Network::stall_service_connections(const Host& client, const Host& server, Service service,
                                        Duration duration) {
  for (const StreamPointer& stream : list_streams()) {
    if (stream->endpoints[kClient].host == client &&
        stream->address == Address{server.site, server.instance, service})
      stream->endpoints[kClient].stall_end_time = scheduler_.get_time() + duration;
  }
}

std::unique_ptr<Connection> Network::open_connection(SimulatedLoop& loop, const Address& address) {
  const Host& client = loop.get_process().get_host();
  const Host server{address.site, address.instance};
  auto stream = std::make_shared<Stream>();
  stream->address = address;
  stream->endpoints = {Endpoint{client, &get_link(client, server), &loop},
                       Endpoint{server, &get_link(server, client)}};
  Endpoint& sender = stream->endpoints[kClient];
  sender.stall_end_time = scheduler_.get_time() + sender.link->setup_delay;
  if (streams_.size() > 2 * live_stream_count_ + 64) live_stream_count_ = list_streams().size();
  streams_.push_back(stream);
  transmit_packet(stream, kClient, {Packet::Kind::kOpen});
  return std::make_unique<SimulatedConnection>(*this, std::move(stream), kClient);
}

std::unique_ptr<Listener> Network::listen_for_service(
    SimulatedLoop& loop, Service service, std::function<void(std::unique_ptr<Connection>)> on_accept) {
  const Host& host = loop.get_process().get_host();
  std::shared_ptr<Acceptor>& acceptor = acceptors_[{host.site, host.instance, service}];
  REDOGUARD_CHECK(!acceptor || !acceptor->is_listening, "address in use: host={} service={}", host.get_name(),
                  static_cast<int>(service));
  acceptor = std::make_shared<Acceptor>(Acceptor{&loop, std::move(on_accept)});
  return std::make_unique<SimulatedListener>(acceptor);
}

void Network::close_process(const SimulatedProcess& process) {
  for (const auto& [address, acceptor] : acceptors_) {
    if (&acceptor->loop->get_process() == &process) acceptor->is_listening = false;
  }
  for (const StreamPointer& stream : list_streams()) {
    for (const int side : {kClient, kServer}) {
      const SimulatedLoop* loop = stream->endpoints[side].loop;
      if (loop != nullptr && &loop->get_process() == &process) close_endpoint(stream, side);
    }
  }
}

void Network::transmit_packet(const StreamPointer& stream, int side, Packet packet) {
  Endpoint& sender = stream->endpoints[side];
  Duration delay = sender.link->delay + sender.link->extra_delay;
  if (Bottleneck* bottleneck = sender.link->bottleneck.get()) {
    const Duration start_time = std::max(bottleneck->idle_time, scheduler_.get_time());
    bottleneck->idle_time = start_time + Duration(packet.get_size() * std::nano::den / bottleneck->bandwidth);
    if (packet.get_size() > kPartialReadSize) {
      packet.read_interval = Duration(kPartialReadSize * std::nano::den / bottleneck->bandwidth);
      packet.next_read_time = start_time + delay + packet.read_interval;
    }
    delay += bottleneck->idle_time - scheduler_.get_time();
  }
  packet.arrival_time =
      scheduler_.get_time() + delay + scheduler_.draw_duration(0us, 50us + sender.link->delay / 10);
  packet.arrival_time = std::max(packet.arrival_time, sender.stall_end_time);
  sender.packets_in_flight.push_back(std::move(packet));
  if (!sender.is_delivery_pending) schedule_delivery(stream, side);
}

void Network::schedule_delivery(const StreamPointer& stream, int side) {
  Endpoint& sender = stream->endpoints[side];
  sender.is_delivery_pending = !sender.packets_in_flight.empty();
  if (!sender.is_delivery_pending) return;
  scheduler_.schedule_after(sender.packets_in_flight.front().arrival_time - scheduler_.get_time(),
                            [this, stream, side] { deliver_packets(stream, side); });
}

void Network::deliver_packets(const StreamPointer& stream, int side) {
  Endpoint& sender = stream->endpoints[side];
  const Endpoint& receiver = stream->endpoints[1 - side];
  if (sender.link->cut_count != 0 || sender.link->cut_services.contains(stream->address.service)) {
    blocked_senders_[sender.link].emplace_back(stream, side);
    return;
  }
  std::vector<Packet> packets;
  while (!sender.packets_in_flight.empty() &&
         sender.packets_in_flight.front().arrival_time <= scheduler_.get_time()) {
    packets.push_back(std::move(sender.packets_in_flight.front()));
    sender.packets_in_flight.pop_front();
    sender.undelivered_size -= packets.back().get_size();
  }
  schedule_delivery(stream, side);
  if (!packets.empty() && packets.front().kind == Packet::Kind::kOpen) accept_stream(stream);
  if (packets.empty() || receiver.loop == nullptr || receiver.is_closed) return;
  receiver.loop->deliver_task([this, stream, side, packets = std::move(packets)] {
    for (const Packet& packet : packets) receive_packet(stream, 1 - side, packet);
  });
}

void Network::accept_stream(const StreamPointer& stream) {
  const auto found = acceptors_.find(stream->address);
  if (found == acceptors_.end() || !found->second->is_listening) return close_endpoint(stream, kServer);
  stream->endpoints[kServer].loop = found->second->loop;
  found->second->loop->post_task([this, stream, acceptor = found->second] {
    auto connection = std::make_unique<SimulatedConnection>(*this, stream, kServer);
    if (acceptor->is_listening) acceptor->on_accept(std::move(connection));
  });
}

// Here `side` is the receiving endpoint.
void Network::receive_packet(const StreamPointer& stream, int side, const Packet& packet) {
  const std::shared_ptr<Connection::Handlers> handlers = stream->endpoints[side].handlers;
  if (stream->endpoints[side].is_closed || packet.kind == Packet::Kind::kOpen) return;
  REDOGUARD_CHECK(handlers != nullptr, "set_handlers was not called: host={}",
                  stream->endpoints[side].host.get_name());
  if (packet.kind == Packet::Kind::kClose) {
    close_endpoint(stream, side);
    if (handlers->on_close) handlers->on_close();
    return;
  }
  scheduler_.record_trace(compute_crc32c(packet.header, packet.type) + packet.payload.size());
  const Message message = packet.get_message();
  if (packet.request_id != 0) observe_exchange(*stream, side, packet);
  for (const Observer& observer : observers_) {
    observer(stream->endpoints[1 - side].host, stream->endpoints[side].host, message);
  }
  handlers->on_message(message);
}

void Network::observe_exchange(Stream& stream, int side, const Packet& packet) {
  if (side == kServer) {
    if (exchange_observers_.contains(packet.type))
      (stream.observed_requests[packet.request_id] = packet).arrival_time = scheduler_.get_time();
    return;
  }
  const auto entry = stream.observed_requests.extract(packet.request_id);
  if (!entry || packet.type != kResponseMessageType) return;
  const Packet& request = entry.mapped();
  exchange_observers_.at(request.type)({stream.endpoints[kClient].host, stream.endpoints[kServer].host,
                                        request.arrival_time, request.get_message(), packet.get_message()});
}

void Network::close_endpoint(const StreamPointer& stream, int side) {
  Endpoint& endpoint = stream->endpoints[side];
  if (std::exchange(endpoint.is_closed, true)) return;
  endpoint.unsent_packets.clear();
  transmit_packet(stream, side, {Packet::Kind::kClose});
}

std::vector<Network::StreamPointer> Network::list_streams() {
  std::erase_if(streams_, [](const std::weak_ptr<Stream>& stream) { return stream.expired(); });
  return {streams_.begin(), streams_.end()};
}

}  // namespace redoguard
