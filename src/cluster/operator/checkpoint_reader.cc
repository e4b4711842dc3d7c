#include "cluster/operator/checkpoint_reader.h"

#include "cluster/operator/dropped_redo.h"
#include "cluster/operator/pending_writes.h"
#include "common/base/check.h"

namespace redoguard {
namespace {

constexpr uint64_t kFrameVerificationSize = 2 * kMebibyte;

// The ranges before `ends` that the ascending `ranges` omit.
std::vector<StreamRange> list_absent_ranges(const std::vector<StreamRange>& ranges,
                                            const std::vector<StreamPosition>& ends) {
  std::vector<StreamRange> absent_ranges;
  auto range = ranges.begin();
  for (StreamIndex stream = 0; stream < ends.size(); ++stream) {
    RedoOffset offset;
    for (; range != ranges.end() && range->stream == stream; offset = (range++)->end) {
      if (offset < range->start) absent_ranges.push_back({stream, offset, range->start});
    }
    if (offset < ends[stream].offset) absent_ranges.push_back({stream, offset, ends[stream].offset});
  }
  return absent_ranges;
}

}  // namespace

CheckpointReader::CheckpointReader(OperatorContext& context, std::string site, const StorageStatus& status,
                                   TableChecks checks)
    : source_{context,
              std::move(site),
              status.view.record.configuration.database_id,
              {status.view.storage_start_id, status.view.record.revision}},
      configuration_(status.view.record.configuration),
      checks_(std::move(checks)) {}

bool CheckpointReader::is_open_on(const StorageStatus& status) const {
  return status.view.storage_start_id == source_.handle.storage_start_id &&
         status.view.record.configuration.epoch == configuration_.epoch;
}

Future<Result<StorageStatus>> CheckpointReader::acquire_hold(HoldScope scope) {
  if (!hold_) hold_.emplace(source_.context.loop, source_.site);
  return hold_->acquire_hold("copy", scope, source_.context.get_request_timeout());
}

Task<Result<std::vector<PageId>>> CheckpointReader::list_pages(PageId& next_page_id, PageId limit) {
  const ListStoredPages request{
      {next_page_id, std::min(limit, PageId{next_page_id.value + kMaxListedPageCount})}};
  const Result<PageRanges> stored = co_await source_.send_read(request);
  if (!stored) co_return tl::unexpected(stored.error());
  source_.context.restart_timeout();
  std::vector<PageId> page_ids;
  for (const PageRange& range : stored->ranges) {
    for (next_page_id = range.start; next_page_id < range.end; ++next_page_id.value) {
      if (page_ids.size() == source_.context.settings.copy_progress_page_count) co_return page_ids;
      page_ids.push_back(next_page_id);
    }
  }
  next_page_id = request.range.end;
  co_return page_ids;
}

Task<Result<CheckpointReader::PageSet>> CheckpointReader::find_unused_corrupt_pages(
    const std::vector<PageId>& page_ids) {
  std::vector<PageId> corrupt_page_ids;
  const PageTransfer transfer{source_, {.omits_holes = true, .unchanged_scn = kMaxScn}, [&](PageId page_id) {
                                corrupt_page_ids.push_back(page_id);
                                return true;
                              }};
  const PageSink sink = [](const PageImages& /*images*/) { return make_finished_write(); };
  std::vector<PageId> unread_page_ids;
  const Result<> outcome = co_await transfer_pages(transfer, page_ids, sink, unread_page_ids);
  if (!outcome) co_return tl::unexpected(outcome.error());
  if (corrupt_page_ids.empty()) co_return PageSet();
  Result<std::optional<Scn>> unused_scn;
  if (checks_.find_unused_scn) unused_scn = checks_.find_unused_scn(source_.site, corrupt_page_ids);
  if (!unused_scn || !*unused_scn) {
    co_return make_error(ErrorCode::kCorruption,
                         "site {} has damaged pages: first_page_id={} page_count={}{}", source_.site,
                         corrupt_page_ids.front(), corrupt_page_ids.size(),
                         unused_scn ? "" : "; " + unused_scn.error().message);
  }
  consistent_scn_ = std::max(consistent_scn_, **unused_scn);
  co_return PageSet(corrupt_page_ids.begin(), corrupt_page_ids.end());
}

Task<Result<CheckpointReader::PageSet>> CheckpointReader::find_skippable_pages(
    const std::vector<PageId>& page_ids) {
  OperatorContext& context = source_.context;
  Result<PageSet> corrupt_page_ids = co_await find_unused_corrupt_pages(page_ids);
  if (!corrupt_page_ids || corrupt_page_ids->empty()) co_return corrupt_page_ids;
  const Result<SiteStatus> status =
      co_await context.clients.fetch_site_status(source_.site, context.settings.request_timeout);
  if (!status) co_return tl::unexpected(status.error());
  // Keeps no record, because the parts of a transaction that commits later may be below the checkpoint's SCN.
  const EpochCut limit{{}, checkpoint_.starts, {}};
  const Result<DroppedRedo> redo = co_await scan_dropped_redo(context, source_.site, status->storage, limit,
                                                              checkpoint_.starts, checks_.reader_name);
  if (!redo) co_return tl::unexpected(redo.error());
  for (const PageId page_id : *corrupt_page_ids) {
    if (!redo->page_ids.contains(page_id)) continue;
    co_return make_error(ErrorCode::kCorruption,
                         "site {} has a damaged page that is needed until its next checkpoint: page_id={}",
                         source_.site, page_id);
  }
  co_return corrupt_page_ids;
}

Task<Result<>> CheckpointReader::verify_pages(const std::vector<PageId>& ascending_page_ids) {
  source_.handle.checkpoint_scn.reset();
  const Result<PageSet> page_ids = co_await find_unused_corrupt_pages(ascending_page_ids);
  if (page_ids) skipped_page_ids_.insert(page_ids->begin(), page_ids->end());
  co_return get_outcome(page_ids);
}

Result<Scn> CheckpointReader::verify_values(const std::vector<StreamRange>& ranges) {
  if (!checks_.check_values) return Scn{};
  Result<Scn> scn = checks_.check_values(source_.site, ranges);
  if (scn) source_.context.restart_timeout();
  return scn;
}

Task<Result<>> CheckpointReader::verify_database(PageId page_limit) {
  source_.handle.checkpoint_scn.reset();
  if (!are_pages_verified_) verified_page_count_ = 0;
  for (PageId next_page_id; !are_pages_verified_ && next_page_id < page_limit;) {
    const Result<std::vector<PageId>> page_ids = co_await list_pages(next_page_id, page_limit);
    if (!page_ids) co_return get_outcome(page_ids);
    const Result<> outcome = co_await verify_pages(*page_ids);
    if (!outcome) co_return outcome;
    verified_page_count_ += page_ids->size();
  }
  are_pages_verified_ = true;
  const Result<> outcome = are_values_verified_ ? Result<>() : get_outcome(verify_values({}));
  are_values_verified_ = outcome.has_value();
  co_return outcome;
}

Task<Result<>> CheckpointReader::verify_frames(const std::vector<StreamPosition>& starts,
                                               const std::vector<StreamPosition>& ends) {
  for (StreamIndex stream = 0; stream < starts.size(); ++stream) {
    for (VerifyFrames request{stream, starts[stream].offset}; request.offset < ends[stream].offset;) {
      request.max_size = std::min(kFrameVerificationSize, ends[stream].offset.value - request.offset.value);
      const Result<VerifiedFrames> verified = co_await source_.send_read(request);
      if (!verified)
        co_return make_error(verified.error().code, "site {}: {}", source_.site, verified.error().message);
      if (verified->size == 0) break;
      request.offset.value += verified->size;
      source_.context.restart_timeout();
    }
  }
  co_return Result<>();
}

Task<Result<>> CheckpointReader::select_checkpoint(Checkpoint checkpoint) {
  // A later reuse of a skipped page begins with a format, which is in the redo of the same checkpoint.
  if (source_.handle.checkpoint_scn == checkpoint.scn && checkpoint_.starts == checkpoint.starts)
    co_return Result<>();
  source_.handle.checkpoint_scn.reset();
  checkpoint_ = std::move(checkpoint);
  // A transaction may have reused a page between its verification and this checkpoint.
  const std::vector<PageId> page_ids(skipped_page_ids_.begin(), skipped_page_ids_.end());
  Result<PageSet> skippable_page_ids = co_await find_skippable_pages(page_ids);
  if (!skippable_page_ids) co_return get_outcome(skippable_page_ids);
  skipped_page_ids_ = std::move(*skippable_page_ids);
  source_.handle.checkpoint_scn = checkpoint_.scn;
  co_return Result<>();
}

Future<Result<StorageStatus>> CheckpointReader::confirm_source() {
  REDOGUARD_CHECK(source_.handle.checkpoint_scn.has_value());
  return source_.context.clients.send_storage_request(
      source_.site, ConfirmSource{source_.handle, checkpoint_.starts}, source_.context.get_request_timeout());
}

Task<Result<>> CheckpointReader::read_pages(const std::vector<PageId>& ascending_page_ids,
                                            PageReadOptions options, const PageSink& sink) {
  REDOGUARD_CHECK(source_.handle.checkpoint_scn.has_value());
  const PageTransfer transfer{source_, options,
                              [this](PageId page_id) { return skipped_page_ids_.contains(page_id); }};
  std::vector<PageId> unread_page_ids;
  const Result<> outcome = co_await transfer_pages(transfer, ascending_page_ids, sink, unread_page_ids);
  if (unread_page_ids.empty()) co_return outcome;
  const std::vector<PageId> page_ids = std::exchange(unread_page_ids, {});
  const Result<PageSet> skippable_page_ids = co_await find_skippable_pages(page_ids);
  if (!skippable_page_ids) co_return get_outcome(skippable_page_ids);
  skipped_page_ids_.insert(skippable_page_ids->begin(), skippable_page_ids->end());
  co_return co_await transfer_pages(transfer, page_ids, sink, unread_page_ids);
}

// The verification says nothing about the values of rows that were removed since the checkpoint.
Result<> CheckpointReader::verify_values_during_read(const std::vector<StreamRange>& ranges) {
  const Result<Scn> scn = verify_values(ranges);
  if (!scn) are_values_verified_ = false;
  consistent_scn_ = std::max(consistent_scn_, scn.value_or(Scn{}));
  return get_outcome(scn);
}

Task<Result<std::vector<StreamRange>>> CheckpointReader::list_value_ranges(ValuePosition start) {
  std::vector<StreamRange> segments;
  for (ListSegments request;;) {
    const Result<StoredRanges> stored = co_await source_.send_read(request);
    if (!stored) co_return tl::unexpected(stored.error());
    std::ranges::copy(stored->ranges, std::back_inserter(segments));
    if (!request.advance_past(*stored)) break;
  }
  const uint64_t max_size = uint64_t{source_.context.settings.copy_batch_page_count} * kPageSize;
  std::vector<StreamRange> ranges;
  for (StreamRange range : segments) {
    if (range.stream < start.stream || range.stream >= checkpoint_.starts.size()) continue;
    if (range.stream == start.stream) range.start = std::max(range.start, start.offset);
    range.end = std::min(range.end, checkpoint_.starts[range.stream].offset);
    for (; range.start < range.end; range.start = ranges.back().end)
      ranges.push_back(
          {range.stream, range.start, {std::min(range.start.value + max_size, range.end.value)}});
  }
  co_return ranges;
}

Task<Result<>> CheckpointReader::verify_absent_values(const std::vector<StreamRange>& stored_ranges) {
  const std::vector<StreamRange> absent_ranges = list_absent_ranges(stored_ranges, checkpoint_.starts);
  if (absent_ranges.empty()) co_return Result<>();
  if (Result<> outcome = verify_values_during_read(absent_ranges); !outcome) co_return outcome;
  // The verification may have repaired a segment.
  const ValuePosition start;
  const Result<std::vector<StreamRange>> ranges = co_await list_value_ranges(start);
  if (!ranges) co_return get_outcome(ranges);
  for (const StreamRange& range : *ranges) {
    const auto absent = std::ranges::upper_bound(absent_ranges, ValuePosition{range.stream, range.start}, {},
                                                 [](const StreamRange& other) {
                                                   return ValuePosition{other.stream, other.end};
                                                 });
    if (absent != absent_ranges.end() && absent->stream == range.stream && absent->start < range.end)
      co_return make_error(ErrorCode::kUnavailable, "site {} has repaired a missing segment", source_.site);
  }
  co_return Result<>();
}

void CheckpointReader::select_values(const std::vector<StreamRange>& ranges, ValueReadOptions options) {
  Scn max_scn;
  for (const StreamPosition& start : checkpoint_.starts) max_scn = std::max(max_scn, start.scn);
  value_reader_.emplace(
      source_, configuration_.cuts, EpochScnRange(configuration_, max_scn), ranges, std::move(options),
      std::bind_front(&CheckpointReader::verify_values_during_read, this), are_values_verified_);
}

}  // namespace redoguard
