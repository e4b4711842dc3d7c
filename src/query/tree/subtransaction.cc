#include "query/tree/subtransaction.h"

#include <bit>

#include "common/base/check.h"
#include "query/tree/restructuring.h"
#include "query/tree/sliced_state.h"

namespace redoguard {
namespace {

constexpr size_t kAnnotationChunkSize = 16 * kKibibyte;

}  // namespace

Subtransaction::Subtransaction(const RunContext& base)
    : base_(base),
      context_{*this,
               base.values,
               *this,
               *this,
               base.stream,
               base.stream_count,
               base.row_observer,
               base.request_values},
      is_sliced_(base.control.is_sliced()) {
  // Otherwise each subtransaction would copy all unlinked leaves.
  finish_restructuring(base);
  const SlicedTreeState* state = find_sliced_state(base);
  if (state != nullptr) get_tree_state().emplace<SlicedTreeState>(*state).deferred_usage = nullptr;
}

Subtransaction::~Subtransaction() { base_.control.count_memory(-memory_size_); }

void Subtransaction::commit_changes() {
  // Only these pages can be missing. Nothing refers to them yet, so the trees of the run then stay valid.
  bool has_all_pages = true;
  for (std::unique_ptr<ChangedPage>& page : pages_) {
    if (!page->is_open_in_base) has_all_pages &= commit_page(page);
  }
  if (!has_all_pages) return;
  for (std::unique_ptr<ChangedPage>& page : pages_) {
    if (page != nullptr) commit_page(page);
  }
  for (Bytes& chunk : annotation_chunks_) {
    base_.changes.append_annotation(chunk);
    add_memory_size(-std::ssize(chunk));
    Bytes().swap(chunk);
    if (is_sliced_) count_work(1);
  }
  for (const PageId page_id : changed_hints_) base_.changes.report_changed_hint(page_id);
  if (get_tree_state().has_value()) base_.control.get_tree_state() = std::move(get_tree_state());
  for (auto& [page_id, action] : deferred_actions_) base_.control.defer_action(page_id, std::move(action));
}

bool Subtransaction::commit_page(std::unique_ptr<ChangedPage>& page) {
  if (page->withheld_size) base_.changes.report_unused_page(page->page_id, *page->withheld_size);
  if (page->is_formatted && base_.pages.format_page(page->page_id) == nullptr) return false;
  for (size_t offset = page->find_byte(0, true); offset < kPageBodySize;) {
    const size_t end_offset = page->find_byte(offset, false);
    base_.pages.write_bytes(page->page_id, offset, {page->content.body + offset, end_offset - offset});
    offset = page->find_byte(end_offset, true);
  }
  page.reset();
  add_memory_size(-int64_t{sizeof(ChangedPage)});
  if (is_sliced_) count_work(2);
  return true;
}

size_t Subtransaction::ChangedPage::find_byte(size_t offset, bool is_written) const {
  const uint64_t inversion = is_written ? 0 : UINT64_MAX;
  size_t index = offset / 64;
  uint64_t bits = (written_bits[index] ^ inversion) & (UINT64_MAX << offset % 64);
  while (bits == 0 && ++index < written_bits.size()) bits = written_bits[index] ^ inversion;
  return std::min<size_t>(index * 64 + std::countr_zero(bits), kPageBodySize);
}

void Subtransaction::add_memory_size(int64_t size_delta) {
  memory_size_ += size_delta;
  base_.control.count_memory(size_delta);
}

Subtransaction::ChangedPage* Subtransaction::find_page(PageId page_id) const {
  const auto found = page_index_.find(page_id);
  return found == page_index_.end() ? nullptr : found->second;
}

Subtransaction::ChangedPage& Subtransaction::add_page(PageId page_id, const Page& content) {
  // NOLINTNEXTLINE(modernize-make-unique): make_unique would copy the page twice.
  ChangedPage& page = *pages_.emplace_back(new ChangedPage{.content = content, .page_id = page_id});
  page_index_.emplace(page_id, &page);
  add_memory_size(sizeof(ChangedPage));
  return page;
}

const Page* Subtransaction::read_page(PageId page_id) {
  const ChangedPage* page = find_page(page_id);
  return page != nullptr ? &page->content : base_.pages.read_page(page_id);
}

const Page* Subtransaction::read_hint(PageId page_id) {
  const ChangedPage* page = find_page(page_id);
  return page != nullptr ? &page->content : base_.pages.read_hint(page_id);
}

const Page* Subtransaction::open_page_for_write(PageId page_id) {
  if (const ChangedPage* page = find_page(page_id)) return &page->content;
  const Page* base_page = base_.pages.open_page_for_write(page_id);
  if (base_page == nullptr) return nullptr;
  ChangedPage& page = add_page(page_id, *base_page);
  page.is_open_in_base = true;
  return &page.content;
}

const Page* Subtransaction::format_page(PageId page_id) {
  const auto unused_page = std::exchange(unused_page_, std::nullopt);
  ChangedPage* page = find_page(page_id);
  if (page != nullptr) {
    page->content = {};
    page->written_bits = {};
    page->withheld_size.reset();
  } else {
    page = &add_page(page_id, {});
    if (unused_page && unused_page->first == page_id) page->withheld_size = unused_page->second;
  }
  page->is_formatted = true;
  return &page->content;
}

void Subtransaction::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  if (bytes.empty()) return;
  if (last_written_ == nullptr || last_written_->page_id != page_id) last_written_ = find_page(page_id);
  const size_t end_offset = offset + bytes.size();
  REDOGUARD_CHECK(last_written_ != nullptr && end_offset <= kPageBodySize, "page_id={} offset={} size={}",
                  page_id, offset, bytes.size());
  std::memmove(last_written_->content.body + offset, bytes.data(), bytes.size());
  while (offset < end_offset) {
    const size_t bit_count = std::min(end_offset - offset, 64 - offset % 64);
    last_written_->written_bits[offset / 64] |= UINT64_MAX >> (64 - bit_count) << offset % 64;
    offset += bit_count;
  }
}

// A page that was formatted here does not exist in the base run.
void Subtransaction::prefetch_pages(std::span<const PageId> page_ids) {
  std::vector<PageId> base_page_ids(page_ids.begin(), page_ids.end());
  std::erase_if(base_page_ids, [this](PageId page_id) { return page_index_.contains(page_id); });
  base_.pages.prefetch_pages(base_page_ids);
}

void Subtransaction::append_annotation(ByteSpan bytes) {
  if (annotation_chunks_.empty() || annotation_chunks_.back().size() + bytes.size() > kAnnotationChunkSize) {
    if (!annotation_chunks_.empty()) annotation_chunks_.back().shrink_to_fit();
    annotation_chunks_.emplace_back();
  }
  annotation_chunks_.back().append(bytes);
  add_memory_size(std::ssize(bytes));
}

bool Subtransaction::is_new_page(PageId page_id) const {
  const ChangedPage* page = find_page(page_id);
  return (page != nullptr && page->is_formatted) || base_.changes.is_new_page(page_id);
}

void Subtransaction::defer_action(std::optional<PageId> page_id, Action action) {
  if (!is_sliced_ || (page_id && find_page(*page_id) != nullptr)) return action(context_);
  deferred_actions_.emplace_back(page_id, std::move(action));
}

}  // namespace redoguard
