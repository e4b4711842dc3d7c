#pragma once

#include "cluster/control/cluster_observer.h"
#include "cluster/control/site_member.h"
#include "cluster/control/store_member_health.h"

namespace redoguard {

// What one instance can reach. The links that a takeover needs carry no redo before it, and the process that
// collects the status cannot test them.
struct LinkReport {
  bool is_coordinator = false;
  bool is_automatic_failover_enabled = true;
  std::vector<std::string> unreachable_sites;  // Their storage did not answer the last poll.
  Duration store_downtime{};                   // Since the last transaction that the store answered.
  bool is_store_continuous = false;            // See ClusterObserver::is_store_continuous.
  // See StoreMemberHealth. Only the coordinators of the primary and the synchronous standby probe the
  // members.
  std::vector<std::string> unusable_store_members;
  std::vector<std::string> slow_store_voters;

  [[nodiscard]] bool reaches_site(const std::string& site) const {
    return std::ranges::find(unreachable_sites, site) == unreachable_sites.end();
  }
};

// To Service::kAgent.
struct GetLinkReport {
  static constexpr uint16_t kType = 520;
  using Response = LinkReport;
};

// Answers GetLinkReport. The arguments must outlive it.
class LinkReporter {
 public:
  LinkReporter(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
               const SiteMember& member, const ClusterObserver& observer, ConfigurationStore& store,
               RpcServer& server);

  [[nodiscard]] StoreMemberHealth& get_store_health() { return store_health_; }

 private:
  [[nodiscard]] LinkReport make_report() const;
  Task<> probe_store_members();

  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  const SiteMember& member_;
  const ClusterObserver& observer_;
  ConfigurationStore& store_;
  StoreMemberHealth store_health_;
  InterruptibleTimer timer_;
  TaskScope tasks_;
};

Future<std::vector<StoreMemberStatus>> start_member_probe(ConfigurationStore& store, Duration timeout);

}  // namespace redoguard
