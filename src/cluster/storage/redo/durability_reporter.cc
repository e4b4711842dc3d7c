#include "cluster/storage/redo/durability_reporter.h"

#include "common/protocol/durability_pacing.h"

namespace redoguard::storage {

DurabilityReporter::DurabilityReporter(EventLoop& loop, RpcServer& server,
                                       std::function<DurableVector()> get_durable_vector)
    : loop_(loop),
      server_(server),
      get_durable_vector_(std::move(get_durable_vector)),
      durable_vector_timer_(loop, kDurabilityReportInterval, [this] {
        for (auto& [id, peer] : peers_) {
          peer.is_vector_due = peer.is_subscribed;
          schedule_reports(id, peer);
        }
      }) {}

DurabilityReporter::Peer& DurabilityReporter::get_peer(PeerId peer) {
  const auto [entry, is_new] = peers_.try_emplace(peer);
  if (is_new)
    entry->second.delay_timer = loop_.create_timer([this, peer] { send_reports(peer, peers_.at(peer)); });
  return entry->second;
}

void DurabilityReporter::report_acceptance(PeerId peer, const FramesAccepted& accepted) {
  // It goes first, because commits wait for it.
  server_.send_notification(peer, accepted);
  if (const auto entry = peers_.find(peer); entry != peers_.end()) send_reports(peer, entry->second);
}

void DurabilityReporter::report_completion(const Responder<AppendFrames>& responder,
                                           const Result<StreamPosition>& end) {
  const auto entry = peers_.find(responder.peer);
  if (entry == peers_.end()) return server_.send_response(responder, end);
  if (!end) {
    send_reports(entry->first, entry->second);
    return server_.send_response(responder, end);
  }
  entry->second.held_responses.emplace_back(responder, *end);
  schedule_reports(entry->first, entry->second);
}

void DurabilityReporter::schedule_durable_vector(bool is_urgent) {
  if (!peers_.empty()) durable_vector_timer_.schedule_callback(is_urgent);
}

void DurabilityReporter::schedule_reports(PeerId id, Peer& peer) {
  if (peer.max_delay <= 0s) return send_reports(id, peer);
  if (!peer.delay_timer->is_scheduled()) peer.delay_timer->start_after(peer.max_delay);
}

void DurabilityReporter::send_reports(PeerId id, Peer& peer) {
  peer.delay_timer->cancel_schedule();
  for (const auto& [responder, end] : peer.held_responses) server_.send_response(responder, end);
  peer.held_responses.clear();
  if (std::exchange(peer.is_vector_due, false)) server_.send_notification(id, get_durable_vector_());
}

}  // namespace redoguard::storage
