#include "cluster/operator/site_copy.h"

#include "cluster/control/fence_rules.h"
#include "cluster/control/record_order.h"
#include "cluster/operator/pending_writes.h"

namespace redoguard {
namespace {

bool has_unresolved_fork(const ClusterRecord& record, const SiteStatuses& statuses) {
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    const SiteStatus& status = entry.second;
    return !status.is_empty() && !status.is_foreign_to(record) &&
           compare_records(*status.control.newest_record, record) == RecordOrder::kForked;
  });
}

// A copy would replace that promotion with `record`, and so undo the fence.
bool holds_forked_promotion(const ClusterRecord& record, const SiteStatus& status) {
  const std::optional<ClusterRecord>& stored = status.control.newest_record;
  return stored && stored->promotion &&
         stored->configuration.database_id == record.configuration.database_id &&
         !includes_record(record, *stored);
}

BeginCopy make_begin_request(const SiteCopy& copy, const ClusterConfiguration& configuration,
                             const SiteControlState& control) {
  return {{copy.target.storage.view.record.revision, SiteRole::kEmpty, configuration,
           encode_control_value(control)}};
}

Task<Result<>> send_begin_request(SiteCopy& copy, const BeginCopy& request) {
  Result<StorageStatus> storage = co_await copy.context.clients.send_storage_request(
      copy.site, request, copy.context.get_request_timeout());
  Result<SiteStatus> status = decode_site_status(std::move(storage));
  if (!status) co_return make_retryable(get_outcome(status));
  copy.target = std::move(*status);
  co_return Result<>();
}

}  // namespace

// The redo also needs the pages that it changes, even if a later transaction frees them.
bool is_redo_retained(const SiteStatus& source, const Checkpoint& checkpoint) {
  return source.storage.page_deletion_scn <= checkpoint.scn &&
         std::ranges::equal(
             checkpoint.starts, source.storage.streams,
             [](const auto& start, const auto& stream) { return start.offset >= stream.start.offset; });
}

// A write that is refused because the site record has changed is retried from the new state.
Result<> make_retryable(Result<> outcome) {
  if (!outcome &&
      (outcome.error().code == ErrorCode::kConflict || outcome.error().code == ErrorCode::kFenced)) {
    outcome.error().code = ErrorCode::kUnavailable;
  }
  return outcome;
}

void open_source(SiteCopy& copy) {
  copy.reader = std::make_unique<CheckpointReader>(copy.context, copy.record.configuration.primary_site,
                                                   copy.source.storage, copy.options.table_checks);
}

Task<Result<>> fetch_sites(SiteCopy& copy) {
  Result<ClusterState> state = co_await copy.context.fetch_state();
  if (!state) co_return tl::unexpected(state.error());
  copy.record = std::move(*state->record);
  const ClusterConfiguration& configuration = copy.record.configuration;
  if (copy.site == configuration.primary_site ||
      (copy.record.promotion && copy.record.promotion->target == copy.site)) {
    co_return make_error(ErrorCode::kConflict, "site {} is the primary of epoch {}; it is never overwritten",
                         copy.site, configuration.epoch);
  }
  const SiteStatus* source = find_site_status(state->statuses, configuration.primary_site);
  const SiteStatus* target = find_site_status(state->statuses, copy.site);
  if (source == nullptr || !source->is_open_primary_of(copy.record)) {
    co_return make_error(ErrorCode::kUnavailable, "the primary, site {}, is not open",
                         configuration.primary_site);
  }
  if (target == nullptr) {
    co_return make_error(ErrorCode::kUnavailable, "the storage of site {} is unreachable", copy.site);
  }
  const ClusterConfiguration& own = target->get_configuration();
  if (own.database_id != DatabaseId{} && own.database_id != configuration.database_id) {
    co_return make_error(ErrorCode::kConflict,
                         "site {} holds another database: database_id={} expected_database_id={}", copy.site,
                         own.database_id, configuration.database_id);
  }
  if (holds_forked_promotion(copy.record, *target) ||
      (copy.options.is_automatic && has_unresolved_fork(copy.record, state->statuses))) {
    co_return make_error(ErrorCode::kUnavailable, "the configuration record has forked");
  }
  copy.source = *source;
  copy.target = *target;
  if (!copy.reader || !copy.reader->is_open_on(source->storage)) open_source(copy);
  co_await copy.context.clients.fetch_apply_failure(copy.site, copy.target,
                                                    copy.context.settings.status_timeout);
  co_return Result<>();
}

Task<Result<>> update_target(SiteCopy& copy, SiteRole role, const ClusterConfiguration& configuration,
                             const SiteControlState& control) {
  Result<SiteStatus> status = co_await copy.context.clients.update_site_record(
      copy.site, copy.target, role, configuration, control, copy.context.get_request_timeout());
  if (!status) co_return make_retryable(get_outcome(status));
  copy.target = std::move(*status);
  co_return Result<>();
}

Task<Result<>> reset_target(SiteCopy& copy, const SiteControlState& control, const Checkpoint& checkpoint) {
  BeginCopy request = make_begin_request(copy, copy.record.configuration, control);
  request.reset = {.checkpoint = checkpoint,
                   .discards_pages = !control.copy->is_rewind,
                   .unchecked_pages_id = copy.source.storage.unchecked_pages_id};
  co_return co_await send_begin_request(copy, request);
}

Task<Result<>> copy_first_page(SiteCopy& copy, const SiteControlState& control, PageId page_id) {
  BeginCopy request = make_begin_request(copy, copy.target.get_configuration(), control);
  const PageReadOptions options;
  const std::vector<PageId> page_ids(1, page_id);
  const PageSink sink = [&](PageImages images) {
    request.write = make_page_write(std::move(images), {}, true);
    return make_finished_write();
  };
  const Result<> outcome = co_await copy.reader->read_pages(page_ids, options, sink);
  if (!outcome) co_return outcome;
  co_return co_await send_begin_request(copy, request);
}

bool is_target_open(const SiteCopy& copy) { return copy.target.get_role() >= SiteRole::kStandby; }

Task<Result<>> close_target(SiteCopy& copy) {
  const ClusterConfiguration configuration = copy.target.get_configuration();
  SiteControlState control = copy.target.control;
  control.newest_record = copy.record;
  control.exported_epoch_id = 0;
  co_return co_await update_target(copy, SiteRole::kClosed, configuration, control);
}

Result<> explain_source_corruption(const SiteCopy& copy, Result<> outcome) {
  if (outcome || outcome.error().code != ErrorCode::kCorruption) return outcome;
  return make_error(
      ErrorCode::kCorruption,
      "the primary cannot deliver an intact copy, so site {} keeps its data: {}; run `redoguard verify`, "
      "and switch over to an intact site or remove the damaged rows first",
      copy.site, outcome.error().message);
}

Task<Result<>> copy_pages(const SiteCopy& copy, const std::vector<PageId>& page_ids) {
  const bool is_rewind = copy.target.control.copy->is_rewind;
  const PageReadOptions options{.omits_holes = !is_rewind};
  const PageSink sink =
      make_site_page_sink(copy.context, copy.site, {copy.target.storage.view.record.revision}, is_rewind);
  Result<> outcome = co_await copy.reader->read_pages(page_ids, options, sink);
  // The next attempt repeats a lost write, whose page would otherwise need a seed.
  if (outcome && is_rewind)
    outcome = co_await check_transferred_pages(copy.context, copy.site, copy.record.configuration.database_id,
                                               page_ids);
  co_return make_retryable(outcome);
}

Task<Result<SiteStatus>> fetch_valid_source(const SiteCopy& copy) {
  Result<StorageStatus> storage = co_await copy.reader->confirm_source();
  Result<SiteStatus> source = decode_site_status(std::move(storage));
  if (source && !source->is_open_primary_of(copy.record))
    co_return make_error(ErrorCode::kUnavailable, "the primary changed during the copy");
  if (!source && source.error().code == ErrorCode::kNotFound) {
    co_return make_error(ErrorCode::kLimitExceeded,
                         "the primary recycled redo that site {} needs during the copy; free disk space, "
                         "or repeat the command under less load",
                         copy.site);
  }
  co_return source;
}

// Stores that the target's pages belong to the source's history, which must not have changed during the copy.
Task<Result<>> complete_page_copy(SiteCopy& copy, CopyProgress progress) {
  const Result<SiteStatus> source = co_await fetch_valid_source(copy);
  if (!source) co_return get_outcome(source);
  progress.checkpoint.page_scn_limit =
      std::max(progress.checkpoint.page_scn_limit, source->storage.checkpoint.page_scn_limit);
  progress.checkpoint.page_scn_limit =
      std::max(progress.checkpoint.page_scn_limit, copy.reader->get_consistent_scn());
  if (!progress.is_rewind) progress.deletion_scn = source->storage.deletion_scn;
  progress.are_pages_copied = true;
  const SiteControlState control{copy.record, copy.record.get_epoch_ids(), 0, 0, std::move(progress)};
  // A rewind without pages has not changed the target yet.
  if (!copy.target.is_empty()) co_return co_await reset_target(copy, control, control.copy->checkpoint);
  co_return co_await update_target(copy, SiteRole::kEmpty, copy.record.configuration, control);
}

Task<Result<>> open_standby(SiteCopy& copy) {
  SiteControlState control = copy.target.control;
  const ResetStreams request{copy.target.storage.view.record.revision, control.copy->checkpoint, false,
                             control.copy->deletion_scn, copy.source.storage.unchecked_pages_id};
  const auto response = co_await copy.context.clients.send_storage_request(
      copy.site, request, copy.context.get_request_timeout());
  if (!response) co_return make_retryable(get_outcome(response));
  control.copy.reset();
  const ClusterConfiguration configuration = copy.target.get_configuration();
  // As a standby of its own configuration, the site would grant write leases that a promotion has ended.
  const SiteRole role =
      copy.target.is_in_epoch_of(copy.record) ? get_expected_role(copy.record, copy.site) : SiteRole::kClosed;
  co_return co_await update_target(copy, role, configuration, control);
}

}  // namespace redoguard
