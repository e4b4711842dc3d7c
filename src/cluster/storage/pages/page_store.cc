#include "cluster/storage/pages/page_store.h"

#include <spdlog/spdlog.h>

namespace redoguard::storage {
namespace {

constexpr size_t kMaxConcurrentReadCount = 4096;
constexpr Duration kStalledRequestAge = 5s;
constexpr uint64_t kScanPageCount = 128;
constexpr Duration kScanInterval = 1ms;
constexpr const char* kIncompleteIndexMessage =
    "the disk lost page SCNs, so any page may be outdated: files=page-scn-log-*,page-scn-manifest-*";

Result<> validate_page_ids(const std::vector<PageId>& page_ids) {
  if (page_ids.size() > kMaxStoredPagesPerRequest) {
    return make_error(ErrorCode::kLimitExceeded, "page_count={} exceeds {}", page_ids.size(),
                      kMaxStoredPagesPerRequest);
  }
  for (const PageId page_id : page_ids) {
    if (page_id > kMaxPageId) {
      return make_error(ErrorCode::kInvalidArgument, "page_id={} exceeds {}", page_id, kMaxPageId);
    }
  }
  return {};
}

Scn get_page_scn(ByteSpan page) { return load_unaligned<PageHeader>(page.data()).scn; }

Corruption make_skipped_change_corruption(const SkippedChange& change) {
  return {CorruptionKind::kSkippedChange,
          fmt::format("page was unreadable when redo changed it: page_id={} record_scn={}", change.page_id,
                      change.scn),
          change.page_id};
}

// For a valid page whose `page_scn` is outside `expected`.
Corruption make_page_scn_corruption(PageId page_id, Scn page_scn, const ScnRange& expected) {
  if (expected.is_scn_lost()) {
    return {CorruptionKind::kLostPageScn,
            fmt::format("the disk lost page SCNs, so the page may be outdated: page_id={} page_scn={}",
                        page_id, page_scn),
            page_id};
  }
  if (expected.is_empty()) return make_skipped_change_corruption({page_id, expected.minimum});
  return {CorruptionKind::kLostPageWrite,
          fmt::format("{}: page_id={} page_scn={} expected_scn={}", kLostPageWriteMessage, page_id, page_scn,
                      expected.minimum),
          page_id};
}

// Removes from `images` the pages that `request` omits. `unchanged_scns` has those that were not read.
void omit_pages(const ReadPages& request, DatabaseId database_id, std::map<PageId, Scn> unchanged_scns,
                Bytes& pages, PageImages& images) {
  size_t kept_count = 0;
  for (size_t index = 0; index < images.page_ids.size(); ++index) {
    const PageId page_id = images.page_ids[index];
    const ByteSpan page = ByteSpan(pages).substr(index * kPageSize, kPageSize);
    if (request.omits_unused_pages && is_zero_page(page)) continue;
    if (request.unchanged_scn != Scn{} && get_page_scn(page) <= request.unchanged_scn &&
        validate_page(page, database_id, page_id)) {
      unchanged_scns[page_id] = get_page_scn(page);
      continue;
    }
    if (kept_count != index) std::memmove(&pages[kept_count * kPageSize], page.data(), kPageSize);
    images.page_ids[kept_count++] = page_id;
  }
  images.page_ids.resize(kept_count);
  pages.resize(kept_count * kPageSize);
  for (const auto& [page_id, scn] : unchanged_scns) {
    append_page_range(images.unchanged_pages, {page_id, {page_id.value + 1}});
    images.unchanged_scns.push_back(scn);
  }
}

}  // namespace

PageStore::PageStore(DiskClient& disk, const StorageSettings& settings,
                     std::function<void(PageStatus)> on_status, CorruptionReporter reporter)
    : loop_(disk.get_loop()),
      settings_(settings),
      on_status_(std::move(on_status)),
      reporter_(std::move(reporter)),
      reserve_(disk, settings),
      files_(disk, settings),
      scn_index_(disk, settings, reserve_),
      handoff_log_(settings.max_handoff_log_size),
      recent_pages_(settings.recent_pages_size),
      invalid_pages_(disk, reporter_),
      write_finished_(disk.get_loop()) {}

Task<> PageStore::recover_pages(uint64_t data_file_size, DatabaseId database_id,
                                PageScnLogPosition log_position) {
  database_id_ = database_id;
  co_await reserve_.open_file();
  co_await scn_index_.recover_index(log_position);
  if (!scn_index_.is_complete()) {
    spdlog::critical("{}", kIncompleteIndexMessage);
    reporter_.record_corruption({CorruptionKind::kIncompletePageScnIndex, kIncompleteIndexMessage});
  }
  unfinished_batch_ = co_await files_.recover_files(data_file_size);
  for (const auto& [page_id, page] : unfinished_batch_) copied_page_ids_.insert(page_id);
  co_await remove_unneeded_copies();
  co_await finish_batch();
  if (scn_index_.needs_rebuild()) co_await rebuild_scn_index();
  // After that batch, whose pages may still be invalid.
  recovered_invalid_page_ids_ = co_await invalid_pages_.load_pages();
}

// If the disk has lost a write of the double-write file, a copy may be outdated or of another history. A
// valid page is not torn, so a copy replaces it only if the index shows that this very write was lost.
Task<> PageStore::remove_unneeded_copies() {
  const std::vector<PageId> page_ids(copied_page_ids_.begin(), copied_page_ids_.end());
  const std::vector<ScnRange> expected_scns = co_await scn_index_.find_expected_scns(page_ids);
  const Bytes stored_pages = co_await files_.read_pages(page_ids);
  for (size_t index = 0; index < page_ids.size(); ++index) {
    const PageId page_id = page_ids[index];
    const ByteSpan page = ByteSpan(stored_pages).substr(index * kPageSize, kPageSize);
    const ByteSpan copy = unfinished_batch_.at(page_id).get_span();
    const ScnRange& expected = expected_scns[index];
    const bool is_write_lost = get_page_scn(copy) == expected.recorded_scn &&
                               (get_page_scn(page) < expected.recorded_scn || expected.is_rewound) &&
                               validate_page(copy, database_id_, page_id);
    if (!is_write_lost && validate_page(page, database_id_, page_id)) unfinished_batch_.erase(page_id);
  }
}

// A page without an entry would match a hole or any old version until its next write.
Task<> PageStore::rebuild_scn_index() {
  const PageId limit = files_.get_page_limit();
  bool has_space = true;
  for (PageId start; has_space && start < limit; start.value += kMaxListedPageCount) {
    const PageRange listed_range{start, std::min(limit, PageId{start.value + kMaxListedPageCount})};
    const std::vector<PageRange> ranges = co_await files_.list_data_ranges(listed_range);
    for (const PageRange& range : ranges) {
      if (has_space) has_space = co_await record_stored_scns(range);
    }
    if (!has_space) spdlog::warn("the disk is full, so pages have no SCN entry: first_page_id={}", start);
  }
  co_await scn_index_.finish_rebuild(database_id_);
}

Task<bool> PageStore::record_stored_scns(PageRange range) {
  while (range.start < range.end) {
    std::vector<PageId> page_ids;
    for (; range.start < range.end && page_ids.size() < settings_.page_batch_size / kPageSize;
         ++range.start.value)
      page_ids.push_back(range.start);
    const Bytes pages = co_await files_.read_pages(page_ids);
    const bool has_space = co_await scn_index_.reserve_space(page_ids.size(), database_id_);
    if (!has_space) co_return false;
    for (size_t index = 0; index < page_ids.size(); ++index) {
      const ByteSpan page = ByteSpan(pages).substr(index * kPageSize, kPageSize);
      // A batch that a full disk has left unfinished will replace the stored version.
      if (!unfinished_batch_.contains(page_ids[index]) && validate_page(page, database_id_, page_ids[index]))
        scn_index_.record_write({page_ids[index], get_page_scn(page)});
    }
  }
  co_return true;
}

Task<PageScnLogPosition> PageStore::flush_page_scns() {
  co_await invalid_pages_.wait_until_durable();
  co_await scn_index_.flush_log(database_id_);
  co_return scn_index_.get_required_position();
}

void PageStore::set_writer(std::optional<FencingToken> token, DatabaseId database_id, bool is_applier) {
  is_writer_applier_ = is_applier;
  if (std::exchange(token_, token) != token) {
    ++writer_sequence_;
    handoff_log_.close_log();
    invalid_pages_.unpin_all_pages();
  }
  database_id_ = database_id;
}

void PageStore::set_checkpoint_scn(Scn scn) {
  scn_index_.set_checkpoint_scn(scn);
  invalid_pages_.set_checkpoint_scn(scn);
}

Task<> PageStore::wait_for_writes() {
  const uint64_t accepted_write_count = finished_write_count_ + writes_.size();
  while (finished_write_count_ < accepted_write_count) co_await write_finished_.wait_for_notification();
}

Task<> PageStore::discard_pages() {
  co_await wait_for_writes();
  is_discarding_ = true;
  for (PendingRead& read : reads_) read.overlaps_discard = true;
  unfinished_batch_.clear();
  copied_page_ids_.clear();
  invalid_pages_.remove_all_pages();
  handoff_log_.discard_unless_open();
  co_await files_.remove_files();
  co_await scn_index_.discard_index();
  reporter_.remove_corruption({CorruptionKind::kIncompletePageScnIndex});
  is_discarding_ = false;
  report_status();
}

void PageStore::report_status() {
  // A data file may have lost its end.
  PageStatus status{std::max(files_.get_page_limit(), scn_index_.get_recovered_page_limit()),
                    !scn_index_.is_complete(), repaired_page_count_};
  // Without any data file, a copy of the site would otherwise read no page and succeed.
  if (!scn_index_.is_complete()) status.page_limit = std::max(status.page_limit, PageId{1});
  if (!unfinished_batch_.empty()) {
    status.page_limit = std::max(status.page_limit, PageId{unfinished_batch_.rbegin()->first.value + 1});
  }
  if (std::exchange(reported_status_, status) != status) on_status_(status);
  const PageRange range = invalid_pages_.get_range_to_scan();
  if (range.start < range.end && !is_scanning_overflow_ && scn_index_.is_complete())
    tasks_.start_task(run_overflow_scan());
}

void PageStore::serve_request(ReadPages request, ResultCallback<PageImages> callback) {
  if (request.token && *request.token != token_) {
    return callback(make_error(ErrorCode::kFenced, "the token is not the applier's"));
  }
  if (Result<> validity = validate_page_ids(request.page_ids); !validity) {
    return callback(tl::unexpected(validity.error()));
  }
  if (Result<> capacity = check_read_capacity(); !capacity) return callback(tl::unexpected(capacity.error()));
  tasks_.start_task(run_read(std::move(request), std::move(callback)));
}

Result<> PageStore::check_read_capacity() const {
  if (reads_.size() < kMaxConcurrentReadCount) return {};
  return make_error(ErrorCode::kUnavailable, "too many page reads: read_count={}", reads_.size());
}

void PageStore::serve_request(ProbeDataFiles /*request*/, ResultCallback<EmptyResponse> callback) {
  if (Result<> capacity = check_read_capacity(); !capacity) return callback(tl::unexpected(capacity.error()));
  tasks_.start_task(run_probe(std::move(callback)));
}

Task<> PageStore::run_probe(ResultCallback<EmptyResponse> callback) {
  constexpr uint64_t kStride = 2654435761;  // A prime, so the probes visit every page.
  const std::vector<PageId> page_ids{
      PageId{}, PageId{++probe_count_ * kStride % std::max<uint64_t>(files_.get_page_limit().value, 1)}};
  co_await read_stored_pages(page_ids);
  const auto oldest_read = std::ranges::find(reads_, false, &PendingRead::is_remote);
  TimePoint start_time = oldest_read == reads_.end() ? loop_.get_time() : oldest_read->start_time;
  if (is_writing_ || (!unfinished_batch_.empty() && !is_batch_restored_))
    start_time = std::min(start_time, batch_start_time_);
  if (const Duration age = loop_.get_time() - start_time; age >= kStalledRequestAge)
    co_return callback(
        make_error(ErrorCode::kUnavailable, "a page read or write has not completed: age_ms={}", age / 1ms));
  callback(EmptyResponse{});
}

void PageStore::add_replacements(PendingRead& read) const {
  for (size_t index = 0; index < read.page_ids.size(); ++index) {
    const auto entry = unfinished_batch_.find(read.page_ids[index]);
    if (entry != unfinished_batch_.end()) read.replacements[index] = entry->second;
  }
}

// Readers treat the page like any other corrupt one, because its checksum no longer matches.
void PageStore::invalidate_outdated_pages(const std::vector<PageId>& page_ids,
                                          const std::vector<ScnRange>& expected_scns, Bytes& pages) {
  for (size_t index = 0; index < page_ids.size(); ++index) {
    const PageId page_id = page_ids[index];
    const ByteSpan page = ByteSpan(pages).substr(index * kPageSize, kPageSize);
    const Scn page_scn = get_page_scn(page);
    if (expected_scns[index].contains_scn(page_scn) || !validate_page(page, database_id_, page_id)) {
      continue;
    }
    pages[index * kPageSize] ^= 1;
    if (scn_index_.is_complete())
      invalid_pages_.add_page(make_page_scn_corruption(page_id, page_scn, expected_scns[index]));
  }
}

Task<PageStore::StoredPages> PageStore::read_stored_pages(const std::vector<PageId>& page_ids) {
  const auto read = reads_.emplace(reads_.end());
  read->page_ids = page_ids;
  read->start_time = loop_.get_time();
  read->overlaps_discard = is_discarding_;
  add_replacements(*read);
  const Future<std::vector<ScnRange>> lookup = scn_index_.find_expected_scns(page_ids);
  StoredPages stored;
  stored.pages = co_await files_.read_pages(page_ids);
  stored.expected_scns = co_await lookup;
  for (const auto& [index, page] : read->replacements) {
    std::memcpy(stored.pages.data() + index * kPageSize, page.data(), kPageSize);
    // The double-write file restores a page without the changes that were skipped since.
    if (!is_batch_restored_ || !stored.expected_scns[index].is_empty()) stored.expected_scns[index] = {};
  }
  stored.overlaps_discard = read->overlaps_discard;
  reads_.erase(read);
  co_return stored;
}

Task<Bytes> PageStore::read_checked_pages(const std::vector<PageId>& page_ids,
                                          std::vector<PageId>* outdated_page_ids, bool may_repair) {
  const bool is_for_applier = outdated_page_ids != nullptr;
  if (is_for_applier) outdated_page_ids->clear();
  StoredPages stored = co_await read_stored_pages(page_ids);
  Bytes& pages = stored.pages;
  if (stored.overlaps_discard) co_return std::move(pages);
  if (!is_for_applier) {
    for (ScnRange& range : stored.expected_scns) range.minimum = std::max(range.minimum, range.copy_minimum);
  }
  invalidate_outdated_pages(page_ids, stored.expected_scns, pages);
  if (!scn_index_.is_complete()) co_return std::move(pages);
  std::vector<size_t> invalid_indexes;
  std::map<PageId, ScnRange> invalid_page_scns;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    const PageId page_id = page_ids[index];
    const ByteSpan page = ByteSpan(pages).substr(index * kPageSize, kPageSize);
    const Result<> validity = validate_page(page, database_id_, page_id);
    if (validity) {
      invalid_pages_.record_valid_read(page_id);
      if (is_for_applier && get_page_scn(page) > stored.expected_scns[index].minimum)
        scn_index_.record_read({page_id, get_page_scn(page)});
      if (is_for_applier && get_page_scn(page) < stored.expected_scns[index].copy_minimum)
        outdated_page_ids->push_back(page_id);
      continue;
    }
    invalid_pages_.add_page({CorruptionKind::kInvalidPage, validity.error().message, page_id});
    invalid_indexes.push_back(index);
    invalid_page_scns[page_id] = stored.expected_scns[index];
  }
  if (!invalid_indexes.empty()) {
    const bool may_differ = co_await attempt_repair(invalid_page_scns, may_repair);
    if (may_differ) co_return co_await read_checked_pages(page_ids, outdated_page_ids);
  }
  for (const size_t index : invalid_indexes) {
    if (is_for_applier) invalid_pages_.pin_page(page_ids[index]);
  }
  report_status();
  if (!invalid_indexes.empty()) co_await invalid_pages_.wait_until_durable();
  // An applier that received a valid version would skip the format, and never rewrite the page.
  if (is_for_applier) co_return std::move(pages);
  for (const size_t index : invalid_indexes) {
    const SharedBytes version = co_await invalid_pages_.find_formatted_version(page_ids[index]);
    pages.replace(index * kPageSize, version.size(), version.get_span());
  }
  co_return std::move(pages);
}

Task<bool> PageStore::attempt_repair(const std::map<PageId, ScnRange>& pages, bool may_fetch) {
  std::vector<PageVersion> versions;
  bool has_queued_repair = false;
  for (const auto& [page_id, range] : pages) {
    if (repairing_page_ids_.contains(page_id)) {
      has_queued_repair = true;
    } else if (may_fetch && fetch_versions_ && invalid_pages_.is_unpinned(page_id) &&
               scn_index_.is_version_known(page_id, range)) {
      versions.push_back({page_id, range.recorded_scn});
    }
  }
  if (versions.empty() && !has_queued_repair) co_return false;
  if (!versions.empty()) co_await restore_versions(std::move(versions));
  if (!repairing_page_ids_.empty()) co_await wait_for_writes();
  co_return true;
}

Task<> PageStore::restore_versions(std::vector<PageVersion> versions) {
  const uint64_t writer_sequence = writer_sequence_;
  const auto read = reads_.emplace(reads_.end());
  for (const PageVersion& version : versions) read->page_ids.push_back(version.page_id);
  read->is_remote = true;
  add_replacements(*read);
  const Future<PageBatch> fetch = fetch_versions_(std::move(versions));
  PageBatch pages = co_await fetch;
  // A newer version must not be overwritten.
  for (const auto& [index, page] : read->replacements) pages.erase(read->page_ids[index]);
  reads_.erase(read);
  for (const PendingWrite& write : writes_) {
    for (const PageId page_id : write.request.page_ids) pages.erase(page_id);
    for (const SkippedChange& change : write.skipped_changes) pages.erase(change.page_id);
  }
  absl::erase_if(pages, [this](const auto& entry) { return !invalid_pages_.is_unpinned(entry.first); });
  if (writer_sequence == writer_sequence_) enqueue_repair(pages);
}

void PageStore::enqueue_repair(const PageBatch& pages) {
  if (pages.empty()) return;
  std::vector<PageId> page_ids;
  Bytes images;
  for (const auto& [page_id, page] : pages) {
    page_ids.push_back(page_id);
    images.append(page.get_span());
  }
  repairing_page_ids_.insert(page_ids.begin(), page_ids.end());
  enqueue_write({.page_ids = page_ids, .pages = SharedBytes(std::move(images)), .is_urgent = true},
                [this, page_ids](const Result<EmptyResponse>& response) {
                  for (const PageId page_id : page_ids) repairing_page_ids_.erase(page_id);
                  if (!response) return;
                  spdlog::warn("repaired damaged pages from another site: first_page_id={} page_count={}",
                               page_ids.front(), page_ids.size());
                  repaired_page_count_ += page_ids.size();
                  report_status();
                });
}

Task<std::vector<CorruptPage>> PageStore::retry_repairs(size_t max_count) {
  const std::vector<PageId> page_ids = invalid_pages_.list_corrupt_pages(next_retried_page_id_, max_count);
  next_retried_page_id_ = {page_ids.size() < max_count ? 0 : page_ids.back().value + 1};
  co_await read_checked_pages(page_ids, nullptr, true);
  const std::vector<ScnRange> ranges = co_await scn_index_.find_expected_scns(page_ids);
  std::vector<CorruptPage> pages;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    const PageId page_id = page_ids[index];
    if (!invalid_pages_.contains_page(page_id)) continue;
    const ScnRange& range = ranges[index];
    const bool is_known = scn_index_.is_version_known(page_id, range);
    // If the other sites store another version, either they will write this one, or the applier of this site
    // will rewrite or read the page.
    pages.push_back({page_id, range.minimum, is_known ? range.recorded_scn : Scn{},
                     is_known && invalid_pages_.is_unpinned(page_id)});
  }
  co_return pages;
}

Task<> PageStore::replace_corrupt_pages(ReplacementPages replacement) {
  co_await wait_for_writes();
  PageBatch& pages = replacement.current_pages;
  std::vector<PageId> page_ids;
  for (const auto& [page_id, page] : replacement.stored_versions) page_ids.push_back(page_id);
  // The previous applier may have skipped a change since those were requested.
  const std::vector<ScnRange> ranges = co_await scn_index_.find_expected_scns(page_ids);
  for (size_t index = 0; index < page_ids.size(); ++index) {
    const SharedBytes& page = replacement.stored_versions.at(page_ids[index]);
    if (scn_index_.is_version_known(page_ids[index], ranges[index]) &&
        ranges[index].recorded_scn == get_page_scn(page.get_span()))
      pages[page_ids[index]] = page;
  }
  // The log lacks the changes that were skipped.
  handoff_log_.discard_unless_open();
  absl::erase_if(pages, [this](const auto& entry) { return !invalid_pages_.contains_page(entry.first); });
  enqueue_repair(pages);
  co_await wait_for_writes();
  // Otherwise a crash would bring back the entries of the skipped changes.
  co_await flush_page_scns();
}

Task<> PageStore::check_known_corruption() {
  const std::vector<PageId> page_ids = std::exchange(recovered_invalid_page_ids_, {});
  co_await read_checked_pages(page_ids, nullptr);
}

Task<> PageStore::run_overflow_scan() {
  is_scanning_overflow_ = true;
  for (PageRange range = invalid_pages_.get_range_to_scan(); range.start < range.end;
       range = invalid_pages_.get_range_to_scan()) {
    range.end = std::min(range.end, PageId{range.start.value + kScanPageCount});
    std::vector<PageId> page_ids;
    for (PageId page_id = range.start; page_id < range.end; ++page_id.value) page_ids.push_back(page_id);
    co_await sleep_until(loop_, loop_.get_time() + kScanInterval);
    co_await read_checked_pages(page_ids, nullptr, true);
    invalid_pages_.record_scan(range);
  }
  is_scanning_overflow_ = false;
  report_status();
}

Task<> PageStore::run_read(ReadPages request, ResultCallback<PageImages> callback) {
  PageImages images{.page_ids = std::move(request.page_ids)};
  std::map<PageId, Scn> unchanged_scns;
  if (request.trusts_page_scns) {
    // A write that the index lacks has only changes after the checkpoint, which the reader's redo repeats.
    const std::vector<ScnRange> ranges = co_await scn_index_.find_expected_scns(images.page_ids);
    for (size_t index = 0; index < ranges.size(); ++index) {
      if (scn_index_.is_version_known(images.page_ids[index], ranges[index]) &&
          ranges[index].recorded_scn <= request.unchanged_scn)
        unchanged_scns[images.page_ids[index]] = ranges[index].recorded_scn;
    }
    std::erase_if(images.page_ids, [&](PageId page_id) { return unchanged_scns.contains(page_id); });
  }
  std::vector<PageId>* outdated_page_ids = request.token ? &images.outdated_page_ids.value : nullptr;
  Bytes pages = co_await read_checked_pages(images.page_ids, outdated_page_ids, !request.skips_repair);
  if (request.omits_unused_pages || request.unchanged_scn != Scn{})
    omit_pages(request, database_id_, std::move(unchanged_scns), pages, images);
  images.pages = SharedBytes(std::move(pages));
  // With omitted pages, the buffer would be larger than its size.
  if (request.token && !request.omits_unused_pages) recent_pages_.add_pages(images);
  callback(std::move(images));
}

void PageStore::serve_request(ListStoredPages request, ResultCallback<PageRanges> callback) {
  const auto [start, end] = request.range;
  if (start > end || end > kMaxPageId || end.value - start.value > kMaxListedPageCount) {
    return callback(make_error(ErrorCode::kInvalidArgument,
                               "invalid page range: start={} end={} max_page_count={}", start, end,
                               kMaxListedPageCount));
  }
  tasks_.start_task(run_listing(request.range, std::move(callback)));
}

Task<> PageStore::run_listing(PageRange range, ResultCallback<PageRanges> callback) {
  std::vector<PageId> page_ids;
  std::vector<bool> is_unfinished;
  for (PageId page_id = range.start; page_id < range.end; ++page_id.value) {
    page_ids.push_back(page_id);
    is_unfinished.push_back(unfinished_batch_.contains(page_id));
  }
  const Future<std::vector<ScnRange>> lookup = scn_index_.find_expected_scns(page_ids);
  const std::vector<PageRange> data_ranges = co_await files_.list_data_ranges(range);
  const std::vector<ScnRange> expected_scns = co_await lookup;
  PageRanges stored;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    // A hole with an expected SCN is a lost write, which the caller's read must detect.
    if (is_unfinished[index] ||
        std::max(expected_scns[index].minimum, expected_scns[index].copy_minimum) != Scn{} ||
        contains_page(data_ranges, page_ids[index])) {
      append_page_range(stored.ranges, {page_ids[index], {page_ids[index].value + 1}});
    }
  }
  callback(std::move(stored));
}

Task<> PageStore::delete_pages(std::vector<PageId> page_ids, Scn max_scn) {
  const uint64_t writer_sequence = writer_sequence_;
  const StoredPages stored = co_await read_stored_pages(page_ids);
  absl::btree_set<PageId> old_page_ids;
  for (size_t index = 0; index < page_ids.size(); ++index) {
    const ByteSpan page = ByteSpan(stored.pages).substr(index * kPageSize, kPageSize);
    // Only this process has written versions above `max_scn`, so the index suffices for a corrupt page.
    const Scn page_scn = validate_page(page, database_id_, page_ids[index]) ? get_page_scn(page) : Scn{};
    if (std::max(page_scn, stored.expected_scns[index].minimum) <= max_scn)
      old_page_ids.insert(page_ids[index]);
  }
  for (const PendingWrite& write : writes_) {
    for (const PageId page_id : write.request.page_ids) old_page_ids.erase(page_id);
  }
  if (old_page_ids.empty() || writer_sequence != writer_sequence_) co_return;
  enqueue_write({.page_ids = {old_page_ids.begin(), old_page_ids.end()},
                 .pages = SharedBytes(Bytes(old_page_ids.size() * kPageSize, '\0')),
                 .is_urgent = writes_.empty()},
                [](const Result<EmptyResponse>& /*result*/) {});
  co_await wait_for_writes();
}

Result<> PageStore::check_token(FencingToken token) const {
  if (token == token_) return {};
  return make_error(ErrorCode::kFenced, "the token is not the page writer's");
}

void PageStore::serve_request(const OpenHandoffLog& request,
                              const ResultCallback<std::vector<HandoffSegment>>& callback) {
  callback(check_token(request.token).map([&] {
    return handoff_log_.open_log(request.epoch, request.checkpoint_scn);
  }));
}

void PageStore::serve_request(const ReadHandoffChanges& request,
                              const ResultCallback<HandoffChanges>& callback) {
  callback(check_token(request.token).and_then([&] { return handoff_log_.read_changes(request); }));
}

void PageStore::append_handoff_segment(const AppendHandoffSegment& message) {
  if (check_token(message.token)) handoff_log_.append_segment(message);
}

void PageStore::invalidate_handoff_log(const InvalidateHandoffLog& message) {
  if (check_token(message.token)) handoff_log_.invalidate_log();
}

// With an incomplete index, the pages stay unchanged in case they are the last copy. A refusal would stall
// the applier, and with it the primary's commits.
bool PageStore::should_discard_write(FencingToken token) const {
  return !scn_index_.is_complete() && is_writer_applier_ && token == token_;
}

Result<> PageStore::check_writable(FencingToken token) const {
  return check_token(token).and_then([this]() -> Result<> {
    if (scn_index_.is_complete()) return {};
    return make_error(ErrorCode::kCorruption, "{}", kIncompleteIndexMessage);
  });
}

Result<> PageStore::validate_write(const WritePages& request) const {
  if (Result<> validity = check_writable(request.token); !validity) return validity;
  if (Result<> validity = validate_page_ids(request.page_ids); !validity) return validity;
  if (request.pages.size() != request.page_ids.size() * kPageSize) {
    return make_error(ErrorCode::kInvalidArgument, "payload_size={} does not match page_count={}",
                      request.pages.size(), request.page_ids.size());
  }
  if (!request.changed_lines.empty() && request.changed_lines.size() != request.page_ids.size()) {
    return make_error(ErrorCode::kInvalidArgument, "line_mask_count={} does not match page_count={}",
                      request.changed_lines.size(), request.page_ids.size());
  }
  if (queued_size_ >= settings_.max_queued_write_size) {
    return make_error(ErrorCode::kUnavailable, "page write queue is full: max_queued_write_size={}",
                      settings_.max_queued_write_size);
  }
  for (size_t index = 0; index < request.page_ids.size(); ++index) {
    const ByteSpan page = request.pages.get_span().substr(index * kPageSize, kPageSize);
    if (Result<> validity = validate_page(page, database_id_, request.page_ids[index]); !validity) {
      return validity;
    }
  }
  return {};
}

void PageStore::serve_request(WritePages request, ResultCallback<EmptyResponse> callback) {
  if (should_discard_write(request.token)) return callback(EmptyResponse{});
  if (Result<> validity = validate_write(request); !validity)
    return callback(tl::unexpected(validity.error()));
  handoff_log_.discard_unless_open();
  enqueue_write(std::move(request), std::move(callback));
}

void PageStore::serve_request(WritePageLines request, ResultCallback<EmptyResponse> callback) {
  Result<WritePages> write = validate_page_ids(request.write.page_ids).and_then([&] {
    return recent_pages_.complete_pages(std::move(request));
  });
  if (!write) return callback(tl::unexpected(write.error()));
  serve_request(std::move(*write), std::move(callback));
}

void PageStore::serve_request(RecordSkippedChanges request, ResultCallback<EmptyResponse> callback) {
  if (should_discard_write(request.token)) return callback(EmptyResponse{});
  std::vector<PageId> page_ids;
  for (const SkippedChange& change : request.changes) {
    if (change.scn == Scn{} || change.scn.value >= kSkippedChangeFlag)
      return callback(make_error(ErrorCode::kInvalidArgument, "invalid scn={}", change.scn));
    page_ids.push_back(change.page_id);
  }
  const Result<> validity =
      check_writable(request.token).and_then([&] { return validate_page_ids(page_ids); });
  if (!validity) return callback(tl::unexpected(validity.error()));
  writes_.push_back({.callback = std::move(callback), .skipped_changes = std::move(request.changes)});
  if (!is_writing_) tasks_.start_task(run_writes());
}

Task<bool> PageStore::record_skipped_changes(std::vector<SkippedChange>& changes) {
  for (; !changes.empty(); changes.pop_back()) {
    const bool has_space = co_await scn_index_.reserve_space(1, database_id_);
    if (!has_space) co_return false;
    const SkippedChange change = changes.back();
    scn_index_.record_skipped_change(change.page_id, change.scn);
    invalid_pages_.add_page(make_skipped_change_corruption(change));
    invalid_pages_.pin_page(change.page_id);
  }
  co_return true;
}

void PageStore::enqueue_write(WritePages request, ResultCallback<EmptyResponse> callback) {
  queued_size_ += request.pages.size();
  writes_.push_back({std::move(request), std::move(callback)});
  if (!is_writing_) tasks_.start_task(run_writes());
}

Task<> PageStore::run_writes() {
  is_writing_ = true;
  while (!writes_.empty()) {
    // A batch that met a full disk goes first, because the double-write file holds its only intact copy.
    const bool is_retry = !unfinished_batch_.empty();
    if (!is_retry) batch_start_time_ = loop_.get_time();
    const bool is_written = co_await write_batch();
    while (!writes_.empty()) {
      if (!is_written) {
        finish_write(make_error(ErrorCode::kDiskFull, "no space for pages"));
      } else if (!is_retry && writes_.front().skipped_changes.empty() &&
                 writes_.front().batched_count == writes_.front().request.page_ids.size()) {
        finish_write(EmptyResponse{});
      } else {
        break;
      }
    }
  }
  is_writing_ = false;
}

// Redo writes queue behind page writes, so an even page rate gives commits the shortest tail. Each batch
// holds what arrived during the previous one, and a backlog shortens the batches in proportion.
Duration PageStore::get_batch_duration() const {
  const auto is_urgent = [](const PendingWrite& write) { return write.request.is_urgent; };
  if (writes_.empty() || std::ranges::any_of(writes_, is_urgent)) return Duration::zero();
  return settings_.page_batch_duration * settings_.page_batch_size /
         std::max(queued_size_, settings_.page_batch_size);
}

Task<bool> PageStore::write_batch() {
  co_await reserve_.refill_file();
  if (unfinished_batch_.empty() && !writes_.front().skipped_changes.empty())
    co_return co_await record_skipped_changes(writes_.front().skipped_changes);
  bool has_space = co_await scn_index_.reserve_space(
      std::max<size_t>(settings_.page_batch_size / kPageSize, unfinished_batch_.size()), database_id_);
  if (has_space && unfinished_batch_.empty()) has_space = co_await start_batch();
  if (!has_space) co_return false;
  co_return co_await finish_batch();
}

// Otherwise a hole, or a page that is newer than its rewound version, would count as a lost write after a
// crash.
Task<bool> PageStore::relax_expected_scns(const PageBatch& batch) {
  std::vector<PageVersion> versions;
  std::vector<PageId> page_ids;
  for (const auto& [page_id, page] : batch) {
    if (is_zero_page(page.get_span())) {
      versions.push_back({page_id, {}});
    } else {
      page_ids.push_back(page_id);
    }
  }
  if (scn_index_.may_have_rewound_pages()) {
    const std::vector<ScnRange> ranges = co_await scn_index_.find_expected_scns(page_ids);
    for (size_t index = 0; index < page_ids.size(); ++index) {
      if (ranges[index].is_rewound) versions.push_back({page_ids[index], ranges[index].minimum});
    }
  }
  if (versions.empty()) co_return true;
  for (const PageVersion& version : versions) scn_index_.record_write(version);
  co_await flush_page_scns();
  const size_t entry_count = rewound_page_ids_.empty() ? page_ids.size() : batch.size();
  co_return co_await scn_index_.reserve_space(entry_count, database_id_);
}

Task<bool> PageStore::start_batch() {
  PageBatch batch;
  ChangedLines copies;
  rewound_page_ids_.clear();
  for (PendingWrite& write : writes_) {
    if (!write.skipped_changes.empty()) break;
    const WritePages& request = write.request;
    while (write.batched_count < request.page_ids.size() &&
           batch.size() < settings_.page_batch_size / kPageSize) {
      const size_t index = write.batched_count++;
      const PageId page_id = request.page_ids[index];
      if (request.is_rewind) rewound_page_ids_.insert(page_id);
      const bool is_repeated =
          !batch.insert_or_assign(page_id, request.pages.get_slice(index * kPageSize, kPageSize)).second;
      if (is_zero_page(batch[page_id].get_span())) {
        copies[page_id] = {};
        continue;
      }
      if (request.may_tear && !copied_page_ids_.contains(page_id) && !copies.contains(page_id)) continue;
      // The mask of a repeated page is relative to a version that is never stored.
      copies[page_id] =
          request.changed_lines.empty() || is_repeated ? LineMask::make_full() : request.changed_lines[index];
      copies[page_id].add_range(0, sizeof(PageHeader));
    }
  }
  const bool has_space = co_await relax_expected_scns(batch);
  if (!has_space) co_return false;
  if (!copies.empty()) {
    co_await files_.write_copies(batch, copies, database_id_);
    copied_page_ids_.clear();
    for (const auto& [page_id, mask] : copies) copied_page_ids_.insert(page_id);
  }
  unfinished_batch_ = std::move(batch);
  is_batch_restored_ = false;
  for (PendingRead& read : reads_) add_replacements(read);
  co_return true;
}

Task<bool> PageStore::finish_batch() {
  bool is_written = false;
  for (bool may_fit = true; may_fit;) {
    is_written = co_await files_.write_pages(unfinished_batch_, get_batch_duration());
    if (is_written) break;
    may_fit = co_await reserve_.release_space();
  }
  if (is_written) {
    for (const auto& [page_id, page] : unfinished_batch_) {
      if (is_batch_restored_) break;
      const PageVersion version{page_id, get_page_scn(page.get_span())};
      if (rewound_page_ids_.contains(page_id)) {
        scn_index_.record_rewind(version);
      } else if (!is_zero_page(page.get_span())) {
        scn_index_.record_write(version);
      }
      invalid_pages_.remove_page(page_id);
    }
    unfinished_batch_.clear();
  }
  report_status();
  co_return is_written;
}

void PageStore::finish_write(const Result<EmptyResponse>& result) {
  const PendingWrite write = std::move(writes_.front());
  writes_.pop_front();
  queued_size_ -= write.request.pages.size();
  ++finished_write_count_;
  write_finished_.notify_all();
  write.callback(result);
}

}  // namespace redoguard::storage
