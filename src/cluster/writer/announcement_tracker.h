#pragma once

#include <span>

#include "cluster/writer/writer_page.h"

namespace redoguard {

// Decides whether the other instances know all row locks on a page. Until then the page must not leave.
class AnnouncementTracker {
 public:
  void record_new_locks() { required_number_ = sent_number_ + 1; }
  // Call it after every run, because a split moves locked rows to another page.
  void mark_pages(std::span<WriterPage* const> pages) const {
    if (required_number_ <= acknowledged_number_) return;
    for (WriterPage* page : pages) page->announcement_number = required_number_;
  }
  // Returns whether `page` may leave. If not, it requests the announcement that the page needs.
  [[nodiscard]] bool request_departure(const WriterPage& page) {
    is_awaited_ |= page.announcement_number > sent_number_;
    return page.announcement_number <= acknowledged_number_;
  }
  // Whether a page waits for the next announcement.
  [[nodiscard]] bool is_awaited() const { return is_awaited_; }
  // Returns its number.
  [[nodiscard]] uint64_t start_announcement() {
    is_awaited_ = false;
    return ++sent_number_;
  }
  void set_acknowledged_number(uint64_t number) { acknowledged_number_ = std::min(number, sent_number_); }

 private:
  uint64_t required_number_ = 0;  // Of the first announcement that has all current locks.
  uint64_t sent_number_ = 0;
  uint64_t acknowledged_number_ = 0;  // By all other members.
  bool is_awaited_ = false;
};

}  // namespace redoguard
