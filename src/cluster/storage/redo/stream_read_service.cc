#include "cluster/storage/redo/stream_read_service.h"

#include <spdlog/spdlog.h>

#include "cluster/storage/integrity/frame_recheck.h"

namespace redoguard::storage {
namespace {

constexpr size_t kMaxStreamReadCount = 4096;  // In progress per loop.
// Further reads of values wait, so that their buffers and copies neither fill the memory nor stall the loop.
constexpr uint64_t kMaxValueReadSize = 64 * kMebibyte;
// The reads that complete the last frame of a verified range.
constexpr uint64_t kFrameCompletionReadSize = 256 * kKibibyte;
constexpr Duration kRepairRetryInterval = 1s;

Result<> check_range(const StreamRange& range) {
  if (range.stream < kMaxStreamCount && range.start <= range.end && range.end <= kMaxRedoOffset) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid range: thread={} start={} end={}",
                    uint64_t{range.stream} + 1, range.start, range.end);
}

}  // namespace

StreamReadService::StreamReadService(SiteStore& store, DiskClient& page_disk, SerialQueue& control_queue)
    : store_(store),
      context_(store.get_redo_context()),
      map_(context_.segments.get_map()),
      page_disk_(page_disk),
      repairer_(store, control_queue),
      registry_(store.get_corruption_registry()),
      value_read_finished_(page_disk.get_loop()) {}

template <typename Request>
void StreamReadService::route_request(RequestRouter& router, EventLoop& loop, ReadScope& scope) {
  using Response = typename Request::Response;
  router.route_request<Request>(loop, [this, &scope](Request request, ResultCallback<Response> respond) {
    if (scope.read_count >= kMaxStreamReadCount) {
      return respond(make_error(ErrorCode::kUnavailable, "too many reads: read_count={}", scope.read_count));
    }
    ++scope.read_count;
    scope.tasks.start_task(
        forward_result<Response>(execute_request(std::move(request)),
                                 [&scope, respond = std::move(respond)](Result<Response> response) {
                                   --scope.read_count;
                                   respond(std::move(response));
                                 }));
  });
}

void StreamReadService::route_requests(RequestRouter& router) {
  route_request<ReadFrames>(router, context_.loop, main_scope_);
  route_request<VerifyFrames>(router, context_.loop, main_scope_);
  route_request<ListSegments>(router, context_.loop, main_scope_);
  route_request<ReadSegment>(router, context_.loop, main_scope_);
  route_request<VerifySegments>(router, context_.loop, main_scope_);
  route_request<ReadValues>(router, page_disk_.get_loop(), page_scope_);
}

Task<> StreamReadService::check_known_corruption() {
  const std::vector<Corruption> frames = registry_.list_corruptions(CorruptionKind::kInvalidFrame);
  for (const Corruption& frame : frames) co_await recheck_invalid_frame(store_, frame);
  main_scope_.tasks.start_task(retry_repair());
  main_scope_.tasks.start_task(repair_lost_segments());
}

Task<> StreamReadService::repair_lost_segments() {
  while (registry_.find_corruption({CorruptionKind::kLostSegments}) != nullptr) {
    co_await repairer_.restore_lost_segments();
    co_await sleep_until(context_.loop, context_.loop.get_time() + kRepairRetryInterval);
  }
}

void StreamReadService::add_status(StorageStatus& status) const {
  status.repair_count = repairer_.get_repair_count();
  status.failed_repair_count = repairer_.get_failed_repair_count();
}

Task<Result<FrameRange>> StreamReadService::execute_request(ReadFrames request) {
  if (const auto stream = store_.find_stream(request.stream); !stream)
    co_return tl::unexpected(stream.error());
  if (request.layout > FrameLayout::kWithoutValues) {
    co_return make_error(ErrorCode::kInvalidArgument, "unknown layout={}", static_cast<int>(request.layout));
  }
  for (RedoOffset repaired_end;;) {
    StreamPosition corruption_start;
    Result<FrameRange> range =
        co_await store_.get_reader(request.stream).read_frames(request, corruption_start);
    if (range || range.error().code != ErrorCode::kCorruption) co_return range;
    const uint64_t truncation_count = store_.get_stream(request.stream).get_truncation_count();
    bool is_repaired = false;
    if (corruption_start.offset >= repaired_end)
      is_repaired = co_await repairer_.repair_frames(request.stream, corruption_start);
    if (is_repaired) {
      repaired_end.value = corruption_start.offset.value + 1;
      continue;
    }
    if (truncation_count == store_.get_stream(request.stream).get_truncation_count()) {
      const Corruption frame =
          make_frame_corruption({request.stream, corruption_start.offset}, range.error().message);
      if (registry_.find_corruption(frame) == nullptr) spdlog::error("{}", frame.message);
      registry_.record_corruption(frame);
      co_await registry_.wait_until_durable();
    }
    if (!is_retrying_repair_) main_scope_.tasks.start_task(retry_repair());
    co_return range;
  }
}

// The only site with an intact copy may have been unreachable.
Task<> StreamReadService::retry_repair() {
  is_retrying_repair_ = true;
  while (!registry_.list_corruptions(CorruptionKind::kInvalidFrame).empty()) {
    co_await sleep_until(context_.loop, context_.loop.get_time() + kRepairRetryInterval);
    const std::vector<Corruption> frames = registry_.list_corruptions(CorruptionKind::kInvalidFrame);
    for (const Corruption& frame : frames) {
      const ReadFrames request{frame.frames.stream, frame.frames.start, 1};
      const Result<FrameRange> range = co_await execute_request(request);
      if (range || range.error().code != ErrorCode::kCorruption)
        co_await recheck_invalid_frame(store_, frame);
    }
  }
  is_retrying_repair_ = false;
}

Task<Result<VerifiedFrames>> StreamReadService::execute_request(VerifyFrames request) {
  const ReadFrames read{request.stream, request.offset, request.max_size};
  const Result<FrameRange> range = co_await execute_request(read);
  if (!range) co_return tl::unexpected(range.error());
  co_return VerifiedFrames{range->frames.size()};
}

Task<Result<StoredRanges>> StreamReadService::execute_request(ListSegments request) {
  StoredRanges stored;
  for (StreamIndex stream = request.start.stream; stream < kMaxStreamCount; ++stream) {
    const RedoOffset tail = store_.get_stream(stream).get_tail().offset;
    const StreamRange range{
        stream, std::exchange(request.start.offset, {}), {round_up(tail.value, map_.get_segment_size())}};
    for (const StreamRange& segment :
         map_.list_segments(range, kMaxListedSegmentCount - stored.ranges.size())) {
      stored.ranges.push_back({stream, segment.start, std::min(segment.end, tail)});
    }
  }
  co_return stored;
}

Result<> StreamReadService::check_stored(const StreamRange& range) const {
  if (map_.is_stored(range)) return {};
  return make_error(
      ErrorCode::kNotFound, "the range is deleted or past the tail: thread={} start={} end={} tail_offset={}",
      range.stream + 1, range.start, range.end, store_.get_stream(range.stream).get_tail().offset);
}

Task<Result<StreamBytes>> StreamReadService::execute_request(ReadSegment request) {
  const StreamRange& range = request.range;
  const uint64_t size = range.end.value - range.start.value;
  Result<> validity = check_range(range).and_then([&] { return check_stored(range); });
  if (validity && (range != align_range(range) || size > kMaxPayloadSize)) {
    validity = make_error(ErrorCode::kInvalidArgument, "unaligned or oversized range: start={} end={}",
                          range.start, range.end);
  }
  if (!validity) co_return tl::unexpected(validity.error());
  const RedoStream& stream = store_.get_stream(range.stream);
  const uint64_t truncation_count = stream.get_truncation_count();
  SharedBytes bytes = co_await context_.segments.read_range(range.stream, range.start, size);
  // The slot of a deleted segment may have been reused during the read.
  validity = check_stored(range);
  if (!validity) co_return tl::unexpected(validity.error());
  if (truncation_count != stream.get_truncation_count()) {
    co_return make_error(ErrorCode::kUnavailable, "thread was truncated during the read: thread={}",
                         range.stream + 1);
  }
  co_return StreamBytes{std::move(bytes)};
}

// The bytes of a reused slot have the headers of other offsets, so they confirm nothing.
Task<Result<VerifiedSegments>> StreamReadService::execute_request(VerifySegments request) {
  const StreamRange range = request.range;
  if (Result<> validity = check_range(range); !validity) co_return tl::unexpected(validity.error());
  if (range != align_range(range) || range.end.value - range.start.value > kMaxSegmentVerificationSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "unaligned or oversized range: start={} end={}",
                         range.start, range.end);
  }
  const StreamPosition tail_position = store_.get_stream(range.stream).get_tail();
  const RedoOffset tail = tail_position.offset;
  const EpochScnRange scn_range(context_.view.record.configuration, tail_position.scn);
  const auto cuts = std::make_shared<const std::vector<EpochCut>>(context_.view.record.configuration.cuts);
  const RedoOffset limit = std::min(tail, RedoOffset{range.end.value + kMaxSegmentVerificationSize});
  ReadThrottle& throttle = context_.disk.get_read_throttle();
  const auto checker = std::make_shared<SegmentChecker>();
  for (StreamRange part{range.stream, range.start}; part.start < limit; part.start = part.end) {
    const bool is_past_end = part.start >= range.end;
    if (is_past_end && checker->get_unchecked_start().offset >= range.end) break;
    part.end =
        std::min({limit, map_.get_segment_end(part.start), is_past_end ? limit : range.end,
                  RedoOffset{part.start.value + (is_past_end ? kFrameCompletionReadSize : kMebibyte)}});
    if (!map_.is_stored(part)) continue;
    const uint64_t size = part.end.value - part.start.value;
    const Future<bool> admission;
    throttle.submit_read(size, [admission] { admission.set_value(true); });
    co_await admission;
    const SharedBytes bytes = co_await context_.segments.read_range(part.stream, part.start, size);
    throttle.finish_read(size);
    const Future<bool> check =
        call_on_loop(context_.loop, page_disk_.get_loop(), [checker, part, bytes, scn_range, cuts] {
          return !scn_range.excludes_any_frame({part.stream, part.start}, bytes.get_span(), *cuts) &&
                 checker->check_bytes({part.stream, part.start}, bytes.get_span());
        });
    co_await check;
  }
  co_return VerifiedSegments{std::min(range.end, tail), checker->get_intact_frames()};
}

Task<Result<StreamBytes>> StreamReadService::execute_request(ReadValues request) {
  std::vector<VerifiedRead> reads;
  reads.reserve(request.references.size());
  uint64_t total_size = 0;
  for (const ValueReference& reference : request.references) {
    const Result<> validity = check_range(reads.emplace_back(VerifiedRead{reference}).get_range());
    if (!validity) co_return tl::unexpected(validity.error());
    total_size += reference.size;
  }
  if (total_size > kMaxPayloadSize) {
    co_return make_error(ErrorCode::kLimitExceeded, "values of total_size={} exceed {}", total_size,
                         kMaxPayloadSize);
  }
  while (value_read_size_ >= kMaxValueReadSize) co_await value_read_finished_.wait_for_notification();
  value_read_size_ += total_size;
  // A copy from memory never suspends, so all waiting reads would run in one event.
  if (total_size > kMebibyte) co_await sleep_until(page_disk_.get_loop(), page_disk_.get_loop().get_time());
  const auto buffer = std::make_shared_for_overwrite<char[]>(total_size);
  char* destination = buffer.get();
  for (VerifiedRead& read : reads)
    read.destination = std::exchange(destination, destination + read.reference.size);
  // A request without bytes verifies the disk.
  std::erase_if(reads, [&](const VerifiedRead& read) {
    const StreamRange range = read.get_range();
    return !request.omits_bytes && map_.is_stored(range) &&
           store_.get_stream(range.stream).get_recent_values().copy_value(read);
  });

  const BlockSource source = make_local_source(page_disk_, map_);
  const std::vector<VerifiedRead> failed_reads = co_await execute_reads(source, std::move(reads));
  // A repair may wait for another site, and must not delay other reads.
  value_read_size_ -= total_size;
  value_read_finished_.notify_all();
  if (!failed_reads.empty()) {
    const Future<Result<>> completion;
    const auto report_outcome = [this, completion](const Result<>& outcome) {
      page_disk_.get_loop().post_task([completion, outcome] { completion.set_value(outcome); });
    };
    context_.loop.post_task([this, failed_reads, report_outcome, requires_rewrite = request.omits_bytes] {
      main_scope_.tasks.start_task(
          forward_result<void>(complete_failed_reads(failed_reads, requires_rewrite), report_outcome));
    });
    const Result<> outcome = co_await completion;
    if (!outcome) co_return tl::unexpected(outcome.error());
  }
  if (request.omits_bytes) co_return StreamBytes{};
  co_return StreamBytes{{buffer, {buffer.get(), total_size}}};
}

Task<Result<>> StreamReadService::complete_failed_reads(std::vector<VerifiedRead> reads,
                                                        bool requires_rewrite) {
  for (const VerifiedRead& read : reads) {
    const StreamRange range = read.get_range();
    co_await store_.get_stream(range.stream).wait_until_durable(range.end);
    if (Result<> presence = check_stored(range); !presence) co_return presence;
  }
  const BlockSource source = make_local_source(context_.disk, map_);
  const std::vector<VerifiedRead> failed_reads = co_await execute_reads(source, std::move(reads));
  for (const VerifiedRead& read : failed_reads) {
    if (Result<> presence = check_stored(read.get_range()); !presence) co_return presence;
  }
  if (failed_reads.empty()) co_return Result<>();
  co_return co_await repairer_.repair_values(failed_reads, requires_rewrite);
}

}  // namespace redoguard::storage
