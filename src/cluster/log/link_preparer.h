#pragma once

#include "common/protocol/site_view.h"
#include "common/runtime/prepared_connections.h"

namespace redoguard {

class MemberLinks;

// From an instance that waits to join. The addressee answers once its own connection to `sender` works.
struct PrepareLink {
  static constexpr uint16_t kType = 310;
  struct Response {
    bool is_applier = false;  // Of the primary.
  };
  InstanceId sender;
};

// Establishes the connections of one loop to and from the other instances before this instance joins. All
// commits of a primary would otherwise wait for their handshakes.
class LinkPreparer {
 public:
  // `server` provides `service`. `find_links` returns nullptr without the primary role.
  LinkPreparer(EventLoop& loop, const InstanceIdentity& identity, Service service, RpcServer& server,
               std::function<MemberLinks*()> find_links);

  // Thread-safe. Opens or checks the connections with all instances of the site but `unreachable_instances`.
  void prepare_links(std::vector<InstanceId> unreachable_instances);
  // Thread-safe.
  [[nodiscard]] bool is_prepared(InstanceId peer) const { return is_prepared_[get_own_stream(peer)]; }
  // Thread-safe. For a member, whose roles take the connections.
  void forget_links();
  // Opens or checks one further connection, for which the join does not wait.
  void prepare_connection(const Address& address);

 private:
  void prepare_link(InstanceId peer);

  EventLoop& loop_;
  const std::string site_;
  const InstanceId instance_;
  const Service service_;
  PreparedConnections connections_{loop_};
  std::array<std::atomic<bool>, kMaxStreamCount> is_prepared_{};
};

}  // namespace redoguard
