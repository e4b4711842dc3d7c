#include "cluster/storage/redo/frame_reader.h"

namespace redoguard::storage {
namespace {

constexpr uint64_t kMaxReadSize = 64 * kMebibyte;
constexpr Duration kReadAheadLifetime = 200ms;

}  // namespace

FrameReader::FrameReader(const RedoContext& context, const RedoStream& stream)
    : context_(context),
      stream_(stream),
      read_ahead_timer_(context.loop.create_timer([this] { read_ahead_.reset(); })) {}

Task<ValidFrames> FrameReader::read_valid_frames(ReadFrames request, RedoOffset limit) {
  const uint64_t max_size = std::min(request.max_size, kMaxReadSize);
  if (request.layout == FrameLayout::kWithoutValues) {
    const BlockSource source = make_local_source(context_.disk, context_.segments.get_map());
    ValidFrames valid =
        co_await stream_.get_frame_index().read_frames(source, request.offset, limit, max_size);
    if (!valid.frames.empty()) co_return valid;
  }
  const FrameScanner scanner(context_, request.stream, request.layout);
  co_return co_await scanner.read_valid_frames(request.offset, limit, max_size);
}

bool FrameReader::is_same_read(const StartedRead& read, const ReadFrames& request) const {
  return read.truncation_count == stream_.get_truncation_count() && read.request.offset == request.offset &&
         read.request.max_size == request.max_size && read.request.layout == request.layout;
}

// A client repeats a read that has timed out, and each read of a large frame would hold its own copy.
Task<ValidFrames> FrameReader::read_shared_frames(ReadFrames request, RedoOffset limit) {
  auto read = std::ranges::find_if(active_reads_,
                                   [&](const ActiveRead& active) { return is_same_read(active, request); });
  if (read != active_reads_.end()) {
    const Future<ValidFrames> frames = read->followers.emplace_back();
    ValidFrames valid = co_await frames;
    if (!valid.frames.empty()) co_return valid;
    // The corruption that the first read found may have been repaired since.
    co_return co_await read_valid_frames(request, limit);
  }
  read = active_reads_.insert(read, {{request, stream_.get_truncation_count()}});
  const ValidFrames valid = co_await read_valid_frames(request, limit);
  const std::vector<Future<ValidFrames>> followers = std::move(read->followers);
  active_reads_.erase(read);
  for (const Future<ValidFrames>& follower : followers) follower.set_value(valid);
  co_return valid;
}

void FrameReader::start_read_ahead(const ReadFrames& request) {
  // A second reader does not displace the first, which would waste the reads of both.
  if (read_ahead_ || request.offset < stream_.get_start().offset ||
      stream_.get_tail().offset.value - request.offset.value < std::max<uint64_t>(request.max_size, 1)) {
    return;
  }
  read_ahead_ = ReadAhead{{request, stream_.get_truncation_count()}};
  read_ahead_timer_->start_after(kReadAheadLifetime);
  tasks_.start_task(run_read_ahead());
}

Task<> FrameReader::run_read_ahead() {
  // A parameter would keep the frames until the scope destroys the finished task.
  const ReadAhead read = *read_ahead_;
  ValidFrames valid = co_await read_valid_frames(read.request, stream_.get_tail().offset);
  read.frames.set_value(std::move(valid));
}

Task<Result<FrameRange>> FrameReader::read_frames(ReadFrames request, StreamPosition& corruption_start) {
  const uint64_t truncation_count = stream_.get_truncation_count();
  const StreamPosition tail = stream_.get_tail();
  const RedoOffset offset = request.offset;
  const StreamIndex thread_number = request.stream + 1;
  if (offset >= tail.offset) co_return FrameRange{tail, {}};
  ValidFrames valid;
  StreamPosition scan_end;
  if (offset >= stream_.get_start().offset && offset.value % kFrameAlignment == 0) {
    if (read_ahead_ && is_same_read(*read_ahead_, request)) {
      const Future<ValidFrames> frames = std::exchange(read_ahead_, std::nullopt)->frames;
      valid = co_await frames;
    }
    // Corruption that the read-ahead found may have been repaired since.
    if (valid.frames.empty()) valid = co_await read_shared_frames(request, tail.offset);
  }
  if (valid.frames.empty() && offset >= stream_.get_start().offset) {
    // Only a scan from a known boundary distinguishes corruption from an offset inside a frame.
    const FrameScanner scanner(context_, request.stream, FrameLayout::kWithoutValues);
    scan_end =
        *std::prev(std::ranges::upper_bound(stream_.get_boundaries(), offset, {}, &StreamPosition::offset));
    scan_end = co_await scanner.scan_frames(scan_end, offset, tail.offset);
  }
  if (truncation_count != stream_.get_truncation_count()) {
    co_return make_error(ErrorCode::kUnavailable, "thread was truncated during the read: thread={}",
                         thread_number);
  }
  if (!valid.frames.empty()) {
    request.offset = valid.end.offset;
    start_read_ahead(request);
    co_return FrameRange{stream_.get_tail(), valid.frames};
  }
  const RedoOffset start_offset = stream_.get_start().offset;
  if (offset < start_offset) {
    co_return make_error(ErrorCode::kNotFound, "redo was recycled: thread={} offset={} start_offset={}",
                         thread_number, offset, start_offset);
  }
  if (scan_end.offset > offset || scan_end.offset < start_offset) {
    co_return make_error(ErrorCode::kInvalidArgument, "not a frame boundary: thread={} offset={}",
                         thread_number, offset);
  }
  corruption_start = scan_end;
  co_return make_error(ErrorCode::kCorruption, "damaged redo frame: thread={} offset={} tail_offset={}",
                       thread_number, scan_end.offset, tail.offset);
}

}  // namespace redoguard::storage
