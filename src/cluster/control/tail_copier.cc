#include "cluster/control/tail_copier.h"

#include <spdlog/spdlog.h>

#include "cluster/control/early_shipping_rules.h"
#include "common/protocol/early_shipping_messages.h"

namespace redoguard {
namespace {

// Small enough for a slow link to answer within peer_timeout.
constexpr uint64_t kReadSize = 256 * kKibibyte;
constexpr uint64_t kMinDiskRate = 16 * kKibibyte;  // Per millisecond.

Task<Result<>> copy_stream_tail(RoleContext& context, const SiteStatus& own, const std::string& source_site,
                                StreamIndex stream, RedoOffset end) {
  const SiteView& view = own.storage.view;
  for (RedoOffset offset = own.storage.streams[stream].tail.offset; offset < end;) {
    // Storage is silent while it reads or writes one frame, which may be all that is missing.
    const Duration transfer_time = std::chrono::milliseconds((end.value - offset.value) / kMinDiskRate);
    const ReadFrames read{stream, offset, kReadSize};
    const Result<FrameRange> range = co_await context.clients.send_storage_request(
        source_site, read, context.settings.peer_timeout + transfer_time);
    if (!range) co_return get_outcome(range);
    if (range->frames.empty())
      co_return make_error(ErrorCode::kUnavailable, "thread={} ends before offset={}", stream + 1, end);
    const ExtendStream extension{view.storage_start_id, view.record.revision, stream,
                                 range->frames.get_slice(0, end.value - offset.value)};
    const Result<StreamPosition> tail = co_await context.clients.send_storage_request(
        context.identity.site, extension, context.settings.storage_timeout + transfer_time);
    if (!tail) co_return get_outcome(tail);
    offset = tail->offset;
  }
  co_return Result<>();
}

}  // namespace

Task<Result<>> copy_site_tails(RoleContext& context, const RoleInputs& inputs, std::string source_site,
                               const SiteStatus& source) {
  const SiteStatus& status = inputs.get_own_status();
  spdlog::info("copying redo that only {} standby holds: site={} last_scn={}",
               source_site == inputs.record.configuration.synchronous_site ? "the synchronous" : "a replaced",
               source_site, source.get_durable_vector().get_maximum());
  TailCopy copy{get_consistent_vector(inputs.record, inputs.site, inputs.statuses),
                source.get_durable_vector()};
  SiteControlState control = status.control;
  if (control.tail_copy) copy.target.merge_from(control.tail_copy->target);
  control.tail_copy = copy;
  const Result<SiteStatus> own = co_await context.clients.update_site_record(
      inputs.site, status, SiteRole::kClosed, status.get_configuration(), control,
      context.settings.storage_timeout);
  if (!own) co_return get_outcome(own);
  for (StreamIndex stream = 0; stream < source.storage.streams.size(); ++stream) {
    const RedoOffset end = source.storage.streams[stream].tail.offset;
    const Result<> outcome = co_await copy_stream_tail(context, *own, source_site, stream, end);
    if (!outcome) co_return outcome;
  }
  co_return Result<>();
}

}  // namespace redoguard
