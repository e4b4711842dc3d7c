#include "cluster/storage/integrity/stream_repairer.h"

#include <spdlog/spdlog.h>

#include <set>

#include "cluster/storage/integrity/repair_sources.h"
#include "cluster/storage/request_router.h"

namespace redoguard::storage {
namespace {

constexpr Duration kStatusTimeout = 1s;
constexpr Duration kReadTimeout = 30s;
constexpr uint64_t kFrameRepairSize = kMebibyte;
constexpr uint64_t kSegmentCopySize = 4 * kMebibyte;

Task<SharedBytes> wait_for_bytes(Future<SharedBytes> bytes) { co_return co_await bytes; }

// The checksum of the frame that ends at an offset. It covers all earlier frames of the stream.
using ChainChecksums = std::map<RedoOffset, uint32_t>;

ChainChecksums list_recorded_checksums(const SiteRecord& record, StreamIndex stream,
                                       const StreamPosition& tail) {
  ChainChecksums checksums{{tail.offset, tail.checksum}};
  // An empty site gets the new cuts before its redo is reset.
  if (record.role == SiteRole::kEmpty) return checksums;
  for (const EpochCut& cut : record.configuration.cuts) {
    if (stream < cut.ends.size()) checksums.emplace(cut.ends[stream].offset, cut.ends[stream].checksum);
  }
  return checksums;
}

void add_header_checksum(const SharedBytes& block, const ValuePosition& position, ChainChecksums& checksums) {
  if (block.empty()) return;
  const auto header = load_unaligned<FrameHeader>(block.data());
  if (ValuePosition{header.stream, header.offset} == position)
    checksums.emplace(position.offset, header.previous_checksum);
}

}  // namespace

StreamRepairer::StreamRepairer(SiteStore& store, SerialQueue& control_queue)
    : store_(store), context_(store.get_redo_context()), control_queue_(control_queue) {}

std::vector<StreamRepairer::Source> StreamRepairer::list_sources() const {
  std::vector<Source> sources;
  for (const std::string& site : list_repair_sources(context_.settings, context_.view.record))
    sources.push_back({site});
  return sources;
}

RpcClient& StreamRepairer::get_client(const std::string& site, Service service) {
  const Address address{site, {}, service};
  return clients_.try_emplace(address, context_.loop, address).first->second;
}

Future<bool> StreamRepairer::fetch_status(Source& source) {
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream)
    source.truncation_counts[stream] = store_.get_stream(stream).get_truncation_count();
  Future<bool> completion;
  get_client(source.site, Service::kStorage)
      .send_request(GetStorageStatus{}, kStatusTimeout, [&source, completion](Result<StorageStatus> status) {
        source.is_reachable = status.has_value();
        if (status) source.status = std::move(*status);
        completion.set_value(true);
      });
  return completion;
}

// ReadSegment repairs nothing, so two corrupt sites never wait for each other.
Future<SharedBytes> StreamRepairer::fetch_blocks(Source& source, const StreamRange& range) {
  Future<SharedBytes> blocks;
  get_client(source.site, Service::kPageStorage)
      .send_request(ReadSegment{range}, kReadTimeout, [&source, range, blocks](Result<StreamBytes> response) {
        if (!response && response.error().code != ErrorCode::kNotFound) source.is_reachable = false;
        const bool is_complete = response && response->bytes.size() == range.end.value - range.start.value;
        blocks.set_value(is_complete ? std::move(response->bytes) : SharedBytes());
      });
  return blocks;
}

Task<RedoOffset> StreamRepairer::find_common_end(Source& source, StreamIndex stream, RedoOffset min_offset) {
  const SiteRecord& record = context_.view.record;
  if (has_same_history(source.status.view.record, record)) co_return kMaxRedoOffset;
  if (record.role == SiteRole::kEmpty || stream >= source.status.streams.size()) co_return RedoOffset{};
  ChainChecksums own = list_recorded_checksums(record, stream, store_.get_stream(stream).get_tail());
  ChainChecksums other =
      list_recorded_checksums(source.status.view.record, stream, source.status.streams[stream].tail);
  std::set<RedoOffset> offsets;
  for (const ChainChecksums* checksums : {&own, &other}) {
    for (const auto& entry : *checksums) {
      if (entry.first >= min_offset) offsets.insert(entry.first);
    }
  }
  for (const RedoOffset offset : offsets) {
    const StreamRange range{stream, offset, {offset.value + kFrameAlignment}};
    if (!own.contains(offset) && offset < store_.get_stream(stream).get_tail().offset &&
        context_.segments.get_map().is_stored(range)) {
      const SharedBytes block = co_await context_.segments.read_range(stream, offset, kFrameAlignment);
      add_header_checksum(block, {stream, offset}, own);
    }
    if (!own.contains(offset)) continue;
    if (!other.contains(offset) && offset < source.status.streams[stream].tail.offset &&
        source.is_reachable) {
      const SharedBytes block = co_await fetch_blocks(source, range);
      add_header_checksum(block, {stream, offset}, other);
    }
    if (other.contains(offset)) co_return own.at(offset) == other.at(offset) ? offset : RedoOffset{};
  }
  co_return RedoOffset{};
}

Future<Result<>> StreamRepairer::run_control_task(Task<Result<>> task) {
  Future<Result<>> completion;
  control_queue_.enqueue_task(
      forward_result<void>(std::move(task), [this, completion](const Result<>& result) {
        context_.loop.post_task([completion, result] { completion.set_value(result); });
      }));
  return completion;
}

Task<bool> StreamRepairer::rewrite_bytes(Source& source, ValuePosition position, ByteSpan bytes) {
  const RedoOffset end{position.offset.value + bytes.size()};
  const RedoOffset common_end = co_await find_common_end(source, position.stream, end);
  Result<> outcome =
      make_error(ErrorCode::kConflict, "the sites may have different histories: epoch={} source_epoch={}",
                 context_.view.record.configuration.epoch, source.status.view.record.configuration.epoch);
  if (end <= common_end) {
    const Future<Result<>> completion =
        run_control_task(store_.rewrite_bytes(source.truncation_counts[position.stream], position, bytes));
    outcome = co_await completion;
  }
  spdlog::warn("read damaged bytes from site {}: thread={} offset={} size={}; {}", source.site,
               position.stream + 1, position.offset, bytes.size(),
               outcome ? "they are repaired" : "they are not rewritten: " + outcome.error().message);
  co_return outcome.has_value();
}

Task<Result<>> StreamRepairer::repair_values(std::vector<VerifiedRead> reads, bool requires_rewrite) {
  std::string unreachable_site;
  std::vector<Source> sources = list_sources();
  for (Source& source : sources) {
    co_await fetch_status(source);
    if (source.is_reachable) {
      const BlockSource blocks{[&](const StreamRange& range) { return fetch_blocks(source, range); }};
      std::vector<VerifiedRead> failed_reads = co_await execute_reads(blocks, reads);
      std::vector<VerifiedRead> remaining_reads;
      auto failed_read = failed_reads.begin();
      for (const VerifiedRead& read : reads) {
        if (failed_read != failed_reads.end() && failed_read->destination == read.destination &&
            failed_read->reference == read.reference) {
          remaining_reads.push_back(*failed_read++);
          continue;
        }
        const ByteSpan value(read.destination, read.reference.size);
        const bool is_rewritten = co_await rewrite_bytes(source, read.reference.position, value);
        if (is_rewritten || !requires_rewrite) {
          ++repair_count_;
        } else {
          remaining_reads.push_back(read);
        }
      }
      reads = std::move(remaining_reads);
      if (reads.empty()) co_return Result<>();
    }
    if (!source.is_reachable) unreachable_site = source.site;
  }
  failed_repair_count_ += reads.size();
  const ValueReference& reference = reads.front().reference;
  const auto error =
      make_error(unreachable_site.empty() ? ErrorCode::kCorruption : ErrorCode::kUnavailable,
                 "damaged value: thread={} offset={} size={}; {}", reference.position.stream + 1,
                 reference.position.offset, reference.size,
                 unreachable_site.empty()
                     ? "no site has an intact copy"
                     : fmt::format("site {} may have an intact copy, but is unreachable", unreachable_site));
  spdlog::error("{}", error.value().message);
  co_return error;
}

Task<bool> StreamRepairer::repair_frames(StreamIndex stream, StreamPosition start) {
  std::vector<Source> sources = list_sources();
  for (Source& source : sources) {
    co_await fetch_status(source);
    if (stream >= source.status.streams.size()) continue;
    const RedoOffset min_end{start.offset.value + kFrameAlignment};
    const RedoOffset common_end = co_await find_common_end(source, stream, min_end);
    const RedoOffset limit = std::min(common_end, std::min(source.status.streams[stream].tail.offset,
                                                           store_.get_stream(stream).get_tail().offset));
    if (limit <= start.offset) continue;
    const FrameScanner scanner(context_, stream, FrameLayout::kStored, [&](RedoOffset offset, uint64_t size) {
      return wait_for_bytes(fetch_blocks(source, {stream, offset, {offset.value + size}}));
    });
    const ValidFrames valid = co_await scanner.read_next_frames(start, limit, kFrameRepairSize);
    if (valid.frames.empty()) continue;
    const ValuePosition position{stream, start.offset};
    const bool is_rewritten = co_await rewrite_bytes(source, position, valid.frames.get_span());
    if (!is_rewritten) continue;
    ++repair_count_;
    co_return true;
  }
  ++failed_repair_count_;
  co_return false;
}

// A site keeps the values that the checkpoint of any other site needs. Segments of the retained redo need no
// source, because a read repairs them.
bool StreamRepairer::has_all_segments(const Source& source) const {
  const StorageStatus& status = source.status;
  if (!source.is_reachable || !has_same_history(status.view.record, context_.view.record) ||
      status.corruptions.has_corruption(CorruptionKind::kLostSegments))
    return false;
  for (StreamIndex stream = 0; stream < status.streams.size(); ++stream) {
    if (status.streams[stream].tail.offset < store_.get_stream(stream).get_start().offset) return false;
  }
  return true;
}

// The bytes are unverified, like any stored ones until they are read.
Task<bool> StreamRepairer::copy_segment(Source& source, StreamRange segment) {
  const StreamIndex stream = segment.stream;
  const ValuePosition start{stream, segment.start};
  segment.end = std::min(segment.end, store_.get_stream(stream).get_tail().offset);
  const Future<Result<>> replacement = run_control_task(store_.replace_lost_segment(start));
  Result<> outcome = co_await replacement;
  for (RedoOffset offset = segment.start; outcome && offset < segment.end; offset.value += kSegmentCopySize) {
    const StreamRange range{stream, offset,
                            std::min(segment.end, RedoOffset{offset.value + kSegmentCopySize})};
    const SharedBytes bytes = co_await fetch_blocks(source, range);
    if (bytes.empty()) break;  // The source has deleted the segment, or is unreachable.
    const ValuePosition position{stream, offset};
    const Future<Result<>> rewrite =
        run_control_task(store_.rewrite_bytes(source.truncation_counts[stream], position, bytes.get_span()));
    outcome = co_await rewrite;
  }
  if (!outcome || !source.is_reachable) co_return false;
  store_.record_restored_segment(start);
  ++repair_count_;
  co_return true;
}

Task<bool> StreamRepairer::copy_lost_segments(Source& source) {
  for (ListSegments request;;) {
    const Future<Result<StoredRanges>> listing;
    get_client(source.site, Service::kStorage)
        .send_request(request, kReadTimeout,
                      [listing](Result<StoredRanges> response) { listing.set_value(std::move(response)); });
    const Result<StoredRanges> stored = co_await listing;
    if (!stored) co_return false;
    for (const StreamRange& segment : stored->ranges) {
      if (segment.stream >= kMaxStreamCount || !store_.is_segment_lost({segment.stream, segment.start}))
        continue;
      const bool is_copied = co_await copy_segment(source, segment);
      if (!is_copied) co_return false;
    }
    if (!request.advance_past(*stored)) co_return true;
  }
}

Task<> StreamRepairer::restore_lost_segments() {
  std::vector<Source> sources = list_sources();
  for (Source& source : sources) {
    co_await fetch_status(source);
    if (!has_all_segments(source)) continue;
    const SiteView initial_view = source.status.view;
    const bool is_copied = co_await copy_lost_segments(source);
    if (!is_copied) continue;
    // A seed of the source would have hidden segments from the listing.
    co_await fetch_status(source);
    if (!has_all_segments(source) || source.status.view.storage_start_id != initial_view.storage_start_id ||
        source.status.view.record.revision != initial_view.record.revision)
      continue;
    const Future<Result<>> completion = run_control_task(store_.finish_segment_repair());
    co_await completion;
    spdlog::warn("restored the lost segments from site {}", source.site);
    co_return;
  }
}

}  // namespace redoguard::storage
