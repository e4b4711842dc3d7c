#include "cluster/control/grant_fence.h"

#include <absl/algorithm/container.h>

#include "cluster/control/fence_rules.h"
#include "cluster/control/protection_terms.h"
#include "common/base/mutation.h"

namespace redoguard {

Task<Result<Duration>> GrantFence::fence_live_terms(const RoleInputs& inputs) {
  const ClusterRecord& record = inputs.record;
  if (record.is_detached && record.promotion->id == stated_promotion_id_ &&
      absl::c_linear_search(record.promotion->sites_off, record.configuration.primary_site)) {
    // No term outlasts the membership leases of its primary.
    co_return std::max(statement_time_ + kWriteGrantWaitTime - context_.loop.get_time(), Duration::zero());
  }
  if (std::exchange(record_id_, record.get_id()) != record.get_id()) {
    fenced_sites_ = {inputs.site};
    end_times_.clear();
    // The target may have missed terms, whose primary the operator has stated to be off.
    if (record.is_detached && !record.is_restart_pending())
      end_times_[0] = context_.loop.get_time() + kWriteGrantWaitTime;
  }
  const std::vector<ProtectionTerm> terms = list_live_terms(record);
  for (const ProtectionTerm& term : terms) {
    if (term.get_standby().empty()) continue;
    TimePoint& end_time = end_times_.try_emplace(term.id, TimePoint::max()).first->second;
    if (end_time <= context_.loop.get_time()) continue;
    const Result<Duration> remaining_time = co_await fence_term(inputs, term);
    if (remaining_time) end_time = std::min(end_time, context_.loop.get_time() + *remaining_time);
    if (end_time == TimePoint::max()) co_return remaining_time;
  }
  Duration remaining_time{};
  for (const auto& entry : end_times_)
    remaining_time = std::max(remaining_time, entry.second - context_.loop.get_time());
  co_return is_mutation_enabled(Mutation::kSkipGrantWait) ? Duration::zero() : remaining_time;
}

Task<Result<Duration>> GrantFence::fence_term(const RoleInputs& inputs, const ProtectionTerm& term) {
  const Result<FenceMethod> method = select_fence_method(inputs.record, term, inputs.statuses);
  if (!method) co_return tl::unexpected(method.error());
  if (*method == FenceMethod::kEnded) co_return kWriteGrantWaitTime;
  if (*method == FenceMethod::kStandbyOff) co_return kWriteGrantWaitTime + kMaxExtensionWaitTime;
  if (*method == FenceMethod::kIsolationTimeout)
    co_return failure_timing::add_clock_margin(term.isolation_timeout);

  const std::string site =
      *method == FenceMethod::kStandby ? term.get_standby() : inputs.record.configuration.primary_site;
  const Duration timeout = context_.settings.peer_timeout;
  if (!fenced_sites_.contains(site)) {
    const Result<std::optional<SiteStatus>> status =
        co_await context_.clients.fence_site(site, inputs.record, timeout);
    if (!status || !*status) {
      co_return make_error(ErrorCode::kUnavailable, "cannot fence site {}: {}", site,
                           status ? "its storage is unreachable" : status.error().message);
    }
    if (*method == FenceMethod::kStandby && (*status)->is_foreign_to(inputs.record))
      co_return make_error(ErrorCode::kUnavailable, "cannot fence site {}: it holds another database", site);
    fenced_sites_.insert(site);
  }
  if (*method == FenceMethod::kPrimary) co_return kWriteGrantWaitTime;
  const Result<WriteGrantAge> grant =
      co_await context_.clients.send_storage_request(site, GetWriteGrantAge{}, timeout);
  co_return kWriteGrantWaitTime -
      (grant ? std::min(grant->age, kWriteGrantWaitTime) : -kMaxExtensionWaitTime);
}

}  // namespace redoguard
