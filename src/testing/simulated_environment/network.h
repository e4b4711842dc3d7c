#pragma once

#include <map>
#include <set>

#include "common/runtime/runtime.h"
#include "testing/simulated_environment/scheduler.h"

namespace redoguard {

class SimulatedLoop;
class SimulatedProcess;

// Where one process runs. Instance 0 is the storage process.
struct Host {
  std::string site;
  InstanceId instance;

  friend auto operator<=>(const Host&, const Host&) = default;
  [[nodiscard]] std::string get_name() const {
    return instance.value == 0 ? site + ".storage" : fmt::format("{}.{}", site, instance);
  }
};

// A first-in, first-out queue without a size limit, which several links may share.
struct Bottleneck {
  uint64_t bandwidth = 0;  // Bytes per second.
  Duration idle_time{};    // When all queued messages will have been transmitted.
};

// One direction between two hosts.
struct Link {
  Duration delay = 50us;
  Duration extra_delay{};
  uint32_t cut_count = 0;          // While positive, messages wait, as they do in a TCP stream.
  std::set<Service> cut_services;  // Likewise for the connections to these services.
  std::shared_ptr<Bottleneck> bottleneck;
  Duration setup_delay{};  // A new connection delivers nothing for this long, as during a slow TLS handshake.
};

// Ordered, reliable streams between simulated loops.
class Network {
 public:
  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] Link& get_link(const Host& source, const Host& destination) {
    return links_[{source, destination}];
  }
  // Cuts nest: each cut_link needs one heal_link.
  void cut_link(const Host& source, const Host& destination) { ++get_link(source, destination).cut_count; }
  void heal_link(const Host& source, const Host& destination);
  void set_service_cut(const Host& source, const Host& destination, Service service, bool is_cut);
  // The messages in the queue of the link's bottleneck arrive as if they were sent now.
  void remove_bottleneck(Link& link);
  // Closes the connections between two hosts at both ends, and loses their undelivered messages.
  void reset_connections(const Host& first, const Host& second);
  // Delays what some existing connections of `host` carry during the next `duration` until its end. New
  // connections are not affected, so a request can arrive after its own retry.
  void stall_connections(const Host& host, uint64_t percent, Duration duration);
  // The same for what `client` sends on its connections to one service of `server`.
  void stall_service_connections(const Host& client, const Host& server, Service service, Duration duration);

  // `observer` sees each message just before its receiver does. It must not end a process.
  using Observer = std::function<void(const Host& source, const Host& destination, const Message&)>;
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  // A request and its successful response.
  struct Exchange {
    const Host& client;
    const Host& server;
    Duration request_time;  // When the server received the request.
    const Message& request;
    const Message& response;
  };
  // `observer` sees each response to a request of `type` just before the client does. One observer per type.
  void add_exchange_observer(uint16_t type, std::function<void(const Exchange&)> observer);

  [[nodiscard]] std::unique_ptr<Connection> open_connection(SimulatedLoop& loop, const Address& address);
  [[nodiscard]] std::unique_ptr<Listener> listen_for_service(
      SimulatedLoop& loop, Service service, std::function<void(std::unique_ptr<Connection>)> on_accept);
  // Closes the connections and listeners of a process that has ended.
  void close_process(const SimulatedProcess& process);

 private:
  struct Packet;
  struct Endpoint;
  struct Stream;
  struct Acceptor;
  class SimulatedConnection;
  class SimulatedListener;
  using StreamPointer = std::shared_ptr<Stream>;

  void resume_senders(const Link& link);
  // `side` is the index of the sending endpoint.
  void transmit_packet(const StreamPointer& stream, int side, Packet packet);
  void schedule_delivery(const StreamPointer& stream, int side);
  void deliver_packets(const StreamPointer& stream, int side);
  void accept_stream(const StreamPointer& stream);
  void receive_packet(const StreamPointer& stream, int side, const Packet& packet);
  void observe_exchange(Stream& stream, int side, const Packet& packet);
  void close_endpoint(const StreamPointer& stream, int side);
  std::vector<StreamPointer> list_streams();

  Scheduler& scheduler_;
  std::map<std::pair<Host, Host>, Link> links_;
  std::vector<Observer> observers_;
  std::map<uint16_t, std::function<void(const Exchange&)>> exchange_observers_;
  std::map<Address, std::shared_ptr<Acceptor>> acceptors_;
  std::vector<std::weak_ptr<Stream>> streams_;
  size_t live_stream_count_ = 0;  // At the last pruning of `streams_`.
  std::map<const Link*, std::vector<std::pair<StreamPointer, int>>> blocked_senders_;
};

}  // namespace redoguard
