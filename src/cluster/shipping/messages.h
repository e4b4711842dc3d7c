#pragma once

// Messages of Service::kIngest, Service::kRelay and Service::kReceiver.

#include "common/protocol/apply_credit.h"
#include "common/protocol/site_view.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// From a shipper to Service::kReceiver of every instance of a standby.
struct ReceiverProbe {
  static constexpr uint16_t kType = 401;
  // The addressee has answered probes for kReceiverLinkTimeout, and none reached the receiver in that time.
  bool requests_receiver = false;
};

struct ReceiverProbeReply {
  static constexpr uint16_t kType = 402;
  bool is_receiver = false;
};

// The first message to Service::kRelay. The connection then leads to Service::kIngest of `site`.
struct OpenRelay {
  static constexpr uint16_t kType = 407;
  std::string site;
};

// The only message on a connection to the sender's own Service::kRelay. While that is open, the relay reaches
// the ingest of `site` through Service::kRelay of `receiver`.
struct RedirectRelay {
  static constexpr uint16_t kType = 416;
  std::string site;
  InstanceId receiver;
};

// On the control connection of a route.
struct RouteProbe {
  static constexpr uint16_t kType = 408;
  uint64_t route_id = 0;  // Random; the same on all connections of a route.
  TimePoint send_time;
  bool requests_acknowledgements = false;  // Applies until the next probe.
};

struct RouteProbeReply {
  static constexpr uint16_t kType = 409;
  TimePoint send_time;
};

// Identifies one epoch of one history. A shipper and a receiver ignore each other unless theirs are equal.
struct EpochIdentity {
  DatabaseId database_id;
  Epoch epoch;
  uint64_t epoch_id = 0;

  friend bool operator==(const EpochIdentity&, const EpochIdentity&) = default;
};

// `state` has a view.
[[nodiscard]] inline EpochIdentity get_epoch_identity(const InstanceState& state) {
  const ClusterConfiguration& configuration = state.view->record.configuration;
  return {configuration.database_id, configuration.epoch, state.epoch_id};
}

// What the writer of a stream knows when it ships.
struct ShipperState {
  EpochIdentity identity;
  uint64_t protection_term = 0;  // 0 if the writer's membership lease has expired.
  Scn clock;                     // At least every SCN that the writer issued or revealed before this term.
  Scn apply_limit;               // The standby must not apply beyond it.
  bool holds_write_lease = false;
  // At this time the site held the write lease, and the writer's streams had no record above `clock`. 0 if
  // the writer cannot vouch for that.
  WallTime leased_time{};
  ScnVector primary_durable;  // Of the primary's storage.
};

// On the control connection of the current route. The ingest forwards it to the receiver.
struct ShipperReport {
  static constexpr uint16_t kType = 410;
  ShipperState state;
  FencingToken receiver_token;  // From the last acknowledgement; other receivers ignore the report.
  std::vector<StreamIndex> streams;
};

// On a data connection. The first one is empty and only names the route.
struct RedoChunk {
  static constexpr uint16_t kType = 403;
  uint64_t route_id = 0;
  uint64_t session_id = 0;  // From the last acknowledgement; other sessions ignore the chunk.
  InstanceId shipper;       // The primary instance whose link carries the chunk.
  StreamIndex stream = 0;
  RedoOffset offset;
  bool requests_outcome_record = false;  // The shipper's window waits for the next acknowledgement.
  SharedBytes bytes;  // Accepted by the primary's storage. They may begin and end inside a frame.
};

// From a shipper to the ingest of the synchronous standby, which sends `chunk` with `size` of its own durable
// bytes to the ingest of `site`. It closes this connection if it cannot.
struct CascadeChunk {
  static constexpr uint16_t kType = 430;
  std::string site;
  uint64_t source_session_id = 0;  // Of the acknowledgement that covered the bytes.
  uint64_t size = 0;
  RedoChunk chunk;
};

struct AcknowledgedStream {
  RedoOffset durable_offset;
  Scn durable_scn;
  RedoOffset appended_offset;         // The end of the complete frames.
  RedoOffset received_offset;         // The end of the bytes without a gap.
  bool is_refusing = false;           // The last frames did not continue the stream.
  uint32_t refusal_count = 0;         // Each refusal discards the bytes after appended_offset.
  uint32_t write_progress_count = 0;  // Changes with each AppendProgress.
  uint64_t reordered_size = 0;        // The bytes that have arrived beyond received_offset.
};

struct Acknowledgement {
  static constexpr uint16_t kType = 404;

  // The receiver sets these fields.
  EpochIdentity identity;
  FencingToken receiver_token;
  // The term whose barrier the standby has passed; 0 while it cannot store or apply redo.
  uint64_t protecting_term = 0;
  // The term in which the standby takes frames that are not durable on the primary; 0 if it does not.
  uint64_t early_shipping_term = 0;
  ApplyCredit credit;
  Duration apply_stall_time{};  // How long the applier has had redo to apply without publishing any.
  bool is_synchronous = false;
  uint64_t receiver_probe_count = 0;  // Of all shippers.
  bool is_disk_full = false;          // These two as in SiteView.
  uint64_t usable_disk_size = UINT64_MAX;

  // The ingest sets these fields.
  uint64_t session_id = 0;           // Random. A new session has lost the bytes after appended_offset.
  uint64_t sequence = 0;             // Increases within a session.
  int64_t drain_index = 0;           // Changes once per SendWindow::kDrainInterval.
  uint64_t control_input_count = 0;  // Changes when bytes arrive on this connection.
  uint64_t data_input_count = 0;     // Changes when bytes of an incomplete chunk arrive on this route.
  std::vector<AcknowledgedStream> streams;

  // Whether commits may be waiting for a field of the receiver that differs from `previous`.
  [[nodiscard]] bool has_urgent_change(const Acknowledgement& previous) const {
    return protecting_term != previous.protecting_term || is_synchronous != previous.is_synchronous ||

           (credit != previous.credit && (credit.is_low() || previous.credit.is_low()));
  }
};

struct IngestTails {
  std::vector<StreamPosition> tails;
};

// From the receiver: append shipped redo with its `tokens`, one per stream, until this connection closes.
struct OpenIngest {
  static constexpr uint16_t kType = 411;
  using Response = IngestTails;
  DatabaseId database_id;
  std::vector<FencingToken> tokens;
};

struct IngestStatus {
  std::string failure;  // Why frames are refused or cannot be stored; empty otherwise.
};

// From the receiver: acknowledge with the fields of `acknowledgement` for kMembershipLeaseDuration.
struct RenewIngest {
  static constexpr uint16_t kType = 412;
  using Response = IngestStatus;
  Acknowledgement acknowledgement;
};

// To the receiver, once `stream` is durable up to `end`.
struct FramesStored {
  static constexpr uint16_t kType = 413;
  StreamIndex stream = 0;
  StreamPosition end;
  InstanceId shipper;
  SharedBytes frames;  // In FrameLayout::kWithoutValues. Empty if the receiver does not keep up.
};

}  // namespace redoguard
