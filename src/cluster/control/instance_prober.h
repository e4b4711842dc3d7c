#pragma once

#include <map>

#include "common/protocol/cluster.h"
#include "common/runtime/failure_detector.h"
#include "common/runtime/rpc.h"

namespace redoguard {

// Tests the links to the other instances of the own site, and to the other sites. It also probes and answers
// while it is not a member, so that storage admits no instance with a failed link. Its connections carry
// nothing else, so a probe never waits behind redo or pages.
class InstanceProber {
 public:
  // `server` serves Service::kAgent.
  InstanceProber(EventLoop& loop, const InstanceIdentity& identity, Duration link_timeout, RpcServer& server);

  // Includes the instances that have never answered, and those that the configuration lacks.
  [[nodiscard]] std::vector<InstanceId> list_unreachable_instances() const;
  [[nodiscard]] std::vector<std::string> list_reachable_sites() const;

 private:
  struct Link {
    std::unique_ptr<RpcClient> client;
    FailureDetector detector;
  };

  struct SiteLinks {
    Link ingest;
    std::vector<Link>
        instances;  // Each can relay redo. They are probed only while the ingest does not answer.
  };

  void send_probes();
  // The answer counts only if at most `max_round_count` further rounds of probes have started before it.
  template <typename Request>
  void send_probe(Link& link, uint64_t max_round_count = UINT64_MAX);

  EventLoop& loop_;
  InstanceId instance_;
  std::map<InstanceId, Link> links_;
  std::map<std::string, SiteLinks> site_links_;
  uint64_t round_count_ = 0;  // Excludes the rounds that started late.
  TimePoint round_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard
