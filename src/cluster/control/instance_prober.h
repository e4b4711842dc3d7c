#pragma once

#include <map>

#include "common/protocol/cluster.h"
#include "common/runtime/failure_detector.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// Finds the instances of the own site that this one cannot reach. It also probes and answers while either is
// not a member, so that storage admits no instance with a failed link. Its connections carry nothing else, so
// a probe never waits behind redo or pages.
class InstanceProber {
 public:
  // `server` serves Service::kAgent.
  InstanceProber(EventLoop& loop, const InstanceIdentity& identity, Duration link_timeout, RpcServer& server);

  // Includes the instances that have never answered, and those that the configuration lacks.
  [[nodiscard]] std::vector<InstanceId> list_unreachable_instances() const;

 private:
  struct Link {
    std::unique_ptr<RpcClient> client;
    FailureDetector detector;
  };

  void send_probes();

  EventLoop& loop_;
  InstanceId instance_;
  std::map<InstanceId, Link> links_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard
