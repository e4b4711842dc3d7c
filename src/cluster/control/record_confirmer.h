#pragma once

#include "cluster/control/messages.h"
#include "cluster/control/role_context.h"

namespace redoguard {

// Collects the answers of other agents for check_record_current. No step waits for them, so an unreachable
// site delays neither a promotion that has other evidence nor an operator's request.
class RecordConfirmer {
 public:
  explicit RecordConfirmer(RoleContext& context) : context_(context) {}

  // Asks no agent if `statuses` suffice.
  [[nodiscard]] RecordConfirmations collect_confirmations(const ClusterRecord& record,
                                                          const SiteStatuses& statuses);

 private:
  struct Poll {
    bool is_running = false;
    std::optional<TimePoint> start_time;  // Of the last finished request.
    std::optional<KnownRecord> answer;
  };

  // Starts a request unless one is running.
  const Poll& poll_agent(const Address& address);

  RoleContext& context_;
  std::map<Address, Poll> polls_;
};

}  // namespace redoguard
