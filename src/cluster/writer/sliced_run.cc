#include "cluster/writer/sliced_run.h"

#include "common/redo/record_parts.h"

namespace redoguard {
namespace {

// A run waits for this many single pages, and one more per kLockedPagesPerRequest. Beyond that it is faster
// to find all missing pages, request them together and run again.
constexpr size_t kMinRequestCount = 4;
constexpr size_t kLockedPagesPerRequest = 16;
// Later runs wait for every page, so that the transaction ends even if its pages keep changing.
constexpr uint32_t kMaxCollectingRunCount = 6;
constexpr size_t kRangesPerWorkUnit = 16;
constexpr size_t kAnnotationChunkSize = 64 * kKibibyte;
constexpr size_t kLockSize = 384;  // The entries of one page in the run, in the cache and in the directory.
constexpr uint64_t kMaxUnreleasedSize = 4 * kMebibyte;
// Neither protection nor credit wakes the writer.
constexpr Duration kPacerPollInterval = 500us;
// Also the number of renewals, which last for 8 hours on an idle clock.
constexpr uint64_t kMaxWithheldAnnotationSize = 4 * kKibibyte;
// PartRetention ends kReferenceHorizon after the last part. Other threads can advance the clock between the
// check of this age and the commit.
constexpr uint64_t kMaxPartAge = kReferenceHorizon / 8 * 7;
// The next run writes no parts, so that the transaction ends even if they would expire each time.
constexpr uint8_t kMaxExpiredRunCount = 2;
// A preparation makes the run longer, and so extends the locks that it already has.
constexpr size_t kMaxPreparationLockCount = 256;
constexpr uint32_t kMaxPreparationCount = 8;
// The later runs of a transaction keep the pins of the earlier ones.
constexpr uint32_t kMaxPreparingRunCount = 3;

}  // namespace

SlicedRun::SlicedRun(WriterContext& writer, ShortRun& short_run, WriterTransaction& transaction)
    : WriterRun(writer.loop, get_own_stream(writer.identity.instance), writer.stream_count),
      writer_(writer),
      short_run_(short_run),
      transaction_(transaction),
      generator_([this] { run_program(); }) {
  set_request_values(transaction.task.header.values);
}

SlicedRun::Progress SlicedRun::run_slice() {
  REDOGUARD_CHECK(progress_ != Progress::kEnded);
  progress_ = Progress::kRunnable;
  slice_work_count_ = 0;
  renew_part_retention();
  if (!generator_.advance_body()) progress_ = Progress::kEnded;
  return progress_;
}

void SlicedRun::count_work(size_t unit_count) {
  slice_work_count_ += unit_count;
  if (slice_work_count_ < writer_.settings.slice_work_count) return;
  const uint64_t size = memory_size_ + overlay_size_ + annotation_size_ +
                        (transaction_.values ? transaction_.values->get_size() : 0);
  if (size > writer_.settings.max_run_memory_size) {
    fail_run(
        CommitOutcome::kTooLarge,
        fmt::format("the pages and values that the transaction holds exceed {} bytes: locked_page_count={}",
                    writer_.settings.max_run_memory_size, locked_pages_.size()));
  }
  generator_.pause_body();
}

void SlicedRun::wait_for_event() {
  progress_ = Progress::kWaiting;
  generator_.pause_body();
}

void SlicedRun::fail_run(CommitOutcome outcome, std::string reason) {
  failure_ = {outcome, {}, std::move(reason)};
  progress_ = Progress::kEnded;
  generator_.pause_body();
}

void SlicedRun::run_program() {
  outcome_ = writer_.executor.execute_program(transaction_.task.program.get_span(), std::nullopt,
                                              get_context(), output_);
  if (!outcome_.should_commit || is_incomplete()) return;
  // In this order, because the deferred actions lock pages that other transactions need.
  write_parts();
  run_deferred_actions();
  if (is_incomplete() || failure_) return;
  build_record();
  // A reader may have started to load a page that has no content. Its arrival would overwrite the new one.
  while (std::ranges::any_of(used_pages_,
                             [](const WriterPage* page) { return page->state != WriterPage::State::kOwned; }))
    wait_for_event();
}

void SlicedRun::run_deferred_actions() try {
  for (; !deferred_actions_.empty(); deferred_actions_.pop_front()) {
    deferred_actions_.front()(get_context());
    count_work(1);
  }
} catch (const std::runtime_error& error) {
  failure_ = {CommitOutcome::kDamaged, {}, error.what()};
}

// Every other instance may commit an equally large record before the free space shows it. Parts are small and
// paced.
void SlicedRun::check_disk_space(uint64_t record_size, uint64_t parts_size) {
  // The outcome record of a forwarded program holds its output.
  if (transaction_.task.header.id.origin != writer_.identity.instance) record_size += output_.size();
  const uint64_t size = record_size * writer_.stream_count + parts_size + new_page_count_ * kPageSize;
  if (auto reason = writer_.control->find_space_refusal(transaction_.task.header.kind, size))
    fail_run(CommitOutcome::kUnavailable, std::move(*reason));
}

void SlicedRun::write_parts() {
  uint64_t unused_count = std::ranges::count_if(locked_pages_, &LockedPage::is_unused);
  if (unused_count * kPageSize + annotation_size_ <= writer_.settings.max_undivided_size ||
      transaction_.expired_run_count >= kMaxExpiredRunCount)
    return;
  withhold_annotation();
  const uint64_t part_size = writer_.settings.record_part_size;
  const std::unique_ptr<Timer> poll_timer = loop_.create_timer(writer_.schedule_batch);
  std::vector<LockedPage*> pages;
  Bytes annotation;
  for (auto next = locked_pages_.begin(); next != locked_pages_.end() || !annotation_chunks_.empty();) {
    wait_for_pacer(*poll_timer);
    check_disk_space(0, unused_count * kPageSize + annotation_size_);
    uint64_t changes_size = 0;
    for (pages.clear(); next != locked_pages_.end() && changes_size < part_size; ++next) {
      // The arrival of a page that a reader is loading would overwrite the new content.
      if (!next->is_unused || next->page->state != WriterPage::State::kOwned) continue;
      changes_size += next->writes.prepare_change();
      pages.push_back(&*next);
    }
    for (annotation.clear(); !annotation_chunks_.empty() && changes_size + annotation.size() < part_size;
         annotation_chunks_.pop_front()) {
      annotation += annotation_chunks_.front();
    }
    annotation_size_ -= annotation.size();
    unused_count -= pages.size();
    new_page_count_ -= pages.size();
    if (changes_size + annotation.size() > 0) {
      commit_part(pages, changes_size, annotation);
      pacer_.record_part(last_part_scn_, writer_.batch_time);
    }
    count_work(writer_.settings.slice_work_count);
  }
  has_written_parts_ = true;
}

// A renewal needs content, because an empty part means a rollback.
void SlicedRun::withhold_annotation() {
  for (uint64_t remaining_size = std::min(kMaxWithheldAnnotationSize, annotation_size_ / 2);
       remaining_size > 0;) {
    Bytes& chunk = annotation_chunks_.back();
    const size_t size = std::min(chunk.size(), remaining_size);
    withheld_annotation_.insert(0, chunk, chunk.size() - size);
    chunk.resize(chunk.size() - size);
    if (chunk.empty()) annotation_chunks_.pop_back();
    remaining_size -= size;
  }
}

void SlicedRun::renew_part_retention() {
  if (!has_written_parts_ || withheld_annotation_.empty() ||
      get_last_part_age() < writer_.log_settings.reference_horizon / 4)
    return;
  commit_part({}, 0, ByteSpan(withheld_annotation_).substr(0, 1));
  withheld_annotation_.erase(0, 1);
  --annotation_size_;
}

uint64_t SlicedRun::get_last_part_age() const {
  return first_part_scn_ ? writer_.channel.get_clock().get_scn().value - last_part_scn_.value : 0;
}

bool SlicedRun::have_parts_expired() const { return has_retention_gap_ || get_last_part_age() > kMaxPartAge; }

void SlicedRun::wait_for_pacer(Timer& poll_timer) {
  while (true) {
    const uint64_t used_size = std::min(writer_.committer.get_records_size(), writer_.max_records_size);
    if (pacer_.may_append_part(
            {writer_.protected_scn, writer_.published_scn, writer_.max_records_size - used_size},
            writer_.batch_time))
      return;
    if (!poll_timer.is_scheduled()) poll_timer.start_after(kPacerPollInterval);
    wait_for_event();
  }
}

void SlicedRun::commit_part(std::span<LockedPage* const> pages, uint64_t changes_size, ByteSpan annotation) {
  last_written_ = nullptr;
  writer_.committer.commit_part([&](Scn scn, Bytes& frame) {
    const ScnVector page_dependencies = add_own_dependency(scn);
    const auto annotation_size = static_cast<uint32_t>(PartMarker::kSize + annotation.size());
    const auto size = static_cast<uint32_t>(sizeof(RecordHeader) + changes_size + annotation_size);
    frame.reserve(frame.size() + size);
    frame.append(get_object_bytes(RecordHeader{size, annotation_size, scn, dependencies_}));
    for (LockedPage* locked : pages) {
      const Bytes withheld_bytes(locked->copy->body, locked->withheld_size);
      std::fill_n(locked->copy->body, withheld_bytes.size(), '\0');
      locked->writes.append_change(locked->page->page_id, *locked->copy, frame);
      install_copy(*locked, scn, page_dependencies);
      *locked = {.page = locked->page, .holds_content = true};
      if (withheld_bytes.empty()) continue;
      locked->copy = std::make_shared<Page>(*locked->page->content);
      write_bytes(locked->page->page_id, 0, withheld_bytes);
    }
    has_retention_gap_ = have_parts_expired();
    first_part_scn_ = first_part_scn_.value_or(scn);
    last_part_scn_ = scn;
    append_part_marker({PartMarker::Kind::kPart, *first_part_scn_}, frame);
    frame.append(annotation);
  });
}

void SlicedRun::install_copy(LockedPage& locked, Scn scn, const ScnVector& dependencies) {
  REDOGUARD_CHECK(locked.copy->header.scn < scn, "page_id={} scn={}", locked.page->page_id, scn);
  locked.copy->header.scn = scn;
  // The old content is freed with the run, after the record has been published.
  locked.page->content.swap(locked.copy);
  locked.page->own_change_scn = scn;
  locked.page->dependencies = dependencies;
}

void SlicedRun::build_record() {
  uint64_t changes_size = 0;
  for (LockedPage& locked : locked_pages_) {
    if (!locked.is_written) continue;
    count_work(1 + locked.writes.get_range_count() / kRangesPerWorkUnit);
    changes_size += locked.writes.prepare_change();
  }
  if (changes_size == 0) return;
  if (first_part_scn_) annotation_size_ += PartMarker::kSize;
  record_size_ = sizeof(RecordHeader) + changes_size + annotation_size_;
  if (record_size_ > kMaxRecordSize) return;
  check_disk_space(record_size_, 0);
  // The log appends the outcome record, with the output.
  frame_.reserve(sizeof(FrameHeader) + record_size_ + output_.size() + 2 * kFrameAlignment);
  frame_.resize(sizeof(FrameHeader) + sizeof(RecordHeader));
  for (const LockedPage& locked : locked_pages_) {
    if (!locked.is_written) continue;
    locked.writes.append_change(locked.page->page_id, *locked.copy, frame_);
    count_work(kPageWorkCount);
  }
  if (first_part_scn_) append_part_marker({PartMarker::Kind::kFinal, *first_part_scn_}, frame_);
  frame_.append(std::exchange(withheld_annotation_, {}));
  // Renewals between the slices above have shortened the annotation.
  record_size_ = sizeof(RecordHeader) + changes_size + annotation_size_;
  for (; !annotation_chunks_.empty(); annotation_chunks_.pop_front()) {
    frame_.append(annotation_chunks_.front());
    count_work(annotation_chunks_.front().size() / kPageSize * kPageWorkCount);
  }
}

void SlicedRun::commit_changes(Scn scn, Bytes& frame) {
  REDOGUARD_CHECK(frame.size() == sizeof(FrameHeader), "frame_size={}", frame.size());
  const ScnVector page_dependencies = add_own_dependency(scn);
  store_unaligned(frame_.data() + sizeof(FrameHeader),
                  RecordHeader{static_cast<uint32_t>(record_size_), static_cast<uint32_t>(annotation_size_),
                               scn, dependencies_});
  frame = std::move(frame_);
  first_part_scn_.reset();
  for (LockedPage& locked : locked_pages_) {
    if (locked.is_written) install_copy(locked, scn, page_dependencies);
  }
  unlock_pages();
}

void SlicedRun::roll_back_changes() { unlock_pages(); }

void SlicedRun::unlock_pages() {
  loop_.announce_bulk_work(memory_size_ + prepared_pages_.get_size());
  prepared_pages_.release_pages();
  for (WriterPage* page : used_pages_) {
    page->lock = PageLock::kNone;
    writer_.ownership.unpin_page(*page);
  }
  for (WriterPage* page : separate_pins_) writer_.ownership.unpin_page(*page);
  if (awaited_page_ == nullptr) return;
  const bool has_arrived = !awaited_page_->is_awaited_by_sliced_run;
  if (has_arrived) writer_.ownership.unpin_page(*awaited_page_);
  awaited_page_->is_awaited_by_sliced_run = false;
}

WriterPage* SlicedRun::acquire_page(PageId page_id, bool needs_content) {
  PageOwnership& ownership = writer_.ownership;
  WriterPage* page = needs_content ? ownership.find_page(page_id) : ownership.claim_page(page_id);
  if (page != nullptr && (needs_content ? page->is_readable() : page->is_held())) {
    ++page->pin_count;
    return page;
  }
  if (page == nullptr || page->state == WriterPage::State::kNotOwned) ++request_count_;
  if (is_incomplete() || should_collect_missing_pages()) {
    collect_missing_page(page_id);
    return nullptr;
  }
  return &wait_for_page(page_id);
}

// The next run starts with these pages pinned.
void SlicedRun::collect_missing_page(PageId page_id) {
  const bool has_room = missing_pages_.size() * kPageSize <= writer_.settings.max_run_memory_size / 4;
  if (has_room && missing_page_index_.insert(page_id).second) record_missing_page(page_id);
}

WriterPage& SlicedRun::wait_for_page(PageId page_id) {
  WriterPage& page = writer_.ownership.request_page(page_id);
  if (page.is_readable()) {
    ++page.pin_count;
    return page;
  }
  // Its arrival clears the flag and adds the pin.
  awaited_page_ = &page;
  page.is_awaited_by_sliced_run = true;
  while (page.is_awaited_by_sliced_run) wait_for_event();
  awaited_page_ = nullptr;
  return page;
}

bool SlicedRun::should_collect_missing_pages() const {
  // The new pages of an overlay are locked only when it ends.
  const size_t page_count = locked_pages_.size() + overlay_size_ / kPageSize;
  return request_count_ > kMinRequestCount + page_count / kLockedPagesPerRequest &&
         transaction_.run_count <= kMaxCollectingRunCount && !has_discarded_content_ && !first_part_scn_;
}

std::optional<PageId> SlicedRun::get_requested_page() const {
  if (awaited_page_ == nullptr || awaited_page_->state != WriterPage::State::kRequested) return std::nullopt;
  return awaited_page_->page_id;
}

SlicedRun::LockedPage* SlicedRun::find_locked_page(PageId page_id) const {
  if (last_written_ != nullptr && last_written_->page->page_id == page_id) return last_written_;
  const auto found = locked_page_index_.find(page_id);
  return found == locked_page_index_.end() ? nullptr : found->second;
}

SlicedRun::LockedPage* SlicedRun::lock_page(PageId page_id, bool needs_content) {
  LockedPage* locked = find_locked_page(page_id);
  if (locked != nullptr && (locked->copy || locked->release_count == release_count_)) return locked;
  WriterPage* page = acquire_page(page_id, needs_content);
  if (page == nullptr) return nullptr;
  if (locked != nullptr) {
    writer_.ownership.unpin_page(*page);
  } else {
    page->lock = PageLock::kRead;
    used_pages_.push_back(page);
    dependencies_.merge_from(page->dependencies);
    locked = locked_page_index_[page_id] = &locked_pages_.emplace_back(LockedPage{page});
    memory_size_ += kLockSize;
  }
  if (page->content && !locked->holds_content) {
    locked->holds_content = true;
    memory_size_ += kPageSize;
  }
  locked->release_count = release_count_;
  if (needs_content) {
    recent_pages_.push_back(locked);
    recent_size_ += kPageSize;
  }
  count_work(kPageWorkCount);
  return locked;
}

bool SlicedRun::release_memory() {
  const uint64_t retained_size = writer_.ownership.get_capacity() * kPageSize / 4;
  if (recent_size_ < std::min(kMaxUnreleasedSize, retained_size)) return false;
  for (LockedPage* locked : older_pages_) {
    const bool is_needed = locked->copy || locked->release_count == release_count_;
    if (is_needed || memory_size_ <= retained_size || !writer_.ownership.discard_content(*locked->page))
      continue;
    locked->holds_content = false;
    memory_size_ -= kPageSize;
    has_discarded_content_ = true;
  }
  if (transaction_.values) transaction_.values->release_old_values();
  older_pages_ = std::exchange(recent_pages_, {});
  recent_size_ = 0;
  ++release_count_;
  return true;
}

const Page* SlicedRun::read_page(PageId page_id) {
  const LockedPage* locked = lock_page(page_id, true);
  return locked != nullptr ? locked->get_content() : nullptr;
}

const Page* SlicedRun::read_hint(PageId page_id) {
  if (find_locked_page(page_id) != nullptr) return read_page(page_id);
  if (const auto found = hints_.find(page_id); found != hints_.end()) return found->second.get();
  WriterPage* page = writer_.ownership.find_page(page_id);
  const bool is_cached = page != nullptr && page->content;
  if (!is_cached) page = acquire_page(page_id, true);
  if (page == nullptr) return nullptr;
  page->is_hint = page->is_referenced = true;
  const Page* hint = (hints_[page_id] = std::make_unique<Page>(*page->content)).get();
  memory_size_ += kPageSize;
  if (!is_cached) writer_.ownership.unpin_page(*page);
  return hint;
}

Page& SlicedRun::attach_copy(LockedPage& locked, std::shared_ptr<Page> copy) {
  locked.page->lock = PageLock::kWrite;
  locked.copy = std::move(copy);
  memory_size_ += kPageSize;
  return *locked.copy;
}

const Page* SlicedRun::open_page_for_write(PageId page_id) {
  LockedPage* locked = lock_page(page_id, true);
  if (locked == nullptr) return nullptr;
  if (locked->copy) return locked->copy.get();
  if (std::shared_ptr<Page> copy = prepared_pages_.take_copy(*locked->page))
    return &attach_copy(*locked, std::move(copy));
  return &(attach_copy(*locked, allocate_page()) = *locked->page->content);
}

const Page* SlicedRun::format_page(PageId page_id) {
  const auto unused_page = std::exchange(unused_page_, std::nullopt);
  const bool is_first_use = find_locked_page(page_id) == nullptr;
  LockedPage* locked = lock_page(page_id, false);
  if (locked == nullptr) return nullptr;
  locked->is_unused = is_first_use && unused_page && unused_page->first == page_id;
  locked->withheld_size = unused_page ? unused_page->second : 0;
  (locked->copy ? *locked->copy : attach_copy(*locked, allocate_page())) = {};
  if (!locked->writes.is_format()) ++new_page_count_;
  locked->writes.reset_ranges(true);
  locked->is_written = true;
  return locked->copy.get();
}

void SlicedRun::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  if (bytes.empty()) return;
  if (last_written_ == nullptr || last_written_->page->page_id != page_id) {
    last_written_ = find_locked_page(page_id);
    REDOGUARD_CHECK(last_written_ != nullptr && last_written_->copy, "page_id={}", page_id);
    last_written_->is_written = true;
  }
  last_written_->writes.add_range(offset, bytes.size());
  std::memmove(last_written_->copy->body + offset, bytes.data(), bytes.size());
}

void SlicedRun::prefetch_pages(std::span<const PageId> page_ids) {
  for (const PageId page_id : page_ids) {
    // Content without ownership is a hint.
    const WriterPage* page = writer_.ownership.find_page(page_id);
    if (page == nullptr || (!page->content && page->lock != PageLock::kWrite))
      writer_.ownership.request_page(page_id);
  }
}

std::optional<ByteSpan> SlicedRun::read_value(const ValueReference& reference) {
  FetchedValues& cache = provide_fetched_values(transaction_);
  recent_size_ += reference.size;
  while (cache.find_value(reference) == nullptr && cache.is_waiting()) wait_for_event();
  // A request for several values fails as a whole, so only the second one is sure to judge this value alone.
  for (int request_count = 0; cache.find_value(reference) == nullptr; ++request_count) {
    if (request_count == 2) {
      const Error error = *cache.take_failure();
      fail_run(classify_value_failure(error), "cannot read a stored value: " + error.message);
    }
    prefetch_values({&reference, 1});
    while (cache.is_waiting()) wait_for_event();
  }
  return cache.find_value(reference)->get_span();
}

CommitOutcome SlicedRun::classify_value_failure(const Error& error) const {
  const std::optional<StoredValues>& values = transaction_.task.header.values;
  if (values &&
      values->has_expired(writer_.channel.get_clock().get_scn(), writer_.log_settings.reference_horizon))
    return CommitOutcome::kValuesExpired;
  return error.code == ErrorCode::kCorruption ? CommitOutcome::kDamaged : CommitOutcome::kUnavailable;
}

void SlicedRun::prefetch_values(std::span<const ValueReference> references) {
  FetchedValues& cache = provide_fetched_values(transaction_);
  for (const ValueReference& reference : references) {
    cache.request_value(reference);
    count_work(get_value_work_count(reference));
  }
  cache.send_requests(writer_.value_storage, writer_.schedule_batch);
}

void SlicedRun::append_annotation(ByteSpan bytes) {
  if (annotation_chunks_.empty() || annotation_chunks_.back().size() + bytes.size() > kAnnotationChunkSize) {
    annotation_chunks_.emplace_back().reserve(kAnnotationChunkSize);
  }
  annotation_chunks_.back().append(bytes);
  annotation_size_ += bytes.size();
}

bool SlicedRun::is_new_page(PageId page_id) const {
  const LockedPage* locked = find_locked_page(page_id);
  return locked != nullptr && locked->writes.is_format();
}

void SlicedRun::defer_action(std::optional<PageId> page_id, Action action) {
  const LockedPage* locked = page_id ? find_locked_page(*page_id) : nullptr;
  if (locked != nullptr && locked->copy) return action(get_context());
  deferred_actions_.push_back(std::move(action));
}

bool SlicedRun::commit_separately(const Action& action) {
  while (true) {
    short_run_.start_run(SIZE_MAX, nullptr);
    action(short_run_.get_context());
    const bool is_complete = !short_run_.is_incomplete();
    bool has_acquired_pages = false;
    if (is_complete) {
      writer_.committer.commit_internal_run(short_run_);
      dependencies_.merge_from(short_run_.get_dependencies());
      // An outdated hint would make the run lock that page.
      for (const PageId page_id : short_run_.get_changed_hints()) {
        if (const auto hint = hints_.find(page_id); hint != hints_.end())
          *hint->second = *writer_.ownership.find_page(page_id)->content;
      }
    } else {
      short_run_.roll_back_changes();
      has_acquired_pages = !short_run_.needs_locked_page() && acquire_separate_pages();
    }
    if (has_acquired_pages) continue;
    release_separate_pins();
    return is_complete;
  }
}

bool SlicedRun::acquire_separate_pages() {
  // Other transactions use `short_run_` during a wait.
  const std::vector page_ids(short_run_.get_missing_pages().begin(), short_run_.get_missing_pages().end());
  if (is_incomplete()) {
    collect_missing_page(page_ids.front());
    return false;
  }
  for (const PageId page_id : page_ids) writer_.ownership.request_page(page_id);
  for (const PageId page_id : page_ids) {
    WriterPage& page = wait_for_page(page_id);
    separate_pins_.push_back(&page);
  }
  return true;
}

void SlicedRun::release_separate_pins() {
  for (WriterPage* page : std::exchange(separate_pins_, {})) writer_.ownership.unpin_page(*page);
}

bool SlicedRun::start_preparation() {
  return !is_incomplete() && !transaction_.is_escalated && transaction_.run_count <= kMaxPreparingRunCount &&
         locked_pages_.size() <= kMaxPreparationLockCount && ++preparation_count_ <= kMaxPreparationCount;
}

bool SlicedRun::read_committed_pages(Reader read) {
  do {
    short_run_.start_run(SIZE_MAX, nullptr);
    read(short_run_.get_context());
    short_run_.roll_back_changes();
    for (WriterPage* page : short_run_.get_used_pages()) prepared_pages_.retain_page(*page);
  } while (short_run_.is_incomplete() && acquire_separate_pages());
  const bool is_complete = !short_run_.is_incomplete();
  release_separate_pins();
  count_work(short_run_.get_work_count());
  return is_complete && prepared_pages_.get_size() <= writer_.settings.max_run_memory_size / 2;
}

void SlicedRun::prepare_copy(PageId page_id) {
  if (prepared_pages_.get_size() <= writer_.settings.max_run_memory_size / 2)
    prepared_pages_.prepare_copy(page_id);
  count_work(kPageWorkCount);
}

bool SlicedRun::has_own_change(PageId page_id) const {
  const LockedPage* locked = find_locked_page(page_id);
  return locked != nullptr && locked->is_written;
}

void SlicedRun::finish_preparation() {
  loop_.announce_bulk_work(prepared_pages_.get_size());
  prepared_pages_.release_pages();
}

}  // namespace redoguard
