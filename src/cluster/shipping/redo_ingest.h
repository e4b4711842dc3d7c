#pragma once

#include <map>

#include "cluster/shipping/cascade_source.h"
#include "cluster/shipping/ingested_stream.h"
#include "cluster/shipping/settings.h"
#include "common/runtime/paced_timer.h"

namespace redoguard {

// Service::kIngest, in the storage process: appends shipped redo on behalf of the site's receiver, and
// acknowledges it. Values therefore never pass through an instance of the standby. It is an ordinary client
// of storage with the receiver's tokens, so whatever fences the receiver fences it too.
class RedoIngest {
 public:
  // `get_storage_stall_time` is StorageService::get_stall_time. Chunks for other standbys are sent on
  // `cascade_loop`.
  RedoIngest(
      EventLoop& loop, EventLoop& cascade_loop, std::string site, const ShippingSettings& settings = {},
      std::function<Duration()> get_storage_stall_time = [] { return Duration::zero(); });

 private:
  // Exists for one connection of a receiver.
  struct Session {
    PeerId receiver = 0;
    uint64_t session_id = 0;
    std::deque<IngestedStream> streams;
    Acknowledgement acknowledgement;  // From the last RenewIngest.
    TimePoint deadline;
    std::optional<CascadeSource> cascade;
    std::vector<FramesStored> unsent_frames;  // For the receiver.
  };
  // The control connection of a current route.
  struct Subscriber {
    uint64_t route_id = 0;
    bool is_acknowledgement_due = false;
  };
  struct DataConnection {
    uint64_t route_id = 0;
    uint64_t counted_input_count = 0;  // At the end of its last message.
  };

  void open_session(const OpenIngest& request, const Responder<OpenIngest>& responder);
  void activate_session(const Responder<OpenIngest>& responder);
  void end_session(PeerId receiver);
  [[nodiscard]] Result<IngestStatus> renew_session(const RenewIngest& request, PeerId receiver);
  void process_probe(const RouteProbe& probe, PeerId peer);
  void receive_chunk(RedoChunk chunk, PeerId peer);
  void send_cascade_chunk(const CascadeChunk& request, PeerId peer);
  void record_primary_vector(const ShipperState& state);
  void forward_report(const ShipperReport& report);
  void process_durable_frames(Session& session, StreamIndex stream, const FrameBatch& batch);
  void send_stored_frames();
  // For one route, or for all.
  void schedule_acknowledgements(std::optional<uint64_t> route_id = std::nullopt, bool is_urgent = true);
  void send_acknowledgements();
  [[nodiscard]] uint64_t get_data_input_count(uint64_t route_id) const;

  EventLoop& loop_;
  std::string site_;
  Duration keepalive_interval_;
  uint64_t cascade_buffer_size_;
  EventLoop& cascade_loop_;
  std::map<std::string, ChunkSender> cascade_senders_;  // By site.
  std::function<Duration()> get_storage_stall_time_;
  RpcServer server_;
  std::map<PeerId, Session> sessions_;
  Session* active_session_ = nullptr;  // The last one whose tokens storage has accepted.
  std::map<PeerId, Subscriber> subscribers_;
  std::map<PeerId, DataConnection> data_connections_;
  uint64_t sequence_ = 0;
  // See GetPrimaryVector. These outlive the session, which a promotion ends.
  uint64_t reported_epoch_id_ = 0;
  ScnVector primary_durable_;
  PacedTimer acknowledgement_timer_;
  PacedTimer stored_frames_timer_;
  std::unique_ptr<Timer> keepalive_timer_;
};

}  // namespace redoguard
