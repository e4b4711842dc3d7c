#pragma once

#include "cluster/control/lease_holder.h"

namespace redoguard {

// The inputs of one coordinator step. They do not change while the step is suspended, and every write is
// conditional on them, so two coordinators of one site cannot undo each other's work.
struct RoleInputs {
  ClusterRecord record;
  std::string site;
  SiteStatuses statuses;             // Includes `site`.
  std::vector<ClusterRecord> forks;  // The known records that `record` does not include.

  [[nodiscard]] const SiteStatus& get_own_status() const { return statuses.at(site); }
};

// The delay until the next step, or why the site cannot take its role.
using StepResult = Result<Duration>;

// What the parts of a coordinator share.
struct RoleContext {
  EventLoop& loop;
  const InstanceIdentity& identity;
  const AgentSettings& settings;
  const SiteMember& member;
  ClusterObserver& observer;
  const LeaseHolder& lease_holder;
  RpcPool clients{loop};

  [[nodiscard]] Duration get_idle_delay() const { return settings.peer_poll_interval; }
  // The store's snapshot holds `record`, so its leases can be judged against it.
  [[nodiscard]] bool is_stored(const ClusterRecord& record) const;
  // A store without a record counts as unavailable: its leases say nothing about those of its predecessor.
  [[nodiscard]] bool is_store_usable() const {
    return observer.get_store_downtime() < settings.store_outage_timeout &&
           (observer.get_snapshot().record || !observer.has_store_answered());
  }
  // Whether a store without a record may receive inputs.record or its successor. The primary of that record
  // then gets a write lease, so this fails while an unreachable site may have been promoted through the lost
  // store. The error is kUnavailable until the other sites have been polled.
  [[nodiscard]] Result<> check_empty_store_writable(const RoleInputs& inputs) const;
  // This site is the open primary, and one of its instances holds the write lease.
  [[nodiscard]] bool is_serving(const RoleInputs& inputs) const;
  // Replaces inputs.record with `next` in the store, or in the site record if either is detached, and tells
  // the other agents. With `requires_unchanged_leases` it fails if a lease was renewed since the snapshot.
  Task<StepResult> commit_record(const RoleInputs& inputs, ClusterRecord next,
                                 bool requires_unchanged_leases = false);
  // Also stores inputs.record as the newest that the site has seen.
  Task<StepResult> update_site_record(const RoleInputs& inputs, SiteRole role,
                                      const ClusterConfiguration& configuration, SiteControlState control);

 private:
  Task<Result<>> drain_early_shipping(const RoleInputs& inputs);
  Task<Result<>> store_record(const RoleInputs& inputs, const ClusterRecord& next,
                              bool requires_unchanged_leases);
  Task<Result<>> store_detached_record(const RoleInputs& inputs, const ClusterRecord& next);
};

// A step that has changed something is followed by the next one at once.
template <typename T>
[[nodiscard]] StepResult get_step_result(const Result<T>& result) {
  if (!result) return tl::unexpected(result.error());
  return Duration::zero();
}

}  // namespace redoguard
