#include "cluster/apply/redo_feed.h"

#include <spdlog/spdlog.h>

#include "common/protocol/value_messages.h"

namespace redoguard {
namespace {

constexpr uint64_t kMinLargeFrameSize = kMebibyte;
constexpr uint64_t kMinProbedGapSize = 32 * kMebibyte;
// The timeout doubles after each expiry, because storage sends nothing until it has read the whole frame.
constexpr int kMaxTimeoutCount = 7;
// A read covers up to this many times `redo_read_size` if the frames are mostly values.
constexpr double kMaxReadFactor = 4;
// The stored bytes over which the share of records is averaged.
constexpr double kDensityWindowSize = 64 * kMebibyte;

RedoOffset get_first_offset(ByteSpan frames) { return load_unaligned<FrameHeader>(frames.data()).offset; }

// Removes the first frame and returns its header, or nothing if `frames` does not start with a whole frame.
std::optional<FrameHeader> skip_frame(ByteSpan& frames) {
  if (frames.size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = load_unaligned<FrameHeader>(frames.data());
  if (header.get_frame_size(FrameLayout::kWithoutValues) > frames.size()) return std::nullopt;
  return take_frame(frames, FrameLayout::kWithoutValues).header;
}

}  // namespace

RedoFeed::RedoFeed(EventLoop& loop, const ApplierSettings& settings, const std::string& site,
                   RedoMerger& merger, StreamIndex stream_count, std::function<void()> on_frames_added)
    : loop_(loop),
      settings_(settings),
      merger_(merger),
      on_frames_added_(std::move(on_frames_added)),
      queue_limit_(settings.frame_queue_size / 2 / stream_count),
      sources_(stream_count),
      status_client_(loop, {site}),
      poll_timer_(loop.create_timer([this] { poll_tails(); })) {
  for (StreamIndex stream = 0; stream < stream_count; ++stream) {
    sources_[stream].storage = std::make_unique<RpcClient>(loop, Address{site, {}, Service::kPageStorage});
    sources_[stream].tail = merger.get_queue_end(stream);
  }
  poll_tails();
}

std::optional<FrameHeader> RedoFeed::scan_frames(ByteSpan frames) {
  std::optional<FrameHeader> header;
  while (!frames.empty() && (header = skip_frame(frames))) record_frame_size(*header);
  return header;
}

void RedoFeed::record_frame_size(const FrameHeader& header) {
  if (header.records_size > kMinLargeFrameSize) large_frame_sizes_[header.last_scn] = header.records_size;
}

// Unread bytes count as backlog at once, so a large frame would end the credit until all of it has arrived.
void RedoFeed::probe_frame_size(StreamIndex stream) {
  const RedoOffset offset = merger_.get_queue_end(stream).offset;
  sources_[stream].storage->send_request(
      ReadSegment{{stream, offset, {offset.value + kFrameAlignment}}}, settings_.storage_timeout,
      [this, stream, offset](const Result<StreamBytes>& block) {
        if (!block || block->bytes.size() < sizeof(FrameHeader)) return;
        // Only the whole frame has a checksum.
        const auto header = load_unaligned<FrameHeader>(block->bytes.data());
        const StreamPosition& tail = sources_[stream].tail;
        if (header.offset == offset && header.get_end_position().offset <= tail.offset &&
            header.last_scn <= tail.scn)
          record_frame_size(header);
      });
}

void RedoFeed::offer_frames(StreamIndex stream, const SharedBytes& frames) {
  const std::optional<FrameHeader> last_frame = scan_frames(frames.get_span());
  if (!last_frame) return;
  Source& source = sources_[stream];
  source.has_recent_offer = true;
  raise_tail(stream, last_frame->get_end_position());
  // Offers beyond a gap are kept, or else the reads would never catch up with them.
  if (source.offers.empty() ||
      (source.offers_size < queue_limit_ &&
       get_first_offset(source.offers.back().get_span()) < get_first_offset(frames.get_span()))) {
    source.offers.push_back(frames);
    source.offers_size += frames.size();
  }
  fill_queue(stream);
}

bool RedoFeed::fill_queues() {
  bool has_added_frames = false;
  for (StreamIndex stream = 0; stream < sources_.size(); ++stream) {
    const RedoOffset end = merger_.get_queue_end(stream).offset;
    fill_queue(stream);
    has_added_frames |= merger_.get_queue_end(stream).offset != end;
  }
  return has_added_frames;
}

void RedoFeed::fill_queue(StreamIndex stream) {
  Source& source = sources_[stream];
  // The stream that limits the watermark can always be merged completely, so a full queue cannot stop the
  // merge.
  while (merger_.get_queued_size(stream) <= queue_limit_) {
    const RedoOffset end = merger_.get_queue_end(stream).offset;
    const RedoOffset gap_end =
        source.offers.empty() ? source.tail.offset : get_first_offset(source.offers.front().get_span());
    if (gap_end > end) return read_frames(stream, gap_end.value - end.value);
    if (source.offers.empty()) return;
    const SharedBytes frames = std::move(source.offers.front());
    source.offers.pop_front();
    source.offers_size -= frames.size();
    add_frames(stream, frames);
  }
}

void RedoFeed::read_frames(StreamIndex stream, uint64_t max_size) {
  Source& source = sources_[stream];
  if (source.is_reading || source.is_waiting_to_retry) return;
  source.is_reading = true;
  if (max_size >= kMinProbedGapSize) probe_frame_size(stream);
  const double read_size =
      static_cast<double>(settings_.redo_read_size) * std::min(1 / source.get_density(), kMaxReadFactor);
  max_size = std::min(max_size, static_cast<uint64_t>(read_size));
  source.storage->send_request(
      ReadFrames{stream, merger_.get_queue_end(stream).offset, max_size, FrameLayout::kWithoutValues},
      settings_.storage_timeout * (1 << source.timeout_count),
      [this, stream](const Result<FrameRange>& range) {
        sources_[stream].is_reading = false;
        if (!range) return record_error(stream, range.error());
        sources_[stream].timeout_count = 0;
        sources_[stream].is_waiting_to_retry = range->frames.empty();
        raise_tail(stream, range->tail);
        add_frames(stream, range->frames);
        fill_queue(stream);
        on_frames_added_();
      });
}

void RedoFeed::add_frames(StreamIndex stream, const SharedBytes& frames) {
  ByteSpan remaining = frames.get_span();
  while (remaining.size() >= sizeof(FrameHeader) &&
         get_first_offset(remaining) < merger_.get_queue_end(stream).offset) {
    if (!skip_frame(remaining)) break;
  }
  loop_.announce_bulk_work(remaining.size());
  const RedoOffset start = merger_.get_queue_end(stream).offset;
  const uint64_t queued_size = merger_.get_queued_size(stream);
  const auto added = merger_.add_frames(stream, frames.get_slice(frames.size() - remaining.size()));
  if (!added) return record_error(stream, added.error());
  scan_frames(remaining);
  Source& source = sources_[stream];
  source.failure.clear();
  const double decay = std::min(kDensityWindowSize / source.recent_stored_size, 1.0);
  source.recent_size =
      source.recent_size * decay + static_cast<double>(merger_.get_queued_size(stream) - queued_size);
  source.recent_stored_size = source.recent_stored_size * decay +
                              static_cast<double>(merger_.get_queue_end(stream).offset.value - start.value);
}

uint64_t RedoFeed::get_unmerged_size() const {
  uint64_t size = 0;
  for (StreamIndex stream = 0; stream < sources_.size(); ++stream) {
    const Source& source = sources_[stream];
    const RedoOffset end = merger_.get_queue_end(stream).offset;
    const auto unread_size = static_cast<double>(std::max(source.tail.offset, end).value - end.value);
    size += merger_.get_queued_size(stream) + static_cast<uint64_t>(unread_size * source.get_density());
  }
  return size;
}

uint64_t RedoFeed::find_largest_frame_size(Scn applied_scn) {
  large_frame_sizes_.erase(large_frame_sizes_.begin(), large_frame_sizes_.upper_bound(applied_scn));
  uint64_t largest_size = 0;
  for (const auto& [scn, size] : large_frame_sizes_) largest_size = std::max(largest_size, size);
  return largest_size;
}

void RedoFeed::record_error(StreamIndex stream, const Error& error) {
  Source& source = sources_[stream];
  source.is_waiting_to_retry = true;
  if (error.code == ErrorCode::kTimeout) {
    spdlog::warn("redo read timed out, retrying: thread={} timeout_count={}", stream + 1,
                 source.timeout_count + 1);
    source.timeout_count = std::min(source.timeout_count + 1, kMaxTimeoutCount);
  }
  const bool is_damage = error.code == ErrorCode::kCorruption || error.code == ErrorCode::kNotFound;
  if (!is_damage || source.failure == error.message) return;
  source.failure = error.message;
  spdlog::error("apply cannot read redo: {}", error.message);
}

void RedoFeed::raise_tail(StreamIndex stream, const StreamPosition& tail) {
  if (tail.offset > sources_[stream].tail.offset) sources_[stream].tail = tail;
}

void RedoFeed::poll_tails() {
  poll_timer_->start_after(settings_.tail_poll_interval);
  bool needs_poll = false;
  for (StreamIndex stream = 0; stream < sources_.size(); ++stream) {
    Source& source = sources_[stream];
    needs_poll |= !std::exchange(source.has_recent_offer, false);
    source.is_waiting_to_retry = false;
  }
  if (!needs_poll || is_polling_) return;
  is_polling_ = true;
  status_client_.send_request(GetStorageStatus{}, settings_.storage_timeout,
                              [this](const Result<StorageStatus>& status) {
                                is_polling_ = false;
                                if (!status || status->streams.size() < sources_.size()) return;
                                for (StreamIndex stream = 0; stream < sources_.size(); ++stream)
                                  raise_tail(stream, status->streams[stream].tail);
                                fill_queues();
                                on_frames_added_();
                              });
}

std::string RedoFeed::get_failure() const {
  for (const Source& source : sources_) {
    if (!source.failure.empty()) return source.failure;
  }
  return {};
}

}  // namespace redoguard
