#include "commands/backup/redo_copier.h"

#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

constexpr uint64_t kMaxReadSize = 8 * kMebibyte;

}  // namespace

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
    auto& [files, tail] = streams[stream];
    const StreamPosition end =
        get_value<SiteError>(validate_frames(frames.get_span(), catalog.database_id, stream, tail));
    if (tail.offset < initial_ends_[stream].offset) throttle_.wait_for_budget(frames.size());
    if (Clock::now() < deadline) start_read(stream, end.offset);
    const size_t file_count = files.size();
    RedoFile& file = directory_.append_block(files, {{stream, tail.offset, end.offset}}, frames.get_span());
    if (files.size() != file_count) file.start = tail;
    file.end = tail = end;
  }
  return has_reached_offsets(catalog.series.back().get_tails(), ends);
}

}  // namespace redoguard::backup
