#include "cluster/storage/retention/erasure_guard.h"

namespace redoguard::storage {
namespace {

ErasureScope get_scope(const std::optional<ResetStreams>& reset) {
  return reset && reset->discards_pages ? ErasureScope::kDatabase : ErasureScope::kDroppedTail;
}

}  // namespace

Result<> ErasureGuard::check_request(const TruncateStreams& /*request*/) const {
  return check_erasure(ErasureScope::kDroppedTail);
}

Result<> ErasureGuard::check_request(const ResetStreams& request) const {
  return check_erasure(get_scope(request));
}

// The empty role permits any write of pages.
Result<> ErasureGuard::check_request(const UpdateSiteRecord& request) const {
  if (request.record.role != SiteRole::kEmpty ||
      store_.get_redo_context().view.record.role == SiteRole::kEmpty)
    return {};
  return check_erasure(ErasureScope::kDroppedTail, request.record);
}

Result<> ErasureGuard::check_request(const BeginCopy& request) const {
  return check_erasure(get_scope(request.reset), request.record);
}

Result<> ErasureGuard::check_erasure(ErasureScope scope, const SiteRecord& new_record) const {
  const Result<SiteStatus> status = decode_site_status(get_status_());
  if (!status) return tl::unexpected(status.error());
  const Result<SiteControlState> new_control = decode_control_state(new_record);
  if (!new_control) return tl::unexpected(new_control.error());
  const std::optional<ClusterRecord>& record =
      new_control->newest_record ? new_control->newest_record : status->control.newest_record;
  if (!record || new_control->exported_epoch_id == record->get_epoch_id() ||
      !is_export_pending(*record, site_, *status, scope))
    return {};
  return make_error(
      ErrorCode::kConflict,
      "site {} holds transactions that the primary of epoch {} lacks, and their export is not recorded",
      site_, record->configuration.epoch);
}

}  // namespace redoguard::storage
