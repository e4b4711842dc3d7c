#pragma once

#include "common/redo/page.h"

namespace redoguard {

// A set of the lines of a page. Line 0 is the page header.
struct LineMask {
  static constexpr size_t kLineSize = sizeof(PageHeader);
  static constexpr size_t kLineCount = kPageSize / kLineSize;
  static constexpr size_t kWordBitCount = 64;

  std::array<uint64_t, kLineCount / kWordBitCount> words{};

  [[nodiscard]] static LineMask make_full() {
    LineMask mask;
    mask.words.fill(~uint64_t{0});
    return mask;
  }

  // `offset` is relative to the start of the page.
  void add_range(size_t offset, size_t size) {
    for (size_t line = offset / kLineSize; line * kLineSize < offset + size; ++line)
      words[line / kWordBitCount] |= uint64_t{1} << (line % kWordBitCount);
  }

  // Calls `visit` with the offset of each line in the page, in ascending order.
  template <typename Visit>
  void visit_offsets(Visit visit) const {
    for (size_t index = 0; index < words.size(); ++index) {
      for (uint64_t word = words[index]; word != 0; word &= word - 1)
        visit((index * kWordBitCount + std::countr_zero(word)) * kLineSize);
    }
  }
};

}  // namespace redoguard
