#include "commands/backup/redo_copier.h"

#include "commands/backup/clock_evidence.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

constexpr uint64_t kMaxReadSize = 8 * kMebibyte;

}  // namespace

void append_frames(BackupDirectory& directory, StreamIndex stream, ByteSpan frames,
                   const StreamPosition& end) {
  ArchivedStream& archived = directory.get_catalog().series.back().streams[stream];
  record_time_jumps(archived, frames);
  const size_t file_count = archived.files.size();
  RedoFile& file =
      directory.append_block(archived.files, {{stream, archived.tail.offset, end.offset}}, frames);
  if (archived.files.size() != file_count) file.start = archived.tail;
  file.end = archived.tail = end;
}

bool RedoCopier::copy_until(const std::string& site, const std::vector<StreamPosition>& ends,
                            TimePoint deadline) {
  if (initial_ends_.empty()) initial_ends_ = ends;
  Catalog& catalog = directory_.get_catalog();
  std::vector<ArchivedStream>& streams = catalog.series.back().streams;
  std::deque<std::pair<StreamIndex, std::future<Result<FrameRange>>>> reads;
  const auto start_read = [&](StreamIndex stream, RedoOffset offset) {
    const ReadFrames request{
        stream, offset,
        std::min(kMaxReadSize,
                 offset < initial_ends_[stream].offset ? throttle_.get_batch_size() : UINT64_MAX)};
    if (offset < ends[stream].offset)
      reads.emplace_back(stream, cluster_.start_storage_request(site, request));
  };
  for (StreamIndex stream = 0; stream < streams.size(); ++stream)
    start_read(stream, streams[stream].tail.offset);
  for (; !reads.empty(); reads.pop_front()) {
    const StreamIndex stream = reads.front().first;
    const SharedBytes frames = get_value<SiteError>(reads.front().second.get()).frames;
    if (frames.empty())
      throw SiteError(ErrorCode::kUnavailable, "site {} has truncated thread {}", site, stream + 1);
    const StreamPosition& tail = streams[stream].tail;
    const StreamPosition end =
        get_value<SiteError>(validate_frames(frames.get_span(), catalog.database_id, stream, tail));
    if (tail.offset < initial_ends_[stream].offset) throttle_.wait_for_budget(frames.size());
    if (Clock::now() < deadline) start_read(stream, end.offset);
    append_frames(directory_, stream, frames.get_span(), end);
  }
  return has_reached_offsets(catalog.series.back().get_tails(), ends);
}

}  // namespace redoguard::backup
