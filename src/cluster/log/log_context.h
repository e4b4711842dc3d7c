#pragma once

#include "cluster/log/peer_group.h"
#include "cluster/log/protection_tracker.h"
#include "cluster/log/settings.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

// The state that the parts of a PrimaryLog share.
struct LogContext {
  EventLoop& loop;
  const InstanceIdentity& identity;
  const LogSettings& settings;
  ScnClock& clock;
  WriterStatus& statistics;
  InstanceState state;  // Has a view.
  MemberLinks links{loop, identity, Service::kLog, clock};
  PeerGroup peers{loop, links, clock};
  ProtectionTracker protection{state.view->record.configuration};
  const StreamIndex own_stream = get_own_stream(identity.instance);
  const TimePoint start_time = loop.get_time();
  bool is_open = false;     // Every member is ready in the current membership.
  bool is_leaving = false;  // This incarnation has lost messages, and answers no client any more.
  // Until then, an evicted writer of the own stream may report that the stream has no newer record. Set when
  // this incarnation first opens.
  std::optional<TimePoint> predecessor_lease_deadline;

  [[nodiscard]] const ClusterConfiguration& get_configuration() const {
    return state.view->record.configuration;
  }
};

}  // namespace redoguard
