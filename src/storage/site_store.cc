#include "storage/site_store.h"

#include <spdlog/spdlog.h>

namespace redoguard::storage {
namespace {

// Keeps offset arithmetic from overflowing.
constexpr RedoOffset kMaxRedoOffset{uint64_t{1} << 62};

}  // namespace

SiteStore::SiteStore(DiskClient& disk, EventLoop& checksum_loop, PageService& pages, Membership& membership,
                     const StorageSettings& settings)
    : settings_(settings),
      disk_(disk),
      pages_(pages),
      membership_(membership),
      control_file_(disk, "control", settings.max_control_record_size),
      segments_(disk),
      redo_context_{settings, disk.get_loop(), checksum_loop, disk, segments_, membership.get_view()},
      tail_recorder_(disk, control_.site.configuration.database_id, [this] {
        std::vector<ThreadPosition> tails;
        tails.reserve(threads_.size());
        for (const RedoThread& thread : threads_) tails.push_back(thread.get_tail());
        return tails;
      }) {
  for (ThreadIndex thread = 0; thread < kMaxThreadCount; ++thread)
    threads_.emplace_back(redo_context_, thread);
}

Task<> SiteStore::load_control_record() {
  const std::vector<DiskFile> files = co_await disk_.list_files();
  const std::optional<Envelope> envelope = co_await control_file_.load_record();
  if (envelope) {
    Result<ControlRecord> record = decode_value<ControlRecord>(envelope->body);
    if (!record || record->boundaries.size() != kMaxThreadCount || record->segment_size == 0 ||
        record->data_file_size < kPageSize ||
        std::ranges::any_of(record->boundaries, &std::vector<ThreadPosition>::empty)) {
      disk_.terminate_process("malformed control record");
    }
    control_ = std::move(*record);
  } else {
    for (const DiskFile& file : files) {
      if (file.name.starts_with("redo-") || file.name.starts_with("data-")) {
        disk_.terminate_process(fmt::format("the control record is missing, but file={} exists", file.name));
      }
    }
    control_.segment_size = settings_.segment_size;
    control_.data_file_size = settings_.data_file_size;
    control_.boundaries.assign(kMaxThreadCount, std::vector<ThreadPosition>(1));
  }
  segments_.load_segments(files, control_.segment_size);
}

Task<> SiteStore::recover_site() {
  co_await load_control_record();
  std::vector<ThreadPosition> tails = co_await tail_recorder_.load_tails();
  if (tails.empty() && control_.site.revision != 0) disk_.terminate_process("the tail record is missing");
  tails.resize(kMaxThreadCount);
  membership_.start_serving(control_.site);
  const Future<bool> page_recovery =
      pages_.recover_pages(control_.data_file_size, control_.site.configuration.database_id);

  const Checkpoint checkpoint = get_checkpoint();
  for (ThreadIndex thread = 0; thread < kMaxThreadCount; ++thread) {
    const std::vector<ThreadPosition>& boundaries = control_.boundaries[thread];
    if (control_.find_erasure_end(thread)) continue;
    ThreadPosition known_tail =
        std::ranges::max(tails[thread], boundaries.back(), {}, &ThreadPosition::offset);
    if (thread < checkpoint.starts.size() && checkpoint.starts[thread].offset > known_tail.offset) {
      known_tail = checkpoint.starts[thread];
    }
    threads_[thread].set_extent(boundaries, known_tail);
    co_await threads_[thread].recover_tail(known_tail);
    segments_.release_segments(thread, boundaries.front().offset);
  }
  co_await page_recovery;
  co_await finish_erasure();
  co_await reclaim_space();
  update_page_writer();
}

Task<> SiteStore::store_control_record(ControlRecord record) {
  // No redo repeats the page writes before a checkpoint, or those of a seed or rewind.
  if (record.checkpoint.scn != control_.checkpoint.scn || control_.site.role == SiteRole::kEmpty) {
    co_await pages_.flush_page_scns();
  }
  for (ThreadIndex thread = 0; thread < kMaxThreadCount; ++thread) {
    if (!record.find_erasure_end(thread)) record.boundaries[thread] = threads_[thread].get_boundaries();
  }
  Bytes body = encode_value(record);
  // Boundaries between a thread's first and last only refine recycling, so they are dropped to make room.
  for (std::vector<ThreadPosition>& boundaries : record.boundaries) {
    if (body.size() <= control_file_.get_max_body_size() || boundaries.size() <= 2) continue;
    boundaries.erase(boundaries.begin() + 1, boundaries.end() - 1);
    body = encode_value(record);
  }
  co_await control_file_.write_both_copies(record.site.configuration.database_id, body);
  control_ = std::move(record);
  // A rewind writes older versions of pages from before the checkpoint.
  pages_.set_checkpoint_scn(control_.site.role == SiteRole::kEmpty ? Scn{} : control_.checkpoint.scn);
}

// Also repairs both copies of the tail record and the control record.
Task<> SiteStore::finish_erasure() {
  ControlRecord record = control_;
  record.erasure.reset();
  for (ThreadIndex thread = 0; thread < kMaxThreadCount; ++thread) {
    const std::optional<ThreadPosition> end = control_.find_erasure_end(thread);
    if (!end) continue;
    threads_[thread].set_extent(control_.boundaries[thread], *end);
    released_offsets_[thread] = {};
    redo_context_.damage.clear();
  }
  for (ThreadIndex thread = 0; thread < kMaxThreadCount; ++thread) {
    if (!control_.find_erasure_end(thread)) continue;
    const RedoOffset end = threads_[thread].get_tail().offset;
    if (end == threads_[thread].get_start().offset) {
      co_await segments_.erase_thread(thread);
    } else {
      co_await segments_.erase_from(thread, end);
    }
  }
  if (control_.erasure && control_.erasure->discards_pages) co_await pages_.discard_pages();
  co_await tail_recorder_.overwrite_tails();
  co_await store_control_record(record);
}

ThreadIndex SiteStore::get_thread_count() const {
  return std::max<ThreadIndex>(control_.site.configuration.thread_count, control_.checkpoint.starts.size());
}

Checkpoint SiteStore::get_checkpoint() const {
  Checkpoint checkpoint = control_.checkpoint;
  checkpoint.starts.resize(get_thread_count());
  return checkpoint;
}

StorageStatus SiteStore::get_status() const {
  const PageStatus& page_status = pages_.get_status();
  StorageStatus status{
      membership_.get_view(), {},
      get_checkpoint(),       page_status.page_limit,
      free_disk_size_,        redo_context_.damage.empty() ? page_status.damage : redo_context_.damage};
  for (ThreadIndex thread = 0; thread < get_thread_count(); ++thread) {
    status.threads.push_back({threads_[thread].get_start(), threads_[thread].get_tail()});
  }
  return status;
}

Result<RedoThread*> SiteStore::find_thread(ThreadIndex thread) {
  if (thread < get_thread_count()) return &threads_[thread];
  return make_error(ErrorCode::kInvalidArgument, "thread={} exceeds thread_count={}", uint64_t{thread} + 1,
                    get_thread_count());
}

std::optional<FencingToken> SiteStore::get_page_token() const {
  const SiteView& view = membership_.get_view();
  if (view.record.role == SiteRole::kEmpty) return FencingToken{view.record.revision};
  if (view.applier.token == FencingToken{}) return std::nullopt;
  return view.applier.token;
}

void SiteStore::update_page_writer() {
  const bool is_discarding = control_.erasure && control_.erasure->discards_pages;
  pages_.set_writer(is_discarding ? std::nullopt : get_page_token(), control_.site.configuration.database_id);
}

Result<> SiteStore::check_page_token(FencingToken token) const {
  if (token == get_page_token()) return {};
  return make_error(ErrorCode::kFenced, "the token is not the page writer's");
}

Result<> SiteStore::check_revision(uint64_t revision, bool allows_closed_role) const {
  const SiteRecord& site = control_.site;
  if (revision == site.revision &&
      (site.role == SiteRole::kEmpty || (allows_closed_role && site.role == SiteRole::kClosed))) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "wrong site record: expected_revision={} revision={} role={}",
                    revision, site.revision, static_cast<int>(site.role));
}

Result<> SiteStore::check_positions(const std::vector<ThreadPosition>& positions) const {
  const ThreadIndex thread_count = control_.site.configuration.thread_count;
  if (positions.size() > kMaxThreadCount || (thread_count != 0 && positions.size() != thread_count)) {
    return make_error(ErrorCode::kInvalidArgument, "position_count={} does not match thread_count={}",
                      positions.size(), thread_count);
  }
  for (const ThreadPosition& position : positions) {
    if (position.offset.value % kFrameAlignment != 0 || position.offset > kMaxRedoOffset) {
      return make_error(ErrorCode::kInvalidArgument, "not a frame boundary: offset={}", position.offset);
    }
  }
  return {};
}

Result<> SiteStore::check_record_update(const SiteRecord& record) const {
  const ClusterConfiguration& stored = control_.site.configuration;
  const ClusterConfiguration& proposed = record.configuration;
  if (record.role > SiteRole::kPrimary || proposed.thread_count > kMaxThreadCount ||
      (record.role != SiteRole::kEmpty && proposed.thread_count == 0)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid site record: role={} thread_count={}",
                      static_cast<int>(record.role), proposed.thread_count);
  }
  if (const size_t size = encode_value(record).size(); size > control_file_.get_max_body_size() / 2) {
    return make_error(ErrorCode::kLimitExceeded, "site record size={} exceeds {}", size,
                      control_file_.get_max_body_size() / 2);
  }
  if (record.revision != control_.site.revision) {
    return make_error(ErrorCode::kConflict, "site record changed: expected_revision={} revision={}",
                      record.revision, control_.site.revision);
  }
  if (stored.database_id != DatabaseId{} &&
      (proposed.database_id != stored.database_id || proposed.thread_count != stored.thread_count)) {
    return make_error(ErrorCode::kConflict,
                      "another database: database_id={} stored_database_id={} thread_count={} "
                      "stored_thread_count={}",
                      proposed.database_id, stored.database_id, proposed.thread_count, stored.thread_count);
  }
  if (proposed.version < stored.version || proposed.epoch < stored.epoch) {
    return make_error(ErrorCode::kConflict,
                      "older configuration: version={} stored_version={} epoch={} stored_epoch={}",
                      proposed.version, stored.version, proposed.epoch, stored.epoch);
  }
  return {};
}

Task<> SiteStore::wait_for_appends() {
  for (ThreadIndex thread = 0; thread < get_thread_count(); ++thread) {
    co_await threads_[thread].wait_for_appends();
  }
}

Task<Result<StorageStatus>> SiteStore::execute_request(UpdateSiteRecord request) {
  const Result<> validity = check_record_update(request.record);
  if (!validity) co_return tl::unexpected(validity.error());
  ControlRecord record = control_;
  record.site = std::move(request.record);
  ++record.site.revision;
  const bool changes_page_writer =
      record.site.role == SiteRole::kEmpty || control_.site.role == SiteRole::kEmpty;
  // The appends end before the view changes, so whoever sees the new role or epoch also sees final tails.
  if (record.site.role != control_.site.role ||
      record.site.configuration.epoch != control_.site.configuration.epoch) {
    redo_context_.are_appends_suspended = true;
    co_await wait_for_appends();
  }
  co_await store_control_record(record);
  redo_context_.are_appends_suspended = false;
  membership_.set_record(control_.site);
  if (changes_page_writer) co_await pages_.wait_for_writes();
  co_return get_status();
}

Task<Result<>> SiteStore::check_truncation(ThreadIndex thread, ThreadPosition end) {
  // The checkpoint may have skipped heartbeats after `end`, but no record.
  const Checkpoint checkpoint = get_checkpoint();
  const ThreadPosition start = checkpoint.starts[thread];
  if (end.offset < start.offset && end.scn < std::min(start.scn, checkpoint.scn)) {
    co_return make_error(ErrorCode::kConflict,
                         "the checkpoint is past the new end: thread={} end_scn={} checkpoint_scn={}",
                         thread + 1, end.scn, checkpoint.scn);
  }
  // Recycled or damaged redo cannot be compared.
  const Result<FrameRange> next = co_await threads_[thread].read_frames(end.offset, 1);
  if (next ? load_unaligned<FrameHeader>(next->frames.data()).previous_checksum != end.checksum
           : next.error().code == ErrorCode::kInvalidArgument) {
    co_return make_error(ErrorCode::kConflict, "the new end belongs to another history: thread={} offset={}",
                         thread + 1, end.offset);
  }
  co_return Result<>();
}

Task<Result<EmptyResponse>> SiteStore::execute_request(TruncateThreads request) {
  Result<> validity = check_revision(request.record_revision, true);
  if (validity) validity = check_positions(request.ends);
  if (!validity) co_return tl::unexpected(validity.error());
  ControlRecord record = control_;
  record.checkpoint = get_checkpoint();
  for (ThreadIndex thread = 0; thread < request.ends.size(); ++thread) {
    const ThreadPosition end = request.ends[thread];
    if (end.offset >= threads_[thread].get_tail().offset) continue;
    validity = co_await check_truncation(thread, end);
    if (!validity) co_return tl::unexpected(validity.error());
    if (!record.erasure) record.erasure.emplace().ends.resize(request.ends.size());
    record.erasure->ends[thread] = end;
    record.boundaries[thread] = threads_[thread].get_boundaries();
    std::erase_if(record.boundaries[thread],
                  [&](const auto& boundary) { return boundary.offset >= end.offset; });
    if (record.boundaries[thread].empty()) record.boundaries[thread].push_back(end);
    if (record.checkpoint.starts[thread].offset > end.offset) record.checkpoint.starts[thread] = end;
  }
  if (!record.erasure) co_return EmptyResponse{};
  co_await run_erasure(record);
  co_return EmptyResponse{};
}

Task<Result<EmptyResponse>> SiteStore::execute_request(ResetThreads request) {
  Result<> validity = check_revision(request.record_revision, false);
  if (validity) validity = check_positions(request.checkpoint.starts);
  if (!validity) co_return tl::unexpected(validity.error());
  ControlRecord record = control_;
  record.checkpoint = request.checkpoint;
  record.erasure.emplace().discards_pages = request.discards_pages;
  request.checkpoint.starts.resize(kMaxThreadCount);
  record.erasure->ends.assign(request.checkpoint.starts.begin(), request.checkpoint.starts.end());
  for (ThreadIndex thread = 0; thread < kMaxThreadCount; ++thread) {
    record.boundaries[thread].assign(1, request.checkpoint.starts[thread]);
  }
  co_await run_erasure(record);
  co_return EmptyResponse{};
}

Task<> SiteStore::run_erasure(ControlRecord record) {
  co_await store_control_record(record);
  update_page_writer();
  co_await finish_erasure();
  update_page_writer();
}

Task<Result<EmptyResponse>> SiteStore::execute_request(WriteCheckpoint request) {
  Result<> validity = check_page_token(request.token);
  if (validity) validity = check_positions(request.checkpoint.starts);
  if (!validity) co_return tl::unexpected(validity.error());
  const SiteRecord& site = control_.site;
  if (request.epoch != Epoch{} &&
      (site.role == SiteRole::kClosed || request.epoch != site.configuration.epoch)) {
    co_return make_error(ErrorCode::kConflict,
                         "the site is closed or in another epoch: epoch={} site_epoch={}", request.epoch,
                         site.configuration.epoch);
  }
  for (ThreadIndex thread = 0; thread < request.checkpoint.starts.size(); ++thread) {
    const RedoOffset offset = request.checkpoint.starts[thread].offset;
    const RedoThread& redo = threads_[thread];
    if (offset < redo.get_start().offset || offset > redo.get_tail().offset) {
      co_return make_error(ErrorCode::kConflict,
                           "checkpoint outside the retained redo: thread={} offset={} start_offset={} "
                           "tail_offset={}",
                           thread + 1, offset, redo.get_start().offset, redo.get_tail().offset);
    }
  }
  ControlRecord record = control_;
  record.checkpoint = std::move(request.checkpoint);
  co_await store_control_record(record);
  co_return EmptyResponse{};
}

Task<Result<Checkpoint>> SiteStore::execute_request(ReadCheckpoint request) {
  const Result<> validity = check_page_token(request.token);
  if (!validity) co_return tl::unexpected(validity.error());
  co_await pages_.wait_for_writes();
  co_return get_checkpoint();
}

Result<EmptyResponse> SiteStore::release_redo(const std::vector<RedoOffset>& offsets) {
  if (offsets.size() != get_thread_count()) {
    return make_error(ErrorCode::kInvalidArgument, "offset_count={} does not match thread_count={}",
                      offsets.size(), get_thread_count());
  }
  std::ranges::copy(offsets, released_offsets_.begin());
  return EmptyResponse{};
}

bool SiteStore::advance_starts() {
  // On a full disk a lagging site loses its redo before this site stays unable to commit.
  // Each thread also holds up to one segment that nobody needs and that cannot be recycled yet.
  const uint64_t max_retained_size =
      membership_.get_view().is_disk_full
          ? settings_.min_retained_redo_size
          : settings_.max_retained_redo_size + get_thread_count() * control_.segment_size;
  uint64_t retained_size = 0;
  for (const RedoThread& thread : threads_) {
    retained_size += thread.get_tail().offset.value - thread.get_start().offset.value;
  }
  for (bool has_advanced = false;; has_advanced = true) {
    // The oldest redo goes first, and released redo before any other.
    std::optional<std::tuple<bool, Scn, ThreadIndex>> best;
    for (ThreadIndex thread = 0; thread < control_.checkpoint.starts.size(); ++thread) {
      const std::vector<ThreadPosition>& boundaries = threads_[thread].get_boundaries();
      if (boundaries.size() < 2 || boundaries[1].offset > control_.checkpoint.starts[thread].offset) continue;
      const bool is_needed = boundaries[1].offset > released_offsets_[thread];
      const std::tuple candidate(is_needed, boundaries[1].scn, thread);
      if ((!is_needed || retained_size > max_retained_size) && (!best || candidate < *best)) best = candidate;
    }
    if (!best || retained_size <= settings_.min_retained_redo_size) return has_advanced;
    RedoThread& thread = threads_[std::get<2>(*best)];
    retained_size -= thread.get_boundaries()[1].offset.value - thread.get_start().offset.value;
    thread.advance_start();
  }
}

Task<> SiteStore::reclaim_space() {
  free_disk_size_ = co_await disk_.get_free_size();
  // The margin keeps the flag from changing with every segment.
  const uint64_t margin = membership_.get_view().is_disk_full ? settings_.reserved_disk_size / 8 : 0;
  const bool is_disk_full = free_disk_size_ < settings_.reserved_disk_size + margin;
  membership_.set_disk_full(is_disk_full);
  if (advance_starts()) {
    co_await store_control_record(control_);
    for (ThreadIndex thread = 0; thread < kMaxThreadCount; ++thread) {
      segments_.release_segments(thread, control_.boundaries[thread].front().offset);
    }
  }
  // One segment per call, because a role change waits for this task.
  co_await segments_.remove_spare(is_disk_full ? get_thread_count() * control_.segment_size
                                               : settings_.max_spare_redo_size);
}

}  // namespace redoguard::storage
