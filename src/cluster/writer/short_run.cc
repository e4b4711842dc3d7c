#include "cluster/writer/short_run.h"

#include "common/base/check.h"

namespace redoguard {

namespace {

struct WorkLimitExceeded {};

}  // namespace

void ShortRun::start_run(size_t max_work_count, WriterTransaction* transaction) {
  REDOGUARD_CHECK(written_count_ == 0, "written_count={}", written_count_);
  transaction_ = transaction;
  set_request_values(transaction != nullptr ? transaction->task.header.values : std::nullopt);
  select_allocation_stream(transaction != nullptr && transaction->uses_next_stream);
  // A program that reserves rows must not read a version which the sliced run is about to replace.
  const bool waits_for_writer =
      transaction != nullptr && transaction->task.header.routing_key.needs_coordinator;
  is_incomplete_ = false;
  ++number_;
  work_count_ = 0;
  max_work_count_ = max_work_count;
  max_read_lock_ = waits_for_writer ? PageLock::kRead : PageLock::kWrite;
  locked_page_ = nullptr;
  dependencies_ = {};
  used_pages_.clear();
  missing_pages_.clear();
  changed_hints_.clear();
}

ProgramOutcome ShortRun::execute_program(ProgramExecutor& executor, std::optional<size_t> batch_index,
                                         Bytes& output) try {
  return executor.execute_program(transaction_->task.program.get_span(), batch_index, get_context(), output);
} catch (const WorkLimitExceeded&) {
  is_incomplete_ = true;
  return {};
}

void ShortRun::count_work(size_t unit_count) {
  work_count_ += unit_count;
  if (exceeds_work_limit() && transaction_ != nullptr) throw WorkLimitExceeded{};
}

std::optional<ByteSpan> ShortRun::read_value(const ValueReference& reference) {
  prefetch_values({&reference, 1});
  const SharedBytes* value = transaction_ != nullptr ? transaction_->values->find_value(reference) : nullptr;
  is_incomplete_ |= value == nullptr;
  return value != nullptr ? std::optional(value->get_span()) : std::nullopt;
}

void ShortRun::prefetch_values(std::span<const ValueReference> references) {
  if (transaction_ == nullptr) return;
  for (const ValueReference& reference : references) {
    count_work(get_value_work_count(reference));
    provide_fetched_values(*transaction_).request_value(reference);
  }
}

void ShortRun::record_use(WriterPage& page) {
  if (page.run_number == number_) return;
  page.is_referenced = page.run_number != 0;
  page.run_number = number_;
  page.write_index = 0;
  used_pages_.push_back(&page);
  dependencies_.merge_from(page.dependencies);
  work_count_ += kPageWorkCount;
}

const Page* ShortRun::use_page(PageId page_id, PageLock max_lock) {
  WriterPage* page = exceeds_work_limit() ? nullptr : ownership_.find_page(page_id);
  const bool is_locked = page != nullptr && page->lock > max_lock;
  if (is_locked && locked_page_ == nullptr) locked_page_ = page;
  if (page == nullptr || is_locked || !page->is_readable()) {
    record_missing_page(page_id);
    return nullptr;
  }
  record_use(*page);
  return page->content.get();
}

const Page* ShortRun::read_page(PageId page_id) { return use_page(page_id, max_read_lock_); }

const Page* ShortRun::read_hint(PageId page_id) {
  WriterPage* page = ownership_.find_page(page_id);
  if (page == nullptr || !page->content || exceeds_work_limit()) return read_page(page_id);
  page->is_hint = page->is_referenced = true;
  return page->content.get();
}

ShortRun::WrittenPage& ShortRun::get_written_page(WriterPage& page) {
  if (page.write_index == 0) {
    REDOGUARD_CHECK(page.lock == PageLock::kNone, "page_id={}", page.page_id);
    if (written_count_ == written_pages_.size()) written_pages_.emplace_back();
    WrittenPage& written = written_pages_[written_count_];
    written.page = &page;
    written.writes.reset_ranges(false);
    page.write_index = ++written_count_;
  }
  last_written_ = &written_pages_[page.write_index - 1];
  return *last_written_;
}

const Page* ShortRun::open_page_for_write(PageId page_id) { return use_page(page_id, PageLock::kNone); }

const Page* ShortRun::format_page(PageId page_id) {
  WriterPage* page = exceeds_work_limit() ? nullptr : ownership_.claim_page(page_id);
  if (page == nullptr || page->lock != PageLock::kNone) return open_page_for_write(page_id);
  record_use(*page);
  WrittenPage& written = get_written_page(*page);
  if (!written.writes.is_format()) written.replaced_content = std::exchange(page->content, allocate_page());
  written.writes.reset_ranges(true);
  *page->content = {};
  return page->content.get();
}

void ShortRun::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  if (bytes.empty()) return;
  if (last_written_ == nullptr || last_written_->page->page_id != page_id) {
    WriterPage* page = ownership_.find_page(page_id);
    REDOGUARD_CHECK(page != nullptr && page->run_number == number_, "page_id={}", page_id);
    get_written_page(*page);
  }
  last_written_->writes.add_range(offset, bytes.size());
  char* destination = last_written_->page->content->body + offset;
  if (!last_written_->writes.is_format()) {
    undo_entries_.push_back({destination, bytes.size()});
    undo_bytes_.append(destination, bytes.size());
  }
  std::memmove(destination, bytes.data(), bytes.size());
}

void ShortRun::roll_back_changes() {
  size_t undo_offset = undo_bytes_.size();
  for (auto entry = undo_entries_.rbegin(); entry != undo_entries_.rend(); ++entry) {
    undo_offset -= entry->size;
    std::memcpy(entry->destination, undo_bytes_.data() + undo_offset, entry->size);
  }
  for (WrittenPage& written : std::span(written_pages_).first(written_count_)) {
    if (written.writes.is_format()) written.page->content = std::move(written.replaced_content);
  }
  finish_run();
}

uint64_t ShortRun::prepare_record() {
  if (written_count_ == 0) return 0;
  record_size_ = sizeof(RecordHeader) + annotation_.size();
  for (WrittenPage& written : std::span(written_pages_).first(written_count_)) {
    record_size_ += written.writes.prepare_change();
  }
  return record_size_;
}

void ShortRun::commit_changes(Scn scn, Bytes& frame) {
  const ScnVector page_dependencies = add_own_dependency(scn);
  frame.append(get_object_bytes(RecordHeader{static_cast<uint32_t>(record_size_),
                                             static_cast<uint32_t>(annotation_.size()), scn, dependencies_}));
  for (WrittenPage& written : std::span(written_pages_).first(written_count_)) {
    Page& page = *written.page->content;
    written.writes.append_change(written.page->page_id, page, frame);
    REDOGUARD_CHECK(page.header.scn < scn, "page_id={} scn={}", written.page->page_id, scn);
    page.header.scn = written.page->own_change_scn = scn;
    written.page->dependencies = page_dependencies;
    written.replaced_content.reset();
  }
  frame.append(annotation_);
  finish_run();
}

void ShortRun::finish_run() {
  written_count_ = 0;
  last_written_ = nullptr;
  undo_entries_.clear();
  undo_bytes_.clear();
  annotation_.clear();
  if (undo_bytes_.capacity() + annotation_.capacity() > 4 * kMebibyte) {
    undo_entries_.shrink_to_fit();
    undo_bytes_.shrink_to_fit();
    annotation_.shrink_to_fit();
  }
}

}  // namespace redoguard
