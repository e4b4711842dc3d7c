#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "common/protocol/page_line_messages.h"

namespace redoguard::storage {

// The pages of the applier's last reads, from which its WritePageLines are completed.
class RecentPages {
 public:
  explicit RecentPages(uint64_t max_size) : max_size_(max_size) {}

  // Shares the buffer of `images`, and drops the oldest reads beyond the size limit.
  void add_pages(const PageImages& images);
  // The caller validates the pages of the result.
  [[nodiscard]] Result<WritePages> complete_pages(WritePageLines request) const;

 private:
  struct Read {
    std::vector<PageId> page_ids;
    SharedBytes pages;
  };

  void drop_oldest_read();

  const uint64_t max_size_;
  uint64_t size_ = 0;
  std::deque<Read> reads_;                          // Oldest first.
  absl::flat_hash_map<PageId, const char*> pages_;  // Into the newest read of each page.
};

}  // namespace redoguard::storage
