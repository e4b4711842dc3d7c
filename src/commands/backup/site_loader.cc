#include "commands/backup/site_loader.h"

#include "cluster/operator/segment_transfer.h"
#include "common/protocol/value_messages.h"
#include "common/redo/frame_checksum.h"

namespace redoguard::backup {
namespace {

constexpr uint64_t kWriteSize = 4 * kMebibyte;
// Storage flushes after each WriteSegment, and executes one at a time.
constexpr uint64_t kSegmentWriteSize = 8 * kMebibyte;
constexpr size_t kMaxPendingWriteCount = 12;
constexpr uint64_t kProgressSize = 512 * kMebibyte;

// An upper bound, for the progress bar.
uint64_t estimate_redo_size(const RestorePlan& plan) {
  uint64_t size = 0;
  for (StreamIndex stream = 0; stream < plan.series.streams.size(); ++stream) {
    const RedoOffset start = plan.base.checkpoint.starts[stream].offset;
    for (const RedoFile& file : plan.series.streams[stream].files) {
      if (file.end.offset > start && file.start.scn < plan.scn)
        size += file.end.offset.value - std::max(file.start.offset, start).value;
    }
  }
  return size;
}

Task<Result<SiteStatus>> update_site_record(OperatorContext& context, std::string site, SiteStatus status,
                                            SiteRole role, ClusterConfiguration configuration,
                                            SiteControlState control) {
  co_return co_await context.clients.update_site_record(site, status, role, configuration, control,
                                                        context.settings.request_timeout);
}

}  // namespace

SiteLoader::SiteLoader(ClusterConnection& cluster, const BackupDirectory& directory, const RestorePlan& plan,
                       std::string site, SiteStatus status)
    : cluster_(cluster),
      plan_(plan),
      site_(std::move(site)),
      status_(std::move(status)),
      progress_(status_.control.copy.value_or(CopyProgress{})),
      pages_(directory, plan.base),
      values_(directory, plan.base.value_files),
      redo_(directory, plan.series.list_redo_files()),
      total_size_(plan.base.page_limit.value * kPageSize + get_total_size(values_.list_ranges()) +
                  estimate_redo_size(plan)) {}

void SiteLoader::update_record(SiteRole role, const ClusterConfiguration& configuration,
                               const SiteControlState& control) {
  status_ = get_value<SiteError>(
      cluster_.start_task(update_site_record, site_, status_, role, configuration, control).get());
}

void SiteLoader::store_progress() {
  wait_for_writes(0);
  unrecorded_size_ = 0;
  update_record(SiteRole::kEmpty, status_.get_configuration(), {.copy = progress_});
}

void SiteLoader::begin_copy(DatabaseId database_id) {
  if (status_.control.copy && progress_.source_start_id == plan_.copy_id) return store_progress();
  const ClusterConfiguration configuration{
      .database_id = database_id,
      .stream_count = static_cast<StreamIndex>(plan_.series.streams.size()),
      .epoch = {plan_.last_epoch.value + 1}};
  update_record(SiteRole::kEmpty, configuration, {.copy = CopyProgress{}});
  const ResetStreams request{status_.storage.view.record.revision, plan_.base.checkpoint, true,
                             plan_.base.deletion_scn};
  send_write(Service::kStorage, request, 0);
  progress_ = {.source_start_id = plan_.copy_id,
               .checkpoint = plan_.base.checkpoint,
               .page_limit = plan_.base.page_limit};
  store_progress();
}

void SiteLoader::finish_copy() {
  if (!progress_.are_pages_copied) {
    write_pages();
    write_values();
    progress_.are_pages_copied = true;
    store_progress();
  }
  write_redo();
  // The response has the final tails.
  store_progress();
  on_progress_(total_size_, total_size_);
}

void SiteLoader::open_site(const ClusterRecord& record) {
  if (status_.is_in_epoch_of(record)) return;
  if (status_.get_configuration().database_id != record.configuration.database_id ||
      !progress_.are_pages_copied || status_.get_tails() != record.configuration.cuts.back().ends) {
    throw BackupError(ErrorCode::kConflict,
                      "site {} has lost its part of the restore; start again with empty data directories",
                      site_);
  }
  update_record(site_ == record.configuration.primary_site ? SiteRole::kPrimary : SiteRole::kStandby,
                record.configuration, {record, record.get_epoch_ids()});
}

template <typename Request>
void SiteLoader::send_write(Service service, const Request& request, uint64_t size) {
  wait_for_writes(kMaxPendingWriteCount - 1);
  auto response =
      cluster_.start_request({site_, {}, service}, request, cluster_.get_settings().request_timeout).share();
  pending_writes_.emplace_back([response] { get_value<SiteError>(response.get()); });
  unrecorded_size_ += size;
}

void SiteLoader::wait_for_writes(size_t max_pending_count) {
  for (; pending_writes_.size() > max_pending_count; pending_writes_.pop_front()) pending_writes_.front()();
}

void SiteLoader::report_progress() {
  const uint64_t size =
      progress_.next_page_id.value * kPageSize + progress_.copied_segment_size + copied_redo_size_;
  if (size < total_size_) on_progress_(size, total_size_);
}

void SiteLoader::write_pages() {
  for (PageId& page_id = progress_.next_page_id; page_id < progress_.page_limit;) {
    constexpr size_t kMaxPageCount = kWriteSize / kPageSize;
    WritePages request{.token = {status_.storage.view.record.revision}, .may_tear = true, .is_urgent = true};
    const auto pages = std::make_shared_for_overwrite<Page[]>(kMaxPageCount);
    for (; page_id < progress_.page_limit && request.page_ids.size() < kMaxPageCount; ++page_id.value) {
      const ByteSpan bytes = pages_.read_page(page_id);
      if (bytes.empty()) continue;
      Page& page = pages.get()[request.page_ids.size()];
      std::memcpy(static_cast<void*>(&page), bytes.data(), kPageSize);
      seal_page(page, status_.get_configuration().database_id, page_id);
      request.page_ids.push_back(page_id);
    }
    request.pages = {pages, {get_object_bytes(pages[0]).data(), request.page_ids.size() * kPageSize}};
    if (!request.page_ids.empty()) send_write(Service::kPageStorage, request, request.pages.size());
    if (unrecorded_size_ >= kProgressSize) store_progress();
    report_progress();
  }
}

void SiteLoader::write_values() {
  ValuePosition& position = progress_.next_position;
  for (const StreamRange& range : values_.list_ranges()) {
    position = std::max(position, ValuePosition{range.stream, range.start});
    while (position < ValuePosition{range.stream, range.end}) {
      WriteSegment request{status_.storage.view.record.revision, position};
      const uint64_t size = std::min(kSegmentWriteSize, range.end.value - position.offset.value);
      Bytes bytes;
      bytes.reserve(size);
      for (; bytes.size() < size; position.offset.value = request.position.offset.value + bytes.size())
        bytes += values_.read_bytes(position).get_span().substr(0, size - bytes.size());
      request.bytes = SharedBytes(std::move(bytes));
      send_write(Service::kPageStorage, request, size);
      progress_.copied_segment_size += size;
      if (unrecorded_size_ >= kProgressSize) store_progress();
      report_progress();
    }
  }
}

// The tails of the site's streams are the progress.
void SiteLoader::write_redo() {
  const FencingToken token{status_.storage.view.record.revision};
  std::vector<StreamPosition> tails;
  for (StreamIndex stream = 0; stream < plan_.series.streams.size(); ++stream) {
    auto response =
        cluster_.start_request({site_}, OpenStream{stream, token}, cluster_.get_settings().request_timeout);
    tails.push_back(get_value<SiteError>(response.get()));
    copied_redo_size_ += tails.back().offset.value - plan_.base.checkpoint.starts[stream].offset.value;
  }
  for (bool has_written = true; std::exchange(has_written, false);) {
    for (StreamIndex stream = 0; stream < tails.size(); ++stream) {
      const AppendFrames request{stream, token, SharedBytes(read_frames(stream, tails[stream]))};
      if (request.frames.empty()) continue;
      send_write(Service::kStorage, request, request.frames.size());
      copied_redo_size_ += request.frames.size();
      has_written = true;
    }
    report_progress();
  }
}

Bytes SiteLoader::read_frames(StreamIndex stream, StreamPosition& tail) {
  Bytes frames;
  frames.reserve(2 * kWriteSize);
  while (frames.size() < kWriteSize && tail.scn < plan_.scn &&
         tail.offset < plan_.series.streams[stream].tail.offset) {
    const SharedBytes bytes = redo_.read_frames({stream, tail.offset});
    auto header = load_unaligned<FrameHeader>(bytes.data());
    const size_t start = frames.size();
    frames += bytes.get_span().substr(0, header.get_frame_size());
    header.database_id = status_.get_configuration().database_id;
    header.previous_checksum = tail.checksum;
    store_unaligned(&frames[start], header);
    header.checksum = compute_frame_checksum(ByteSpan(frames).substr(start), header);
    store_unaligned(&frames[start], header.checksum);
    tail = header.get_end_position();
  }
  return frames;
}

}  // namespace redoguard::backup
