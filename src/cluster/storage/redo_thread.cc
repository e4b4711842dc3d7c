#include "cluster/storage/redo_thread.h"

#include <spdlog/spdlog.h>

namespace redoguard::storage {
namespace {

constexpr uint64_t kMaxInlineChecksumSize = 2 * kMebibyte;
constexpr uint64_t kMaxReadSize = 64 * kMebibyte;
constexpr uint64_t kScanSize = kMebibyte;
constexpr Duration kReadAheadLifetime = 200ms;

Result<ThreadPosition> validate_append(ByteSpan frames, DatabaseId database_id, Epoch epoch,
                                       ThreadIndex thread, const ThreadPosition& start) {
  Result<ThreadPosition> end = validate_frames(frames, database_id, thread, start);
  while (end && !frames.empty()) {
    const FrameHeader header = take_frame(frames).header;
    if (header.epoch > epoch) {
      return make_error(ErrorCode::kConflict,
                        "frame of a later epoch: thread={} frame_epoch={} site_epoch={}", thread + 1,
                        header.epoch, epoch);
    }
  }
  return end;
}

}  // namespace

RedoThread::RedoThread(RedoContext& context, ThreadIndex thread)
    : context_(context),
      thread_(thread),
      read_ahead_timer_(context.loop.create_timer([this] { read_ahead_.reset(); })),
      progress_(context.loop) {}

template <typename Function>
auto RedoThread::run_checksum_function(size_t size, Function function) {
  if (size > kMaxInlineChecksumSize) return call_on_loop(context_.loop, context_.checksum_loop, function);
  Future<decltype(function())> future;
  future.set_value(function());
  return future;
}

void RedoThread::set_extent(std::vector<ThreadPosition> boundaries, const ThreadPosition& tail) {
  boundaries_ = std::move(boundaries);
  tail_ = accepted_end_ = tail;
  written_end_ = prepared_end_ = required_end_ = tail.offset;
  writer_peer_ = 0;
  ++truncation_count_;
  read_ahead_.reset();
}

void RedoThread::set_tail(const ThreadPosition& tail) {
  tail_ = tail;
  if (tail.offset.value >= context_.segments.get_segment_end(boundaries_.back().offset)) {
    boundaries_.push_back(tail);
  }
}

Task<> RedoThread::recover_tail(ThreadPosition known_tail) {
  const RedoOffset files_end = context_.segments.get_files_end(thread_);
  const ThreadPosition tail = co_await scan_frames(known_tail, files_end, files_end);
  // A killed process leaves frames that are readable but not durable.
  co_await context_.segments.sync_range(thread_, known_tail.offset, tail.offset);
  // Intact frames may follow a torn one, and would be valid again if that frame were rewritten.
  co_await context_.segments.erase_from(thread_, tail.offset);
  set_extent(boundaries_, tail);
  set_tail(tail);
}

Result<> RedoThread::check_token(FencingToken token) const {
  const std::vector<Assignment>& writers = context_.view.thread_writers;
  if (context_.are_appends_suspended || thread_ >= writers.size() || token == FencingToken{} ||
      writers[thread_].token != token) {
    return make_error(ErrorCode::kFenced, "the token is not that of the thread's writer: thread={}",
                      thread_ + 1);
  }
  return {};
}

bool RedoThread::is_writer(FencingToken token, PeerId peer) const {
  return peer == writer_peer_ && token == writer_token_ && check_token(token).has_value();
}

void RedoThread::open_thread(FencingToken token, PeerId peer, ResultCallback<ThreadPosition> callback) {
  if (Result<> validity = check_token(token); !validity) return callback(tl::unexpected(validity.error()));
  requests_.enqueue_task(run_open(token, peer, std::move(callback)));
}

Task<> RedoThread::run_open(FencingToken token, PeerId peer, ResultCallback<ThreadPosition> callback) {
  while (!appends_.empty()) co_await progress_.wait_for_notification();
  const Result<> validity = check_token(token);
  if (!validity) co_return callback(tl::unexpected(validity.error()));
  writer_token_ = token;
  writer_peer_ = peer;
  callback(tail_);
}

Future<bool> RedoThread::wait_for_appends() {
  Future<bool> completion;
  requests_.enqueue_task(run_barrier(completion));
  return completion;
}

Task<> RedoThread::run_barrier(Future<bool> completion) {
  while (!appends_.empty() || is_preparing_) co_await progress_.wait_for_notification();
  context_.loop.post_task([completion] { completion.set_value(true); });
}

void RedoThread::append_frames(AppendFrames request, PeerId peer, ResultCallback<ThreadPosition> callback) {
  const bool is_overloaded = queued_size_ >= context_.settings.max_queued_write_size;
  if (is_overloaded) request.frames = {};
  queued_size_ += request.frames.size();
  requests_.enqueue_task(run_append(std::move(request), peer, is_overloaded, std::move(callback)));
}

Task<> RedoThread::run_append(AppendFrames request, PeerId peer, bool is_overloaded,
                              ResultCallback<ThreadPosition> callback) {
  Result<ThreadPosition> end = accepted_end_;
  if (is_overloaded) {
    end = make_error(ErrorCode::kUnavailable, "append queue is full: thread={} max_queued_write_size={}",
                     thread_ + 1, context_.settings.max_queued_write_size);
  } else if (is_writer(request.token, peer) && !request.frames.empty()) {
    const ClusterConfiguration& configuration = context_.view.record.configuration;
    const auto validate = [frames = request.frames, database_id = configuration.database_id,
                           epoch = configuration.epoch, thread = thread_, start = accepted_end_] {
      return validate_append(frames.get_span(), database_id, epoch, thread, start);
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
        end = make_error(ErrorCode::kDiskFull, "no space for redo: thread={} size={}", thread_ + 1,
                         request.frames.size());
      }
    }
  }
  if (!is_writer(request.token, peer)) {
    end = make_error(ErrorCode::kFenced, "the thread is not open with this token and connection: thread={}",
                     thread_ + 1);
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

Task<> RedoThread::prepare_segments() {
  is_preparing_ = true;
  while (prepared_end_ < required_end_) {
    const bool is_prepared = co_await context_.segments.prepare_segment(thread_, prepared_end_);
    if (!is_prepared) break;
    prepared_end_.value = context_.segments.get_segment_end(prepared_end_);
    progress_.notify_all();
  }
  is_preparing_ = false;
  progress_.notify_all();
}

// Each write carries all appends that arrived while the limit of writes was in flight.
void RedoThread::start_writes() {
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
        {{end}, context_.segments.write_range(thread_, start, context_.disk.gather_bytes(parts))});
  }
}

Task<> RedoThread::complete_writes() {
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

void RedoThread::finish_appends() {
  while (!appends_.empty() && (!appends_.front().end || appends_.front().end->offset <= written_end_)) {
    const PendingAppend append = std::move(appends_.front());
    appends_.pop_front();
    queued_size_ -= append.frames.size();
    if (append.end) set_tail(*append.end);
    append.callback(append.end);
  }
  if (appends_.empty()) progress_.notify_all();
}

Task<RedoThread::ValidFrames> RedoThread::read_valid_frames(RedoOffset offset, RedoOffset limit,
                                                            uint64_t max_size) {
  const uint64_t size =
      std::min({round_up(std::clamp<uint64_t>(max_size, 1, kMaxReadSize), kFrameAlignment),
                limit.value - offset.value, context_.segments.get_segment_end(offset) - offset.value});
  SharedBytes bytes = co_await context_.segments.read_range(thread_, offset, size);
  const auto header = load_unaligned<FrameHeader>(bytes.data());
  if (header.offset != offset || header.thread != thread_ || header.records_size > kMaxPayloadSize ||
      header.get_frame_size() > limit.value - offset.value) {
    co_return ValidFrames{};
  }
  if (header.get_frame_size() > size) {
    bytes = co_await context_.segments.read_range(thread_, offset, header.get_frame_size());
  }
  const ThreadPosition start{.offset = offset, .checksum = header.previous_checksum};
  const auto validate = [bytes, start, thread = thread_,
                         database_id = context_.view.record.configuration.database_id] {
    ThreadPosition end = start;
    for (ByteSpan rest = bytes.get_span(); !rest.empty();) {
      const ByteSpan frame = rest.substr(0, load_unaligned<FrameHeader>(rest.data()).get_frame_size());
      const Result<ThreadPosition> frame_end = validate_frames(frame, database_id, thread, end);
      if (frame.empty() || !frame_end) break;
      end = *frame_end;
      rest.remove_prefix(frame.size());
    }
    return ValidFrames{bytes.get_slice(0, end.offset.value - start.offset.value), end};
  };
  const auto validation = run_checksum_function(bytes.size(), validate);
  co_return co_await validation;
}

Task<ThreadPosition> RedoThread::scan_frames(ThreadPosition start, RedoOffset target, RedoOffset limit) {
  ThreadPosition position = start;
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

void RedoThread::start_read_ahead(RedoOffset offset, uint64_t max_size) {
  // A second reader does not displace the first, which would waste the reads of both.
  if (read_ahead_ || offset < get_start().offset ||
      tail_.offset.value - offset.value < std::max<uint64_t>(max_size, 1)) {
    return;
  }
  read_ahead_ = ReadAhead{offset, max_size};
  read_ahead_timer_->start_after(kReadAheadLifetime);
  tasks_.start_task(run_read_ahead());
}

Task<> RedoThread::run_read_ahead() {
  // A parameter would keep the frames until the scope destroys the finished task.
  const ReadAhead read = *read_ahead_;
  ValidFrames valid = co_await read_valid_frames(read.offset, tail_.offset, read.max_size);
  read.frames.set_value(std::move(valid));
}

Task<Result<FrameRange>> RedoThread::read_frames(RedoOffset offset, uint64_t max_size) {
  const uint64_t truncation_count = truncation_count_;
  const ThreadPosition tail = tail_;
  if (offset >= tail.offset) co_return FrameRange{tail, {}};
  ValidFrames valid;
  ThreadPosition scan_end;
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
    const auto next_boundary = std::ranges::upper_bound(boundaries_, offset, {}, &ThreadPosition::offset);
    scan_end = *std::prev(next_boundary);
    scan_end = co_await scan_frames(scan_end, offset, tail.offset);
  }
  if (truncation_count != truncation_count_) {
    co_return make_error(ErrorCode::kUnavailable, "thread was truncated during the read: thread={}",
                         thread_ + 1);
  }
  if (!valid.frames.empty()) {
    start_read_ahead(valid.end.offset, max_size);
    co_return FrameRange{tail_, valid.frames};
  }
  if (offset < get_start().offset) {
    co_return make_error(ErrorCode::kNotFound, "redo was recycled: thread={} offset={} start_offset={}",
                         thread_ + 1, offset, get_start().offset);
  }
  if (scan_end.offset > offset || scan_end.offset < get_start().offset) {
    co_return make_error(ErrorCode::kInvalidArgument, "not a frame boundary: thread={} offset={}",
                         thread_ + 1, offset);
  }
  const auto error =
      make_error(ErrorCode::kCorruption, "damaged redo frame: thread={} offset={} tail_offset={}",
                 thread_ + 1, scan_end.offset, tail.offset);
  if (context_.damage.empty()) {
    context_.damage = error.value().message;
    spdlog::error("{}", context_.damage);
  }
  co_return error;
}

}  // namespace redoguard::storage
