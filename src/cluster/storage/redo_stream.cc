#include "cluster/storage/redo_stream.h"

#include <spdlog/spdlog.h>

namespace redoguard::storage {
namespace {

constexpr uint64_t kMaxInlineChecksumSize = 2 * kMebibyte;
constexpr uint64_t kMaxReadSize = 64 * kMebibyte;
constexpr uint64_t kScanSize = kMebibyte;
constexpr Duration kReadAheadLifetime = 200ms;

Result<StreamPosition> validate_append(ByteSpan frames, DatabaseId database_id, Epoch epoch,
                                       StreamIndex stream, const StreamPosition& start) {
  Result<StreamPosition> end = validate_frames(frames, database_id, stream, start);
  while (end && !frames.empty()) {
    const FrameHeader header = take_frame(frames).header;
    if (header.epoch > epoch) {
      return make_error(ErrorCode::kConflict,
                        "frame of a later epoch: thread={} frame_epoch={} site_epoch={}", stream + 1,
                        header.epoch, epoch);
    }
  }
  return end;
}

}  // namespace

RedoStream::RedoStream(RedoContext& context, StreamIndex stream)
    : context_(context),
      stream_(stream),
      read_ahead_timer_(context.loop.create_timer([this] { read_ahead_.reset(); })),
      progress_(context.loop) {}

template <typename Function>
auto RedoStream::run_checksum_function(size_t size, Function function) {
  if (size > kMaxInlineChecksumSize) return call_on_loop(context_.loop, context_.checksum_loop, function);
  Future<decltype(function())> future;
  future.set_value(function());
  return future;
}

void RedoStream::set_extent(std::vector<StreamPosition> boundaries, const StreamPosition& tail) {
  boundaries_ = std::move(boundaries);
  tail_ = accepted_end_ = tail;
  written_end_ = prepared_end_ = required_end_ = tail.offset;
  writer_peer_ = 0;
  ++truncation_count_;
  read_ahead_.reset();
}

void RedoStream::set_tail(const StreamPosition& tail) {
  tail_ = tail;
  if (tail.offset.value >= context_.segments.get_segment_end(boundaries_.back().offset)) {
    boundaries_.push_back(tail);
  }
}

Task<> RedoStream::recover_tail(StreamPosition known_tail) {
  const RedoOffset files_end = context_.segments.get_files_end(stream_);
  const StreamPosition tail = co_await scan_frames(known_tail, files_end, files_end);
  // A killed process leaves frames that are readable but not durable.
  co_await context_.segments.sync_range(stream_, known_tail.offset, tail.offset);
  // Intact frames may follow a torn one, and would be valid again if that frame were rewritten.
  co_await context_.segments.erase_from(stream_, tail.offset);
  set_extent(boundaries_, tail);
  set_tail(tail);
}

Result<> RedoStream::check_token(FencingToken token) const {
  const std::vector<Assignment>& writers = context_.view.stream_writers;
  if (context_.are_appends_suspended || stream_ >= writers.size() || token == FencingToken{} ||
      writers[stream_].token != token) {
    return make_error(ErrorCode::kFenced, "the token is not that of the thread's writer: thread={}",
                      stream_ + 1);
  }
  return {};
}

bool RedoStream::is_writer(FencingToken token, PeerId peer) const {
  return peer == writer_peer_ && token == writer_token_ && check_token(token).has_value();
}

void RedoStream::open_stream(FencingToken token, PeerId peer, ResultCallback<StreamPosition> callback) {
  if (Result<> validity = check_token(token); !validity) return callback(tl::unexpected(validity.error()));
  requests_.enqueue_task(run_open(token, peer, std::move(callback)));
}

Task<> RedoStream::run_open(FencingToken token, PeerId peer, ResultCallback<StreamPosition> callback) {
  while (!appends_.empty()) co_await progress_.wait_for_notification();
  const Result<> validity = check_token(token);
  if (!validity) co_return callback(tl::unexpected(validity.error()));
  writer_token_ = token;
  writer_peer_ = peer;
  callback(tail_);
}

Future<bool> RedoStream::wait_for_appends() {
  Future<bool> completion;
  requests_.enqueue_task(run_barrier(completion));
  return completion;
}

Task<> RedoStream::run_barrier(Future<bool> completion) {
  while (!appends_.empty() || is_preparing_) co_await progress_.wait_for_notification();
  context_.loop.post_task([completion] { completion.set_value(true); });
}

void RedoStream::append_frames(AppendFrames request, PeerId peer, ResultCallback<StreamPosition> callback) {
  const bool is_overloaded = queued_size_ >= context_.settings.max_queued_write_size;
  if (is_overloaded) request.frames = {};
  queued_size_ += request.frames.size();
  requests_.enqueue_task(run_append(std::move(request), peer, is_overloaded, std::move(callback)));
}

Task<> RedoStream::run_append(AppendFrames request, PeerId peer, bool is_overloaded,
                              ResultCallback<StreamPosition> callback) {
  Result<StreamPosition> end = accepted_end_;
  if (is_overloaded) {
    end = make_error(ErrorCode::kUnavailable, "append queue is full: thread={} max_queued_write_size={}",
                     stream_ + 1, context_.settings.max_queued_write_size);
  } else if (is_writer(request.token, peer) && !request.frames.empty()) {
    const ClusterConfiguration& configuration = context_.view.record.configuration;
    const auto validate = [frames = request.frames, database_id = configuration.database_id,
                           epoch = configuration.epoch, stream = stream_, start = accepted_end_] {
      return validate_append(frames.get_span(), database_id, epoch, stream, start);
    };
    const auto validation = run_checksum_function(request.frames.size(), validate);
    end = co_await validation;
    if (end) {
      if (!starts_with_heartbeat(request.frames.get_span())) context_.loop.record_commit_activity();
      // All space is reserved before the first write, so a full disk never leaves part of an append.
      required_end_.value = end->offset.value + context_.segments.get_segment_size() / 2;
      if (prepared_end_ < required_end_ && !is_preparing_) tasks_.start_task(prepare_segments());
      while (prepared_end_ < end->offset && is_preparing_) co_await progress_.wait_for_notification();
      if (prepared_end_ < end->offset) {
        end = make_error(ErrorCode::kDiskFull, "no space for redo: thread={} size={}", stream_ + 1,
                         request.frames.size());
      }
    }
  }
  if (!is_writer(request.token, peer)) {
    end = make_error(ErrorCode::kFenced, "the thread is not open with this token and connection: thread={}",
                     stream_ + 1);
  } else if (end) {
    accepted_end_ = *end;
  } else {
    writer_peer_ = 0;
  }
  appends_.push_back({std::move(request.frames), std::move(end), std::move(callback)});
  finish_appends();
  start_writes();
  if (!writes_.empty() && !is_writing_) tasks_.start_task(complete_writes());
}

Task<> RedoStream::prepare_segments() {
  is_preparing_ = true;
  while (prepared_end_ < required_end_) {
    const bool is_prepared = co_await context_.segments.prepare_segment(stream_, prepared_end_);
    if (!is_prepared) break;
    prepared_end_.value = context_.segments.get_segment_end(prepared_end_);
    progress_.notify_all();
  }
  is_preparing_ = false;
  progress_.notify_all();
}

// Each write carries all appends that arrived while the limit of writes was in flight.
void RedoStream::start_writes() {
  while (writes_.size() < context_.settings.max_redo_write_count) {
    const RedoOffset start = writes_.empty() ? written_end_ : writes_.back().end;
    if (start >= accepted_end_.offset) return;
    const uint64_t end = std::min({accepted_end_.offset.value, context_.segments.get_segment_end(start),
                                   start.value + context_.settings.max_redo_write_size});
    std::vector<ByteSpan> parts;
    uint64_t offset = start.value;
    for (auto append = appends_.begin(); offset < end; ++append) {
      if (!append->end || append->end->offset.value <= offset) continue;
      const uint64_t append_start = append->end->offset.value - append->frames.size();
      parts.push_back(append->frames.get_span().substr(offset - append_start, end - offset));
      offset += parts.back().size();
    }
    writes_.push_back(
        {{end}, context_.segments.write_range(stream_, start, context_.disk.gather_bytes(parts))});
  }
}

Task<> RedoStream::complete_writes() {
  is_writing_ = true;
  while (!writes_.empty()) {
    const PendingWrite write = writes_.front();
    co_await write.completion;
    writes_.pop_front();
    written_end_ = write.end;
    start_writes();
    finish_appends();
  }
  is_writing_ = false;
}

void RedoStream::finish_appends() {
  while (!appends_.empty() && (!appends_.front().end || appends_.front().end->offset <= written_end_)) {
    const PendingAppend append = std::move(appends_.front());
    appends_.pop_front();
    queued_size_ -= append.frames.size();
    if (append.end) set_tail(*append.end);
    append.callback(append.end);
  }
  if (appends_.empty()) progress_.notify_all();
}

Task<RedoStream::ValidFrames> RedoStream::read_valid_frames(RedoOffset offset, RedoOffset limit,
                                                            uint64_t max_size) {
  const uint64_t size =
      std::min({round_up(std::clamp<uint64_t>(max_size, 1, kMaxReadSize), kFrameAlignment),
                limit.value - offset.value, context_.segments.get_segment_end(offset) - offset.value});
  SharedBytes bytes = co_await context_.segments.read_range(stream_, offset, size);
  const auto header = load_unaligned<FrameHeader>(bytes.data());
  if (header.offset != offset || header.stream != stream_ ||
      uint64_t{header.records_size} + header.values_size > kMaxPayloadSize ||
      header.get_frame_size() > limit.value - offset.value) {
    co_return ValidFrames{};
  }
  if (header.get_frame_size() > size) {
    bytes = co_await context_.segments.read_range(stream_, offset, header.get_frame_size());
  }
  const StreamPosition start{.offset = offset, .checksum = header.previous_checksum};
  const auto validate = [bytes, start, stream = stream_,
                         database_id = context_.view.record.configuration.database_id] {
    StreamPosition end = start;
    for (ByteSpan rest = bytes.get_span(); !rest.empty();) {
      const ByteSpan frame = rest.substr(0, load_unaligned<FrameHeader>(rest.data()).get_frame_size());
      const Result<StreamPosition> frame_end = validate_frames(frame, database_id, stream, end);
      if (frame.empty() || !frame_end) break;
      end = *frame_end;
      rest.remove_prefix(frame.size());
    }
    return ValidFrames{bytes.get_slice(0, end.offset.value - start.offset.value), end};
  };
  const auto validation = run_checksum_function(bytes.size(), validate);
  co_return co_await validation;
}

Task<StreamPosition> RedoStream::scan_frames(StreamPosition start, RedoOffset target, RedoOffset limit) {
  StreamPosition position = start;
  while (position.offset < target) {
    const uint64_t max_size = std::min(kScanSize, target.value - position.offset.value);
    const ValidFrames valid = co_await read_valid_frames(position.offset, limit, max_size);
    if (valid.frames.empty() ||
        load_unaligned<FrameHeader>(valid.frames.data()).previous_checksum != position.checksum) {
      break;
    }
    position = valid.end;
  }
  co_return position;
}

void RedoStream::start_read_ahead(RedoOffset offset, uint64_t max_size) {
  // A second reader does not displace the first, which would waste the reads of both.
  if (read_ahead_ || offset < get_start().offset ||
      tail_.offset.value - offset.value < std::max<uint64_t>(max_size, 1)) {
    return;
  }
  read_ahead_ = ReadAhead{offset, max_size};
  read_ahead_timer_->start_after(kReadAheadLifetime);
  tasks_.start_task(run_read_ahead());
}

Task<> RedoStream::run_read_ahead() {
  // A parameter would keep the frames until the scope destroys the finished task.
  const ReadAhead read = *read_ahead_;
  ValidFrames valid = co_await read_valid_frames(read.offset, tail_.offset, read.max_size);
  read.frames.set_value(std::move(valid));
}

Task<Result<FrameRange>> RedoStream::read_frames(RedoOffset offset, uint64_t max_size, FrameLayout layout) {
  const uint64_t truncation_count = truncation_count_;
  const StreamPosition tail = tail_;
  if (offset >= tail.offset) co_return FrameRange{tail, {}};
  ValidFrames valid;
  StreamPosition scan_end;
  if (offset >= get_start().offset && offset.value % kFrameAlignment == 0) {
    if (read_ahead_ && read_ahead_->offset == offset && read_ahead_->max_size == max_size) {
      const Future<ValidFrames> frames = std::exchange(read_ahead_, std::nullopt)->frames;
      valid = co_await frames;
    } else {
      valid = co_await read_valid_frames(offset, tail.offset, max_size);
    }
  }
  if (valid.frames.empty() && offset >= get_start().offset) {
    // Only a scan from a known boundary distinguishes damage from an offset inside a frame.
    const auto next_boundary = std::ranges::upper_bound(boundaries_, offset, {}, &StreamPosition::offset);
    scan_end = *std::prev(next_boundary);
    scan_end = co_await scan_frames(scan_end, offset, tail.offset);
  }
  if (layout == FrameLayout::kWithoutValues) {
    const auto convert_frames = [frames = valid.frames] { return remove_frame_values(frames); };
    const auto conversion = run_checksum_function(valid.frames.size(), convert_frames);
    valid.frames = co_await conversion;
  }
  if (truncation_count != truncation_count_) {
    co_return make_error(ErrorCode::kUnavailable, "thread was truncated during the read: thread={}",
                         stream_ + 1);
  }
  if (!valid.frames.empty()) {
    start_read_ahead(valid.end.offset, max_size);
    co_return FrameRange{tail_, valid.frames};
  }
  if (offset < get_start().offset) {
    co_return make_error(ErrorCode::kNotFound, "redo was recycled: thread={} offset={} start_offset={}",
                         stream_ + 1, offset, get_start().offset);
  }
  if (scan_end.offset > offset || scan_end.offset < get_start().offset) {
    co_return make_error(ErrorCode::kInvalidArgument, "not a frame boundary: thread={} offset={}",
                         stream_ + 1, offset);
  }
  const auto error =
      make_error(ErrorCode::kCorruption, "damaged redo frame: thread={} offset={} tail_offset={}",
                 stream_ + 1, scan_end.offset, tail.offset);
  if (context_.damage.empty()) {
    context_.damage = error.value().message;
    spdlog::error("{}", context_.damage);
  }
  co_return error;
}

}  // namespace redoguard::storage
