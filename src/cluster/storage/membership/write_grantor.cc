#include "cluster/storage/membership/write_grantor.h"

#include "common/base/mutation.h"

namespace redoguard::storage {

Result<> WriteGrantor::grant_lease(const RequestWriteGrant& request, TimePoint now) {
  const ClusterConfiguration& configuration = view_.record.configuration;
  // A restarted process may have a disk from before a fence, so only a new record or a confirmation makes it
  // the grantor.
  const bool is_grantor =
      request.grantor_start_id == view_.storage_start_id ||
      (confirmation_ && request.grantor_start_id == confirmation_->grantor_start_id &&
       request.protection_term == confirmation_->protection_term) ||
      (request.grantor_start_id != 0 && is_mutation_enabled(Mutation::kRestartedStandbyGrants));
  const bool is_open =
      view_.record.role == SiteRole::kStandby || is_mutation_enabled(Mutation::kFencedStandbyGrants);
  if (!is_grantor || !is_open || !configuration.requires_standby() ||
      configuration.synchronous_site != site_ || configuration.primary_site != request.primary_site ||
      configuration.protection_term != request.protection_term) {
    return make_error(ErrorCode::kConflict, "site {} grants no write lease in protection_term={}", site_,
                      request.protection_term);
  }
  const Duration extension = request.extension.value;
  if (extension < Duration::zero() || extension > kMaxWriteGrantExtension)
    return make_error(ErrorCode::kInvalidArgument, "invalid extension_ms={} of a grant", extension / 1ms);
  std::erase_if(grants_, [&](const auto& entry) {
    const bool has_ended = now - entry.second.time > failure_timing::kWriteLeaseDuration;
    if (has_ended) forgotten_grant_time_ = std::max(forgotten_grant_time_, entry.second.time);
    return has_ended;
  });
  Grant& grant = grants_[request.holder_id];
  const TimePoint time =
      extension == Duration::zero() ? now : now + failure_timing::add_clock_margin(extension);
  grant = {std::max(grant.request_number, request.request_number), std::max(grant.time, time)};
  return {};
}

Result<> WriteGrantor::accept_confirmation(const ConfirmWriteGrantor& confirmation) {
  if (confirmation.storage_start_id != view_.storage_start_id || confirmation.grantor_start_id == 0)
    return make_error(ErrorCode::kConflict, "the storage of site {} is not the confirmed process", site_);
  confirmation_ = confirmation;
  return {};
}

void WriteGrantor::release_lease(const ReleaseWriteGrant& release) {
  const auto grant = grants_.find(release.holder_id);
  if (grant != grants_.end() && grant->second.request_number <= release.request_number) grants_.erase(grant);
}

Duration WriteGrantor::get_grant_age(TimePoint now) const {
  TimePoint time = forgotten_grant_time_;
  for (const auto& [holder_id, grant] : grants_) time = std::max(time, grant.time);
  return now - time;
}

}  // namespace redoguard::storage
