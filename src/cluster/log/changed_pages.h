#pragma once

#include <atomic>
#include <vector>

#include "common/redo/record.h"

namespace redoguard {

// For each page, an upper bound of the SCN of its last recorded change. Pages share entries. Thread-safe.
class ChangedPages {
 public:
  void record_change(PageId page_id, Scn scn) {
    std::atomic<Scn>& entry = scns_[get_index(page_id)];
    for (Scn current = entry.load(); current < scn && !entry.compare_exchange_weak(current, scn);) {
    }
  }

  void record_changes(ByteSpan records) {
    while (!records.empty()) {
      const Record record = take_record(records);
      for (ByteSpan changes = record.changes; !changes.empty();)
        record_change(take_page_change(changes).header.page_id, record.header.scn);
    }
  }

  [[nodiscard]] Scn get_change_scn(PageId page_id) const { return scns_[get_index(page_id)].load(); }

  void clear_changes() {
    for (std::atomic<Scn>& entry : scns_) entry.store({}, std::memory_order_relaxed);
  }

 private:
  static constexpr int kIndexBitCount = 17;

  // The extents of different streams must not share entries systematically.
  [[nodiscard]] static size_t get_index(PageId page_id) {
    constexpr uint64_t kGoldenRatioMultiplier = 0x9e3779b97f4a7c15;
    constexpr uint64_t kPagesPerCacheLine = 8;
    const uint64_t line_index =
        (page_id.value / kPagesPerCacheLine * kGoldenRatioMultiplier) >> (64 - kIndexBitCount);
    return line_index ^ (page_id.value % kPagesPerCacheLine);
  }

  std::vector<std::atomic<Scn>> scns_ = std::vector<std::atomic<Scn>>(size_t{1} << kIndexBitCount);
};

}  // namespace redoguard
