#pragma once

// Status requests to Service::kLog and Service::kReceiver. Both answer kUnavailable without the role.

#include "common/protocol/cluster.h"
#include "common/runtime/rpc.h"

namespace redoguard {

struct StandbyLinkStatus {
  std::string site;
  std::optional<Duration> round_trip;  // On this instance's own link.
  Duration silence{};                  // Since the last acknowledgement by any route.
  bool is_protecting = false;          // It has passed the barrier of the current protection term.
  ScnVector durable;
  InstanceId relay_instance;       // The peer that ships this instance's redo; 0 if it ships directly.
  bool needs_seed = false;         // The redo that the standby lacks was recycled, or it has another history.
  Duration apply_stall_time{};     // How long the standby has had redo to apply without publishing any.
  bool is_backlog_full = false;    // Its unapplied redo or checkpoint age exceeds what commits may build up.
  bool has_other_history = false;  // Its redo differs from the primary's.
  // Per stream, the time since the standby was last seen to receive or flush a large frame. Empty before the
  // first acknowledgement.
  std::vector<Duration> large_frame_idle_times;
};

struct WriterStatus {
  uint64_t configuration_version = 0;
  bool is_open = false;  // Reconfiguration has finished.
  std::string refusal;   // Why new commits are refused or held; empty if they run.
  // No commit is in redo without an answer. With a switchover target in configuration_version, none will
  // start.
  bool is_idle = false;
  Scn last_commit_scn;           // The highest that the instance knows of, from any instance.
  Duration oldest_append_age{};  // How long the oldest unfinished write to storage has taken; 0 if none.
  std::vector<StandbyLinkStatus> links;
  uint64_t commit_count = 0;
  uint64_t forwarded_count = 0;
  uint64_t refused_count = 0;
  uint64_t unknown_outcome_count = 0;
  uint64_t page_transfer_count = 0;
  uint64_t cached_page_count = 0;
  uint64_t redo_size = 0;
  uint64_t pending_append_size = 0;  // The bytes of all unfinished writes that have been sent.
};

struct GetWriterStatus {
  static constexpr uint16_t kType = 300;
  using Response = WriterStatus;
};

struct ReceivedStreamStatus {
  StreamPosition durable;
  InstanceId shipper;      // The primary instance whose connection delivered the last frame; 0 if none has.
  WallTime leased_time{};  // The primary has reported that the stream lacked no commit at this time.
};

struct ReceiverStatus {
  std::vector<ReceivedStreamStatus> streams;
  Scn watermark_scn;
  std::string failure;  // Why the last frames were refused; empty if they were accepted.
};

struct GetReceiverStatus {
  static constexpr uint16_t kType = 400;
  using Response = ReceiverStatus;
};

// To Service::kIngest of another site, to test the link. It is answered in every role. Service::kAgent
// answers it while that instance reaches its site's storage, and so could relay redo.
struct ProbeIngest {
  static constexpr uint16_t kType = 415;
  using Response = EmptyResponse;
};

}  // namespace redoguard
