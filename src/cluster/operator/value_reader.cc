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

// Returns the checker after `parts`, or nothing if a frame is corrupt.
std::optional<SegmentChecker> check_frames(const SegmentParts& parts) {
  SegmentChecker checker;
  for (const auto& [position, bytes] : parts) {
    if (!checker.check_bytes(position, bytes.get_span())) return std::nullopt;
  }
  return checker;
}

bool has_only_intact_frames(const SegmentParts& parts) {
  const std::optional<SegmentChecker> checker = check_frames(parts);
  if (!checker) return false;
  uint64_t intact_size = 0;
  for (const IntactFrames& frames : checker->get_intact_frames())
    intact_size += get_total_size({&frames.range, 1});
  return intact_size == get_total_size(list_ranges(parts));
}

// Whether the whole frames of `parts` are intact, and its other bytes equal those of `other`, which has the
// same ranges.
bool is_confirmed_by(const SegmentParts& parts, const SegmentParts& other) {
  const std::optional<SegmentChecker> checker = check_frames(parts);
  if (!checker) return false;
  for (size_t index = 0; index < parts.size(); ++index) {
    const auto& [start, bytes] = parts[index];
    for (uint64_t offset = 0; offset < bytes.size(); offset += kFrameAlignment) {
      const ValuePosition position{start.stream, {start.offset.value + offset}};
      const auto contains_block = [&](const StreamRange& range) {
        return range.stream == position.stream && range.start <= position.offset &&
               position.offset < range.end;
      };
      if (bytes.get_span().substr(offset, kFrameAlignment) !=
              other[index].bytes.get_span().substr(offset, kFrameAlignment) &&
          std::ranges::none_of(checker->get_intact_frames(), contains_block, &IntactFrames::range))
        return false;
    }
  }
  return true;
}

uint32_t compute_parts_checksum(const SegmentParts& parts) {
  uint32_t checksum = 0;
  for (const auto& [position, bytes] : parts) checksum = compute_crc32c(bytes.get_span(), checksum);
  return checksum;
}

}  // namespace

ValueReader::ValueReader(SourceClient source, const std::vector<StreamRange>& ranges,
                         ValueReadOptions options, std::function<Result<>()> verify_values,
                         bool are_values_verified)
    : source_(std::move(source)),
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
  bool is_intact = true;
  for (const SegmentPart& part : std::span(parts).subspan(withheld_count))
    is_intact = checker_.check_bytes(part.position, part.bytes.get_span()) && is_intact;
  const bool ends_inside_frame = is_intact && unread_size_ != 0 && !withhold_partial_frame(parts);
  is_intact = is_intact && (are_values_verified_ || has_only_intact_frames(parts));
  if (!is_intact && provisional_batches_.empty()) is_intact = co_await compare_with_other_sites(parts);
  if (!is_intact) co_return co_await defer_parts(parts);
  std::erase_if(provisional_batches_, [this](const DeferredBatch& provisional) {
    const StreamRange& range = provisional.ranges.back();
    return ValuePosition{range.stream, range.end} <= checker_.get_unchecked_start();
  });
  if (ends_inside_frame && are_values_verified_)
    provisional_batches_.push_back({list_ranges(parts), compute_parts_checksum(parts)});
  batch.parts = std::move(parts);
  co_return Result<>();
}

Task<Result<>> ValueReader::defer_parts(const SegmentParts& parts) {
  const bool is_first = deferred_batches_.empty();
  std::ranges::move(std::exchange(provisional_batches_, {}), std::back_inserter(deferred_batches_));
  deferred_batches_.push_back({list_ranges(parts), compute_parts_checksum(parts)});
  if (!is_first) co_return Result<>();
  // Fails early, because repeated reads of deferred batches would count as progress.
  co_return co_await verify_source_values();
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

Task<bool> ValueReader::compare_with_other_sites(SegmentParts& parts) {
  const std::vector<StreamRange> ranges = list_ranges(parts);
  std::vector<SegmentParts> copies(1, parts);
  for (const std::string& site : options_.other_sites) {
    const Result<SegmentParts> other = co_await read_ranges(site, ranges);
    if (!other || list_ranges(*other) != ranges) continue;
    if (is_confirmed_by(parts, *other)) co_return true;
    if (std::ranges::any_of(copies, std::bind_front(is_confirmed_by, std::cref(*other)))) {
      spdlog::warn(
          "site {} has a damaged segment, which was read from site {} instead; run `redoguard verify`",
          source_.site, site);
      parts = *other;
      co_return true;
    }
    copies.push_back(*other);
  }
  co_return false;
}

Task<Result<>> ValueReader::verify_source_values() {
  // The verification blocks the loop, so unanswered requests would time out.
  for (const PendingRead& read : pending_reads_) {
    Result<StreamBytes> response = co_await read.response;
    read.response.set_value(std::move(response));
  }
  verified_batch_count_ = deferred_batches_.size();
  co_return verify_values_();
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
  if (const uint32_t checksum = compute_parts_checksum(*parts); checksum == deferred.checksum) {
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
