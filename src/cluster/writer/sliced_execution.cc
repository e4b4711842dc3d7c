#include "cluster/writer/sliced_execution.h"

#include "common/base/check.h"
#include "common/redo/frame.h"

namespace redoguard {
namespace {

// A run waits for this many single pages, and one more per kLockedPagesPerRequest. Beyond that it is faster
// to find all missing pages, request them together and run again.
constexpr size_t kMinRequestCount = 32;
constexpr size_t kLockedPagesPerRequest = 16;
constexpr size_t kAnnotationPartSize = 64 * kKibibyte;
// Room for the records that join the frame before it is sealed.
constexpr size_t kFrameReserveSize = kMebibyte;

}  // namespace

SlicedExecution::SlicedExecution(Dependencies dependencies, SharedBytes program)
    : WriterPageAccess(dependencies.loop, dependencies.short_execution.get_context().stream,
                       dependencies.short_execution.get_context().stream_count),
      shared_(std::move(dependencies)),
      program_(std::move(program)),
      generator_([this] { run_program(); }) {}

SlicedExecution::Progress SlicedExecution::run_slice() {
  if (progress_ == Progress::kFinished) return progress_;
  progress_ = Progress::kRunnable;
  slice_work_count_ = 0;
  if (!generator_.advance_body()) progress_ = Progress::kFinished;
  return progress_;
}

void SlicedExecution::count_work(size_t unit_count) {
  slice_work_count_ += unit_count;
  if (slice_work_count_ >= shared_.settings.slice_work_count) generator_.pause_body();
}

void SlicedExecution::run_program() {
  const ProgramOutcome outcome =
      shared_.executor.execute_program(program_.get_span(), {}, get_context(), outcome_.output);
  if (is_incomplete()) return;
  outcome_.should_commit = outcome.should_commit;
  outcome_.wait_id = outcome.wait_id;
  if (outcome_.should_commit) run_deferred_actions();
  if (outcome_.should_commit && !is_incomplete()) build_record();
}

void SlicedExecution::run_deferred_actions() try {
  for (; !deferred_actions_.empty(); deferred_actions_.pop_front()) {
    deferred_actions_.front()(get_context());
    count_work(1);
  }
} catch (const std::runtime_error& error) {
  outcome_.should_commit = false;
  outcome_.damage = error.what();
}

void SlicedExecution::build_record() {
  uint64_t changes_size = 0;
  for (LockedPage& locked : locked_pages_) {
    if (locked.is_written) changes_size += locked.writes.prepare_change();
    count_work(1);
  }
  if (changes_size == 0) return;
  record_size_ = sizeof(RecordHeader) + changes_size + annotation_size_;
  if (record_size_ > kMaxRecordSize) return;
  frame_.reserve(sizeof(FrameHeader) + record_size_ + std::min(record_size_, kFrameReserveSize));
  frame_.resize(sizeof(FrameHeader) + sizeof(RecordHeader));
  for (const LockedPage& locked : locked_pages_) {
    if (!locked.is_written) continue;
    locked.writes.append_change(locked.page->page_id, *locked.copy, frame_);
    count_work(kPageWorkCount);
  }
  for (; !annotation_parts_.empty(); annotation_parts_.pop_front()) {
    frame_.append(annotation_parts_.front());
    count_work(annotation_parts_.front().size() / kPageSize * kPageWorkCount);
  }
}

bool SlicedExecution::are_pages_owned() const {
  return std::ranges::all_of(used_pages_,
                             [](const WriterPage* page) { return page->state == WriterPage::State::kOwned; });
}

void SlicedExecution::commit_changes(Scn scn, StreamWriter& stream) {
  const ScnVector page_dependencies = add_own_dependency(scn);
  store_unaligned(frame_.data() + sizeof(FrameHeader),
                  RecordHeader{static_cast<uint32_t>(record_size_), static_cast<uint32_t>(annotation_size_),
                               scn, dependencies_});
  stream.adopt_frame(std::move(frame_));
  for (LockedPage& locked : locked_pages_) {
    if (!locked.is_written) continue;
    REDOGUARD_CHECK(locked.copy->header.scn < scn, "page_id={} scn={}", locked.page->page_id, scn);
    locked.copy->header.scn = scn;
    locked.page->content = std::move(locked.copy);
    locked.page->dependencies = page_dependencies;
  }
  unlock_pages();
}

void SlicedExecution::roll_back_changes() { unlock_pages(); }

void SlicedExecution::unlock_pages() {
  shared_.loop.announce_bulk_work(used_pages_.size() * kPageSize);
  for (WriterPage* page : used_pages_) {
    page->lock = PageLock::kNone;
    shared_.ownership.unpin_page(*page);
  }
  for (WriterPage* page : std::exchange(short_pins_, {})) shared_.ownership.unpin_page(*page);
}

WriterPage* SlicedExecution::acquire_page(PageId page_id, bool needs_content) {
  PageOwnership& ownership = shared_.ownership;
  WriterPage* page = needs_content ? ownership.find_page(page_id) : ownership.claim_page(page_id);
  const auto is_usable = [&] { return needs_content ? page->is_readable() : page->is_held(); };
  if (page != nullptr && is_usable()) {
    ++page->pin_count;
    return page;
  }
  if (page == nullptr || page->state == WriterPage::State::kNotOwned) ++request_count_;
  page = &ownership.request_page(page_id);
  if (is_incomplete() || request_count_ > kMinRequestCount + locked_pages_.size() / kLockedPagesPerRequest) {
    record_missing_page(page_id);
    return nullptr;
  }
  // The pin keeps the page from moving on when it arrives.
  ++page->pin_count;
  short_pins_.push_back(page);
  const TimePoint deadline = loop_.get_time() + shared_.settings.sliced_page_timeout;
  while (!is_usable() && loop_.get_time() < deadline) {
    progress_ = Progress::kWaitingForPage;
    generator_.pause_body();
  }
  short_pins_.pop_back();
  if (is_usable()) return page;
  ownership.unpin_page(*page);
  record_missing_page(page_id);
  return nullptr;
}

SlicedExecution::LockedPage* SlicedExecution::find_locked_page(PageId page_id) const {
  if (last_written_ != nullptr && last_written_->page->page_id == page_id) return last_written_;
  const auto found = locked_page_index_.find(page_id);
  return found == locked_page_index_.end() ? nullptr : found->second;
}

SlicedExecution::LockedPage* SlicedExecution::lock_page(PageId page_id, bool needs_content) {
  if (LockedPage* locked = find_locked_page(page_id)) return locked;
  WriterPage* page = acquire_page(page_id, needs_content);
  if (page == nullptr) return nullptr;
  page->lock = PageLock::kRead;
  used_pages_.push_back(page);
  dependencies_.merge_from(page->dependencies);
  LockedPage* locked = locked_page_index_[page_id] = &locked_pages_.emplace_back(LockedPage{page});
  count_work(kPageWorkCount);
  return locked;
}

const Page* SlicedExecution::read_page(PageId page_id) {
  const LockedPage* locked = lock_page(page_id, true);
  return locked != nullptr ? locked->get_content() : nullptr;
}

const Page* SlicedExecution::read_hint(PageId page_id) {
  if (const LockedPage* locked = find_locked_page(page_id)) return locked->get_content();
  if (const auto found = hints_.find(page_id); found != hints_.end()) return found->second.get();
  WriterPage* page = shared_.ownership.find_page(page_id);
  const bool is_cached = page != nullptr && page->content;
  if (!is_cached) page = acquire_page(page_id, true);
  if (page == nullptr) return nullptr;
  page->is_hint = page->is_referenced = true;
  const Page* hint = (hints_[page_id] = std::make_unique<Page>(*page->content)).get();
  if (!is_cached) shared_.ownership.unpin_page(*page);
  return hint;
}

const Page* SlicedExecution::open_page_for_write(PageId page_id) {
  LockedPage* locked = lock_page(page_id, true);
  if (locked == nullptr) return nullptr;
  if (!locked->copy) {
    locked->page->lock = PageLock::kWrite;
    locked->copy = allocate_page();
    *locked->copy = *locked->page->content;
  }
  return locked->copy.get();
}

const Page* SlicedExecution::format_page(PageId page_id) {
  LockedPage* locked = lock_page(page_id, false);
  if (locked == nullptr) return nullptr;
  locked->page->lock = PageLock::kWrite;
  if (!locked->copy) locked->copy = allocate_page();
  *locked->copy = {};
  locked->writes.reset_ranges(true);
  locked->is_written = true;
  return locked->copy.get();
}

void SlicedExecution::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  if (bytes.empty()) return;
  if (last_written_ == nullptr || last_written_->page->page_id != page_id) {
    last_written_ = find_locked_page(page_id);
    REDOGUARD_CHECK(last_written_ != nullptr && last_written_->copy, "page_id={}", page_id);
    last_written_->is_written = true;
  }
  last_written_->writes.add_range(offset, bytes.size());
  std::memmove(last_written_->copy->body + offset, bytes.data(), bytes.size());
}

void SlicedExecution::append_annotation(ByteSpan bytes) {
  if (annotation_parts_.empty() || annotation_parts_.back().size() + bytes.size() > kAnnotationPartSize) {
    annotation_parts_.emplace_back().reserve(kAnnotationPartSize);
  }
  annotation_parts_.back().append(bytes);
  annotation_size_ += bytes.size();
}

void SlicedExecution::prefetch_pages(std::span<const PageId> page_ids) {
  for (const PageId page_id : page_ids) {
    // Content without ownership is a hint.
    const WriterPage* page = shared_.ownership.find_page(page_id);
    if (page == nullptr || (!page->content && page->lock == PageLock::kNone)) {
      shared_.ownership.request_page(page_id);
    }
  }
}

bool SlicedExecution::is_new_page(PageId page_id) const {
  const LockedPage* locked = find_locked_page(page_id);
  return locked != nullptr && locked->writes.is_format();
}

void SlicedExecution::defer_action(std::optional<PageId> page_id, Action action) {
  const LockedPage* locked = page_id ? find_locked_page(*page_id) : nullptr;
  if (locked != nullptr && locked->copy) return action(get_context());
  deferred_actions_.push_back(std::move(action));
}

bool SlicedExecution::commit_separately(const Action& action) {
  Execution& execution = shared_.short_execution;
  bool is_committed = false;
  while (!is_committed) {
    execution.start_run(shared_.ownership, SIZE_MAX, false);
    action(execution.get_context());
    is_committed = !execution.is_incomplete();
    if (is_committed) {
      shared_.commit_short_execution();
      dependencies_.merge_from(execution.get_dependencies());
      break;
    }
    execution.roll_back_changes();
    WriterPage* page =
        execution.needs_locked_page() ? nullptr : acquire_page(execution.get_missing_pages().front(), true);
    if (page == nullptr) break;
    short_pins_.push_back(page);
  }
  for (WriterPage* page : std::exchange(short_pins_, {})) shared_.ownership.unpin_page(*page);
  return is_committed;
}

}  // namespace redoguard
