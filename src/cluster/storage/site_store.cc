#include "cluster/storage/site_store.h"

#include <spdlog/spdlog.h>

#include "cluster/storage/integrity/format_search.h"
#include "cluster/storage/redo/segment_migration.h"
#include "common/base/mutation.h"

namespace redoguard::storage {
namespace {

// The boundaries of `stream` once it ends at `end`.
std::vector<StreamPosition> list_kept_boundaries(const RedoStream& stream, const StreamPosition& end) {
  std::vector<StreamPosition> boundaries = stream.get_boundaries();
  std::erase_if(boundaries, [&](const StreamPosition& boundary) { return boundary.offset >= end.offset; });
  if (boundaries.empty()) boundaries.push_back(end);
  return boundaries;
}

}  // namespace

SiteStore::SiteStore(DiskClient& disk, EventLoop& checksum_loop, PageService& pages, Membership& membership,
                     CorruptionRegistry& corruption_registry, const StorageSettings& settings,
                     std::function<void(bool has_records)> on_tail_change)
    : settings_(settings),
      disk_(disk),
      pages_(pages),
      membership_(membership),
      corruption_registry_(corruption_registry),
      control_file_(disk, settings),
      segments_(disk, settings),
      redo_context_{settings,
                    disk.get_loop(),
                    checksum_loop,
                    disk,
                    segments_,
                    membership.get_view(),
                    [this] { flush_scheduler_.schedule_writes(); },
                    std::move(on_tail_change),
                    [this](StreamIndex stream) { return streams_[stream].get_tail(); },
                    control_.checkpoint},
      flush_scheduler_(redo_context_, streams_),
      holds_(disk, control_, corruption_registry_),
      retention_(settings, control_, streams_),
      value_retention_(settings, segments_.get_map()),
      tail_recorder_(disk, control_.site.configuration.database_id, [this] {
        std::vector<StreamPosition> tails;
        tails.reserve(streams_.size());
        for (const RedoStream& stream : streams_) tails.push_back(stream.get_tail());
        return tails;
      }) {
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    readers_.emplace_back(redo_context_, streams_.emplace_back(redo_context_, stream));
  }
}

Task<> SiteStore::recover_site() {
  const std::vector<DiskFile> files = co_await disk_.list_files();
  control_ = co_await control_file_.load_record(files);
  std::vector<StreamPosition> tails = co_await tail_recorder_.load_tails();
  if (tails.empty() && control_.site.revision != 0) disk_.terminate_process("the tail record is missing");
  tails.resize(kMaxStreamCount);
  const bool has_lost_segments = co_await segments_.load_segments(files, control_);
  if (has_lost_segments) co_await record_lost_segments();
  co_await migrate_segment_files(disk_, segments_, control_, files);
  membership_.start_serving(control_.site);
  const Future<bool> page_recovery = pages_.recover_pages(
      control_.data_file_size, control_.site.configuration.database_id, control_.page_scn_log_position);

  const Checkpoint checkpoint = control_.get_checkpoint();
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    const std::vector<StreamPosition>& boundaries = control_.boundaries[stream];
    if (control_.find_erasure_end(stream)) continue;
    StreamPosition known_tail =
        std::ranges::max(tails[stream], boundaries.back(), {}, &StreamPosition::offset);
    if (stream < checkpoint.starts.size() && checkpoint.starts[stream].offset > known_tail.offset) {
      known_tail = checkpoint.starts[stream];
    }
    streams_[stream].set_extent(boundaries, known_tail);
    co_await streams_[stream].recover_tail(known_tail);
    co_await replace_missing_segments(stream);
  }
  co_await page_recovery;
  const Scn recovery_end_scn = checkpoint.page_scn_limit;
  pages_.enable_format_search(recovery_end_scn, [this, recovery_end_scn](std::vector<PageId> page_ids) {
    return find_formatted_pages(control_, readers_, recovery_end_scn, std::move(page_ids));
  });
  co_await finish_erasure();
  co_await corruption_registry_.load_corruptions();
  remove_obsolete_corruptions();
  co_await holds_.load_backup_holds();
  co_await reclaim_space();
  update_page_writer();
}

// An absent segment counts as deleted, whereas an empty one is repaired from another site.
Task<> SiteStore::replace_missing_segments(StreamIndex stream) {
  const SegmentMap& map = segments_.get_map();
  recovered_starts_[stream] = streams_[stream].get_start().offset;
  for (RedoOffset offset = streams_[stream].get_start().offset; offset < streams_[stream].get_tail().offset;
       offset = map.get_segment_end(offset)) {
    if (map.find_slot(stream, offset)) continue;
    co_await segments_.prepare_segment(stream, offset);
    replaced_segments_.insert({stream, map.get_segment_start(offset)});
  }
}

// Precedes the next flush of the slot table, whose higher sums would hide the loss.
Task<> SiteStore::record_lost_segments() {
  const Corruption corruption{
      CorruptionKind::kLostSegments,
      "the disk lost writes of the slot table, so values may be absent: files=slots-*"};
  spdlog::critical("{}", corruption.message);
  corruption_registry_.record_corruption(corruption);
  SlotTableState& table = control_.slot_table.value;
  table.has_lost_segments = true;
  replaced_segments_.insert(table.incomplete_segments.begin(), table.incomplete_segments.end());
  co_await control_file_.write_record(control_);
}

bool SiteStore::is_segment_lost(const ValuePosition& start) const {
  return start.offset < streams_[start.stream].get_tail().offset &&
         (replaced_segments_.contains(start) || !segments_.get_map().find_slot(start.stream, start.offset));
}

Task<Result<>> SiteStore::replace_lost_segment(ValuePosition start) {
  if (!is_segment_lost(start)) co_return make_error(ErrorCode::kConflict, "the thread was truncated");
  if (replaced_segments_.insert(start).second) co_await store_control_record(control_);
  const bool has_space = co_await segments_.prepare_segment(start.stream, start.offset);
  if (has_space) co_return Result<>();
  co_await segments_.release_withheld_slots();
  co_return make_error(ErrorCode::kDiskFull, "the disk is full");
}

Task<Result<>> SiteStore::finish_segment_repair() {
  co_await segments_.release_withheld_slots();
  replaced_segments_.clear();
  ControlRecord record = control_;
  record.slot_table.value.has_lost_segments = false;
  co_await store_control_record(record);
  corruption_registry_.remove_corruption({CorruptionKind::kLostSegments});
  co_return Result<>();
}

Task<> SiteStore::store_control_record(ControlRecord record) {
  // No redo repeats the page writes before a checkpoint, or those of a seed or rewind.
  if (record.checkpoint.scn != control_.checkpoint.scn || control_.site.role == SiteRole::kEmpty ||
      control_.page_scn_log_position.generation == 0) {
    record.page_scn_log_position = co_await pages_.flush_page_scns();
  }
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    if (!record.find_erasure_end(stream))
      record.boundaries[stream] = sample_boundaries(streams_[stream].get_boundaries());
  }
  record.slot_count = segments_.get_table().get_durable_slot_count();
  SlotTableState& table = record.slot_table.value;
  table.sequence_sums = segments_.get_table().get_durable_sums();
  table.incomplete_segments.clear();
  if (table.has_lost_segments) {
    std::copy_n(replaced_segments_.begin(),
                std::min(replaced_segments_.size(), kMaxStoredIncompleteSegmentCount),
                std::back_inserter(table.incomplete_segments));
  }
  co_await control_file_.write_record(record);
  control_ = std::move(record);
  pages_.set_page_deletion_scn(control_.page_deletion_scn);
  // A rewind writes older versions of pages from before the checkpoint.
  pages_.set_checkpoint_scn(control_.site.role == SiteRole::kEmpty ? Scn{} : control_.checkpoint.scn);
  remove_obsolete_corruptions();
}

void SiteStore::remove_obsolete_corruptions() {
  if (!corruption_registry_.is_empty()) corruption_registry_.remove_obsolete_corruptions(get_status());
}

// Also repairs both copies of the tail record and the control record.
Task<> SiteStore::finish_erasure() {
  const bool discards_values = control_.erasure && control_.erasure->discards_pages;
  if (discards_values && control_.slot_table.value.has_lost_segments) co_await finish_segment_repair();
  ControlRecord record = control_;
  record.erasure.reset();
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    const std::optional<StreamPosition> end = control_.find_erasure_end(stream);
    if (!end) continue;
    streams_[stream].set_extent(control_.boundaries[stream], *end);
    if (*end == streams_[stream].get_start()) segments_.get_allocator().discard_spares();
    value_retention_.forget_releases();
    recycled_ends_[stream] = {};
    recovered_starts_[stream] = {UINT64_MAX};
  }
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    if (!control_.find_erasure_end(stream)) continue;
    const bool erases_values =
        control_.erasure->discards_pages ||
        (is_mutation_enabled(Mutation::kResetErasesValues) && control_.site.role == SiteRole::kEmpty);
    const RedoOffset end = erases_values ? RedoOffset{} : streams_[stream].get_tail().offset;
    co_await segments_.erase_from(stream, end);
  }
  if (discards_values) co_await pages_.discard_pages();
  co_await tail_recorder_.overwrite_tails();
  co_await store_control_record(record);
  holds_.reset_site_holds();
  holds_.reset_void_export_hold();
}

StorageStatus SiteStore::get_status() const {
  const PageStatus& page_status = pages_.get_status();
  StorageStatus status{membership_.get_view(),    {},
                       control_.get_checkpoint(), page_status.page_limit,
                       free_disk_size_,           corruption_registry_.summarize_corruptions(),
                       control_.deletion_scn};
  status.holds = holds_.list_holds();
  status.page_deletion_scn = control_.page_deletion_scn;
  status.repaired_page_count = page_status.repaired_page_count;
  status.unchecked_pages_id = control_.unchecked_pages_id;
  for (StreamIndex stream = 0; stream < control_.get_stream_count(); ++stream) {
    status.streams.push_back({streams_[stream].get_start(), streams_[stream].get_tail()});
  }
  return status;
}

DurableVector SiteStore::get_durable_vector() const {
  DurableVector vector{membership_.get_view().record.configuration.epoch};
  for (StreamIndex stream = 0; stream < control_.get_stream_count(); ++stream) {
    vector.scns[stream] = streams_[stream].get_tail().scn;
  }
  return vector;
}

Result<RedoStream*> SiteStore::find_stream(StreamIndex stream) {
  if (stream < control_.get_stream_count()) return &streams_[stream];
  return make_error(ErrorCode::kInvalidArgument, "thread={} exceeds thread_count={}", uint64_t{stream} + 1,
                    control_.get_stream_count());
}

std::optional<FencingToken> SiteStore::get_page_token() const {
  const SiteView& view = membership_.get_view();
  if (view.record.role == SiteRole::kEmpty) return FencingToken{view.record.revision};
  if (view.applier.token == FencingToken{}) return std::nullopt;
  return view.applier.token;
}

void SiteStore::update_page_writer() {
  const bool is_discarding = control_.erasure && control_.erasure->discards_pages;
  pages_.set_writer(is_discarding ? std::nullopt : get_page_token(), control_.site.configuration.database_id,
                    membership_.get_view().record.role != SiteRole::kEmpty);
}

Result<> SiteStore::check_page_token(FencingToken token) const {
  if (token == get_page_token()) return {};
  return make_error(ErrorCode::kFenced, "the token is not the page writer's");
}

Task<> SiteStore::wait_for_appends() {
  for (StreamIndex stream = 0; stream < control_.get_stream_count(); ++stream) {
    co_await streams_[stream].wait_for_appends();
  }
}

Task<Result<StorageStatus>> SiteStore::execute_request(UpdateSiteRecord request) {
  const Result<> validity =
      control_.check_site_update(request.record, control_file_.get_max_site_record_size());
  if (!validity) co_return tl::unexpected(validity.error());
  ControlRecord record = control_;
  record.site = std::move(request.record);
  ++record.site.revision;
  source_guard_.handle_record_change(record.site);
  const bool changes_page_writer =
      record.site.role == SiteRole::kEmpty || control_.site.role == SiteRole::kEmpty;
  // The appends end before the view changes, so whoever sees the new role or epoch also sees final tails.
  // An empty site's appends use the revision as their token, so each update fences them.
  const bool fences_appends = changes_page_writer || record.site.role != control_.site.role ||
                              record.site.configuration.epoch != control_.site.configuration.epoch;
  if (fences_appends) {
    redo_context_.are_appends_suspended = true;
    co_await wait_for_appends();
    value_retention_.forget_releases();
  }
  co_await store_control_record(record);
  if (fences_appends) holds_.reset_void_export_hold();
  redo_context_.are_appends_suspended = false;
  membership_.set_record(control_.site);
  remove_obsolete_corruptions();
  if (changes_page_writer) co_await pages_.wait_for_writes();
  co_return get_status();
}

Task<Result<>> SiteStore::check_truncation(StreamIndex stream, StreamPosition end) {
  // The checkpoint may have skipped heartbeats after `end`, but no record.
  const Checkpoint checkpoint = control_.get_checkpoint();
  const StreamPosition start = checkpoint.starts[stream];
  if (end.offset < start.offset && end.scn < std::min(start.scn, checkpoint.scn)) {
    co_return make_error(ErrorCode::kConflict,
                         "the checkpoint is past the new end: thread={} end_scn={} checkpoint_scn={}",
                         stream + 1, end.scn, checkpoint.scn);
  }
  // Recycled or corrupt redo cannot be compared.
  const ReadFrames read{stream, end.offset, 1, FrameLayout::kWithoutValues};
  StreamPosition corruption_start;
  const Result<FrameRange> next = co_await readers_[stream].read_frames(read, corruption_start);
  if (next ? load_unaligned<FrameHeader>(next->frames.data()).previous_checksum != end.checksum
           : next.error().code == ErrorCode::kInvalidArgument) {
    co_return make_error(ErrorCode::kCorruption,
                         "the new end belongs to another history: thread={} offset={}", stream + 1,
                         end.offset);
  }
  co_return Result<>();
}

Task<Result<EmptyResponse>> SiteStore::execute_request(TruncateStreams request) {
  Result<> validity = control_.check_revision(request.record_revision, true);
  if (validity) validity = control_.check_positions(request.ends);
  if (!validity) co_return tl::unexpected(validity.error());
  truncation_revision_ = request.record_revision;
  ControlRecord record = control_;
  record.checkpoint = control_.get_checkpoint();
  for (StreamIndex stream = 0; stream < request.ends.size(); ++stream) {
    const StreamPosition end = request.ends[stream];
    if (end.offset >= streams_[stream].get_tail().offset) continue;
    validity = co_await check_truncation(stream, end);
    if (!validity) co_return tl::unexpected(validity.error());
    if (!record.erasure) record.erasure.emplace().ends.resize(request.ends.size());
    record.erasure->ends[stream] = end;
    record.boundaries[stream] = list_kept_boundaries(streams_[stream], end);
    if (record.checkpoint.starts[stream].offset > end.offset) record.checkpoint.starts[stream] = end;
  }
  if (!record.erasure) co_return EmptyResponse{};
  co_await run_erasure(record);
  co_return EmptyResponse{};
}

Task<Result<StreamPosition>> SiteStore::execute_request(ExtendStream request) {
  const Result<RedoStream*> stream = find_stream(request.stream);
  if (!stream) co_return tl::unexpected(stream.error());
  if (request.storage_start_id != membership_.get_view().storage_start_id ||
      control_.site.role != SiteRole::kClosed || request.record_revision != control_.site.revision ||
      request.record_revision == truncation_revision_) {
    co_return make_error(
        ErrorCode::kConflict,
        "the site is open, or has restarted, changed or been truncated: expected_revision={} revision={}",
        request.record_revision, control_.site.revision);
  }
  const Future<Result<StreamPosition>> tail = (*stream)->append_copied_frames(std::move(request.frames));
  co_await (*stream)->wait_for_appends();
  co_return co_await tail;
}

Task<Result<EmptyResponse>> SiteStore::execute_request(ResetStreams request) {
  Result<> validity = control_.check_revision(request.record_revision, false);
  if (validity) validity = control_.check_positions(request.checkpoint.starts);
  if (!validity) co_return tl::unexpected(validity.error());
  ControlRecord record = control_;
  record.checkpoint = request.checkpoint;
  record.erasure.emplace().discards_pages = request.discards_pages;
  if (request.discards_pages) {
    record.deletion_scn = record.page_deletion_scn = {};
    record.unchecked_pages_id = request.unchecked_pages_id;
  } else if (record.unchecked_pages_id != 0 && record.unchecked_pages_id != request.unchecked_pages_id) {
    // A rewind may have replaced some of the outdated pages.
    record.unchecked_pages_id = generate_unchecked_pages_id(disk_.get_loop());
  }
  record.deletion_scn = std::max(record.deletion_scn, request.deletion_scn);
  // The source of a seed has deleted no page above the checkpoint.
  record.page_deletion_scn =
      std::max(record.page_deletion_scn, std::min(request.deletion_scn, request.checkpoint.scn));
  // A request from before the empty role belongs to the previous history.
  std::ignore = pages_.take_requested_deletion_scn();
  request.checkpoint.starts.resize(kMaxStreamCount);
  record.erasure->ends.assign(request.checkpoint.starts.begin(), request.checkpoint.starts.end());
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    // After a rewind, another site may still need the redo before the checkpoint.
    const StreamPosition& end = request.checkpoint.starts[stream];
    const bool keeps_redo = !request.discards_pages && end.offset <= streams_[stream].get_tail().offset;
    record.boundaries[stream] = keeps_redo ? list_kept_boundaries(streams_[stream], end) : std::vector{end};
  }
  co_await run_erasure(record);
  co_return EmptyResponse{};
}

Task<Result<StorageStatus>> SiteStore::execute_request(BeginCopy request) {
  if (request.record.role != SiteRole::kEmpty) {
    co_return make_error(ErrorCode::kInvalidArgument, "a copy requires the empty role: role={}",
                         static_cast<int>(request.record.role));
  }
  const UpdateSiteRecord update{std::move(request.record)};
  const Result<StorageStatus> status = co_await execute_request(update);
  if (!status) co_return status;
  Result<EmptyResponse> response;
  if (request.reset) {
    request.reset->record_revision = control_.site.revision;
    response = co_await execute_request(*request.reset);
  }
  if (response && request.write) {
    request.write->token = {control_.site.revision};
    response = co_await pages_.write_pages(*request.write);
  }
  co_return response.map([this](EmptyResponse) { return get_status(); });
}

Task<> SiteStore::run_erasure(ControlRecord record) {
  co_await store_control_record(record);
  update_page_writer();
  co_await finish_erasure();
  update_page_writer();
}

Task<Result<EmptyResponse>> SiteStore::execute_request(WriteCheckpoint request) {
  Result<> validity = check_page_token(request.token);
  if (validity) validity = control_.check_positions(request.checkpoint.starts);
  if (!validity) co_return tl::unexpected(validity.error());
  const SiteRecord& site = control_.site;
  if (request.epoch != Epoch{} &&
      (site.role == SiteRole::kClosed || request.epoch != site.configuration.epoch)) {
    co_return make_error(ErrorCode::kConflict,
                         "the site is closed or in another epoch: epoch={} site_epoch={}", request.epoch,
                         site.configuration.epoch);
  }
  for (StreamIndex stream = 0; stream < request.checkpoint.starts.size(); ++stream) {
    const RedoOffset offset = request.checkpoint.starts[stream].offset;
    const RedoStream& redo = streams_[stream];
    if (offset < redo.get_start().offset || offset > redo.get_tail().offset) {
      co_return make_error(ErrorCode::kConflict,
                           "checkpoint outside the retained redo: thread={} offset={} start_offset={} "
                           "tail_offset={}",
                           stream + 1, offset, redo.get_start().offset, redo.get_tail().offset);
    }
  }
  ControlRecord record = control_;
  if (pages_.get_status().has_incomplete_index && site.role != SiteRole::kEmpty) {
    record.checkpoint.page_scn_limit = request.checkpoint.page_scn_limit;
  } else {
    record.checkpoint = std::move(request.checkpoint);
  }
  co_await store_control_record(record);
  for (StreamIndex stream = 0; stream < record.checkpoint.starts.size(); ++stream) {
    streams_[stream].trim_frame_index(record.checkpoint.starts[stream].offset);
  }
  co_return EmptyResponse{};
}

Task<Result<Checkpoint>> SiteStore::execute_request(ReadCheckpoint request) {
  const Result<> validity = check_page_token(request.token);
  if (!validity) co_return tl::unexpected(validity.error());
  co_await pages_.wait_for_writes();
  co_return control_.get_checkpoint();
}

Task<Result<EmptyResponse>> SiteStore::execute_request(ReleaseValues request) {
  const SiteRecord& site = control_.site;
  Result<> validity = check_page_token(request.applier_token);
  if (validity && (site.role < SiteRole::kStandby || request.epoch != site.configuration.epoch ||
                   request.record_revision != site.revision)) {
    validity = make_error(
        ErrorCode::kConflict,
        "the site is closed or its record has changed: epoch={} site_epoch={} record_revision={} revision={}",
        request.epoch, site.configuration.epoch, request.record_revision, site.revision);
  }
  if (validity) validity = value_retention_.add_release(std::move(request), control_.checkpoint.scn);
  if (!validity) co_return tl::unexpected(validity.error());
  co_await reclaim_space();
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> SiteStore::execute_request(WriteSegment request) {
  const StreamIndex stream = request.position.stream;
  const RedoOffset start = request.position.offset;
  Result<> validity = control_.check_revision(request.record_revision, false);
  if (validity &&
      (stream >= kMaxStreamCount || (start.value | request.bytes.size()) % kFrameAlignment != 0)) {
    validity = make_error(ErrorCode::kInvalidArgument, "invalid range: thread={} offset={} size={}",
                          uint64_t{stream} + 1, start, request.bytes.size());
  }
  if (!validity) co_return tl::unexpected(validity.error());
  const RedoOffset tail = streams_[stream].get_tail().offset;
  const ByteSpan bytes = request.bytes.get_span().substr(0, tail.value - std::min(tail, start).value);
  const SegmentMap& map = segments_.get_map();
  bool has_space = true;
  for (RedoOffset offset = start; has_space && offset.value < start.value + bytes.size();
       offset = map.get_segment_end(offset)) {
    if (!map.find_slot(stream, offset)) has_space = co_await segments_.prepare_segment(stream, offset);
  }
  if (has_space) has_space = co_await segments_.overwrite_range(stream, start, bytes);
  if (has_space) co_return EmptyResponse{};
  co_return make_error(ErrorCode::kDiskFull, "no space for a segment: thread={} offset={}", stream + 1,
                       start);
}

Task<Result<EmptyResponse>> SiteStore::execute_request(RecordPageMismatch request) {
  if (request.token == FencingToken{} || request.token != membership_.get_view().applier.token)
    co_return make_error(ErrorCode::kFenced, "the token is not the applier's");
  const Result<Corruption> corruption = make_mismatch_corruption(std::move(request.mismatch));
  if (!corruption) co_return tl::unexpected(corruption.error());
  corruption_registry_.record_corruption(*corruption);
  co_await corruption_registry_.wait_until_durable();
  co_return EmptyResponse{};
}

Task<Result<>> SiteStore::rewrite_bytes(uint64_t truncation_count, ValuePosition position, ByteSpan bytes) {
  if (truncation_count != streams_[position.stream].get_truncation_count())
    co_return make_error(ErrorCode::kConflict, "the thread was truncated during the repair");
  while (!bytes.empty()) {
    const ByteSpan part = bytes.substr(0, kMebibyte);
    const StreamRange range =
        align_range({position.stream, position.offset, {position.offset.value + part.size()}});
    if (!segments_.get_map().is_stored(range))
      co_return make_error(ErrorCode::kNotFound, "the segment is deleted");
    // The source's bytes beside `part` are unverified, so the site keeps its own.
    const SharedBytes stored =
        co_await segments_.read_range(range.stream, range.start, range.end.value - range.start.value);
    Bytes blocks(stored.get_span());
    blocks.replace(position.offset.value - range.start.value, part.size(), part);
    const bool is_written = co_await segments_.overwrite_range(range.stream, range.start, blocks);
    if (!is_written) co_return make_error(ErrorCode::kDiskFull, "the disk is full");
    position.offset.value += part.size();
    bytes.remove_prefix(part.size());
  }
  co_return Result<>();
}

Task<> SiteStore::delete_unneeded_segments(uint64_t missing_size) {
  holds_.release_expired_holds();
  const bool has_advanced = retention_.advance_starts(holds_.list_holds(), missing_size);
  if (has_advanced) co_await store_control_record(control_);
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream) {
    const RedoOffset start = control_.boundaries[stream].front().offset;
    const StreamRange range{stream, std::exchange(recycled_ends_[stream], start), start};
    co_await segments_.delete_segments_without_values(range);
  }
  // Deleting pages ahead of another site ends its seed, so that waits until the disk is full.
  const std::vector<RetentionHold> holds = holds_.list_holds();
  const Scn page_retention_scn =
      retention_.get_retention_scn(holds, missing_size > 0 && membership_.get_view().is_disk_full);
  ValueRetention::Deletion deletion = value_retention_.select_deletion(
      control_, retention_.get_retention_scn(holds, missing_size > 0), page_retention_scn);
  if (!deletion.pages.empty()) pages_.delete_pages({deletion.scn, std::move(deletion.pages)});
  const bool ends_segment_loss = control_.slot_table.value.has_lost_segments &&
                                 std::exchange(examined_release_scn_, deletion.scn) != deletion.scn &&
                                 !has_lost_needed_segment();
  if (deletion.segments.empty() && !ends_segment_loss) co_return;
  // Stored first, or a rewind after a crash could bring back rows whose values are gone.
  if (deletion.scn > control_.deletion_scn) {
    ControlRecord record = control_;
    record.deletion_scn = deletion.scn;
    co_await store_control_record(record);
  }
  co_await segments_.delete_segments(deletion.segments);
  if (!ends_segment_loss) co_return;
  spdlog::warn("no row references a lost segment: scn={}", deletion.scn);
  co_await finish_segment_repair();
}

bool SiteStore::has_lost_needed_segment() const {
  const SegmentMap& map = segments_.get_map();
  if (!value_retention_.has_release()) return true;
  for (StreamIndex stream = 0; stream < control_.get_stream_count(); ++stream) {
    for (const StreamRange& range :
         value_retention_.list_needed_ranges(stream, streams_[stream].get_tail().offset)) {
      for (RedoOffset start = map.get_segment_start(range.start); start < range.end;
           start = map.get_segment_end(start)) {
        // This process has deleted the other absent ones, which had no values.
        const bool may_be_lost =
            start < recovered_starts_[stream] || replaced_segments_.contains({stream, start});
        if (may_be_lost && is_segment_lost({stream, start})) return true;
      }
    }
  }
  return false;
}

Task<> SiteStore::permit_page_deletion(Scn scn) {
  if (scn <= control_.page_deletion_scn || control_.site.role < SiteRole::kStandby) co_return;
  ControlRecord record = control_;
  record.page_deletion_scn = scn;
  record.deletion_scn = std::max(record.deletion_scn, scn);
  co_await store_control_record(record);
}

Task<> SiteStore::reclaim_space() {
  co_await permit_page_deletion(pages_.take_requested_deletion_scn());
  SlotAllocator& allocator = segments_.get_allocator();
  // Read first, so that a slot that is deallocated meanwhile is not left out of both sizes.
  const uint64_t unused_size = allocator.get_unused_size();
  free_disk_size_ = co_await disk_.get_free_size();
  // The margin keeps the flag from changing with every segment.
  const uint64_t margin = membership_.get_view().is_disk_full ? settings_.reserved_disk_size / 8 : 0;
  membership_.set_disk_full(free_disk_size_ < settings_.reserved_disk_size + margin);
  membership_.set_free_disk_size(free_disk_size_);
  const uint64_t target_free_size = settings_.reserved_disk_size + settings_.disk_headroom_size;
  const uint64_t available_size = free_disk_size_ + unused_size;
  co_await delete_unneeded_segments(target_free_size - std::min(target_free_size, available_size));
  // Pages cannot use the space of spare slots.
  const bool lacks_space = free_disk_size_ < target_free_size;
  allocator.return_space(
      lacks_space ? control_.get_stream_count() * control_.segment_size : settings_.max_spare_redo_size,
      !lacks_space && control_.site.role >= SiteRole::kStandby);
}

}  // namespace redoguard::storage
