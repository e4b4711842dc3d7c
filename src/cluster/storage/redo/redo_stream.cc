#include "cluster/storage/redo/redo_stream.h"

#include "common/base/mutation.h"
#include "common/protocol/durability_pacing.h"

namespace redoguard::storage {
namespace {

// `frames` are valid.
Result<> check_frame_epochs(const RedoContext& context, ByteSpan frames) {
  const Epoch epoch = context.view.record.configuration.epoch;
  while (!frames.empty()) {
    const FrameHeader header = take_frame(frames).header;
    if (header.epoch <= epoch && !context.is_frame_dropped(header)) continue;
    return make_error(ErrorCode::kConflict, "frame of {}: thread={} frame_epoch={} site_epoch={}",
                      header.epoch > epoch ? "a later epoch" : "a dropped history", header.stream + 1,
                      header.epoch, epoch);
  }
  return {};
}

}  // namespace

RedoStream::RedoStream(RedoContext& context, StreamIndex stream)
    : context_(context),
      map_(context.segments.get_map()),
      stream_(stream),
      frame_index_(context.settings.max_frame_index_size),
      progress_(context.loop) {}

void RedoStream::set_extent(std::vector<StreamPosition> boundaries, const StreamPosition& tail) {
  boundaries_ = std::move(boundaries);
  tail_ = accepted_end_ = tail;
  values_end_ = written_end_ = scheduled_end_ = prepared_end_ = required_end_ = tail.offset;
  context_.segments.set_durable_end(stream_, tail.offset);
  writer_peer_ = 0;
  ++truncation_count_;
  frame_index_.clear_frames();
}

void RedoStream::set_tail(const StreamPosition& tail) {
  for (RedoOffset start = map_.get_segment_start(tail_.offset); map_.get_segment_end(start) <= tail.offset;
       start = map_.get_segment_end(start)) {
    if (values_end_ <= start) context_.segments.mark_without_values(stream_, start);
  }
  tail_ = tail;
  context_.segments.set_durable_end(stream_, tail.offset);
  if (tail.offset >= map_.get_segment_end(boundaries_.back().offset)) boundaries_.push_back(tail);
}

Task<> RedoStream::recover_tail(StreamPosition known_tail) {
  const std::vector<StreamRange> segments =
      map_.list_segments({stream_, map_.get_segment_start(known_tail.offset), {UINT64_MAX}});
  const RedoOffset limit = segments.empty() ? RedoOffset{} : segments.back().end;
  const FrameScanner scanner(context_, stream_, FrameLayout::kStored);
  const StreamPosition tail = co_await scanner.scan_frames(known_tail, limit, limit);
  // Intact frames may follow a torn one, and would be valid again if that frame were rewritten.
  co_await context_.segments.erase_from(stream_, tail.offset);
  set_extent(boundaries_, tail);
  set_tail(tail);
}

Result<> RedoStream::check_token(FencingToken token) const {
  const std::vector<Assignment>& writers = context_.view.stream_writers;
  FencingToken expected_token = stream_ < writers.size() ? writers[stream_].token : FencingToken{};
  if (context_.view.record.role == SiteRole::kEmpty) expected_token = {context_.view.record.revision};
  if (context_.are_appends_suspended || token == FencingToken{} || token != expected_token) {
    return make_error(ErrorCode::kFenced, "the token is not that of the thread's writer: thread={}",
                      stream_ + 1);
  }
  return {};
}

bool RedoStream::is_writer(FencingToken token, std::optional<PeerId> peer) const {
  return !peer || (peer == writer_peer_ && token == writer_token_ && check_token(token).has_value());
}

// Admission limits only the redo of a site for which commits wait. The stream with the lowest SCN continues
// after the next checkpoint, because apply reaches its tail.
bool RedoStream::must_wait_for_checkpoint() const {
  const SiteView& view = context_.view;
  if (!view.is_disk_full || view.record.role != SiteRole::kStandby) return false;
  if (!context_.is_asynchronous_standby() && view.record.configuration.requires_standby()) return false;
  return boundaries_.size() >= 2 && boundaries_[boundaries_.size() - 2].scn > context_.checkpoint.scn;
}

void RedoStream::open_stream(FencingToken token, PeerId peer, ResultCallback<StreamPosition> callback) {
  if (Result<> validity = check_token(token); !validity) return callback(tl::unexpected(validity.error()));
  requests_.enqueue_task(run_open(token, peer, std::move(callback)));
}

Task<> RedoStream::run_open(FencingToken token, PeerId peer, ResultCallback<StreamPosition> callback) {
  const StreamPosition initial_tail = tail_;
  while (!appends_.empty()) co_await progress_.wait_for_notification();
  if (is_mutation_enabled(Mutation::kFenceDiscardsAccepted) &&
      boundaries_.back().offset <= initial_tail.offset && !is_preparing_)
    set_extent(boundaries_, initial_tail);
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

void RedoStream::append_frames(AppendFrames request, PeerId peer, AppendCallbacks callbacks) {
  const bool is_overloaded = queued_size_ >= context_.settings.max_queued_write_size;
  if (is_overloaded) request.frames = {};
  queued_size_ += request.frames.size();
  requests_.enqueue_task(run_append(std::move(request), peer, is_overloaded, std::move(callbacks)));
}

Future<Result<StreamPosition>> RedoStream::append_copied_frames(SharedBytes frames) {
  Future<Result<StreamPosition>> tail;
  queued_size_ += frames.size();
  requests_.enqueue_task(
      run_append({stream_, {}, std::move(frames)}, std::nullopt, false,
                 {{}, [tail](Result<StreamPosition> end) { tail.set_value(std::move(end)); }}));
  return tail;
}

Task<> RedoStream::run_append(AppendFrames request, std::optional<PeerId> peer, bool is_overloaded,
                              AppendCallbacks callbacks) {
  Result<StreamPosition> end = accepted_end_;
  if (is_overloaded) {
    end = make_error(ErrorCode::kUnavailable, "append queue is full: thread={} max_queued_write_size={}",
                     stream_ + 1, context_.settings.max_queued_write_size);
  } else if (!request.frames.empty() && must_wait_for_checkpoint()) {
    end = make_error(ErrorCode::kDiskFull, "the disk is full, so redo waits for the checkpoint: thread={}",
                     stream_ + 1);
  } else if (is_writer(request.token, peer) && !request.frames.empty()) {
    const ClusterConfiguration& configuration = context_.view.record.configuration;
    const auto validate = [frames = request.frames, database_id = configuration.database_id, stream = stream_,
                           start = accepted_end_] {
      return validate_frames(frames.get_span(), database_id, stream, start);
    };
    const auto validation = context_.run_checksum_function(request.frames.size(), validate);
    end = co_await validation;
    if (end) end = check_frame_epochs(context_, request.frames.get_span()).map([&] { return *end; });
    if (end) {
      if (!starts_with_heartbeat(request.frames.get_span())) context_.loop.record_commit_activity();
      // All space is reserved before the first write, so a full disk never leaves part of an append.
      bool may_fit = end->offset.value <= prepared_end_.value + map_.get_segment_size();
      // A partial reservation would only take the space that pages and the other streams need.
      if (!may_fit) may_fit = co_await context_.segments.has_space_for(stream_, prepared_end_, end->offset);
      if (may_fit) required_end_.value = end->offset.value + map_.get_segment_size() / 2;
      if (prepared_end_ < required_end_ && !is_preparing_) tasks_.start_task(prepare_segments());
      while (prepared_end_ < end->offset && is_preparing_) {
        co_await progress_.wait_for_notification();
        if (callbacks.on_progress) callbacks.on_progress();
      }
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
    accept_frames(request.frames.get_span(), *end);
    if (callbacks.on_acceptance) callbacks.on_acceptance(*end);
    if (is_mutation_enabled(Mutation::kStandbyAcknowledgesAccepted) &&
        context_.view.record.role == SiteRole::kStandby)
      std::exchange(callbacks.on_completion, [](const Result<StreamPosition>& /*end*/) {})(end);
  } else {
    writer_peer_ = 0;
  }
  appends_.push_back({std::move(request.frames), std::move(end), std::move(callbacks.on_completion),
                      std::move(callbacks.on_progress)});
  finish_appends();
  if (get_unscheduled_size() != 0) context_.on_acceptance();
}

void RedoStream::accept_frames(ByteSpan frames, const StreamPosition& end) {
  recent_values_.append_frames(accepted_end_.offset, frames);
  accepted_end_ = end;
  frame_index_.add_frames(frames);
  while (!frames.empty()) {
    const FrameHeader header = take_frame(frames).header;
    if (header.values_size != 0) values_end_.value = header.get_values_offset().value + header.values_size;
  }
}

Task<> RedoStream::wait_until_durable(RedoOffset end) {
  while (tail_.offset < end && end <= accepted_end_.offset) co_await progress_.wait_for_notification();
}

void RedoStream::write_accepted_frames() {
  scheduled_end_ = accepted_end_.offset;
  start_writes();
  if (!writes_.empty() && !is_writing_) tasks_.start_task(complete_writes());
}

Task<> RedoStream::prepare_segments() {
  is_preparing_ = true;
  while (prepared_end_ < required_end_) {
    const bool is_prepared = co_await context_.segments.prepare_segment(stream_, prepared_end_);
    if (!is_prepared) break;
    prepared_end_ = map_.get_segment_end(prepared_end_);
    progress_.notify_all();
  }
  is_preparing_ = false;
  progress_.notify_all();
}

// Each write carries all appends that arrived while the limit of writes was in flight.
void RedoStream::start_writes() {
  while (writes_.size() < context_.settings.max_redo_write_count) {
    const RedoOffset start = writes_.empty() ? written_end_ : writes_.back().end;
    if (start >= scheduled_end_ ||
        start.value - written_end_.value >= context_.settings.max_in_flight_redo_size)
      return;
    const uint64_t end = std::min({scheduled_end_.value, map_.get_segment_end(start).value,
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
        {{end}, context_.segments.append_range(stream_, start, context_.disk.gather_bytes(parts))});
  }
}

Task<> RedoStream::complete_writes() {
  is_writing_ = true;
  while (!writes_.empty()) {
    const PendingWrite write = writes_.front();
    co_await write.completion;
    writes_.pop_front();
    written_end_ = write.end;
    if (const PendingAppend& append = appends_.front();
        append.on_progress && append.end && written_end_ < append.end->offset)
      append.on_progress();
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
    if (append.end) context_.on_tail_change(has_records(append.frames.get_span()));
    progress_.notify_all();
  }
}

}  // namespace redoguard::storage
