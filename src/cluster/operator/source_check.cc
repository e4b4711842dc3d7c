#include "cluster/operator/source_check.h"

#include "cluster/operator/dropped_redo.h"
#include "cluster/operator/page_transfer.h"
#include "cluster/operator/pending_writes.h"

namespace redoguard {
namespace {

constexpr uint64_t kFrameCheckSize = 16 * kMebibyte;

}  // namespace

Task<Result<>> check_stored_pages(OperatorContext& context, const std::string& site, DatabaseId database_id,
                                  const std::vector<PageId>& page_ids, const TableChecks& checks,
                                  SkippedPages& skipped) {
  std::vector<PageId> damaged_page_ids;
  const PageTransfer transfer{site, database_id, true, kMaxScn, [&](PageId page_id) {
                                damaged_page_ids.push_back(page_id);
                                return true;
                              }};
  const PageSink sink = [](const PageImages& /*images*/) { return make_finished_write(); };
  const Result<> outcome = co_await transfer_pages(context, transfer, page_ids, sink);
  if (!outcome || damaged_page_ids.empty()) co_return outcome;
  Result<std::optional<Scn>> unused_scn;
  if (checks.find_unused_scn) unused_scn = checks.find_unused_scn(site, damaged_page_ids);
  if (!unused_scn || !*unused_scn) {
    co_return make_error(ErrorCode::kCorruption,
                         "site {} has damaged pages: first_page_id={} page_count={}{}", site,
                         damaged_page_ids.front(), damaged_page_ids.size(),
                         unused_scn ? "" : "; " + unused_scn.error().message);
  }
  skipped.page_ids.insert(damaged_page_ids.begin(), damaged_page_ids.end());
  skipped.unused_scn = std::max(skipped.unused_scn, **unused_scn);
  co_return Result<>();
}

Task<Result<>> check_skipped_pages(OperatorContext& context, const std::string& site,
                                   const Checkpoint& checkpoint, const SkippedPages& skipped) {
  if (skipped.page_ids.empty()) co_return Result<>();
  const Result<SiteStatus> status =
      co_await context.clients.fetch_site_status(site, context.settings.request_timeout);
  if (!status) co_return get_outcome(status);
  // Keeps no record, because the parts of a transaction that commits later may be below the checkpoint's SCN.
  const EpochCut limit{{}, checkpoint.starts, {}};
  const Result<DroppedRedo> redo =
      co_await scan_dropped_redo(context, site, status->storage, limit, checkpoint.starts);
  if (!redo) co_return get_outcome(redo);
  for (const PageId page_id : skipped.page_ids) {
    if (!redo->page_ids.contains(page_id)) continue;
    co_return make_error(ErrorCode::kCorruption,
                         "site {} has a damaged page that is needed until its next checkpoint: page_id={}",
                         site, page_id);
  }
  co_return Result<>();
}

Task<Result<>> check_stored_frames(OperatorContext& context, const std::string& site,
                                   const std::vector<StreamPosition>& starts,
                                   const std::vector<StreamPosition>& ends) {
  for (StreamIndex stream = 0; stream < starts.size(); ++stream) {
    for (VerifyFrames request{stream, starts[stream].offset}; request.offset < ends[stream].offset;) {
      request.max_size = std::min(kFrameCheckSize, ends[stream].offset.value - request.offset.value);
      const Result<VerifiedFrames> verified =
          co_await context.clients.send_storage_request(site, request, context.settings.request_timeout);
      if (!verified)
        co_return make_error(verified.error().code, "site {}: {}", site, verified.error().message);
      if (verified->size == 0) break;
      request.offset.value += verified->size;
      context.restart_timeout();
    }
  }
  co_return Result<>();
}

}  // namespace redoguard
