#include "writer/execution.h"

#include "base/check.h"
#include "base/mutation.h"
#include "base/prefetch.h"
#include "redo/record.h"

namespace redoguard {
namespace {

constexpr size_t kMaxRetainedPageCount = 1024;
constexpr size_t kMaxReportedPageCount = 16;

// Sorts the ranges and joins those for which one header costs less than two. Returns their encoded size.
uint32_t merge_ranges(std::vector<ByteRangeHeader>& ranges) {
  std::ranges::sort(ranges, {}, &ByteRangeHeader::offset);
  size_t merged_count = 0;
  for (const ByteRangeHeader range : ranges) {
    ByteRangeHeader* last = merged_count == 0 ? nullptr : &ranges[merged_count - 1];
    if (last != nullptr && range.offset <= last->offset + last->size + sizeof(ByteRangeHeader)) {
      last->size = std::max<int>(last->size, range.offset + range.size - last->offset);
    } else {
      ranges[merged_count++] = range;
    }
  }
  ranges.resize(merged_count);
  uint32_t size = 0;
  for (const ByteRangeHeader range : ranges) size += sizeof(range) + range.size;
  return size;
}

}  // namespace

void Execution::start_run(PageOwnership& ownership) {
  ownership_ = &ownership;
  ++number_;
  dependencies_ = {};
  used_pages_.clear();
  missing_pages_.clear();
  changed_hints_.clear();
  splits_.clear();
}

void Execution::record_use(WriterPage& page) {
  if (page.execution_number == number_) return;
  page.is_referenced = page.execution_number != 0;
  page.execution_number = number_;
  page.write_index = 0;
  used_pages_.push_back(&page);
  dependencies_.merge_from(page.dependencies);
}

WriterPage* Execution::use_page(PageId page_id) {
  WriterPage* page = ownership_->find_page(page_id);
  if (page == nullptr || !page->is_readable()) {
    if (missing_pages_.empty() || missing_pages_.back() != page_id) missing_pages_.push_back(page_id);
    return nullptr;
  }
  record_use(*page);
  return page;
}

const Page* Execution::read_page(PageId page_id) {
  const WriterPage* page = use_page(page_id);
  return page != nullptr ? page->content.get() : nullptr;
}

const Page* Execution::read_hint(PageId page_id) {
  WriterPage* page = ownership_->find_page(page_id);
  if (page == nullptr || !page->content) return read_page(page_id);
  page->is_hint = page->is_referenced = true;
  return page->content.get();
}

Execution::WrittenPage& Execution::get_written_page(WriterPage& page) {
  if (page.write_index == 0) {
    if (written_count_ == written_pages_.size()) written_pages_.emplace_back();
    WrittenPage& written = written_pages_[written_count_];
    written.page = &page;
    written.is_format = false;
    written.ranges.clear();
    page.write_index = ++written_count_;
  }
  last_written_ = &written_pages_[page.write_index - 1];
  return *last_written_;
}

const Page* Execution::open_page_for_write(PageId page_id) { return read_page(page_id); }

const Page* Execution::format_page(PageId page_id) {
  WriterPage* page = ownership_->claim_page(page_id);
  if (page == nullptr) return read_page(page_id);
  record_use(*page);
  WrittenPage& written = get_written_page(*page);
  if (!std::exchange(written.is_format, true)) {
    written.replaced_content = std::exchange(page->content, allocate_page());
  }
  written.ranges.clear();
  *page->content = {};
  return page->content.get();
}

void Execution::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  REDOGUARD_CHECK(offset + bytes.size() <= kPageBodySize);
  if (bytes.empty()) return;
  if (last_written_ == nullptr || last_written_->page->page_id != page_id) {
    WriterPage* page = ownership_->find_page(page_id);
    REDOGUARD_CHECK(page != nullptr && page->execution_number == number_, "page_id={}", page_id);
    get_written_page(*page);
  }
  char* destination = last_written_->page->content->body + offset;
  if (!last_written_->is_format) {
    undo_entries_.push_back({destination, bytes.size()});
    undo_bytes_.append(destination, bytes.size());
  }
  std::memmove(destination, bytes.data(), bytes.size());
  last_written_->ranges.push_back({static_cast<uint16_t>(offset), static_cast<uint16_t>(bytes.size())});
}

void Execution::report_changed_hint(PageId page_id) {
  if (changed_hints_.size() < kMaxReportedPageCount && std::ranges::count(changed_hints_, page_id) == 0) {
    changed_hints_.push_back(page_id);
  }
}

void Execution::report_split(PageId page_id, PageId sibling_id) {
  if (splits_.size() < kMaxReportedPageCount) splits_.push_back({page_id, sibling_id});
}

void Execution::roll_back_changes() {
  size_t undo_offset = undo_bytes_.size();
  for (auto entry = undo_entries_.rbegin(); entry != undo_entries_.rend(); ++entry) {
    undo_offset -= entry->size;
    std::memcpy(entry->destination, undo_bytes_.data() + undo_offset, entry->size);
  }
  for (WrittenPage& written : std::span(written_pages_).first(written_count_)) {
    if (written.is_format) written.page->content = std::move(written.replaced_content);
  }
  finish_run();
}

uint64_t Execution::prepare_record() {
  record_size_ = sizeof(RecordHeader) + annotation_.size();
  for (WrittenPage& written : std::span(written_pages_).first(written_count_)) {
    record_size_ += sizeof(PageChangeHeader) + merge_ranges(written.ranges);
  }
  return record_size_;
}

void Execution::commit_changes(Scn scn, Bytes& frame) {
  dependencies_[thread_] = scn;
  ScnVector page_dependencies = dependencies_;
  if (is_mutation_enabled(Mutation::kNonTransitiveVectors)) {
    page_dependencies = {};
    page_dependencies[thread_] = scn;
  }
  frame.append(get_object_bytes(RecordHeader{static_cast<uint32_t>(record_size_),
                                             static_cast<uint32_t>(annotation_.size()), scn, dependencies_}));
  for (WrittenPage& written : std::span(written_pages_).first(written_count_)) {
    Page& page = *written.page->content;
    const size_t change_offset = frame.size();
    PageChangeHeader header{written.page->page_id, page.header.scn, 0, written.is_format};
    for (const ByteRangeHeader range : written.ranges) header.ranges_size += sizeof(range) + range.size;
    frame.append(get_object_bytes(header));
    for (const ByteRangeHeader range : written.ranges) {
      frame.append(get_object_bytes(range));
      frame.append(page.body + range.offset, range.size);
    }
    // The page takes its committed state from the encoded change, exactly as it will on every other site.
    ByteSpan change = ByteSpan(frame).substr(change_offset);
    REDOGUARD_CHECK(page.header.scn < scn &&
                    apply_page_change(page, take_page_change(change), scn) == ChangeOutcome::kApplied);
    written.page->dependencies = page_dependencies;
    written.replaced_content.reset();
  }
  frame.append(annotation_);
  // The next record probably has a similar size.
  prefetch_bytes(
      {frame.data() + frame.size(), std::min({frame.capacity() - frame.size(), record_size_, kPageSize})});
  finish_run();
}

void Execution::finish_run() {
  written_count_ = 0;
  last_written_ = nullptr;
  undo_entries_.clear();
  undo_bytes_.clear();
  annotation_.clear();
  if (written_pages_.size() > kMaxRetainedPageCount) {
    written_pages_ = decltype(written_pages_)();
    undo_entries_.shrink_to_fit();
    undo_bytes_.shrink_to_fit();
    annotation_.shrink_to_fit();
  }
}

}  // namespace redoguard
