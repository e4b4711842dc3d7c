#pragma once

#include <deque>

#include "cluster/control/primary_supervisor.h"
#include "cluster/control/promotion_driver.h"

namespace redoguard {

// On the member with the lowest instance number: brings the site into the role that the newest record gives
// it, one stored step at a time, and executes operator requests between steps.
class SiteCoordinator {
 public:
  SiteCoordinator(RoleContext& context, RpcServer& server);

  // Must be called after the view, the newest record or the store's snapshot has changed.
  void schedule_step() { timer_.notify_waiter(); }
  [[nodiscard]] const std::string& get_failure() const { return failure_; }

 private:
  // Executes the request and sends its response.
  using OperatorRequest = std::function<Task<>(const Result<RoleInputs>&)>;

  template <typename Request, typename Action>
  void handle_operator_request(RpcServer& server, Action action);

  Task<> run_coordinator_loop();
  Task<Result<RoleInputs>> fetch_inputs();
  Task<StepResult> execute_step(const RoleInputs& inputs);
  Task<StepResult> follow_epoch(const RoleInputs& inputs);
  [[nodiscard]] bool can_supersede_forks(const RoleInputs& inputs) const;
  [[nodiscard]] bool must_close_for_fork(const RoleInputs& inputs) const;
  Task<StepResult> resolve_forks(const RoleInputs& inputs);
  Task<StepResult> restore_stored_record(const RoleInputs& inputs);
  [[nodiscard]] bool is_role_change_stalled(const ClusterRecord& record) const;
  [[nodiscard]] bool is_store_behind(const ClusterRecord& record) const;
  // Whether the site retains void redo that is not known to be exported. If so, asks the storage process.
  bool poll_void_export(const RoleInputs& inputs);
  void perform_maintenance(const RoleInputs& inputs);
  void update_holds(const RoleInputs& inputs);

  RoleContext& context_;
  PromotionDriver promotion_driver_;
  PrimarySupervisor primary_supervisor_;
  std::deque<OperatorRequest> requests_;
  std::string failure_;
  TimePoint maintenance_time_;
  FencingToken polled_applier_token_;
  ApplierStatus applier_status_;  // Of that applier.
  VoidExportStatus void_export_;
  InterruptibleTimer timer_;
  TaskScope tasks_;
};

}  // namespace redoguard
