#pragma once

#include "cluster/log/scn_clock.h"
#include "common/protocol/site_view.h"
#include "common/runtime/failure_detector.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// First field of each message that is valid within one membership only.
struct PeerHeader {
  uint64_t membership_id = 0;
  InstanceId sender;
  // A transaction that follows this message must get a higher SCN than one that preceded it, even if that one
  // only read the page.
  Scn clock;
};

struct PeerKeepalive {
  static constexpr uint16_t kType = 301;
  PeerHeader header;
};

// Sent on a new connection to a silent peer. If it succeeds, that peer has also sent a keepalive.
struct ProbePeer {
  static constexpr uint16_t kType = 302;
  using Response = EmptyResponse;
  Assignment sender;
};

// The connections of one loop to the same service of the other members of the primary site. A member is
// identified by the token of its own stream, which changes with its incarnation and with the epoch.
class MemberLinks {
 public:
  MemberLinks(EventLoop& loop, const InstanceIdentity& identity, Service service, ScnClock& clock)
      : loop_(loop), site_(identity.site), instance_(identity.instance), service_(service), clock_(clock) {}

  void change_membership(const SiteView& view);
  // Returns false for a message of another membership; otherwise advances the clock.
  bool accept_header(const PeerHeader& header);
  // Sends keepalives and probes silent peers. Call it every tick.
  void maintain_links(TimePoint now);

  template <typename T>
  void send_message(InstanceId instance, T message) {
    Link* link = find_link(instance);
    if (link == nullptr) return;
    message.header = {membership_id_, instance_, clock_.get_scn()};
    link->client.send_notification(message);
    link->needs_keepalive = false;
  }
  template <typename T>
  void broadcast_message(const T& message) {
    for (const InstanceId peer : peers_) send_message(peer, message);
  }
  // nullptr if `instance` is this one or not a member. A message of `size` bytes that would delay the others
  // gets a connection of its own, so it may be overtaken.
  [[nodiscard]] RpcClient* find_client(InstanceId instance, size_t size = 0);

  [[nodiscard]] InstanceId get_instance() const { return instance_; }
  [[nodiscard]] InstanceId get_applier() const { return applier_; }
  [[nodiscard]] std::span<const InstanceId> get_peers() const { return peers_; }
  // Has no token unless `instance` is a member.
  [[nodiscard]] Assignment get_member(InstanceId instance) const;
  [[nodiscard]] bool is_member(const Assignment& member) const {
    return get_member(member.instance) == member;
  }
  [[nodiscard]] std::span<const Assignment> get_stream_writers() const { return stream_writers_; }
  [[nodiscard]] bool is_silent(InstanceId instance) const;
  [[nodiscard]] bool has_silent_peer() const;
  // A connection to a member failed, and that member was not evicted. Only a new incarnation of either end
  // replaces the lost messages.
  [[nodiscard]] bool has_lost_messages() const;

  static constexpr size_t kMinBulkSize = 256 * kKibibyte;

 private:
  struct Link {
    Link(EventLoop& loop, const Address& address, FencingToken token);

    FencingToken token;
    RpcClient client;
    RpcClient bulk_client;
    std::optional<RpcClient> probe_client;
    FailureDetector input_detector;
    std::optional<Duration> silence_at_probe_response;
    std::optional<TimePoint> close_time;
    bool needs_keepalive = true;
    bool has_received_message = false;  // Of a current membership, so not from an earlier incarnation.
  };

  [[nodiscard]] Link* find_link(InstanceId instance) const;
  void send_probe(InstanceId peer, Link& link);

  EventLoop& loop_;
  std::string site_;
  InstanceId instance_;
  Service service_;
  ScnClock& clock_;
  uint64_t membership_id_ = 0;
  InstanceId applier_;
  std::vector<Assignment> stream_writers_;
  std::vector<InstanceId> peers_;
  std::array<std::unique_ptr<Link>, kMaxStreamCount> links_;
  TimePoint next_keepalive_time_;
};

// Serves the two messages above with the result of `find_links`, which is nullptr without the primary role.
void handle_link_messages(RpcServer& server, const std::function<MemberLinks*()>& find_links);

}  // namespace redoguard
