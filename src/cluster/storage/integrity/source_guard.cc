#include "cluster/storage/integrity/source_guard.h"

namespace redoguard::storage {

void SourceGuard::handle_record_change(const SiteRecord& record) {
  if (record.role == SiteRole::kEmpty || control_.site.role == SiteRole::kEmpty ||
      record.configuration.epoch != control_.site.configuration.epoch)
    min_record_revision_ = record.revision;
}

Result<> SourceGuard::check_history(const SourceHandle& handle) const {
  if (handle.storage_start_id != view_.storage_start_id)
    return make_error(ErrorCode::kUnavailable, "the storage of site {} restarted during the copy", site_);
  if (control_.site.role == SiteRole::kEmpty || handle.record_revision < min_record_revision_) {
    return make_error(ErrorCode::kUnavailable,
                      "site {} was seeded or rewound, or changed its epoch, during the copy", site_);
  }
  return {};
}

Result<> SourceGuard::check_page_coverage(const SourceHandle& handle) const {
  if (!handle.checkpoint_scn) return {};
  if (control_.checkpoint.scn < *handle.checkpoint_scn) {
    return make_error(ErrorCode::kUnavailable,
                      "site {} has not reached the checkpoint of the copy: checkpoint_scn={} required_scn={}",
                      site_, control_.checkpoint.scn, *handle.checkpoint_scn);
  }
  // The redo needs the pages that it changes, even if a later transaction frees them.
  if (control_.page_deletion_scn > *handle.checkpoint_scn) {
    return make_error(ErrorCode::kUnavailable, "site {} deleted pages during the copy: page_deletion_scn={}",
                      site_, control_.page_deletion_scn);
  }
  return {};
}

// The other kinds concern a correct page, or a page or frame that reads as invalid and that the copy may not
// need.
Result<> SourceGuard::check_page_integrity() const {
  const CorruptionList corruptions = registry_.summarize_corruptions();
  for (const CorruptionKind kind : {CorruptionKind::kOutdatedPage, CorruptionKind::kIncompletePageScnIndex}) {
    if (const Corruption* corruption = corruptions.find_corruption(kind))
      return make_error(ErrorCode::kCorruption, "{} site={}", corruption->message, site_);
  }
  return {};
}

Result<> SourceGuard::check_read(const SourceHandle& handle, uint16_t request_type) const {
  Result<> verdict = check_history(handle);
  if (verdict && request_type == ReadPages::kType) verdict = check_page_integrity();
  if (verdict && (request_type == ReadPages::kType || request_type == ListStoredPages::kType))
    verdict = check_page_coverage(handle);
  const Corruption* loss = registry_.find_corruption({CorruptionKind::kLostSegments});
  if (verdict && request_type == ListSegments::kType && loss != nullptr)
    return make_error(ErrorCode::kCorruption, "{} site={}", loss->message, site_);
  return verdict;
}

Result<> SourceGuard::confirm_source(const ConfirmSource& request,
                                     const std::vector<StreamExtent>& streams) const {
  Result<> verdict = check_read(request.handle, ReadPages::kType);
  if (verdict) verdict = control_.check_positions(request.starts);
  for (StreamIndex stream = 0; verdict && stream < request.starts.size(); ++stream) {
    if (request.starts[stream].offset >= streams[stream].start.offset) continue;
    verdict = make_error(ErrorCode::kNotFound, "site {} has recycled redo: thread={} offset={}", site_,
                         stream + 1, request.starts[stream].offset);
  }
  return verdict;
}

}  // namespace redoguard::storage
