#include "cluster/apply/change_buffer.h"

namespace redoguard {
namespace {

// The memory of a page's entries in the hash table and the order.
constexpr size_t kIndexEntrySize = 112;

}  // namespace

Scn ChangeBuffer::get_first_scn() const {
  return std::min(waiting_pages_.empty() ? kMaxScn : waiting_pages_.begin()->first,
                  loading_pages_.empty() ? kMaxScn : loading_pages_.begin()->first);
}

ChangeBuffer::Entry& ChangeBuffer::add_change(Scn scn, const PageChange& change, double clock) {
  Entry& entry = entries_[change.header.page_id];
  if (entry.changes.empty()) {
    entry.first_scn = scn;
    entry.first_clock = clock;
    waiting_pages_.emplace_hint(waiting_pages_.end(), scn, change.header.page_id);
    size_ += kIndexEntrySize;
  } else {
    size_ -= entry.changes.capacity();
  }
  append_listed_change(entry.changes, scn, change);
  size_ += entry.changes.capacity();
  return entry;
}

void ChangeBuffer::add_inherited_changes(const HandoffPage& page, ByteSpan changes) {
  Entry& entry = entries_[page.page_id];
  if (entry.changes.empty()) {
    size_ += kIndexEntrySize;
  } else {
    get_page_order(entry).erase({entry.first_scn, page.page_id});
    size_ -= entry.changes.capacity();
  }
  entry.changes.insert(0, changes);
  entry.first_scn = page.first_scn;
  entry.combined_scn = page.combined_scn;
  entry.first_clock = 0;
  get_page_order(entry).emplace(entry.first_scn, page.page_id);
  size_ += entry.changes.capacity();
}

void ChangeBuffer::set_merge_state(PageId page_id, Entry& entry, MergeState state) {
  get_page_order(entry).erase({entry.first_scn, page_id});
  entry.merge_state = state;
  get_page_order(entry).emplace(entry.first_scn, page_id);
  --credit_;
}

void ChangeBuffer::remove_entry(PageId page_id) {
  const auto node = entries_.extract(page_id);
  const Entry& entry = node.mapped();
  get_page_order(entry).erase({entry.first_scn, page_id});
  size_ -= kIndexEntrySize + entry.changes.capacity();
  if (entry.merge_state == MergeState::kNotStarted) --credit_;
}

std::optional<PageId> ChangeBuffer::find_due_page(double clock) {
  const auto page_count = static_cast<double>(waiting_pages_.size());
  credit_ = std::clamp(credit_ + page_count * (clock - std::exchange(clock_, clock)),
                       -static_cast<double>(kGroupPageCount), page_count);
  if (waiting_pages_.empty()) return std::nullopt;
  const PageId page_id = waiting_pages_.begin()->second;
  const bool is_due = credit_ >= io_page_count_ || size_ >= max_size_ * 7 / 8 ||
                      clock - entries_.at(page_id).first_clock >= 1;
  return is_due ? std::optional(page_id) : std::nullopt;
}

}  // namespace redoguard
