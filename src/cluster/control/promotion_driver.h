#pragma once

#include "cluster/control/failover_plan.h"
#include "cluster/control/grant_fence.h"
#include "cluster/control/record_confirmer.h"
#include "common/base/wall_time.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

// The coordinator's steps on a site that may become the primary. Each one resumes from the stored state.
class PromotionDriver {
 public:
  explicit PromotionDriver(RoleContext& context) : context_(context) {}

  Task<StepResult> start_manual_failover(RoleInputs inputs, const StartFailover& request);
  // Returns the epoch that start_manual_failover would begin, and changes nothing.
  Task<Result<EpochRecord>> preview_manual_failover(RoleInputs inputs, const StartFailover& request);
  Task<StepResult> start_switchover(const RoleInputs& inputs, bool is_dry_run);
  // On a primary whose storage has restarted: starts a new epoch, unless a comparison shows an old disk.
  Task<StepResult> start_restart(const RoleInputs& inputs);
  // On a standby: starts a failover if the primary has abandoned its write lease.
  Task<StepResult> monitor_primary(const RoleInputs& inputs);
  // On a switchover's target: starts the promotion once this site holds all redo of the idle primary.
  Task<StepResult> continue_switchover(const RoleInputs& inputs);
  // On a promotion's target, which is closed: stores the cut once the write leases have ended.
  Task<StepResult> continue_promotion(const RoleInputs& inputs);

 private:
  // The last request of a command that has seen a pending promotion with its own --sites-off statement.
  struct CommandConfirmation {
    uint64_t promotion_id = 0;
    std::vector<std::string> fenced_sites;
    TimePoint time;
  };

  // Whether the promotion that `options` asks for is in progress or complete.
  [[nodiscard]] bool is_promoted(const RoleInputs& inputs, const FailoverOptions& options) const;
  // The result refers to its arguments.
  [[nodiscard]] PromotionEvidence collect_evidence(const RoleInputs& inputs, const SiteStatuses& statuses);
  [[nodiscard]] Result<ClusterRecord> plan_requested_failover(const RoleInputs& inputs,
                                                              const StartFailover& request);
  // Has no writes unless a pending restart waits for leases that have all expired.
  [[nodiscard]] StoreTransaction plan_expired_lease_release(const ClusterRecord& record) const;
  [[nodiscard]] bool has_recent_poll(const std::string& site) const;
  [[nodiscard]] bool has_primary_failed(const RoleInputs& inputs, TimePoint eligible_time,
                                        Duration grant_age) const;
  [[nodiscard]] ClusterRecord plan_lossless_promotion(const RoleInputs& inputs, PromotionReason reason);
  // Stores the record on those of `sites` that are reachable. Returns their statuses, with final tails, and
  // this site's.
  Task<Result<SiteStatuses>> fence_sites(const RoleInputs& inputs, std::vector<std::string> sites);
  // The same for the sites that a lossless promotion depends on.
  Task<Result<SiteStatuses>> fence_consulted_sites(const RoleInputs& inputs);
  Task<StepResult> cancel_promotion(const RoleInputs& inputs, Error cause);
  // Fails unless every other site is named as off, or is fenced while the command still runs. `statuses` has
  // the sites that this one has fenced.
  [[nodiscard]] Result<> check_all_sites_fenced(const Promotion& promotion,
                                                const SiteStatuses& statuses) const;
  // Fails if the writer of one member of `primary` does not answer.
  Task<Result<std::vector<WriterStatus>>> fetch_writer_statuses(const std::string& site,
                                                                const SiteStatus& primary);
  Task<Result<Scn>> fetch_final_scn(const RoleInputs& inputs);
  // A lossless promotion needs the copy. A forced one continues without it if it fails.
  Task<StepResult> copy_tails(const RoleInputs& inputs, std::string source_site, const SiteStatus& source);
  void record_tail_times(const SiteStatus& status);
  // Like begin_epoch, but the time of the loss is unset if the limiting tail is dated after its arrival.
  [[nodiscard]] ClusterRecord plan_epoch(const ClusterRecord& record, const SiteStatuses& statuses);

  RoleContext& context_;
  RecordConfirmer confirmer_{context_};
  GrantFence grant_fence_{context_};
  std::optional<TimePoint> eligible_time_;
  TimePoint first_request_time_;  // Of the current series of failover requests, which a command repeats.
  std::optional<TimePoint> last_request_time_;
  // The sites_off and storage_off_sites of that series.
  std::pair<std::vector<std::string>, std::vector<std::string>> requested_statement_;
  std::optional<uint64_t> uncopied_promotion_id_;
  uint64_t fenced_promotion_id_ = 0;
  WallTime fenced_time_{};
  std::array<ReceivedTime, kMaxStreamCount> tail_times_;  // Of this site.
  CommandConfirmation confirmation_;
};

}  // namespace redoguard
