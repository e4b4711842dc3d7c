#pragma once

#include "cluster/control/role_context.h"
#include "cluster/control/standby_comparison.h"

namespace redoguard {

// On the primary's coordinator: finds the listed site that replaces a failed or slow synchronous standby.
class StandbyFailureMonitor {
 public:
  // `on_lead` runs when a listed site has got ahead of the standby.
  StandbyFailureMonitor(RoleContext& context, std::function<void()> on_lead);

  // Must be called at every step, before find_replacement. Sampling ends soon after the last call.
  void observe_step(const RoleInputs& inputs);
  [[nodiscard]] std::optional<std::string> find_replacement(const RoleInputs& inputs) const;

 private:
  void request_sample();
  void process_sample(const WriterStatus& writer);

  RoleContext& context_;
  std::function<void()> on_lead_;
  uint64_t protection_term_ = 0;
  std::string standby_site_;
  std::map<std::string, StandbyComparison> comparisons_;  // With each other listed standby, in that term.
  TimePoint step_time_;
  TimePoint sample_time_;
  bool is_sampling_ = false;
  RpcClient log_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard
