#include "cluster/operator/value_reader.h"

#include <spdlog/spdlog.h>

#include "cluster/operator/segment_transfer.h"
#include "common/base/checksum.h"

namespace redoguard {
namespace {

// A repair or a deleted segment also changes a batch.
constexpr int kMaxBatchReadCount = 8;

std::vector<StreamRange> list_ranges(const SegmentParts& parts) {
  std::vector<StreamRange> ranges(parts.size());
  std::ranges::transform(parts, ranges.begin(), &SegmentPart::get_range);
  return ranges;
}

// Removes the bytes in the ascending `ranges` from `parts`, and returns them.
SegmentParts take_ranges(SegmentParts& parts, const std::vector<StreamRange>& ranges) {
  SegmentParts taken;
  for (const SegmentPart& part : std::exchange(parts, {})) {
    const auto [stream, start, end] = part.get_range();
    RedoOffset offset = start;
    const auto move_bytes = [&, stream = stream, start = start](RedoOffset limit, SegmentParts& target) {
      if (limit <= offset) return;
      target.push_back(
          {{stream, offset}, part.bytes.get_slice(offset.value - start.value, limit.value - offset.value)});
      offset = limit;
    };
    for (const StreamRange& range : ranges) {
      if (range.stream != stream) continue;
      move_bytes(std::min(range.start, end), parts);
      move_bytes(std::min(range.end, end), taken);
    }
    move_bytes(end, parts);
  }
  return taken;
}

// Removes the whole frames of the current history that match their checksums from `parts`, and returns them.
SegmentParts take_intact_frames(SegmentParts& parts, const std::vector<EpochCut>& cuts,
                                const EpochScnRange& scn_range) {
  SegmentChecker checker;
  for (const auto& [position, bytes] : parts) {
    if (!scn_range.excludes_any_frame(position, bytes.get_span(), cuts))
      std::ignore = checker.check_bytes(position, bytes.get_span());
  }
  std::vector<StreamRange> ranges;
  for (const IntactFrames& frames : checker.get_intact_frames()) {
    if (is_kept_by_cuts(frames, cuts)) ranges.push_back(frames.range);
  }
  return take_ranges(parts, ranges);
}

uint32_t compute_parts_checksum(const SegmentParts& parts) {
  uint32_t checksum = 0;
  for (const auto& [position, bytes] : parts) checksum = compute_crc32c(bytes.get_span(), checksum);
  return checksum;
}

}  // namespace

ValueReader::ValueReader(SourceClient source, std::vector<EpochCut> cuts, EpochScnRange scn_range,
                         const std::vector<StreamRange>& ranges, ValueReadOptions options,
                         ReferenceCheck verify_values, bool are_values_verified)
    : source_(std::move(source)),
      cuts_(std::move(cuts)),
      scn_range_(scn_range),
      options_(std::move(options)),
      verify_values_(std::move(verify_values)),
      are_values_verified_(are_values_verified),
      unrequested_ranges_(ranges.begin(), ranges.end()),
      unread_size_(get_total_size(ranges)) {}

Task<Result<ValueBatch>> ValueReader::read_batch() {
  ValueBatch batch;
  Result<> outcome;
  // After a verification only a corrupt frame defers a batch. That is rare, so it need not wait for others.
  if (!deferred_batches_.empty() && (unread_size_ == 0 || are_values_verified_)) {
    outcome = co_await read_deferred_batch(batch);
  } else {
    outcome = co_await read_next_ranges(batch);
    if (deferred_batches_.empty() && provisional_batches_.empty() && !batch.parts.empty())
      batch.resume_position = batch.parts.back().get_end();
  }
  if (!outcome) co_return tl::unexpected(outcome.error());
  batch.unread_size = unread_size_;
  batch.is_last = unread_size_ == 0 && deferred_batches_.empty();
  co_return batch;
}

void ValueReader::start_reads() {
  while (!unrequested_ranges_.empty() && pending_reads_.size() < source_.context.settings.copy_batch_count) {
    const StreamRange range = unrequested_ranges_.front();
    unrequested_ranges_.pop_front();
    pending_reads_.push_back({range, source_.send_read(ReadSegment{range})});
  }
}

Task<Result<>> ValueReader::receive_part(PendingRead read, SegmentParts& parts) {
  const Result<StreamBytes> response = co_await read.response;
  if (!response && response.error().code == ErrorCode::kNotFound) co_return Result<>();
  if (response) parts.push_back({{read.range.stream, read.range.start}, response->bytes});
  co_return get_outcome(response);
}

Task<Result<SegmentParts>> ValueReader::read_ranges(const std::string& site,
                                                    const std::vector<StreamRange>& ranges) {
  OperatorContext& context = source_.context;
  const auto start_read = [&](const ReadSegment& request) {
    if (site == source_.site) return source_.send_read(request);
    return context.clients.send_request(site, {}, Service::kPageStorage, request,
                                        context.settings.request_timeout);
  };
  SegmentParts parts;
  std::deque<PendingRead> reads;
  for (auto next = ranges.begin(); next != ranges.end() || !reads.empty(); reads.pop_front()) {
    for (; next != ranges.end() && reads.size() < context.settings.copy_batch_count; ++next)
      reads.push_back({*next, start_read({*next})});
    const Result<> outcome = co_await receive_part(reads.front(), parts);
    if (!outcome) co_return tl::unexpected(outcome.error());
  }
  co_return parts;
}

Task<Result<>> ValueReader::read_next_ranges(ValueBatch& batch) {
  SegmentParts parts = std::exchange(partial_frame_, {});
  const size_t withheld_count = parts.size();
  for (start_reads(); unread_size_ != 0 && batch.read_size < options_.batch_size; start_reads()) {
    const Result<> outcome = co_await receive_part(pending_reads_.front(), parts);
    if (!outcome) co_return outcome;
    const uint64_t size = get_total_size({&pending_reads_.front().range, 1});
    batch.read_size += size;
    unread_size_ -= size;
    pending_reads_.pop_front();
  }
  const bool is_intact = continue_frame_check(std::span(parts).subspan(withheld_count));
  const bool ends_inside_frame = unread_size_ != 0 && !withhold_partial_frame(parts);
  if (!is_intact || !are_values_verified_) {
    batch.parts = take_intact_frames(parts, cuts_, scn_range_);
    co_await read_from_other_sites(parts, batch.parts);
    std::ranges::move(std::exchange(provisional_batches_, {}), std::back_inserter(deferred_batches_));
    if (!parts.empty()) deferred_batches_.push_back({list_ranges(parts), compute_parts_checksum(parts)});
    co_return Result<>();
  }
  std::erase_if(provisional_batches_, [this](const DeferredBatch& provisional) {
    const StreamRange& range = provisional.ranges.back();
    return ValuePosition{range.stream, range.end} <= checker_.get_unchecked_start();
  });
  if (ends_inside_frame) provisional_batches_.push_back({list_ranges(parts), compute_parts_checksum(parts)});
  batch.parts = std::move(parts);
  co_return Result<>();
}

bool ValueReader::continue_frame_check(std::span<const SegmentPart> parts) {
  const ValuePosition start = checker_.get_unchecked_start();
  bool is_intact = true;
  for (const auto& [position, bytes] : parts)
    is_intact = checker_.check_bytes(position, bytes.get_span()) &&
                !scn_range_.excludes_any_frame(position, bytes.get_span(), cuts_) && is_intact;
  const std::vector<IntactFrames>& frames = checker_.get_intact_frames();
  const auto first_new = std::ranges::partition_point(frames, [&](const IntactFrames& other) {
    return ValuePosition{other.range.stream, other.range.end} <= start;
  });
  return is_intact && std::all_of(first_new, frames.end(), [this](const IntactFrames& other) {
           return is_kept_by_cuts(other, cuts_);
         });
}

bool ValueReader::withhold_partial_frame(SegmentParts& parts) {
  const ValuePosition frame_start = checker_.get_unchecked_start();
  if (!parts.empty() &&
      parts.back().get_end().offset.value - frame_start.offset.value > options_.max_partial_frame_size)
    return false;
  while (!parts.empty() && parts.back().get_end() > frame_start) {
    auto& [position, bytes] = parts.back();
    const ValuePosition split = std::max(position, frame_start);
    const uint64_t kept_size = split.offset.value - position.offset.value;
    partial_frame_.insert(partial_frame_.begin(), {split, bytes.get_slice(kept_size)});
    bytes = bytes.get_slice(0, kept_size);
    if (kept_size == 0) parts.pop_back();
  }
  return true;
}

Task<> ValueReader::read_from_other_sites(SegmentParts& unconfirmed_parts, SegmentParts& intact_parts) {
  for (const std::string& site : options_.other_sites) {
    const std::vector<StreamRange> ranges = list_ranges(unconfirmed_parts);
    Result<SegmentParts> other = co_await read_ranges(site, ranges);
    const SegmentParts frames = other ? take_intact_frames(*other, cuts_, scn_range_) : SegmentParts();
    if (frames.empty()) continue;
    spdlog::warn("site {} has a damaged segment, which was read from site {} instead; run `redoguard verify`",
                 source_.site, site);
    take_ranges(unconfirmed_parts, list_ranges(frames));
    intact_parts.insert(intact_parts.end(), frames.begin(), frames.end());
    std::ranges::sort(intact_parts, {}, &SegmentPart::position);
  }
}

Task<Result<>> ValueReader::verify_source_values() {
  // The verification blocks the loop, so unanswered requests would time out.
  for (const PendingRead& read : pending_reads_) {
    Result<StreamBytes> response = co_await read.response;
    read.response.set_value(std::move(response));
  }
  verified_batch_count_ = deferred_batches_.size();
  std::vector<StreamRange> ranges;
  for (const DeferredBatch& deferred : deferred_batches_)
    ranges.insert(ranges.end(), deferred.ranges.begin(), deferred.ranges.end());
  std::ranges::sort(ranges);
  co_return verify_values_(ranges);
}

// Bytes that are the same before and after a verification have no corruption that a row references.
Task<Result<>> ValueReader::read_deferred_batch(ValueBatch& batch) {
  if (verified_batch_count_ == 0) {
    const Result<> outcome = co_await verify_source_values();
    if (!outcome) co_return outcome;
  }
  --verified_batch_count_;
  const DeferredBatch deferred = std::move(deferred_batches_.front());
  deferred_batches_.pop_front();
  batch.read_size = get_total_size(deferred.ranges);
  Result<SegmentParts> parts = co_await read_ranges(source_.site, deferred.ranges);
  if (!parts) co_return get_outcome(parts);
  if (const uint32_t checksum = compute_parts_checksum(*parts);
      checksum == deferred.checksum || parts->empty()) {
    batch.parts = std::move(*parts);
  } else if (deferred.read_count < kMaxBatchReadCount) {
    deferred_batches_.push_back({deferred.ranges, checksum, deferred.read_count + 1});
  } else {
    co_return make_error(ErrorCode::kCorruption,
                         "site {} returns different bytes for each read: thread={} offset={}", source_.site,
                         deferred.ranges.front().stream + 1, deferred.ranges.front().start);
  }
  co_return Result<>();
}

}  // namespace redoguard
