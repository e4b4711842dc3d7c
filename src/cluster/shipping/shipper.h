#pragma once

#include <map>

#include "cluster/shipping/backlog_limit.h"
#include "cluster/shipping/cascade_route.h"
#include "cluster/shipping/large_frame_tracker.h"
#include "cluster/shipping/send_window.h"
#include "cluster/shipping/standby_link.h"
#include "cluster/shipping/stream_reader.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

class Shipper;

// The writer of the streams, as its shippers see it.
class ShipperHost {
 public:
  virtual ~ShipperHost() = default;
  [[nodiscard]] virtual ShipperState get_shipper_state(const std::string& site) const = 0;
  // Only acknowledgements of the own database, epoch and history arrive here.
  virtual void process_acknowledgement(const std::string& site, const Acknowledgement& acknowledgement) = 0;
  // nullptr if commits wait for no standby.
  [[nodiscard]] virtual const Shipper* find_synchronous_shipper() const = 0;
};

// Ships the streams that one primary instance writes to one standby, from wherever they end there.
class Shipper {
 public:
  Shipper(EventLoop& loop, SiteConnections& connections, const InstanceIdentity& identity,
          const SiteTopology& standby, const ShippingSettings& settings, ShipperHost& host);

  // `frames` must stay valid until remove_stream.
  void add_stream(StreamIndex stream, const RecentFrames& frames);
  void remove_stream(StreamIndex stream);
  // Call it when frames of `stream` have become durable or were released early.
  void ship_stream(StreamIndex stream);
  // Call it every few milliseconds. `is_required` is that of StandbyLink::maintain_routes.
  void maintain_link(bool is_required);
  // Sends the host's state at once. Under load that is left to the next maintain_link.
  void request_report();

  // The released redo that the standby lacks, and how much that should be at most if commits wait for it.
  [[nodiscard]] uint64_t get_backlog_size() const;
  [[nodiscard]] uint64_t get_backlog_limit() const { return backlog_limit_.get_size(); }
  // The backlog that just keeps the link busy; UINT64_MAX unless redo has recently waited for the link.
  [[nodiscard]] uint64_t get_saturating_size() const;
  // The offset before which this standby needs no frame of `stream` from memory.
  [[nodiscard]] RedoOffset get_needed_offset(StreamIndex stream) const;
  [[nodiscard]] const std::string& get_site() const { return site_; }
  [[nodiscard]] TimePoint get_delivery_time() const { return link_.get_delivery_time(); }
  [[nodiscard]] bool is_shipping_early() const { return acknowledgement_.early_shipping_term != 0; }
  [[nodiscard]] Duration get_delay() const { return link_.get_delay(); }
  [[nodiscard]] StandbyLinkStatus get_status() const;

 private:
  struct Cursor {
    std::unique_ptr<StreamReader> reader;
    std::optional<AcknowledgedStream> acknowledged;  // Empty until an acknowledgement tells where to start.
    RedoOffset sent_offset;
    TimePoint retry_time;  // Of the frames that the standby has refused.
  };

  [[nodiscard]] RedoOffset get_shipping_limit(const Cursor& cursor) const {
    return cursor.reader->get_recent_frames().get_shipping_limit(acknowledgement_.early_shipping_term);
  }
  [[nodiscard]] bool has_other_history(const Acknowledgement& acknowledgement) const;
  void process_acknowledgement(const Acknowledgement& acknowledgement);
  void send_report();
  void advance_cursors();
  void rewind_cursors();
  void send_chunks();
  [[nodiscard]] bool is_window_full(const Cursor& cursor) const;
  // Returns whether it has sent a chunk.
  bool send_chunk(StreamIndex stream, Cursor& cursor);
  [[nodiscard]] uint64_t get_in_flight_size() const;
  // Whether acknowledgements of the own history arrive on the direct route.
  [[nodiscard]] bool is_link_healthy() const;
  void update_cascade();
  // How far the source of the cascade has stored `stream`.
  [[nodiscard]] RedoOffset get_cascade_limit(StreamIndex stream) const;

  EventLoop& loop_;
  std::string own_site_;
  std::string site_;
  const ShippingSettings& settings_;
  ShipperHost& host_;
  StandbyLink link_;
  CascadeRoute cascade_;
  SendWindow window_;
  BacklogLimit backlog_limit_;
  LargeFrameTracker large_frames_;
  std::map<StreamIndex, Cursor> cursors_;
  StreamIndex last_sent_stream_ = 0;
  Acknowledgement acknowledgement_;
  TimePoint acknowledgement_time_;
  TimePoint send_time_;
  TimePoint report_time_;
  TimePoint saturation_end_time_;
  ShipperState reported_state_;
  // The calls of request_report since the last maintain_link, and in the period before.
  uint32_t report_request_count_ = 0;
  uint32_t previous_report_request_count_ = 0;
  bool is_report_due_ = false;
  bool is_send_blocked_ = false;  // The last send_chunks left bytes behind.
  bool needs_rewind_ = false;     // The next acknowledgement shows that the route works, and where to resume.
  bool has_other_history_ = false;
  std::optional<TimePoint> other_history_time_;  // Of the first such acknowledgement for these streams.
};

}  // namespace redoguard
