#include "cluster/log/member_links.h"

#include "common/protocol/failure_timing.h"
#include "common/runtime/client_connection.h"

namespace redoguard {

using failure_timing::kBrokenConnectionTimeout;
using failure_timing::kWriterGossipInterval;
using failure_timing::kWriterSilenceLimit;

MemberLinks::Link::Link(EventLoop& loop, const Address& address, FencingToken token)
    : token(token),
      client(loop, address),
      bulk_client(loop, address),
      input_detector(kWriterSilenceLimit, kWriterGossipInterval, loop.get_time()) {
  const auto record_close = [this, &loop] { close_time = close_time.value_or(loop.get_time()); };
  client.handle_close(record_close);
  bulk_client.handle_close(record_close);
}

void MemberLinks::change_membership(const SiteView& view) {
  membership_id_ = view.membership_id;
  applier_ = view.applier.instance;
  stream_writers_ = view.stream_writers;
  peers_.clear();
  for (uint32_t index = 0; index < links_.size(); ++index) {
    const Assignment member = get_member({index + 1});
    std::unique_ptr<Link>& link = links_[index];
    if (link && link->token != member.token) link.reset();
    if (member.token == FencingToken{} || member.instance == instance_) continue;
    peers_.push_back(member.instance);
    if (!link) link = std::make_unique<Link>(loop_, Address{site_, member.instance, service_}, member.token);
  }
}

bool MemberLinks::accept_header(const PeerHeader& header) {
  Link* link = find_link(header.sender);
  if (link == nullptr) return false;
  link->input_detector.record_progress(loop_.get_time());
  link->probe_client.reset();
  link->silence_at_probe_response.reset();
  if (header.membership_id != membership_id_) return false;
  link->has_received_message = true;
  clock_.advance_to(header.clock);
  return true;
}

void MemberLinks::maintain_links(TimePoint now) {
  const bool is_keepalive_due = now >= next_keepalive_time_;
  if (is_keepalive_due) next_keepalive_time_ = now + kWriterGossipInterval;
  for (const InstanceId peer : peers_) {
    Link& link = *find_link(peer);
    link.input_detector.advance_timeout(now);
    // A probe would delay a connection that is still in its handshake, or overtake it and report it as
    // broken.
    const Duration probe_delay = link.has_received_message ? kWriterSilenceLimit : kConnectionSetupTimeout;
    if (link.input_detector.get_silence() >= probe_delay && !link.probe_client) send_probe(peer, link);
    if (!is_keepalive_due) continue;
    if (link.needs_keepalive) send_message(peer, PeerKeepalive{});
    link.needs_keepalive = true;
  }
}

// A peer that is stalled or unreachable does not answer, and storage evicts it or this instance. One that
// answers and stays silent is sending on a connection that drops everything.
void MemberLinks::send_probe(InstanceId peer, Link& link) {
  link.probe_client.emplace(loop_, Address{site_, peer, service_});
  const ProbePeer probe{get_member(instance_)};
  const auto on_second_response = [&link](const Result<EmptyResponse>& response) {
    if (!response) return link.probe_client.reset();
    link.silence_at_probe_response = link.input_detector.get_silence();
  };
  // A starved peer can lose its core between the writes of its response and of its keepalive. Only a response
  // from a later iteration shows that the keepalive has left.
  const auto on_first_response = [&link, probe, on_second_response](const Result<EmptyResponse>& response) {
    if (!response) return link.probe_client.reset();
    link.probe_client->send_request(probe, kBrokenConnectionTimeout, on_second_response);
  };
  link.probe_client->send_request(probe, kBrokenConnectionTimeout, on_first_response);
}

MemberLinks::Link* MemberLinks::find_link(InstanceId instance) const {
  const StreamIndex index = get_own_stream(instance);
  return index < links_.size() ? links_[index].get() : nullptr;
}

RpcClient* MemberLinks::find_client(InstanceId instance, size_t size) {
  Link* link = find_link(instance);
  if (link == nullptr) return nullptr;
  return size < kMinBulkSize ? &link->client : &link->bulk_client;
}

Assignment MemberLinks::get_member(InstanceId instance) const {
  const StreamIndex stream = get_own_stream(instance);
  const bool writes_own_stream =
      stream < stream_writers_.size() && stream_writers_[stream].instance == instance;
  return writes_own_stream ? stream_writers_[stream] : Assignment{instance};
}

bool MemberLinks::is_silent(InstanceId instance) const {
  const Link* link = find_link(instance);
  return link != nullptr && link->input_detector.has_failed();
}

bool MemberLinks::has_silent_peer() const {
  return std::ranges::any_of(peers_, [this](InstanceId peer) { return is_silent(peer); });
}

bool MemberLinks::has_lost_messages() const {
  return std::ranges::any_of(peers_, [this](InstanceId peer) {
    const Link& link = *find_link(peer);
    if (link.close_time) return loop_.get_time() - *link.close_time > kBrokenConnectionTimeout;
    return link.silence_at_probe_response &&
           link.input_detector.get_silence() - *link.silence_at_probe_response > kWriterSilenceLimit;
  });
}

void handle_link_messages(RpcServer& server, const std::function<MemberLinks*()>& find_links) {
  server.handle_notification<PeerKeepalive>([find_links](const PeerKeepalive& keepalive, PeerId) {
    if (MemberLinks* links = find_links()) links->accept_header(keepalive.header);
  });
  server.handle_request<ProbePeer>([&server, find_links](const ProbePeer& probe, auto responder) {
    MemberLinks* links = find_links();
    if (links != nullptr && links->is_member(probe.sender)) {
      links->send_message(probe.sender.instance, PeerKeepalive{});
      return server.send_response(responder, EmptyResponse{});
    }
    server.send_response(
        responder, make_error(ErrorCode::kUnavailable, "instance={} is not a member", probe.sender.instance));
  });
}

}  // namespace redoguard
