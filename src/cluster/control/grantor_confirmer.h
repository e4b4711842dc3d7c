#pragma once

#include "cluster/control/lease_holder.h"

namespace redoguard {

// Lets the restarted storage of the synchronous standby grant write leases while no record can name it,
// if all instances of the other sites rule out a promotion since this instance's last grant. README.md has
// the argument.
class GrantorConfirmer {
 public:
  GrantorConfirmer(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                   const ClusterObserver& observer, const LeaseHolder& lease_holder, RpcServer& server);

 private:
  // The confirmation that this instance needs for a write lease, if any.
  [[nodiscard]] std::optional<ConfirmWriteGrantor> plan_confirmation() const;
  Task<Result<>> check_no_promotion_since(TimePoint time);
  Task<Result<>> confirm_grantor(ConfirmWriteGrantor confirmation);
  Task<> run_confirmer_loop();

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  const ClusterObserver& observer_;
  const LeaseHolder& lease_holder_;
  RpcPool clients_;
  InterruptibleTimer timer_;
  TaskScope tasks_;
};

}  // namespace redoguard
