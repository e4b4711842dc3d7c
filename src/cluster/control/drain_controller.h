#pragma once

#include "cluster/control/requests.h"
#include "cluster/control/site_member.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

// Drains the instance and leaves the site: for good on request, and temporarily when only this instance's
// redo writes are slow, because they delay every commit that needs one of its pages.
class DrainController {
 public:
  // `on_change` runs when is_draining changes.
  DrainController(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                  SiteMember& member, std::function<void()> on_change);

  void leave_site(std::function<void()> callback);
  [[nodiscard]] bool is_draining() const { return is_draining_; }

 private:
  Task<> run_monitor_loop();
  Task<bool> is_own_writer_slow(Duration threshold);
  Task<bool> are_peer_writers_fast();
  Task<> drain_instance(Duration rejoin_delay);
  Future<Result<WriterStatus>> request_writer_status();

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  SiteMember& member_;
  std::function<void()> on_change_;
  bool is_draining_ = false;
  bool has_left_ = false;
  std::vector<std::function<void()>> leave_callbacks_;
  RpcPool clients_;
  InterruptibleTimer timer_;
  TaskScope tasks_;
};

}  // namespace redoguard
