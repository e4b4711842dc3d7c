#pragma once

#include <map>

#include "cluster/shipping/recent_frames.h"
#include "cluster/shipping/route_selector.h"
#include "cluster/shipping/standby_link.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

// The writer, as its shippers see it.
class ShipperHost {
 public:
  virtual ~ShipperHost() = default;
  [[nodiscard]] virtual ShipperState get_shipper_state(const std::string& site) const = 0;
  // Only acknowledgements of the own database, epoch and history arrive here.
  virtual void process_acknowledgement(const std::string& site, const Acknowledgement& acknowledgement) = 0;
  // nullptr if `instance` is not a member.
  [[nodiscard]] virtual RpcClient* find_peer_client(InstanceId instance) = 0;
};

// Ships the streams that one primary instance writes to one standby, from wherever its receiver reports that
// they end: from memory, or from storage after an outage or an adoption. It also relays for peers.
class Shipper {
 public:
  Shipper(EventLoop& loop, const InstanceIdentity& identity, const SiteTopology& standby,
          const ShippingSettings& settings, ShipperHost& host);

  // `frames` must stay valid until remove_stream.
  void add_stream(StreamIndex stream, const RecentFrames& frames);
  void remove_stream(StreamIndex stream) { cursors_.erase(stream); }
  void ship_stream(StreamIndex stream);
  // Call it every few milliseconds.
  void maintain_link(std::span<const PeerLinkDelay> peer_delays);

  void relay_frames(RelayFrames request);
  void process_relayed_acknowledgement(const RelayedAcknowledgement& relayed);

  // The offset before which this standby needs no frame of `stream` from memory.
  [[nodiscard]] RedoOffset get_needed_offset(StreamIndex stream) const;
  [[nodiscard]] std::optional<Duration> get_link_delay() const { return link_.get_delay_with_stalls(); }
  [[nodiscard]] const std::string& get_site() const { return site_; }
  [[nodiscard]] TimePoint get_delivery_time() const { return link_.get_delivery_time(); }
  [[nodiscard]] const Acknowledgement& get_last_acknowledgement() const { return acknowledgement_; }
  [[nodiscard]] StandbyLinkStatus get_status() const;

 private:
  struct Cursor {
    const RecentFrames* frames = nullptr;
    uint64_t attempt = 0;  // 0 until an acknowledgement tells where to start.
    RedoOffset sent_offset;
    TimePoint last_send_time;
    TimePoint next_read_time;
    bool is_reading = false;
    bool is_recycled = false;
  };

  void process_direct_acknowledgement(const Acknowledgement& acknowledgement);
  void process_acknowledgement(const Acknowledgement& acknowledgement);
  void start_attempt(StreamIndex stream, Cursor& cursor);
  void restart_cursors();
  void read_frames(StreamIndex stream, Cursor& cursor);
  void send_frames(StreamIndex stream, Cursor& cursor, SharedBytes frames);

  EventLoop& loop_;
  InstanceId instance_;
  std::string site_;
  const ShippingSettings& settings_;
  ShipperHost& host_;
  StandbyLink link_;
  RouteSelector route_;
  RpcClient storage_;
  std::map<StreamIndex, Cursor> cursors_;
  Acknowledgement acknowledgement_;
  TimePoint acknowledgement_time_;
  TimePoint route_change_time_;  // A working route is kept until then.
  bool has_other_history_ = false;
  std::map<InstanceId, TimePoint> relay_deadlines_;  // The peers that get this link's acknowledgements.
};

}  // namespace redoguard
