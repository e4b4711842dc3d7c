#pragma once

#include "common/protocol/storage_messages.h"
#include "common/runtime/paced_timer.h"

namespace redoguard::storage {

// Tells the writers of the streams what is accepted and what is durable, in few transmissions.
class DurabilityReporter {
 public:
  DurabilityReporter(EventLoop& loop, RpcServer& server, std::function<DurableVector()> get_durable_vector);

  void subscribe_peer(PeerId peer) { get_peer(peer).is_subscribed = true; }
  void set_max_delay(PeerId peer, Duration max_delay) { get_peer(peer).max_delay = max_delay; }
  void remove_peer(PeerId peer) { peers_.erase(peer); }

  void report_acceptance(PeerId peer, const FramesAccepted& accepted);
  void report_completion(const Responder<AppendFrames>& responder, const Result<StreamPosition>& end);
  // One notification covers all streams of a flush.
  void schedule_durable_vector(bool is_urgent);

 private:
  struct Peer {
    bool is_subscribed = false;  // To DurableVector.
    bool is_vector_due = false;
    Duration max_delay{};
    std::vector<std::pair<Responder<AppendFrames>, StreamPosition>> held_responses;
    std::unique_ptr<Timer> delay_timer;
  };

  Peer& get_peer(PeerId peer);
  void schedule_reports(PeerId id, Peer& peer);
  void send_reports(PeerId id, Peer& peer);

  EventLoop& loop_;
  RpcServer& server_;
  std::function<DurableVector()> get_durable_vector_;
  std::map<PeerId, Peer> peers_;
  PacedTimer durable_vector_timer_;
};

}  // namespace redoguard::storage
