#pragma once

// Messages between shippers and Service::kReceiver, and between shippers that assist each other.

#include "common/protocol/cluster.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// Sent to every instance of a standby. It measures the link and subscribes the connection to
// acknowledgements.
struct LinkProbe {
  static constexpr uint16_t kType = 401;
  // The addressee has answered probes for kReceiverLinkTimeout, and the receiver confirmed no input in that
  // time.
  bool requests_receiver = false;
};

struct LinkProbeReply {
  static constexpr uint16_t kType = 402;
};

// What the writer of a stream knows when it ships.
struct ShipperState {
  DatabaseId database_id;
  Epoch epoch;
  uint64_t protection_term = 0;  // 0 if the writer's membership lease has expired.
  Scn clock;                     // At least every SCN that the writer issued or revealed before this term.
  Scn apply_limit;               // The standby must not apply beyond it.
  bool holds_write_lease = false;
};

struct ShipFrames {
  static constexpr uint16_t kType = 403;
  ShipperState state;
  FencingToken receiver_token;  // From the last acknowledgement; other receivers ignore the message.
  InstanceId shipper;
  StreamIndex stream = 0;
  uint64_t attempt = 0;  // Random; changes whenever the shipper goes back to an earlier offset.
  RedoOffset offset;
  SharedBytes frames;  // Durable on the primary. Empty in the periodic message that detects a lost tail.
};

struct AcknowledgedStream {
  RedoOffset durable_offset;
  Scn durable_scn;
  uint64_t rejected_attempt = 0;  // The last attempt whose offset was beyond the received frames.
  bool has_other_history = false;
};

struct Acknowledgement {
  static constexpr uint16_t kType = 404;
  DatabaseId database_id;
  Epoch epoch;
  FencingToken receiver_token;
  uint64_t protecting_term =
      0;  // The term whose barrier the standby has passed; 0 while it cannot store redo.
  uint64_t backlog_size = 0;
  uint64_t checkpoint_age_size = 0;
  bool should_pause_commits = false;
  Duration apply_stall_time{};  // How long the applier has had redo to apply without publishing any.
  // Bytes have arrived on this connection since its previous acknowledgement, so both directions work.
  bool has_new_input = false;
  std::vector<AcknowledgedStream> streams;
};

// To a peer's Service::kWriter: forward `message` to `site`, and return that site's acknowledgements for a
// while.
struct RelayFrames {
  static constexpr uint16_t kType = 405;
  std::string site;
  InstanceId origin;
  ShipFrames message;
};

struct RelayedAcknowledgement {
  static constexpr uint16_t kType = 406;
  std::string site;
  InstanceId assistant;
  Acknowledgement acknowledgement;
};

}  // namespace redoguard
