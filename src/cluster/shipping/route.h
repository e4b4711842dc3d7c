#pragma once

#include "cluster/shipping/chunk_sender.h"
#include "cluster/shipping/messages.h"
#include "cluster/shipping/settings.h"

namespace redoguard {

// The connections of one path to a standby's ingest. Redo has connections of its own, so that no probe or
// report waits behind it. Only a close loses messages.
class Route {
 public:
  struct Callbacks {
    std::function<void(TimePoint send_time)> on_probe_reply;
    std::function<void(const Acknowledgement&)> on_acknowledgement;
    std::function<void()> on_data_close;
  };

  // `address` is the standby's ingest, or a relay.
  Route(EventLoop& loop, SiteConnections& connections, Address address, const ShippingSettings& settings,
        Callbacks callbacks);

  // Also opens the control connection, and replaces a silent one.
  void send_probe(bool requests_acknowledgements);
  void send_report(const ShipperReport& report);
  void send_chunk(RedoChunk chunk);
  // Saves the first chunks the time of a handshake.
  void open_data_connections();
  void close_data_connections() { data_.reset(); }

  [[nodiscard]] uint64_t get_route_id() const { return route_id_; }
  [[nodiscard]] const Address& get_address() const { return address_; }
  // Whether the control connection has answered a probe.
  [[nodiscard]] bool is_established() const { return is_established_; }

 private:
  void open_control_connection();

  EventLoop& loop_;
  SiteConnections& connections_;
  Address address_;
  const ShippingSettings& settings_;
  Callbacks callbacks_;
  uint64_t route_id_;
  std::unique_ptr<RpcClient> control_;
  bool is_established_ = false;
  std::optional<TimePoint> silence_start_time_;
  TimePoint next_connect_time_;
  std::optional<ChunkSender::Channel> data_;
};

}  // namespace redoguard
