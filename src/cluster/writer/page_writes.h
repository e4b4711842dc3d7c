#pragma once

#include <vector>

#include "common/redo/record.h"

namespace redoguard {

// The byte ranges that one run has written in one page.
class PageWrites {
 public:
  // With `is_format`, the page starts out all zero.
  void reset_ranges(bool is_format) {
    is_format_ = is_format;
    merged_count_ = 0;
    ranges_.clear();
  }
  void add_range(size_t offset, size_t size);
  // Merges the ranges and returns the size of the page change. Required before append_change.
  [[nodiscard]] uint64_t prepare_change();
  // `page` has the new body and the previous SCN.
  void append_change(PageId page_id, const Page& page, Bytes& record) const;
  [[nodiscard]] bool is_format() const { return is_format_; }
  [[nodiscard]] size_t get_range_count() const { return ranges_.size(); }

 private:
  void merge_ranges();

  bool is_format_ = false;
  uint16_t merged_count_ = 0;  // The size of ranges_ after the last merge.
  uint32_t ranges_size_ = 0;
  std::vector<ByteRangeHeader> ranges_;
};

}  // namespace redoguard
